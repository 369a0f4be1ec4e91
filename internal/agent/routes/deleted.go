package routes

import (
	"time"

	"perch.example/perch/addr"
)

// Word of a deletion can overtake the task's last packets, on the way or in this host's sockets, and nobody is left to
// repeat them. So they are taken for deletionGrace, from when this host has read that word.
const deletionGrace = 2 * time.Second

// noteDeletion comes before the cache learns of one. A task that was known to be lost gets no grace.
func (t *Table) noteDeletion(now time.Time, id addr.ID) {
	last, _ := t.Peek(id)
	unmapped := last.Version != 0 && last.Locator == 0
	if n := t.places.find(id); !unmapped && n.graceEnd.IsZero() {
		n.graceEnd, n.graceEpoch = now.Add(deletionGrace), last.Epoch
		t.places.put(now, id, n, deletionGrace)
	}
}

// JustDeleted reports whether a packet of an ended epoch may be one of a deleted task's last.
func (t *Table) JustDeleted(now time.Time, src addr.Mapping) bool {
	n := t.places.find(src.ID)
	return now.Before(n.graceEnd) && src.Epoch >= n.graceEpoch
}
