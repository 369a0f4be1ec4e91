package ipv4

import (
	"cmp"
	"errors"
	"math"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/checksum"
)

// The kernel may give an IPv4 and an IPv6 socket the same port for the same peer. The later to send then gets another
// port on the wire. See journal/ipv4.md.

const (
	// Spare ports are those above the kernel's usual ephemeral range.
	firstSparePort = 61000
	sparePorts     = math.MaxUint16 + 1 - firstSparePort

	// A note outlasts its socket by this long, since a move makes sockets again.
	noteGrace = 30 * time.Second
	// Each new note has this many old ones looked at.
	sweepBatch = 4
)

// place settles the port of a side that sends a SYN or a datagram. It reports false if there is none to give.
func (s *Stack) place(me side, now time.Time) bool {
	mine, theirs := s.holderOf(me), s.holderOf(me.other())
	if s.confirm(me, mine); s.isShifted(me) {
		return true
	}
	if _, lent := s.shifted[me.flow]; lent || s.yields(me, mine, theirs) {
		port, ok := s.sparePort(me)
		return ok && s.note(me, port, mine.cookie, now)
	}
	if s.setCalled(me.other(), false); !s.isShifted(me.other()) {
		s.dropNote(me.other())
	}
	if me.protocol == unix.IPPROTO_UDP && theirs.claim != unclaimed && s.notes[me] == nil && (me.four || s.asksBesideATwin(me.flow, mine, theirs)) {
		s.note(me, me.local, mine.cookie, now) // without room, only this process knows
	}
	s.remember(me.flow, answer{four: me.four, sender: mine.cookie, placed: now})
	return true
}

// asksBesideATwin reports whether an IPv6 flow is worth a note. A server's answers are not, since each client would cost one.
func (s *Stack) asksBesideATwin(f flow, mine, theirs holder) bool {
	_, known := s.answers[f]
	return !known && mine.claim == listening && mine.cookie != theirs.cookie && len(s.notes) < mostEarlier
}

// yields reports whether a socket of the other family was the first to have a side's flow.
func (s *Stack) yields(me side, mine, theirs holder) bool {
	if me.protocol == unix.IPPROTO_UDP {
		s.confirm(me.other(), theirs)
	}
	switch sender := s.answers[me.flow].sender; {
	case theirs.claim == unclaimed || theirs.cookie == mine.cookie || s.isShifted(me.other()):
		return false
	case me.protocol == unix.IPPROTO_TCP: // a repeated SYN may be read after its answer has come
		return theirs.claim >= connecting && mine.claim != connected
	case s.notes[me] != nil || sender != 0 && sender == mine.cookie:
		return false
	default:
		return sender == theirs.cookie || theirs.claim == connected || s.notes[me.other()] != nil || me.four && s.earlier[me.flow]
	}
}

// confirm drops a side's note if that was made for an earlier socket.
func (s *Stack) confirm(of side, now holder) {
	switch n := s.notes[of]; {
	case n == nil || now.claim == unclaimed:
	case n.cookie == 0 || n.cookie == now.cookie:
		n.cookie, n.missed = now.cookie, time.Time{}
	default:
		s.dropNote(of)
	}
}

// sparePort takes them in turn, since the peer may remember the last connection from each.
func (s *Stack) sparePort(of side) (port uint16, ok bool) {
	for range sparePorts {
		s.spared++
		f := of.at(uint16(firstSparePort + s.spared%sparePorts))
		if _, taken := s.shifted[f]; !taken && f != of.flow && s.holderOf(side{f, false}).claim == unclaimed && s.holderOf(side{f, true}).claim == unclaimed {
			return f.local, true
		}
	}
	return 0, false
}

// note reports false if there is no room.
func (s *Stack) note(of side, wire uint16, cookie uint64, now time.Time) bool {
	s.sweep(now)
	if len(s.notes) >= mostNotes || of.protocol == unix.IPPROTO_UDP && wire == of.local && len(s.notes) >= mostNotes/2 || !s.shown(of.peer).IsValid() {
		return false
	}
	s.putNote(of, wire, cookie)
	_ = s.save() // the next save tries again, and until then only a restart would lose it
	return true
}

// sweep drops some notes whose sockets have gone. A map's order is random.
func (s *Stack) sweep(now time.Time) {
	looked := 0
	for of, n := range s.notes {
		switch c := s.holderOf(of).claim; {
		case c > listening || c == listening && of.protocol == unix.IPPROTO_UDP:
			n.missed = time.Time{}
		case n.missed.IsZero():
			n.missed = now
		case now.Sub(n.missed) > noteGrace:
			s.dropNote(of)
		}
		if looked++; looked == sweepBatch {
			return
		}
	}
}

// divert returns the side that gets a flow's packets, if a shift decides that.
func (s *Stack) divert(f flow, opens bool) (to side, ok bool) {
	if len(s.shifted) == 0 {
		return to, false
	}
	stays := func(shifted side) bool {
		if f.protocol == unix.IPPROTO_UDP && shifted.flow == f {
			s.confirm(shifted, s.holderOf(shifted))
		} else if opens && s.holderOf(shifted).claim < connecting {
			s.dropNote(shifted)
		}
		return s.isShifted(shifted)
	}
	if to, ok = s.shifted[f]; ok && stays(to) {
		return to, true
	}
	for _, away := range [...]side{{f, false}, {f, true}} {
		if !s.isShifted(away) || !stays(away) {
			continue
		} else if f.protocol == unix.IPPROTO_UDP && s.holderOf(away.other()).claim == unclaimed && s.holderOf(away).claim == listening {
			return away, true // a server that is left alone on its port may be called there too
		}
		return away.other(), true
	}
	return to, false
}

// WirePort returns the port by which a peer knows a TCP socket.
func (s *Stack) WirePort(four bool, local uint16, remote netip.AddrPort) uint16 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.portOf(side{tcpFlow(local, remote), four})
}

// Pin notes which socket has a TCP flow, for Pinned, since a move is about to end it.
func (s *Stack) Pin(wire uint16, remote netip.AddrPort) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	has := s.tcpSide(tcpFlow(wire, remote), false)
	if !s.isShifted(has.other()) {
		s.dropNote(has.other())
	}
	if (has.four || has.local != wire) && !s.note(has, wire, 0, time.Now()) {
		return errors.New("the task has too many closed IPv4 connections")
	}
	return nil
}

// Pinned returns the family and the port with which a TCP flow's socket is to be made again.
func (s *Stack) Pinned(wire uint16, remote netip.AddrPort) (four bool, local uint16) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := tcpFlow(wire, remote)
	delete(s.answers, f)
	if to, ok := s.divert(f, false); ok {
		return to.four, to.local
	}
	return s.notes[side{f, true}] != nil, wire
}

// setPort changes the one at an offset in the body, which may be in an ICMP error's quote.
func (p packet) setPort(at int, port uint16, unsummed bool) {
	old := be.Uint16(p.body[at:])
	if old == port || len(p.body) < p.atChecksum()+2 {
		return
	}
	if be.PutUint16(p.body[at:], port); !unsummed {
		p.amendSum(old, port)
	}
}

// amendSum follows a change to a part of the body, given that part's sums.
func (p packet) amendSum(before, after uint16) {
	field := p.body[p.atChecksum():]
	be.PutUint16(field, cmp.Or(^checksum.Add(uint64(^be.Uint16(field))+uint64(^before)+uint64(after), nil), 0xffff))
}
