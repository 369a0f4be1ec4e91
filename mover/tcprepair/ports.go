package tcprepair

import (
	"errors"
	"net/netip"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/sockets"
)

// Linux lets connections to different peers share a port that connect has chosen, but gives connect no port that a socket has
// bound. A proxy whose restored connections had bound theirs would run out. So connect is left just one port to choose.

// portRange is IP_LOCAL_PORT_RANGE, which came with Linux 6.3.
const portRange = 51

// errOtherPort says that connect has chosen another port, since the wanted one is no longer among the namespace's ephemeral ports.
var errOtherPort = errors.New("the kernel chose another port")

// bindAddress leaves the port unchosen.
func (s *Socket) bindAddress(c *calls, family int) {
	c.set(unix.SOL_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	c.do("bind", func() error { return unix.Bind(c.fd, sockaddr(netip.AddrPortFrom(s.Local.Addr(), 0), family)) })
	c.set(unix.SOL_IP, unix.IP_BIND_ADDRESS_NO_PORT, 0)
}

// connectSharing is for a socket in repair mode, which sends nothing. It binds the port after all if connect cannot have it, as
// when a listener does.
func (s *Socket) connectSharing(c *calls, b Blank, family int) {
	if c.err != nil {
		return
	}
	port := int(s.Local.Port())
	own, err := unix.GetsockoptInt(c.fd, unix.SOL_IP, portRange)
	if err == nil {
		c.set(unix.SOL_IP, portRange, port<<16|port)
		err = unix.Connect(c.fd, sockaddr(s.Remote, family))
		c.set(unix.SOL_IP, portRange, own)
	}
	if errors.Is(err, unix.ENOPROTOOPT) || errors.Is(err, unix.EADDRNOTAVAIL) {
		s.bind(c, b, family)
		s.connect(c, family)
		return
	}
	c.do("connect", func() error { return err })
	c.do("getsockname", func() error {
		name, err := unix.Getsockname(c.fd)
		if err == nil && sockets.AddressOf(name).Port() != s.Local.Port() {
			return errOtherPort
		}
		return err
	})
}
