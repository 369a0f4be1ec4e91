package transport

import (
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/testkit/testnet"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// onOwnThread runs f on a thread that ends with it, so f may change the thread's namespace or rights.
func onOwnThread(f func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		f()
	}()
	<-done
}

func TestBuffersAreForcedOrElseReported(t *testing.T) {
	const huge = 1<<30 - 4096 // above any limit
	onOwnThread(func() {
		header, rights := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
		must(0, unix.Capget(&header, &rights[0]))
		if err := checkBuffers(huge); err != nil && rights[0].Effective&(1<<unix.CAP_NET_ADMIN) != 0 {
			t.Errorf("with the right to force them: %v", err)
		}
		rights[0].Effective = 0
		must(0, unix.Capset(&header, &rights[0]))
		if err := checkBuffers(huge); err == nil || !strings.Contains(err.Error(), "rmem_max") {
			t.Errorf("without it: %v", err)
		}
		if err := checkBuffers(4096); err != nil {
			t.Errorf("within the limit: %v", err)
		}
	})
}

func TestWhatAFullLinkRefusesIsCounted(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a network namespace needs root")
	}
	onOwnThread(func() {
		must(0, unix.Unshare(unix.CLONE_NEWNET))
		lo, at := must(netlink.LinkByName("lo")), must(addr.ParseLocator("127.0.0.1:7420"))
		must(0, netlink.LinkSetUp(lo))
		root := netlink.QdiscAttrs{LinkIndex: lo.Attrs().Index, Parent: netlink.HANDLE_ROOT}
		must(0, netlink.QdiscAdd(&netlink.Tbf{QdiscAttrs: root, Rate: 1000, Limit: 1, Buffer: netlink.Xmittime(1000, 1<<16)})) // no room for any
		sender, data := must(openSender(at)), make([]byte, 300)
		defer sender.Close()
		run := []Datagram{{To: at, Data: data[:100]}, {To: at, Data: data[100:200]}, {To: at + 1, Data: data[200:]}}
		if dropped := sender.Send(run); dropped != len(run) {
			t.Errorf("%d of %d were counted", dropped, len(run))
		}
	})
}

func TestAClosedPortCostsOtherPeersNothing(t *testing.T) {
	at := testnet.Locators(3)
	sender, open := must(openSender(at[0])), listenLanes(t, at[1], 0)
	defer sender.Close()
	for range 100 { // more errors than the sender has room for
		for _, to := range []addr.Locator{at[2], at[1]} {
			if sender.Send([]Datagram{{To: to, Data: []byte("x")}}) > 0 {
				t.Fatalf("a datagram to %v was dropped", to)
			}
		}
		await(t, open)
	}
}
