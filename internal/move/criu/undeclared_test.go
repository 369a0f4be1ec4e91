package criu

import (
	"net/netip"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/netns"
)

func TestOnlyListedStateIsLeftToCRIU(t *testing.T) {
	needRoot(t)
	t.Setenv(EngineVariable, "")
	if _, err := standbyEngine(); err != nil || newestTried.isBefore(must(runningRelease())) {
		t.Skip("this kernel has no standbys: ", err)
	}
	namespace := must(netns.Create())
	defer namespace.Close()
	group := netip.MustParseAddr("ff02::114").As16()
	for _, c := range []struct {
		family, kind int
		set          func(fd int) error
		refusal      string
	}{
		{unix.AF_INET6, unix.SOCK_STREAM, func(fd int) error { return unix.Listen(fd, 1) }, ""},
		{unix.AF_INET6, unix.SOCK_DGRAM, func(fd int) error {
			return unix.SetsockoptIPv6Mreq(fd, unix.IPPROTO_IPV6, unix.IPV6_JOIN_GROUP, &unix.IPv6Mreq{Multiaddr: group, Interface: 1})
		}, ""},
		{unix.AF_INET, unix.SOCK_DGRAM, func(fd int) error {
			return unix.SetsockoptString(fd, unix.IPPROTO_IP, unix.IP_OPTIONS, "\x94\x04\x00\x00") // a router alert
		}, "IP_OPTIONS"},
		{unix.AF_INET6, unix.SOCK_DGRAM, func(fd int) error {
			return unix.SetsockoptString(fd, unix.IPPROTO_IPV6, unix.IPV6_DSTOPTS, "\x00\x00\x01\x04\x00\x00\x00\x00") // padding
		}, "extension headers"},
		{unix.AF_INET6, unix.SOCK_STREAM, func(fd int) error {
			return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_FASTOPEN_KEY, "0123456789abcdef")
		}, "TCP_FASTOPEN_KEY"},
	} {
		var fd int
		must(0, netns.Inside(namespace, func() error {
			fd = socket(c.family, c.kind)
			return c.set(fd)
		}))
		err := checkNothingUndeclared(Tree{Root: shared(t, fd)})
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("got %v, where %q was due", err, c.refusal)
		}
	}
}
