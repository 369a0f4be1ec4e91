package hint

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// sizes records how many hints each datagram to each host held.
type sizes map[addr.Locator][]int

func (s sizes) Send(to addr.Locator, m wire.Message) {
	s[to] = append(s[to], len(m.(*wire.Hints).Hints))
}

func about(id addr.ID, version addr.Revision) wire.Hint {
	return wire.Hint{Mapping: addr.Mapping{ID: id, Version: version}}
}

func TestOnlyAnImmediateRepeatIsSuppressed(t *testing.T) {
	var b Batcher
	now := time.Unix(1, 0)
	b.Add(now, 1, wire.Stale, about(1, 1), 0)
	b.Add(now, 1, wire.Stale, about(1, 1), 0)
	b.Add(now, 1, wire.Stale, about(1, 2), 0)               // a second move
	b.Add(now, 2, wire.Stale, about(1, 2), 0)               // another sender
	b.Add(now.Add(Interval), 1, wire.Stale, about(1, 2), 0) // the first may have been lost
	b.Flush(sizes{})
	if want := (Stats{Sent: 4, Suppressed: 1}); b.Stats != want {
		t.Errorf("stats are %+v, want %+v", b.Stats, want)
	}
}

func TestHintsAreBatchedAndBounded(t *testing.T) {
	var b Batcher
	for i := range addr.ID(MaxPending + 10) {
		b.Add(time.Unix(1, 0), addr.Locator(i%2), wire.Redirect, about(i, 1), 0)
	}
	out := sizes{}
	b.Flush(out)
	want := (MaxPending/2 + wire.MaxHints - 1) / wire.MaxHints
	if len(out[0]) != want || len(out[1]) != want || b.Stats.Shed != 10 {
		t.Errorf("sent %d and %d datagrams, want %d each; shed %d", len(out[0]), len(out[1]), want, b.Stats.Shed)
	}
}
