package transport

import (
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
)

// MTU returns that of the machine's route between two addresses, as far as the kernel has learnt it. It returns zero if
// there is none. It sends nothing, and does not block.
func MTU(from, to addr.Locator) int {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer func() { _ = unix.Close(fd) }()
	peer := &unix.SockaddrInet4{Addr: to.AddrPort().Addr().As4(), Port: int(to.AddrPort().Port())}
	if unix.Bind(fd, &unix.SockaddrInet4{Addr: from.AddrPort().Addr().As4()}) != nil || unix.Connect(fd, peer) != nil {
		return 0
	}
	mtu, err := unix.GetsockoptInt(fd, unix.SOL_IP, unix.IP_MTU)
	if err != nil {
		return 0
	}
	return mtu
}
