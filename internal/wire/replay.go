package wire

const (
	// keptSeries is how many series a Filter is sure to remember. Each takes 100 to 200 bytes.
	keptSeries = 1 << 16

	windowWords = 8
	// Reordering is how many later datagrams of its series may overtake one that is still admitted.
	Reordering = (windowWords - 1) * 64
)

// A Filter admits each datagram once. It keeps a window for each series: the datagrams of one channel under one
// derived key. A sender that restarts has a new key, so it needs no handshake, and its earlier series stay closed.
//
// All datagrams with the same salt and Steer must meet the same filter. The zero Filter is ready for use.
type Filter struct{ series recent[window] }

// Admit returns ErrReplayed for a datagram that has come before, or too late to tell. Otherwise it reports whether
// a later one of the series came first.
func (f *Filter) Admit(d *Opened) (overtaken bool, err error) {
	w := f.series.find(d.series, keptSeries)
	if w == nil {
		w = f.series.put(d.series, window{}, keptSeries)
	}
	if !w.admit(d.count) {
		return false, ErrReplayed
	}
	return d.count < w.highest, nil
}

// window is RFC 6479's ring of bits.
type window struct {
	highest uint32
	seen    [windowWords]uint64
}

func (w *window) admit(n uint32) bool {
	if n+Reordering < w.highest {
		return false
	}
	if n > w.highest {
		last := w.highest / 64
		for i := range min(n/64-last, windowWords) {
			w.seen[(last+1+i)%windowWords] = 0
		}
		w.highest = n
	}
	word, bit := &w.seen[n/64%windowWords], uint64(1)<<(n%64)
	fresh := *word&bit == 0
	*word |= bit
	return fresh
}
