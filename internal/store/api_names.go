package store

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/store/state"
)

func (s service) NameTask(ctx context.Context, call *connect.Request[perchv1.NameTaskRequest]) (*connect.Response[perchv1.NameTaskResponse], error) {
	req := call.Msg
	var names nameList
	ref, err := names.parseRef(req.Address, req.ExpectedVersion)
	if err != nil {
		return nil, err
	}
	name, err := parseName(req.Name)
	if err != nil {
		return nil, err
	}
	name, tenant := addr.SplitName(name)
	res := new(perchv1.NameTaskResponse)
	res.Result, err = s.write(ctx, req, &state.SetName{Task: ref, Name: name, Tenant: tenant, Take: req.Take},
		func(_ *state.Machine, o state.Outcome) { res.Address = o.Task.ID.String() }, names...)
	return respond(res, err)
}

// parseName reads a name that is to be given, or none.
func parseName(text string) (string, error) {
	if text == "" {
		return "", nil
	}
	name, err := addr.ParseName(text)
	if err == nil {
		err = addr.CheckUnreserved(name)
	}
	if err != nil {
		return "", invalid(err)
	}
	return name, nil
}

// A nameList gathers the names that a write has in place of addresses, for state.Origin.Command.
type nameList []string

// parseRef leaves the identifier zero if it finds a name.
func (l *nameList) parseRef(text string, version uint64) (state.Ref, error) {
	t, err := parseTask(text)
	if t.name != "" {
		*l = append(*l, t.name)
	}
	return state.Ref{ID: t.id, Version: addr.Revision(version)}, err
}

// A soughtTask is an address or a name.
type soughtTask struct {
	id   addr.ID
	name string
}

func parseTask(text string) (soughtTask, error) {
	id, name, err := addr.ParseTask(text)
	if err != nil {
		return soughtTask{}, invalid(err)
	}
	return soughtTask{id, name}, nil
}

func (t soughtTask) find(m *state.Machine) (addr.ID, error) {
	if t.name == "" {
		return t.id, nil
	}
	if id := m.Feed().Names().Find(t.name); id != 0 {
		return id, nil
	}
	return 0, connect.NewError(connect.CodeNotFound, errors.New(state.NoSuchName(t.name).Detail))
}

// readOwn is read for this replica's own table, so it needs no majority.
func (s service) readOwn(ctx context.Context, look func(time.Time, *state.Machine) error) error {
	return s.inspect(ctx, func(now time.Time) error {
		if s.core.Machine.Rewound() {
			return errNotWhole
		}
		if !s.core.Replica.State().Serving {
			return errCatchingUp
		}
		return look(now, s.core.Machine)
	})
}

// findTask returns zero if no task has the name.
func (s service) findTask(ctx context.Context, name string) (id addr.ID, err error) {
	err = s.readOwn(ctx, func(_ time.Time, m *state.Machine) error {
		id = m.Feed().Names().Find(name)
		return nil
	})
	return id, err
}
