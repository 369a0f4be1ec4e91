package store

import (
	"cmp"
	"context"
	"time"

	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
)

// briefScan is too short to be worth a timer.
const briefScan = 200 * time.Microsecond

// scanTurn gives lists at most half of the log's thread, one page at a time. Reads that wait are otherwise all answered
// in one turn of it, and a few hundred pages then outlast an election.
type scanTurn chan struct{}

// take runs scan once it is its turn, and passes the turn on after as long again as scan says that it worked.
func (t scanTurn) take(ctx context.Context, scan func() time.Duration) error {
	select {
	case t <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	if took := scan(); took > briefScan {
		time.AfterFunc(took, func() { <-t })
	} else {
		<-t
	}
	return nil
}

// scan is read, for a look whose cost grows with the fleet.
func (s service) scan(ctx context.Context, look func(now time.Time, m *state.Machine) error) error {
	err := s.read(ctx, func(time.Time, *state.Machine) error { return nil })
	if err != nil {
		return err
	}
	waited := s.scanning.take(ctx, func() (took time.Duration) {
		err = s.inspect(ctx, func(now time.Time) error {
			if !s.core.Replica.State().Leading {
				return replica.ErrNotLeader
			} else if s.core.Machine.Rewound() {
				return errNotWhole
			}
			defer func(began time.Time) { took = time.Since(began) }(time.Now())
			return look(now, s.core.Machine)
		})
		return took
	})
	return cmp.Or(waited, err)
}
