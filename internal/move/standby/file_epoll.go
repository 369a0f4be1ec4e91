//go:build amd64

package standby

import (
	"cmp"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/kernelstate"
)

// An epollSet is made empty. Its watches follow once their files are complete.
type epollSet struct {
	// Gob takes no type without a field.
	Unused bool
}

func claimsEpoll(r *fileRecord) bool { return r.isAnonymous("[eventpoll]") }

func (*epollSet) canBeEarly(*fileRecord) bool { return true }

func (*epollSet) read(*Source, *fileRecord) error { return nil }

func (*epollSet) open(table *descriptorTable, _ *descriptor) int {
	return table.create(unix.SYS_EPOLL_CREATE1, 0)
}

func (*epollSet) fill(*Standby, *descriptor) error { return nil }

// A watchCall is one of epoll_ctl, or has one of the operations below.
type watchCall struct {
	Operation, Set, FD int32
	Events             uint32
	Data               uint64
}

const (
	// takeEvents is a wait that takes so many Events.
	takeEvents = 0
	// A listener is never ready by itself, but it is while it does not listen. Events has its backlog.
	stopListening, listenAgain = -1, -2
)

func (c *watchCall) add(s *stub) {
	const eventSize = 12
	switch c.Operation {
	case takeEvents:
		s.add(unix.SYS_EPOLL_WAIT, uint64(c.Set), s.place(make([]byte, eventSize*c.Events)), uint64(c.Events), 0)
	case stopListening:
		s.add(unix.SYS_SHUTDOWN, uint64(c.FD), unix.SHUT_RD)
	case listenAgain:
		s.add(unix.SYS_LISTEN, uint64(c.FD), uint64(c.Events))
	default:
		event := [3]uint32{c.Events, uint32(c.Data), uint32(c.Data >> 32)}
		s.add(unix.SYS_EPOLL_CTL, uint64(c.Set), uint64(c.Operation), uint64(c.FD), s.place(bytesOf(&event)))
	}
}

// A watchPlan works out the calls that bring the standby's watches into line.
//
// A new watch reports its file at once if that is ready. That is wrong for an edge which the program has already been told of,
// and for a one-shot watch that has fired. So those are added first, and the standby then takes the set's events and throws
// them away. The watches that must still report come last.
type watchPlan struct {
	descriptors *descriptorSender
	frozen      bool
	// had are the standby's watches that have yet to be looked at, and has those that it will have. Both are in order.
	had, has []kernelstate.EpollWatch
	calls    []watchCall
}

func (p *watchPlan) addAll(wanted []kernelstate.EpollWatch) error {
	for len(wanted) > 0 {
		count := 1
		for count < len(wanted) && wanted[count].Set == wanted[0].Set {
			count++
		}
		if err := p.addSet(wanted[:count]); err != nil {
			return err
		}
		wanted = wanted[count:]
	}
	for _, w := range p.had {
		p.remove(w)
	}
	return nil
}

func (p *watchPlan) addSet(wanted []kernelstate.EpollWatch) error {
	if p.descriptors.at(wanted[0].Set).isTaken { // Its maker adds the watches.
		return nil
	}
	var last []kernelstate.EpollWatch
	var stopped []watchCall
	var takesEvents bool
	for i, w := range wanted {
		if !p.descriptors.hasFile(w.FD, w.Original) || i > 0 && wanted[i-1].FD == w.FD {
			if p.frozen {
				return refuse("epoll set %d watches a file that is no longer descriptor %d", w.Set, w.FD)
			}
			continue
		}
		if !p.frozen && !p.canBeEarly(w) {
			continue
		}
		p.has = append(p.has, w)
		mustReport := p.mustReport(w)
		isThere := p.advanceTo(w, !mustReport)
		switch {
		case mustReport:
			last = append(last, w)
		case !isThere && isSpent(w):
			if file := p.descriptors.at(w.Original); file.isListener {
				p.call(stopListening, w)
				stopped = append(stopped, watchCall{Operation: listenAgain, FD: int32(w.FD), Events: file.backlog})
			}
			w.Events |= unix.EPOLLIN | unix.EPOLLOUT
			fallthrough
		case !isThere:
			p.call(unix.EPOLL_CTL_ADD, w)
		}
		takesEvents = takesEvents || !mustReport && w.Events&(unix.EPOLLET|unix.EPOLLONESHOT) != 0
	}
	if takesEvents {
		p.calls = append(p.calls, watchCall{Operation: takeEvents, Set: int32(wanted[0].Set), Events: uint32(len(wanted) + len(p.had))})
	}
	p.calls = append(p.calls, stopped...)
	for _, w := range last {
		p.call(unix.EPOLL_CTL_ADD, w)
	}
	return nil
}

// canBeEarly is false of a watch on another set, since the watches of a running source are not of one moment, and those could
// then form a loop.
func (p *watchPlan) canBeEarly(w kernelstate.EpollWatch) bool {
	file := p.descriptors.at(w.FD)
	return p.descriptors.at(w.Set).isEpoll && file.isEarly && !file.isEpoll && w.Events&unix.EPOLLONESHOT == 0 && !isSpent(w)
}

// isSpent reports whether a one-shot watch has fired. Every call adds EPOLLERR, and firing clears it.
func isSpent(w kernelstate.EpollWatch) bool { return w.Events&unix.EPOLLERR == 0 }

// mustReport is true of a watch that a wait could rob of an event which the program has yet to hear of.
func (p *watchPlan) mustReport(w kernelstate.EpollWatch) bool {
	switch {
	case !p.frozen || isSpent(w):
		return false
	case w.Events&unix.EPOLLONESHOT != 0:
		return true
	}
	return w.Events&unix.EPOLLET != 0 && (w.Ready || !p.descriptors.at(w.Original).hasSameEvents)
}

// advanceTo removes the standby's watches up to a wanted one. It reports whether it has kept one that equals that.
func (p *watchPlan) advanceTo(w kernelstate.EpollWatch, mayKeep bool) bool {
	for len(p.had) > 0 && cmp.Or(cmp.Compare(p.had[0].Set, w.Set), cmp.Compare(p.had[0].FD, w.FD)) <= 0 {
		old := p.had[0]
		p.had = p.had[1:]
		if mayKeep && old.Set == w.Set && old.FD == w.FD && old.Events == w.Events && old.Data == w.Data && p.survives(old) {
			return true
		}
		p.remove(old)
	}
	return false
}

// survives reports whether one of the standby's watches has outlasted this round's closes.
func (p *watchPlan) survives(w kernelstate.EpollWatch) bool {
	return p.descriptors.at(w.Set).isKept && p.descriptors.at(w.FD).isKept
}

func (p *watchPlan) remove(w kernelstate.EpollWatch) {
	if p.survives(w) {
		p.call(unix.EPOLL_CTL_DEL, w)
	}
}

func (p *watchPlan) call(operation int32, w kernelstate.EpollWatch) {
	p.calls = append(p.calls, watchCall{operation, int32(w.Set), int32(w.FD), w.Events, w.Data})
}
