package schedule

import (
	"time"

	"perch.example/perch/internal/store/state"
)

// MovesPerHost bounds the open moves off a source. It decides for itself how many of them freeze at once, so this is wide
// enough for long freezes to overlap while further targets prepare.
const MovesPerHost = 64

// A Host is one of a drain's sources. One that has a queue gets no more moves, since senders twin their packets for as
// long as a move is open. Then it gets one turn, and twice as many each time that it has taken them all up at once.
type Host struct {
	Gate
	// Hurried says that its moves are cold, and join no queue there.
	Hurried bool

	id      state.HostID
	offered int // candidates that it has had
	credit  int // moves that it may yet be given before it has answered
	helping int // what credit was last set to
}

// NewHost returns a source. open gives the moves that are open off it, and whether it answers.
func NewHost(id state.HostID, open func() (moves int, answers bool)) *Host {
	h := &Host{id: id, credit: MovesPerHost, helping: MovesPerHost}
	if moves, _ := open(); moves > 0 { // They are an earlier leader's, and only the source can say whether they are a queue.
		h.credit, h.helping = 0, 0
	}
	h.Gate = Gate{limit: Source, room: func(time.Time) int { return h.roomWith(open()) }}
	return h
}

func (h *Host) roomWith(open int, answers bool) int {
	wanted := h.logging + h.credit
	switch {
	case !answers:
		return 0
	case h.Hurried:
		return state.MaxHostMoves - open // Each wave of cold moves would cost another stop timeout.
	case open == 0: // so no report is due
		wanted = max(wanted, 1)
	}
	return min(MovesPerHost-open, wanted)
}

// Hear takes a source's report: whether a move waits there, and whether it has had all its orders.
func (d *Drain) Hear(now time.Time, h *Host, queued, current bool) {
	switch {
	case queued:
		h.helping = 0
	case !current || h.logging > 0:
		return
	case h.credit <= 0:
		h.helping = min(max(2*h.helping, d.turn()), MovesPerHost)
	}
	h.credit = h.helping
	d.Wake(now, &h.Gate)
	d.Kick(now)
}

func (d *Drain) turn() int {
	if len(d.inRuns) == 0 {
		return 1
	}
	return d.run()
}
