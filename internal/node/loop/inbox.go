package loop

import (
	"time"

	"perch.example/perch/internal/wire"
)

const (
	// Control is given at most so many datagrams at once, and as many of news.
	inboxSize = 256
	// inboxReads bounds the batches that are read in search of them.
	inboxReads = 64

	// News may stop the lanes for one part in newsShare of the time.
	newsShare   = 8
	longestNews = 20 * time.Millisecond
)

// An inbox gathers control's datagrams, because each time that control runs, every lane waits until the slowest has
// finished its turn. An overloaded host also draws a flood of hints, which must not bury its orders.
type inbox struct {
	waiting   []wire.Opened
	space     []byte
	news      int
	notBefore instant // for a batch that is only news
}

// add copies datagrams in, and returns how many hints it had no room for.
func (b *inbox) add(opened []wire.Opened) (shed int) {
	for _, d := range opened {
		if b.news >= inboxSize && wire.Type(d.Steer) == wire.TypeHints {
			shed++
			continue
		}
		if d.Steer.IsHint() {
			b.news++
		}
		b.space = d.AppendTo(b.space)
		b.waiting = append(b.waiting, d)
	}
	return shed
}

func (b *inbox) full() bool { return len(b.waiting)-min(b.news, inboxSize) >= inboxSize }

// due returns when control should have what waits.
func (b *inbox) due() instant {
	switch {
	case len(b.waiting) == 0:
		return never
	case len(b.waiting) > b.news || b.full():
		return 1 // at once
	default:
		return b.notBefore
	}
}

// taken empties the inbox. Control had to wait so long for the lanes.
func (b *inbox) taken(now time.Time, waited time.Duration) {
	*b = inbox{waiting: b.waiting[:0], space: b.space[:0], notBefore: instantOf(now.Add(min(newsShare*waited, longestNews)))}
}

// serveControl does nothing but in the first worker, which holds its station. It reports whether control has more.
func (w *worker) serveControl() (more bool) {
	if !w.isFirst() {
		return false
	}
	began := time.Now()
	for range inboxReads {
		var err error
		more, err = w.driver.conns[0].Receive(w.takeControl)
		if err != nil {
			w.err = err
		}
		if !more || w.inbox.full() {
			break
		}
	}
	w.now = time.Now()
	if w.controlDue() <= instantOf(w.now) {
		w.loop.Do(func(now time.Time) {
			w.loop.admit(now, &w.station, w.inbox.waiting)
			w.cpu.began = w.cpu.began.Add(now.Sub(w.now)) // the wait was for the lanes, and not for a core
			w.inbox.taken(now, now.Sub(w.now))
		})
		w.now = time.Now()
	}
	w.controlAt, w.controlTook = w.now, min(w.now.Sub(began), longestRun)
	return more
}

func (w *worker) controlDue() instant { return min(w.driver.due.Load(), w.inbox.due()) }
