package actor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/vishvananda/netlink"

	"perch.example/perch/addr"
	"perch.example/perch/tests/audit/record"
)

// The signals that make Outside kill its older gateway, and start it again. The older one has the route in.
const (
	KillGateway  = syscall.SIGUSR1
	StartGateway = syscall.SIGUSR2
)

// Outside runs a gateway at each locator, and the outsiders behind them, until ctx ends. It needs root, and leaves the
// outsiders' addresses on the loopback device. Start it once the probes exist, since gateways take identifiers too.
func Outside(ctx context.Context, gateways []addr.Locator, command func(name string, at addr.Locator) *exec.Cmd, out *record.Writer) error {
	kill, start := make(chan os.Signal, 1), make(chan os.Signal, 1)
	signal.Notify(kill, KillGateway)
	signal.Notify(start, StartGateway)
	runtime.LockOSThread() // a gateway dies with the thread that started it
	exits, stops := make([]<-chan error, len(gateways)), make([]func(), len(gateways))
	launch := func(i int) (err error) {
		name, up := fmt.Sprint("gateway", i), make(chan struct{})
		out.Write(record.Event{Kind: record.Gateway, What: name, Mapping: record.Mapping{Locator: uint64(gateways[i])}})
		if exits[i], stops[i], err = startNode(command(name, gateways[i]), func() { close(up) }); err != nil {
			return err
		}
		select {
		case <-up:
			out.Write(record.Event{Kind: record.Passing, What: name})
			return nil
		case err := <-exits[i]:
			return errors.Join(fmt.Errorf("%s did not start", name), err)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for i := range gateways {
		if err := launch(i); err != nil {
			return err
		}
	}
	for id := record.FirstOutsider; id <= record.Stranger; id++ {
		if err := startOutsider(id, out); err != nil {
			return err
		}
	}
	for older := 0; ; older = (older + 1) % len(gateways) {
		select {
		case <-ctx.Done():
			return nil
		case <-kill:
		}
		for i, exited := range exits {
			if len(exited) > 0 {
				return errors.Join(fmt.Errorf("gateway%d ended by itself", i), <-exited)
			}
		}
		stops[older]()
		<-start
		if err := launch(older); err != nil {
			return err
		}
	}
}

func startOutsider(id addr.ID, out *record.Writer) error {
	own := &netlink.Addr{IPNet: &net.IPNet{IP: record.AddressOf(id).AsSlice(), Mask: net.CIDRMask(128, 128)}, Flags: syscall.IFA_F_NODAD}
	lo, err := netlink.LinkByName("lo")
	if err != nil {
		return err
	}
	if err := netlink.AddrReplace(lo, own); err != nil {
		return err
	}
	// The kernel makes an address local in the background, and until then answers its callers with "no route".
	local := &netlink.Route{LinkIndex: lo.Attrs().Index, Dst: own.IPNet, Table: syscall.RT_TABLE_LOCAL, Type: syscall.RTN_LOCAL}
	if err := netlink.RouteReplace(local); err != nil {
		return err
	}
	p := newProgramProbe(id, out.Write)
	if err := p.listen(); err != nil {
		return err
	}
	p.begin(1)
	return nil
}
