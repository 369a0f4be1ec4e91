package transfer

import "time"

const (
	// firstWindow chunks fit the smallest usual socket buffer, 208 KiB.
	firstWindow = 64
	// minWindow chunks take 2 ms of a 100 Mbit/s link.
	minWindow = 16

	// maxQueue is how long a transfer makes its neighbours' packets wait.
	maxQueue = time.Millisecond
	// A round that loses more than one chunk in lossyRound has overflowed a buffer. Fewer are the network's own losses.
	lossyRound = 16
)

// window is how many chunks may be in flight. It grows while the round trip shows no queue, and so fills a link
// without filling its buffer. It changes once a round, which is a window of answers.
type window struct {
	size      int
	congested bool // it has met the link's limit, and grows slowly

	proven         int           // a size that has been seen to pass within maxQueue
	base           time.Duration // the shortest round trip, which has no queue of ours in it
	mean, variance time.Duration // smoothed as TCP does

	excused time.Duration // of each round trip

	outdated int // answers still due from before the window last shrank, which would shrink it again

	// Of this round.
	answers, lost int
	least, most   time.Duration
	full          bool // the window held the sender back
}

func newWindow() window { return window{size: firstWindow} }

// answered takes the round trip of the latest of n transmissions.
func (w *window) answered(roundTrip time.Duration, n int) {
	roundTrip = max(roundTrip, 1)
	if w.base == 0 {
		w.base, w.mean, w.variance = roundTrip, roundTrip, roundTrip/2
	}
	w.base = min(w.base, roundTrip)
	w.variance += ((w.mean - roundTrip).Abs() - w.variance) / 4
	w.mean += (roundTrip - w.mean) / 8
	if w.outdated > 0 {
		w.outdated, w.lost = w.outdated-n, 0
		return
	}
	if w.answers == 0 || roundTrip < w.least {
		w.least = roundTrip
	}
	w.most = max(w.most, roundTrip)
	w.answers += n
	if w.answers >= w.size {
		w.endRound()
	}
}

func (w *window) endRound() {
	before := w.size
	w.proven = max(w.proven, min(int(time.Duration(w.size)*maxQueue/w.most), 2*firstWindow))
	// fit is the size at which the queue would be maxQueue long.
	fit := int(time.Duration(w.size) * (w.base + maxQueue + w.excused) / w.least)
	switch {
	case w.lost > 2+w.answers/lossyRound:
		w.size, w.congested = w.size*min(max(w.answers-w.lost, w.answers/4), w.answers*3/4)/w.answers, true
	case fit < w.size:
		// A queue that a smaller window cannot have made is a busy core's, and waiting for it only prolongs the freeze.
		w.size, w.congested = max(fit, w.size/2, min(w.size, w.proven)), true
	case !w.full:
	case w.congested && w.excused == 0:
		w.size = min(fit, w.size+w.size/8)
	case w.least-w.base < maxQueue/4+w.excused: // no sign of the limit, however long the path
		w.size *= 2
	default:
		w.size = min(fit, 2*w.size)
	}
	w.size = min(max(w.size, minWindow), maxWindow)
	if w.size < before {
		w.outdated = before
	}
	w.answers, w.lost, w.most, w.full = 0, 0, 0, false
}

// overdue is when an answer counts as late.
func (w *window) overdue() time.Duration { return w.mean + max(4*w.variance, w.mean/2, maxQueue) }
