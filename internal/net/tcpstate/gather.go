package tcpstate

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/net/netrules"
	"perch.example/perch/internal/net/segment"
	"perch.example/perch/mover/tcprepair"
)

// Gather collects the TCP state, once the device is paused and the processes have stopped. It leaves every
// connection working, provided that the TCP state's tail is sent. That is returned even with an error.
func (w *Watch) Gather(journal Journal) (*State, error) {
	w.mu.Lock()
	g := gathering{still: newStill(w.kernel, w.self), State: new(State), journal: journal, followed: map[flow]*opening{}}
	for f, o := range w.opening {
		g.followed[f] = &opening{flow: f, received: o.received, answered: o.answered, isn: o.isn, began: o.began}
	}
	for f, u := range w.kept {
		for _, s := range u.segments { // the peer drops a segment whose timestamp is older than one that it has seen
			g.segments[f] = append(g.segments[f], s.Clone().HideTimestamps().Split(netns.MTUTo(f.peer))...)
		}
	}
	g.sacked = w.reassemblies.sacked()
	w.mu.Unlock()
	if g.kernel == nil {
		return g.State, nil
	}
	g.drain(0)
	g.check(withTable(g.kernel, g.self, func(t *table) error {
		g.check(g.sort(t))
		return g.spareCookies(t) // an abort sends the tail too
	}))
	g.tail = g.packets()
	again := newStill(g.kernel, g.self)
	g.check(again.closeAgain(g.emptied))
	g.rebuilt = again.packets()
	g.check(journal.Clear())
	w.mu.Lock()
	if w.kernel == g.kernel {
		w.lossReports = g.lossReports
		maps.DeleteFunc(w.rousing, func(_ flow, s sleeper) bool { return s.unconfirmed() }) // their answers have been replaced
	}
	w.mu.Unlock()
	if errors.Is(g.err, errUnseenData) { // for the next try
		w.stretch(g.kernel)
	}
	return g.State, g.err
}

type gathering struct {
	*still
	*State
	journal  Journal
	followed map[flow]*opening
	emptied  []tcprepair.Socket // the closed connections whose sockets have gone

	flights     map[flow]flight // of the sockets that have data to send
	lossReports map[flow]lossReport
}

// sort takes each socket that the mover does not, and checks that it can carry the rest.
func (g *gathering) sort(t *table) error {
	sockets, err := t.listAny(connections, 0, func(s socket) bool {
		return t.unseen(s) || t.throughDevice(s) && (!s.owned || s.queued > 0 || s.state == stateSynSent || g.followed[s.flow] != nil)
	})
	if err != nil {
		return err
	}
	if slices.ContainsFunc(sockets, t.unseen) {
		if err := t.checkUnseen(); err != nil {
			return err
		}
	}
	var closed, sending []flow
	for _, s := range slices.DeleteFunc(sockets, t.unseen) {
		o := g.followed[s.flow]
		switch {
		case s.unaccepted() && !o.explains(s):
			return fmt.Errorf("at port %d, %w", s.local, errUnseenOpening)
		case s.unaccepted() && hasUrgent(o.received...):
			return fmt.Errorf("at port %d, %w", s.local, errUrgent)
		case s.unaccepted():
			o.unread = s.unread
			continue
		case s.state == stateSynSent:
			g.connecting = append(g.connecting, s.flow)
		case !s.owned:
			closed = append(closed, s.flow)
		case s.queued > s.fin():
			sending = append(sending, s.flow)
		}
		delete(g.followed, s.flow)
	}
	if err := g.checkNoUrgent(t, sending); err != nil {
		return err
	}
	// Some have no socket: their SYN waits at the gate, or was answered with a cookie.
	for f, o := range g.followed {
		if !slices.ContainsFunc(g.segments[f], func(s segment.Segment) bool { return s.Has(segment.RST) }) {
			g.opening = append(g.opening, o)
		}
	}
	// Those whose data the peer will not send again come first, since the listener may have no room for the rest.
	slices.SortFunc(g.opening, func(a, b *opening) int {
		return cmp.Or(cmp.Compare(min(b.unread, 1), min(a.unread, 1)), a.began.Compare(b.began))
	})
	return g.takeClosed(t, closed)
}

// takeClosed takes the sockets that have no descriptor. It changes none unless it can carry them all.
func (g *gathering) takeClosed(t *table, closed []flow) error {
	states := g.states(closed)
	var unsent []*tcprepair.Socket
	g.closing = make([]tcprepair.Socket, 0, len(closed))
	for _, f := range closed {
		s, err := t.find(f)
		if err != nil {
			return err
		} else if !s.exists() { // it has just timed out
			continue
		} else if states[f].Packet == nil || states[f].Has(segment.RST) {
			return errors.New("a closed connection does not tell its state")
		}
		if s.queued > 0 {
			g.drain(0) // all that it counts as sent
		}
		if s.queued > s.fin() && (hasUrgent(states[f]) || hasUrgent(g.segments[f]...)) {
			return fmt.Errorf("at port %d, %w", s.local, errUrgent)
		}
		c, err := g.describe(s, states[f])
		if err != nil {
			return err
		}
		if err := g.pin(f); err != nil {
			return err
		}
		if g.closing = append(g.closing, c); !c.Closed {
			unsent = append(unsent, &g.closing[len(g.closing)-1])
		}
	}
	for _, c := range unsent {
		if _, err := g.journal.Write(c.Append(nil)); err != nil {
			return err
		}
	}
	var err error
	g.emptied, err = g.empty(unsent, g.journal)
	return err
}

// states has each socket send a segment that shows its numbers.
func (s *still) states(flows []flow) map[flow]segment.Segment {
	return s.insist(flows, s.ask(flows, s.stray, 0))
}

// insist adds the states of those that have not answered a stray: they were asked lately, or the task's firewall took it
// for invalid. They still answer data that is outside their window.
func (s *still) insist(flows []flow, states map[flow]segment.Segment) map[flow]segment.Segment {
	quiet := slices.DeleteFunc(slices.Clone(flows), func(f flow) bool { return states[f].Packet != nil })
	if len(quiet) == 0 {
		return states
	}
	var ends [][2]netip.AddrPort
	for _, f := range quiet {
		local, remote := f.ends(s.kernel.IPv4(), s.self, false)
		ends = append(ends, [2]netip.AddrPort{local, remote})
	}
	s.check(s.kernel.Inside(func() error {
		netrules.Tolerate(ends)
		return nil
	}))
	maps.Copy(states, s.ask(quiet, func(f flow) segment.Segment { return f.toward(s.self, segment.ACK, 0, 0).Build(0) }, answerPatience))
	return states
}
