package handoff

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/internal/agent/handoff/transfer"
	"perch.example/perch/internal/wire"
)

// dropStream ends a move's preface or state, of which so many bytes have arrived.
func (k *Keeper) dropStream(mv *move, arrived func(*transfer.Sender) uint64) {
	out := mv.out
	if out.stream == nil {
		return
	}
	bytes := arrived(out.stream)
	rounds, _ := out.stream.Rounds()
	k.link.sent, out.sent, out.rounds = k.link.sent+bytes, out.sent+bytes, out.rounds+rounds
	if out.outlet != nil { // which would keep its bytes
		out.stream.Discard()
	}
	out.stream = nil
	k.timers.Stop(&out.send)
}

// describeCopies tells the leader how far this host's moves have got, and reports whether any is under way.
func (k *Keeper) describeCopies(now time.Time, m *wire.Room) (underWay bool) {
	m.Sent = k.link.sent
	for _, mv := range k.moves {
		out := mv.out
		if out == nil || mv.phase <= assessing || mv.phase == kept {
			continue
		}
		c, expected := wire.Copy{Move: mv.id, Sent: out.sent, Rounds: out.rounds}, out.assessment.Size.Bytes()
		if out.rounds > 0 || mv.phase > copying {
			expected = 0
		}
		if s := out.stream; s != nil {
			arrived := s.Confirmed()
			rounds, end := s.Rounds()
			if rounds > 1 { // the first may announce only a part of the task
				expected = 0
			}
			m.Sent, c.Sent, c.Rounds = m.Sent+arrived, c.Sent+arrived, c.Rounds+rounds
			expected = max(expected, out.sent+max(end, s.Len()))
		}
		c.Left = expected - min(expected, c.Sent)
		if len(m.HeldUp) < wire.MaxHeldUp && k.isHeldUp(now, mv) {
			m.HeldUp = append(m.HeldUp, mv.id)
		}
		m.Copies, underWay = append(m.Copies, c), underWay || mv.phase <= copying
	}
	slices.SortStableFunc(m.Copies, func(a, b wire.Copy) int { return cmp.Compare(b.Sent, a.Sent) })
	m.Copies = m.Copies[:min(len(m.Copies), wire.MaxCopies)]
	return underWay
}
