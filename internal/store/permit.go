package store

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// permit holds a write to what its caller may do in the present state. It runs on the log's thread, just
// before the write is proposed. The repeat of a write that has committed passes as the first did.
func (s service) permit(ctx context.Context, op state.Op) error {
	m := s.core.Machine
	if !s.core.Replica.State().Leading || m.Rewound() {
		return nil // it is about to be turned away, and this state is no ground for a verdict
	}
	if registration, ok := op.(*state.RegisterHost); ok {
		if err := registration.CheckNames(m); err != nil {
			return invalid(err)
		}
	}
	if from, isHost := rpc.HostCaller(ctx); isHost {
		return hostScope{from}.permit(m, op)
	}
	return nil
}

// A hostScope is what a caller in the role of a host may act on: the hosts at its IP address, and their tasks.
type hostScope struct{ from netip.Addr }

func (s hostScope) has(l addr.Locator) bool { return l != 0 && l.AddrPort().Addr() == s.from }

func (s hostScope) owned(m *state.Machine) (tasks []state.OwnedTask) {
	for _, h := range m.Hosts() {
		if s.has(h.Locator) {
			tasks = append(tasks, m.Owned(h)...)
		}
	}
	return tasks
}

func (s hostScope) deny(what string, args ...any) error {
	return connect.NewError(connect.CodePermissionDenied,
		fmt.Errorf("a host may act only on itself and its tasks, and %s is not at %v, where this call comes from", fmt.Sprintf(what, args...), s.from))
}

func (s hostScope) permit(m *state.Machine, op state.Op) error {
	switch op := op.(type) {
	case *state.RegisterHost:
		return s.permitLocator(op.Locator)
	case *state.ShowCertificate:
		return s.permitLocator(op.Locator)
	case *state.EndShared:
		return s.permitLocator(op.At)
	case *state.Admit: // which checks this too, but a revoked machine must not fill the log
		if err := m.Admits(state.Credential{}, s.from); err != nil && !op.Repeats(m) {
			return connect.NewError(connect.CodePermissionDenied, err)
		}
		return nil
	case *state.SwitchOff:
		return s.permitHost(m, op.Host)
	case *state.Create:
		for _, g := range op.Groups {
			if m.Closed() && g.Host != "" && m.HostNamed(g.Host) == nil { // the backup may lack it
				return rpc.Overloaded(rpc.MachineUncounted)
			}
			if err := s.permitHost(m, g.Host); err != nil {
				return err
			}
		}
		return nil
	case *state.Delete:
		return s.permitDelete(m, op.Tasks)
	case *state.Restart:
		listens := func(t state.OwnedTask) bool {
			return t.ID == op.Task.ID && m.Kind(t.ID) == wire.ProgramKind && t.Owner != wire.DialerOwner
		}
		if !slices.ContainsFunc(s.owned(m), listens) {
			return s.deny("the listener of task %v", op.Task.ID)
		}
		return s.permitHost(m, op.Host)
	}
	return connect.NewError(connect.CodePermissionDenied, errors.New("a host may not make this write"))
}

func (s hostScope) permitDelete(m *state.Machine, tasks []state.Ref) error {
	var owned map[addr.ID]bool // only for tasks that are on no host, since finding them takes a walk through the fleet
	for _, ref := range tasks {
		if ref.ID == 0 { // a name could change hands between this check and the deletion
			return connect.NewError(connect.CodePermissionDenied, errors.New("a host may delete tasks only by address"))
		}
		if missing := m.Feed().Table().Missing(ref.ID); missing && m.MayClaim(s.from, ref.ID) {
			return rpc.Overloaded(rpc.MachineUncounted)
		} else if missing { // it may be another host's
			return unclaimed(ref.ID)
		}
		if t, status := m.Feed().Table().Get(ref.ID); status == table.Deleted || s.has(t.Locator) {
			continue
		}
		if owned == nil {
			owned = make(map[addr.ID]bool)
			for _, t := range s.owned(m) {
				owned[t.ID] = true
			}
		}
		if !owned[ref.ID] {
			return s.deny("task %v", ref.ID)
		}
	}
	return nil
}

func (s hostScope) permitLocator(l addr.Locator) error {
	if !s.has(l) {
		return s.deny("a host that listens on %v", l)
	}
	return nil
}

func (s hostScope) permitHost(m *state.Machine, name string) error {
	if h := m.HostNamed(name); h == nil || !s.has(h.Locator) {
		return s.deny("host %q", name)
	}
	return nil
}
