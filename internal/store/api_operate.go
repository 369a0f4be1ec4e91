package store

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/store/backup"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
)

const (
	backupPart   = 256 << 10
	listedSilent = 100
)

var errNotWhole = rpc.Overloaded(state.NotWhole.Detail)

func (s service) RetireHosts(ctx context.Context, call *connect.Request[perchv1.RetireHostsRequest]) (*connect.Response[perchv1.RetireHostsResponse], error) {
	req := call.Msg
	r, err := s.write(ctx, req, &state.Retire{Selection: state.Selection{Rack: req.Rack, Hosts: req.Hosts}}, nil)
	return respond(&perchv1.RetireHostsResponse{Result: r}, err)
}

// Backup serves one caller at a time, since each holds a whole snapshot in memory.
func (s service) Backup(ctx context.Context, _ *connect.Request[perchv1.BackupRequest], stream *connect.ServerStream[perchv1.BackupResponse]) error {
	if !s.backingUp.TryLock() {
		return connect.NewError(connect.CodeUnavailable, errors.New("another backup is being taken"))
	}
	defer s.backingUp.Unlock()
	var write func(io.Writer) error
	err := s.read(ctx, func(now time.Time, m *state.Machine) error {
		s.core.mu.Lock() // a snapshot counts as a write to the feed
		defer s.core.mu.Unlock()
		write = backup.Take(s.cfg.Cluster.ID(), now, m)
		return nil
	})
	if err != nil {
		return err
	}
	return write(backupStream{stream})
}

type backupStream struct {
	*connect.ServerStream[perchv1.BackupResponse]
}

func (s backupStream) Write(b []byte) (int, error) {
	for part := range slices.Chunk(b, backupPart) {
		if err := s.Send(&perchv1.BackupResponse{Part: part}); err != nil {
			return 0, err
		}
	}
	return len(b), nil
}

func (s service) Reconcile(ctx context.Context, call *connect.Request[perchv1.ReconcileRequest]) (*connect.Response[perchv1.ReconcileResponse], error) {
	if len(call.Msg.Ask) > state.MaxBulk {
		return nil, invalid(errors.New("too many nodes are named"))
	}
	ask := make([]addr.Locator, len(call.Msg.Ask))
	for i, text := range call.Msg.Ask {
		var err error
		if ask[i], err = parseLocator(text); err != nil {
			return nil, err
		}
	}
	res := new(perchv1.ReconcileResponse)
	return respond(res, s.inspect(ctx, func(now time.Time) error {
		if call.Msg.AcceptOtherHistory {
			s.core.AcceptOtherHistory()
		}
		s.core.TakeOver(call.Msg.TakeOver)
		err := s.core.Reconcile(now, ask, call.Msg.GiveUp)
		res.Census = s.census()
		return err
	}))
}

func (s service) census() *perchv1.Census {
	p := s.core.Progress()
	if p.History == state.Whole && len(p.Silent) == 0 {
		return nil
	}
	c := &perchv1.Census{
		Halted: p.History == state.Doubted, Answered: uint32(p.Answered), Blind: p.Blind,
		OtherHistory: p.Foreign, Serving: p.History == state.Whole,
		SilentCount: uint32(len(p.Silent)), Silent: locatorTexts(p.Silent[:min(len(p.Silent), listedSilent)]),
	}
	if p.Rival != 0 {
		c.Rival = p.Rival.String()
	}
	return c
}

func (s service) ChangeReplicas(ctx context.Context, call *connect.Request[perchv1.ChangeReplicasRequest]) (*connect.Response[perchv1.ChangeReplicasResponse], error) {
	var add, remove addr.Locator
	var err error
	if call.Msg.Add != "" {
		add, err = parseLocator(call.Msg.Add)
	}
	if call.Msg.Remove != "" && err == nil {
		remove, err = parseLocator(call.Msg.Remove)
	}
	if err != nil {
		return nil, err
	} else if add == remove {
		return nil, invalid(errors.New("name a replica to add, one to remove, or two different ones"))
	}
	res := new(perchv1.ChangeReplicasResponse)
	return respond(res, s.await(ctx, func(now time.Time, done func(error)) func() {
		cancelled := false
		change := s.core.Replica.ChangeMembers
		if call.Msg.Resume {
			change = s.core.Replica.ResumeChange
		}
		change(now, add, remove, func(_ time.Time, err error) {
			switch {
			case cancelled:
			case errors.Is(err, replica.ErrNotLeader):
				done(err)
			default:
				res.Result, res.Replicas = result(changeOutcome(err)), locatorTexts(s.members())
				done(nil)
			}
		})
		return func() { cancelled = true }
	}))
}

func changeOutcome(err error) state.Outcome {
	if err == nil {
		return state.Outcome{Status: state.Committed}
	}
	detail := strings.TrimPrefix(err.Error(), replica.ErrRefused.Error()+": ")
	switch {
	case errors.Is(err, replica.ErrNoMajority):
		return state.Refusal(state.NoMajority, "%s", detail)
	case errors.Is(err, replica.ErrBusy):
		return state.Refusal(state.Overloaded, "%s", detail)
	case errors.Is(err, replica.ErrRefused):
		return state.Refusal(state.WrongState, "%s", detail)
	}
	return state.Outcome{Status: state.Unknown, Detail: "the leader changed, another change took this one's place, or the new members have not confirmed it"}
}
