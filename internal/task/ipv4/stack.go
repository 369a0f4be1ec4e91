package ipv4

import (
	"cmp"
	"net/netip"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A UDP port may pass to a socket of the other family with no packet to show it, so the kernel is asked this often.
	askAgainAfter  = 100 * time.Millisecond
	mostRemembered = 1 << 15

	atTCPFlags, flagSYN, flagRST, flagACK = 13, 0x02, 0x04, 0x10
)

// A Stack tells in which family a task's kernel wants each packet. The kernel's own sockets decide that, so a move or an
// agent's restart has nothing to carry for a connection. It is safe for concurrent use.
type Stack struct {
	*Aliases

	mu      sync.Mutex
	sockets sockets
	claimOn func(protocol byte, local, remote netip.AddrPort) claim
	answers map[flow]answer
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
	four  bool
	until time.Time // for UDP
}

// Open returns the stack of the calling thread's namespace.
func Open(aliases *Aliases) (*Stack, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	s := &Stack{Aliases: aliases, sockets: sockets(fd)}
	s.claimOn = func(protocol byte, local, remote netip.AddrPort) claim {
		return s.sockets.claimOn(protocol, local, remote) // which Close replaces
	}
	return s, nil
}

// Close does nothing for a nil Stack.
func (s *Stack) Close() error {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	fd := s.sockets
	s.sockets = -1
	return unix.Close(int(fd))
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

// Sent notes an IPv6 packet from the task, and whether it was IPv4.
func (s *Stack) Sent(b []byte, four bool) {
	if four && !s.use() || !s.Used() {
		return
	}
	p, _ := parse(b, false)
	if f, ok := p.outward(); ok {
		s.mu.Lock()
		defer s.mu.Unlock()
		if p.protocol == unix.IPPROTO_TCP && resets(p.body) { // no socket has the flow, and a move may make one in either family
			delete(s.answers, f)
		} else if s.answers[f].four != four {
			s.remember(f, answer{four: four})
		}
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

// Wants reports whether an IPv6 packet for the task is to be given as IPv4.
func (s *Stack) Wants(b []byte) bool {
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
	four := len(p.body) >= udpHeader && s.wantsFirst(p)
	if p.fragment != 0 && s.answers[pieces].four != four {
		s.remember(pieces, answer{four: four})
	}
	return four
}

func (s *Stack) wantsFirst(p packet) bool {
	switch f := (flow{p.from, be.Uint16(p.body[2:]), be.Uint16(p.body), p.protocol}); {
	case p.protocol == unix.IPPROTO_UDP:
		return s.wantsDatagram(f)
	case p.protocol == unix.IPPROTO_TCP:
		if known, ok := s.answers[f]; ok && !opens(p.body) {
			return known.four
		}
		four := s.ask(f, opens(p.body))
		return (four || s.Used()) && s.remember(f, answer{four: four})
	case !p.isICMP() || !s.Used():
		return false
	case p.body[0] >= echo6:
		return p.body[0] == echoReply6 && s.answers[flow{p.from, be.Uint16(p.body[4:]), 0, p.protocol}].four
	}
	quote, _ := parse(p.body[icmpHeader:], true)
	f, ok := quote.outward()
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
		s.remember(f, answer{four, until})
	default:
		six.port, six.until = f.local, until
	}
	return four
}

// WantsTCP is Wants for a segment, and always asks the kernel.
func (s *Stack) WantsTCP(local uint16, remote netip.AddrPort, opens bool) bool {
	if !s.Used() && !opens {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	f := flow{remote.Addr(), local, remote.Port(), unix.IPPROTO_TCP}
	delete(s.answers, f) // a move may be about to make its socket again, in either family
	return s.ask(f, opens)
}

func (s *Stack) ask(f flow, opens bool) bool {
	if opens {
		f.remote = 0 // only a listener matches that
	}
	four, _ := s.weigh(f)
	return four
}

// weigh prefers the better match, then the family in which the task last sent a datagram, and then IPv6.
func (s *Stack) weigh(f flow) (four, claimed bool) {
	local6, remote6 := netip.AddrPortFrom(s.self.Addr(), f.local), netip.AddrPortFrom(f.peer, f.remote)
	as6 := s.claimOn(f.protocol, local6, remote6)
	if as6 == connected || as6 != unclaimed && (!s.Used() || f.remote == 0) {
		return false, true
	}
	peer := cmp.Or(s.Shown(f.peer), Range.Addr())
	as4 := s.claimOn(f.protocol, netip.AddrPortFrom(Own(s.self), f.local), netip.AddrPortFrom(peer, f.remote))
	if as4 > as6 { // a socket of both families may have been bound between the two lookups
		as6 = s.claimOn(f.protocol, local6, remote6)
	}
	tied := as4 == as6 && as4 != unclaimed && f.protocol == unix.IPPROTO_UDP
	return as4 > as6 || tied && s.answers[f].four, max(as4, as6) != unclaimed
}
