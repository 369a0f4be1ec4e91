package tcpstate

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"perch.example/perch/internal/base/wait"
)

const (
	// settlePatience covers a socket's first timeout.
	settlePatience, settlePoll = 300 * time.Millisecond, 2 * time.Millisecond
	// carryPatience is for the connections that would abort the move.
	carryPatience = 20 * time.Second
)

var (
	errUnseenOpening = errors.New("a connection has not been accepted, and the agent did not see it open")
	errUnseenData    = errors.New("a connection awaits the acknowledgement of data that the agent has not kept")
	errStranded      = errors.New("a connection within the task, or on another interface, has not been accepted, or is closed with data to send")
)

// Prepare starts to keep all that a move needs, and waits until what the Watch has missed no longer matters. For data
// that was sent, that is once it is acknowledged or sent again.
func (w *Watch) Prepare(ctx context.Context) error {
	w.mu.Lock()
	kernel := w.kernel
	w.startKeeping()
	w.roster, w.reassemblies = new(roster), new(reassemblies)
	w.unlock()
	if kernel == nil {
		return nil
	}
	return withTable(kernel, w.self, func(t *table) error {
		err := w.settle(ctx, kernel, t, settlePatience, settlePatience)
		if errors.Is(err, errUnseenData) {
			w.stretch(kernel)
		} else if !errors.Is(err, errUnseenOpening) {
			return err
		}
		if err = w.settle(ctx, kernel, t, carryPatience/4, carryPatience); errors.Is(err, errUnseenData) {
			return nil // it may only be waiting in the device, where Gather finds it
		}
		return err
	})
}

// settle waits for the sockets of which something is missed now: with one patience for those that a mover carries,
// unless they are closed meanwhile, and with another for the rest.
func (w *Watch) settle(ctx context.Context, kernel Kernel, t *table, forOwned, forRest time.Duration) error {
	var peers Peers
	owed, err := t.list(connections, func(s socket) bool {
		peers = append(peers, s.peer)
		return w.missed(s) != nil
	})
	w.mu.Lock()
	for _, peer := range peers {
		w.roster.note(peer)
	}
	w.mu.Unlock()
	for i := 0; i < len(owed) && err == nil; i++ {
		owed[i], err = t.find(owed[i].flow)
	}
	for began := time.Now(); err == nil; {
		var obstacle error
		waited := time.Since(began)
		owed = slices.DeleteFunc(owed, func(old socket) bool {
			now, failed := t.find(old.flow)
			err = cmp.Or(err, failed)
			missed := w.missed(now)
			if missed == nil || !now.unaccepted() && now.info.Bytes_acked >= old.info.Bytes_acked+uint64(old.inFlight()) {
				return true
			}
			if err == nil && now.info.Retransmits > 0 && now.timer > settlePatience {
				err = w.rouse(kernel, now, time.Time{})
			}
			if !now.owned {
				obstacle = missed
			}
			return false
		})
		if len(owed) == 0 || obstacle == nil && waited > forOwned || waited > forRest {
			return cmp.Or(err, obstacle)
		} else if !wait.For(ctx, min(settlePoll+waited/2, settlePatience)) {
			return ctx.Err()
		}
	}
	return err
}

// stretch lengthens the device's queue while the keeping lasts. A host that is short of CPU lets that overflow all the
// time, and so misses more for as long as a move waits.
func (w *Watch) stretch(kernel Kernel) {
	w.mu.Lock()
	due := !w.stretched && w.kernel == kernel
	w.stretched = w.stretched || due
	w.mu.Unlock()
	if due {
		_ = kernel.Stretch(true) // the move may get through without
	}
}

// missed says what the Watch lacks of a socket, if anything.
func (w *Watch) missed(s socket) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case s.unaccepted() && !w.opening[s.flow].explains(s):
		return errUnseenOpening
	case s.exists() && !s.unaccepted() && s.state != stateSynSent && s.queued > s.fin() && !w.kept[s.flow].covers(s.inFlight()):
		return errUnseenData
	}
	return nil
}
