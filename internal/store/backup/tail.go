package backup

import (
	"bytes"
	"io"
	"time"

	"perch.example/perch/internal/base/packed"
)

// tailBytes last a follower through an election, or a snapshot's transfer, at some 100,000 commands.
const tailBytes = 16 << 20

// A Tail keeps the entries that a replica has lately applied. It goes by the state's digests, which are the same on
// every replica. It is not safe for concurrent use.
type Tail struct {
	entries []applied
	bytes   int
}

type applied struct {
	before, after uint64
	entry         []byte
}

// entryOverhead is what an entry takes in memory besides its bytes.
const entryOverhead = 64

// Add notes an entry that led from one digest to another.
func (t *Tail) Add(before, after uint64, entry []byte) {
	if n := len(t.entries); n > 0 && t.entries[n-1].after != before { // a snapshot came between
		*t = Tail{}
	}
	t.entries, t.bytes = append(t.entries, applied{before, after, bytes.Clone(entry)}), t.bytes+len(entry)+entryOverhead
	for t.bytes > tailBytes && len(t.entries) > 1 {
		t.bytes -= len(t.entries[0].entry) + entryOverhead
		t.entries = t.entries[1:]
	}
}

// Since returns a function that writes the frames which lead from one digest to the present one, or nil if they are
// not kept. That may run on any thread.
func (t *Tail) Since(digest, present uint64, now time.Time) func(io.Writer) error {
	first := len(t.entries)
	for reached := present; reached != digest; reached = t.entries[first].before {
		if first--; first < 0 || t.entries[first].after != reached {
			return nil
		}
	}
	entries := t.entries[first:]
	return func(w io.Writer) error {
		for _, e := range entries {
			if _, err := w.Write(frame(append(packed.AppendUints(nil, uint64(now.UnixMilli()), e.after), e.entry...))); err != nil {
				return err
			}
		}
		return nil
	}
}
