package ipv4

import (
	"cmp"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A UDP port may pass to a socket of the other family with no packet to show it, so the kernel is asked this often.
	askAgainAfter  = 100 * time.Millisecond
	mostRemembered = 1 << 15
	mostEarlier    = 1 << 10

	atTCPFlags, flagSYN, flagRST, flagACK = 13, 0x02, 0x04, 0x10
)

// A Stack tells in which family a task's kernel wants each packet. The kernel's own sockets decide that, but for the few
// flows that have a note. It is safe for concurrent use.
type Stack struct {
	*Aliases // whose lock guards the rest too

	sockets sockets
	find    func(protocol byte, local, remote netip.AddrPort) holder
	spared  int // counts the spare ports that were tried
	answers map[flow]answer
	earlier map[flow]bool // the UDP flows on which the task last sent before it used IPv4
	// sixes stands in for answers until the task uses IPv4. It has UDP ports.
	sixes [8]struct {
		port  uint16
		until time.Time
	}
}

// A flow is of TCP or UDP. An echo's has its identifier for a port, and a fragment's its own for both.
type flow struct {
	peer          netip.Addr
	local, remote uint16
	protocol      byte
}

type answer struct {
	four bool
	// These are for UDP.
	until  time.Time
	sender uint64 // the cookie of the socket that last sent
	placed time.Time
}

// Open returns the stack of the calling thread's namespace, given its device's index.
func Open(aliases *Aliases, device int) (*Stack, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	s := &Stack{Aliases: aliases, sockets: sockets{fd, device}}
	s.find = s.sockets.find
	return s, nil
}

// Close does nothing for a nil Stack.
func (s *Stack) Close() error {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	fd := s.sockets.fd
	s.sockets.fd = -1
	return unix.Close(fd)
}

// outward returns the flow of a packet that the task has sent.
func (p packet) outward() (f flow, ok bool) {
	switch b := p.body; {
	case len(b) < udpHeader || !p.first():
		return f, false
	case p.isICMP():
		return flow{p.to, be.Uint16(b[4:]), 0, p.protocol}, b[0] == echo6
	default:
		return flow{p.to, be.Uint16(b), be.Uint16(b[2:]), p.protocol}, p.protocol == unix.IPPROTO_TCP || p.protocol == unix.IPPROTO_UDP
	}
}

// inward is outward for a packet of TCP or UDP that the task is given.
func (p packet) inward() (f flow, ok bool) {
	f, ok = p.outward()
	return flow{p.from, f.remote, f.local, f.protocol}, ok && !p.isICMP()
}

// quote returns the packet that an ICMPv6 error is about, and where in the error's body that one's body starts.
func (p packet) quote() (quoted packet, at int) {
	if !p.isICMP() || !p.first() || len(p.body) < icmpHeader || p.body[0] >= echo6 {
		return quoted, 0
	}
	quoted, _ = parse(p.body[icmpHeader:], true)
	return quoted, cap(p.body) - cap(quoted.body)
}

func tcpFlow(local uint16, remote netip.AddrPort) flow {
	return flow{remote.Addr(), local, remote.Port(), unix.IPPROTO_TCP}
}

// Sent notes an IPv6 packet from the task, and whether it was IPv4, and gives it its port on the wire. It reports false if
// there is none, and the packet must be dropped.
func (s *Stack) Sent(b []byte, four, unsummed bool) bool {
	if four {
		s.Use()
	} else if !s.Used() {
		s.noteEarlier(b)
		return true
	}
	p, _ := parse(b, false)
	s.mu.Lock()
	defer s.mu.Unlock()
	f, ok := p.outward()
	if !ok {
		quoted, at := p.quote()
		if f, ok := quoted.inward(); ok {
			p.setPort(at+2, s.sourcePort(side{f, four}), false)
		}
		return true
	}
	me, isTCP := side{f, four}, p.protocol == unix.IPPROTO_TCP
	if p.protocol == unix.IPPROTO_UDP || isTCP && opens(p.body) {
		now, known := time.Now(), s.answers[f]
		if settled := !isTCP && known.four == four && now.Sub(known.placed) < askAgainAfter; !settled && !s.place(me, now) {
			return false
		}
	}
	switch {
	case s.isShifted(me):
		p.setPort(0, s.sourcePort(me), unsummed)
	case isTCP && resets(p.body): // no socket has the flow, and a move may make one in either family
		delete(s.answers, f)
	case s.answers[f].four != four:
		s.remember(f, answer{four: four})
	}
	return true
}

// noteEarlier asks the kernel nothing, since most tasks never use IPv4.
func (s *Stack) noteEarlier(b []byte) {
	if len(b) < header6 || b[6] == unix.IPPROTO_TCP {
		return
	}
	p, _ := parse(b, false)
	if f, ok := p.outward(); ok && f.protocol == unix.IPPROTO_UDP {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.earlier == nil || len(s.earlier) >= mostEarlier {
			s.earlier = map[flow]bool{}
		}
		s.earlier[f] = true
	}
}

func (s *Stack) remember(f flow, a answer) bool {
	if s.answers == nil || len(s.answers) >= mostRemembered {
		s.answers = map[flow]answer{}
	}
	s.answers[f] = a
	return a.four
}

func opens(tcp []byte) bool {
	return len(tcp) > atTCPFlags && tcp[atTCPFlags]&(flagSYN|flagACK) == flagSYN
}

func resets(tcp []byte) bool { return len(tcp) > atTCPFlags && tcp[atTCPFlags]&flagRST != 0 }

// Wants reports whether an IPv6 packet for the task is to be given as IPv4, and gives it its socket's port.
func (s *Stack) Wants(b []byte, unsummed bool) bool {
	if len(b) < header6 || b[6] == unix.IPPROTO_TCP && !s.Used() && !opens(b[header6:]) {
		return false
	}
	p, ok := parse(b, false)
	if !ok {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	pieces := flow{p.from, uint16(p.id), uint16(p.id >> 16), unix.IPPROTO_FRAGMENT}
	if !p.first() {
		return s.answers[pieces].four
	}
	four := len(p.body) >= udpHeader && s.wantsFirst(p, unsummed)
	if p.fragment != 0 && s.answers[pieces].four != four {
		s.remember(pieces, answer{four: four})
	}
	return four
}

func (s *Stack) wantsFirst(p packet, unsummed bool) bool {
	f, ok := p.inward()
	if !ok {
		return p.isICMP() && s.Used() && s.wantsICMP(p)
	}
	opening := p.protocol == unix.IPPROTO_TCP && opens(p.body)
	if to, ok := s.divert(f, opening); ok {
		s.setCalled(to, to.flow == f)
		s.setCalled(to.other(), false)
		p.setPort(2, to.local, unsummed)
		return to.four
	} else if p.protocol == unix.IPPROTO_UDP {
		return s.wantsDatagram(f)
	} else if known, ok := s.answers[f]; ok && !opening {
		return known.four
	}
	four := s.ask(f, opening)
	return (four || s.Used()) && s.remember(f, answer{four: four})
}

func (s *Stack) wantsICMP(p packet) bool {
	if p.body[0] >= echo6 {
		return p.body[0] == echoReply6 && s.answers[flow{p.from, be.Uint16(p.body[4:]), 0, p.protocol}].four
	}
	quoted, at := p.quote()
	f, ok := quoted.outward()
	if to, diverted := s.divert(f, false); ok && diverted {
		p.setPort(at, to.local, false)
		return to.four
	}
	return ok && s.answers[f].four
}

func (s *Stack) wantsDatagram(f flow) bool {
	now, six := time.Now(), &s.sixes[int(f.local)%len(s.sixes)]
	if !s.Used() && six.port == f.local && now.Before(six.until) {
		return false
	} else if known := s.answers[f]; now.Before(known.until) {
		return known.four
	}
	four, claimed := s.weigh(f)
	switch until := now.Add(askAgainAfter); {
	case !claimed: // a server that starts gets its very first datagram
	case four || s.Used():
		known := s.answers[f]
		if known.four != four {
			known = answer{four: four}
		}
		known.until = until
		s.remember(f, known)
	default:
		six.port, six.until = f.local, until
	}
	return four
}

// SocketOf returns the family and the port of the socket that would get a TCP segment. It always asks the kernel.
func (s *Stack) SocketOf(wire uint16, remote netip.AddrPort, opens bool) (four bool, local uint16) {
	s.mu.Lock()
	defer s.mu.Unlock()
	to := s.tcpSide(tcpFlow(wire, remote), opens)
	return to.four, to.local
}

// WantsSegment is Wants for a TCP segment with a checksum, and always asks the kernel.
func (s *Stack) WantsSegment(b []byte) bool {
	p, _ := parse(b, false)
	f, ok := p.inward()
	if !ok {
		return false
	}
	four, local := s.SocketOf(f.local, netip.AddrPortFrom(f.peer, f.remote), opens(p.body))
	p.setPort(2, local, false)
	return four
}

func (s *Stack) tcpSide(f flow, opens bool) side {
	if !s.Used() && !opens {
		return side{f, false}
	} else if to, ok := s.divert(f, opens); ok {
		return to
	}
	delete(s.answers, f) // a move may be about to make its socket again, in either family
	return side{f, s.ask(f, opens)}
}

func (s *Stack) ask(f flow, opens bool) bool {
	if opens {
		f.remote = 0 // only a listener matches that
	}
	four, _ := s.weigh(f)
	return four
}

func (s *Stack) holderOf(of side) holder {
	local, remote := s.self.Addr(), of.peer
	if of.four {
		local, remote = s.own, cmp.Or(s.shown(of.peer), Range.Addr())
	}
	return s.find(of.protocol, netip.AddrPortFrom(local, of.local), netip.AddrPortFrom(remote, of.remote))
}

// weigh prefers the better match, then the family in which the task last sent a datagram, and then IPv6.
func (s *Stack) weigh(f flow) (four, claimed bool) {
	as6 := s.holderOf(side{f, false}).claim
	if as6 == connected && f.protocol == unix.IPPROTO_TCP || as6 != unclaimed && (!s.Used() || f.remote == 0) {
		return false, true
	}
	as4 := s.holderOf(side{f, true})
	if as4.claim > as6 { // a socket of both families may have been bound between the two lookups
		as6 = s.holderOf(side{f, false}).claim
	}
	if known := s.answers[f]; f.protocol == unix.IPPROTO_UDP && as4.claim != unclaimed {
		if s.confirm(side{f, true}, as4); s.notes[side{f, true}] != nil || known.four && (as4.claim == as6 || known.sender == as4.cookie) {
			return true, true
		}
	}
	return as4.claim > as6, max(as4.claim, as6) != unclaimed
}
