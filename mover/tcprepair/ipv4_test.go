package tcprepair

import (
	"net/netip"
	"os"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

func TestAnIPv4ConnectionIsCarriedInASocketOfEitherFamily(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a network namespace needs root")
	}
	for _, family := range []int{unix.AF_INET, unix.AF_INET6} {
		must(0, spare.Thread(func() error {
			must(0, unix.Unshare(unix.CLONE_NEWNET))
			must(0, netlink.LinkSetUp(must(netlink.LinkByName("lo"))))
			open := func() int { return must(unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)) }
			old, own := open(), sockaddr(netip.MustParseAddrPort("[::ffff:127.0.0.1]:7"), family)
			must(0, unix.Bind(old, own))
			must(0, unix.Connect(old, own)) // to itself
			s, fd := must(Dump(old)), open()
			must(0, Drop(old))
			must(0, s.RestoreInto(must(BlankOf(fd))))
			must(unix.Write(fd, []byte("x")))
			if got := make([]byte, 1); must(unix.Read(fd, got)) != 1 || got[0] != 'x' {
				t.Errorf("family %d read %q", family, got)
			}
			return unix.Close(fd)
		}))
	}
}
