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
	connected
)

// sockets is a descriptor of sock_diag. The kernel answers before a request's write returns.
type sockets int

// claimOn asks which socket would get a packet. That is one lookup in a hash table.
func (fd sockets) claimOn(protocol byte, local, remote netip.AddrPort) claim {
	const requestSize, atFamily, atID, atCookie = unix.NLMSG_HDRLEN + 56, unix.NLMSG_HDRLEN, unix.NLMSG_HDRLEN + 8, unix.NLMSG_HDRLEN + 48
	var b [requestSize]byte
	native := binary.NativeEndian
	native.PutUint32(b[:], requestSize)
	native.PutUint16(b[4:], unix.SOCK_DIAG_BY_FAMILY)
	native.PutUint16(b[6:], unix.NLM_F_REQUEST)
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
	if _, err := unix.Write(int(fd), b[:]); err != nil {
		return unclaimed
	}
	if _, err := unix.Read(int(fd), b[:]); err != nil || native.Uint16(b[4:]) != unix.SOCK_DIAG_BY_FAMILY { // the rest is cut off
		return unclaimed
	}
	switch b[atFamily+1] {
	case unix.BPF_TCP_LISTEN, unix.BPF_TCP_CLOSE:
		return listening
	case unix.BPF_TCP_TIME_WAIT:
		return over
	}
	return connected
}
