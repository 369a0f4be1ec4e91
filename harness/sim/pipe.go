package sim

import "time"

// A pipe is one direction of a TCP connection. It delivers in order or not at all: loss and partitions
// delay it, and the death of either process ends it in silence.
type pipe struct {
	from, to         *node
	fromLife, toLife int
	waiting          []func(now time.Time)
	closed           bool
}

// tcpRetry stands for TCP's retransmission timer.
const tcpRetry = 200 * ms

func newPipe(from, to *node) *pipe {
	return &pipe{from: from, to: to, fromLife: from.life, toLife: to.life, closed: !to.up}
}

// send runs f at the far end.
func (p *pipe) send(f func(now time.Time)) {
	if p.closed {
		return
	}
	if p.waiting = append(p.waiting, f); len(p.waiting) == 1 {
		p.from.w.after(p.from.w.latency(), p.arrive)
	}
}

func (p *pipe) arrive() {
	w := p.from.w
	switch {
	case p.closed || p.to.life != p.toLife:
		p.closed = true
	case w.linked(p.from, p.to) && !w.chance(w.weather.loss):
		waiting := p.waiting
		p.waiting = nil
		for _, f := range waiting {
			if !p.closed && p.to.life == p.toLife {
				p.to.do(f)
			}
		}
	case p.from.life != p.fromLife:
		p.closed = true
	default:
		w.after(tcpRetry, p.arrive)
	}
}
