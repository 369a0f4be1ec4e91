package store

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/store/backup"
	"perch.example/perch/internal/store/state"
)

const (
	backupPart = 256 << 10
	// A continuous backup gets the entries of each backupLap at once, and a beat if there are none for backupBeat.
	backupLap  = 50 * time.Millisecond
	backupBeat = 500 * time.Millisecond
)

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

// FollowBackup keeps no queue. A follower reads the replica's tail at its own pace, and begins another file if it falls off the end.
func (s service) FollowBackup(ctx context.Context, call *connect.Request[perchv1.FollowBackupRequest], stream *connect.ServerStream[perchv1.FollowBackupResponse]) error {
	if err := s.read(ctx, func(time.Time, *state.Machine) error { return nil }); err != nil {
		return err
	}
	f := follower{stream: stream, at: position{call.Msg.StoreId, call.Msg.Timeline, call.Msg.Digest}, held: call.Msg.Held}
	for {
		advanced := *s.advanced.Load()
		if err := s.extendBackup(ctx, &f); err != nil {
			return err
		}
		select {
		case <-advanced:
			wait.For(ctx, backupLap)
		case <-time.After(backupBeat):
		case <-s.stopped:
			return errStopped
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s service) extendBackup(ctx context.Context, f *follower) error {
	if !s.view.Load().Leading {
		return s.notLeader()
	}
	write, at := s.core.entriesSince(f.at)
	if write == nil {
		err := s.read(ctx, func(now time.Time, m *state.Machine) error {
			s.core.mu.Lock() // a snapshot counts as a write to the feed
			defer s.core.mu.Unlock()
			write, at, f.next.First = backup.Begin(s.cfg.Cluster.ID(), now, m), positionOf(m), true
			if s.core.tail.Since(f.held, at.digest, now) != nil {
				f.next.Supersedes = f.held
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if err := write(f); err != nil {
		return err
	}
	f.at, f.next.Whole, f.next.StoreId, f.next.Timeline, f.next.Digest = at, true, at.store, at.timeline, at.digest
	f.held = at.digest
	return f.send()
}

// A position names a state.
type position struct{ store, timeline, digest uint64 }

func positionOf(m *state.Machine) position {
	return position{uint64(m.StoreID()), uint64(m.Timeline()), m.Digest()}
}

// entriesSince is backup.Tail.Since, for any goroutine.
func (c *Core) entriesSince(from position) (write func(io.Writer) error, to position) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hidden() {
		return nil, to
	}
	if to = positionOf(c.Machine); to.store != from.store || to.timeline != from.timeline {
		return nil, to
	}
	return c.tail.Since(from.digest, to.digest, time.Now()), to
}

// A follower gathers what is written to it into messages.
type follower struct {
	stream *connect.ServerStream[perchv1.FollowBackupResponse]
	at     position
	held   uint64 // the digest of the last state that it has whole
	next   perchv1.FollowBackupResponse
}

func (f *follower) Write(b []byte) (int, error) {
	for part := range slices.Chunk(b, backupPart) {
		if f.next.Part = append(f.next.Part, part...); len(f.next.Part) >= backupPart {
			if err := f.send(); err != nil {
				return 0, err
			}
		}
	}
	return len(b), nil
}

func (f *follower) send() error {
	defer f.next.Reset()
	return f.stream.Send(&f.next)
}
