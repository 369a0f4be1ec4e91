package ipv4

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"
)

// A claim is how well a socket matches a packet.
type claim uint8

const (
	unclaimed claim = iota
	listening       // or for UDP, not connected
	over            // in TIME_WAIT
	connecting
	connected
)

// A holder is the socket that would get a packet.
type holder struct {
	claim  claim
	cookie uint64
}

// sockets is a descriptor of sock_diag. The kernel answers before a request's write returns.
type sockets struct {
	fd     int
	device int // its index, without which no lookup finds a socket that is bound to it
}

// find asks which socket would get a packet. That is one lookup in a hash table.
func (s *sockets) find(protocol byte, local, remote netip.AddrPort) holder {
	const requestSize, atFamily, atID, atCookie = unix.NLMSG_HDRLEN + 56, unix.NLMSG_HDRLEN, unix.NLMSG_HDRLEN + 8, unix.NLMSG_HDRLEN + 48
	var b [requestSize]byte
	native := binary.NativeEndian
	native.PutUint32(b[:], requestSize)
	native.PutUint16(b[4:], unix.SOCK_DIAG_BY_FAMILY)
	native.PutUint16(b[6:], unix.NLM_F_REQUEST)
	native.PutUint32(b[atCookie-4:], uint32(s.device))
	native.PutUint64(b[atCookie:], ^uint64(0))
	if b[atFamily], b[atFamily+1] = unix.AF_INET6, protocol; local.Addr().Is4() {
		b[atFamily] = unix.AF_INET
	}
	if protocol == unix.IPPROTO_UDP { // whose lookup takes the packet's ends, and not the socket's
		local, remote = remote, local
	}
	for i, end := range [2]netip.AddrPort{local, remote} {
		whole := end.Addr().As16()
		be.PutUint16(b[atID+2*i:], end.Port())
		copy(b[atID+4+16*i:], whole[16-end.Addr().BitLen()/8:])
	}
	if _, err := unix.Write(s.fd, b[:]); err != nil {
		return holder{}
	}
	if _, err := unix.Read(s.fd, b[:]); err != nil || native.Uint16(b[4:]) != unix.SOCK_DIAG_BY_FAMILY { // the rest is cut off
		return holder{}
	}
	found := holder{connected, native.Uint64(b[atCookie-4:])} // an answer's header is shorter
	switch b[atFamily+1] {
	case unix.BPF_TCP_LISTEN, unix.BPF_TCP_CLOSE:
		found.claim = listening
	case unix.BPF_TCP_TIME_WAIT:
		found.claim = over
	case unix.BPF_TCP_SYN_SENT:
		found.claim = connecting
	}
	return found
}
