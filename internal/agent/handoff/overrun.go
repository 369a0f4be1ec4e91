package handoff

import (
	"time"

	"perch.example/perch/internal/wire"
)

// The tasks of an overrun host stall whether or not they are frozen. Each step of a move waits behind their work, so
// freezes seem to slow each other, and yet only their leaving relieves the host. So it lets more go at once.
const (
	firstOverrunTurns, mostOverrunTurns = 8, 64
	// overrunBytes is about what their states may take together.
	overrunBytes = 64 << 20
)

type overrun struct {
	holds bool
	turns int
}

// admits reports whether the first of a queue may join so many moves. A namespace's move takes too much CPU for that to help.
func (o *overrun) admits(queue []*move, open int) bool {
	return o.holds && open < o.turns && len(queue) > 0 && queue[0].task.kind != wire.NamespaceKind
}

// sent takes the size of a state that has left.
func (o *overrun) sent(size uint64) {
	o.turns = max(min(2*o.turns, mostOverrunTurns, int(overrunBytes/max(size, 1))), 1)
}

func (k *Keeper) noteOverrun(now time.Time) {
	if o := &k.turns.overrun; o.holds != k.cfg.Path.Overrun(now) {
		o.holds = !o.holds
		k.awaitTurn(now)
	}
}
