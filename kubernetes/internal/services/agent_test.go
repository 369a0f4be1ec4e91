package services

import (
	"net"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"perch.example/perch/internal/net/netns"
)

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			t.Fatalf("it is never so that %s", what)
		}
	}
}

func TestAnAgentIsAwayOnceItEndsOrIsPaused(t *testing.T) {
	if inOwnCgroup(t) == "" {
		return
	}
	device := &netlink.Tuntap{LinkAttrs: netlink.LinkAttrs{Name: netns.MachineDevice}, Mode: netlink.TUNTAP_MODE_TUN, Queues: 1}
	must(0, netlink.LinkAdd(device))
	must(0, netlink.LinkSetUp(device))
	must(0, netlink.LinkSetUp(must(netlink.LinkByName("lo"))))
	silent := must(net.Listen("tcp", "[::1]:1"))
	defer func() { _ = silent.Close() }()
	unasked := watchAgent(t.Context(), "[::1]:2")
	eventually(t, "a paused agent is away", watchAgent(t.Context(), "[::1]:1").isAway)
	if unasked.isAway() {
		t.Error("an agent that serves no /livez is away")
	}
	if must(0, device.Fds[0].Close()); !unasked.isAway() {
		t.Error("an agent that has ended is not away")
	}
}
