package netns

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
)

// MachineDevice names the device that has the machine's own address.
const MachineDevice = "perch-machine"

// PrepareOwn readies this process's namespace for the address of a task, and returns the attachment to make.
func PrepareOwn(id addr.ID) (Attachment, error) {
	a := Attachment{ID: id, Namespace: threadNamespace, Device: MachineDevice, Machine: true}
	if err := a.removeLeftover(); err != nil {
		return a, err
	}
	if err := checkNoGateway(); err != nil {
		return a, err
	}
	return a.Fresh(), GuardSource(id)
}

// guardPriority is that of the first of two routing rules.
const guardPriority = 70

// sourceRules let only what the machine itself sends go to tasks from its address. IPv6 would forward an outsider's
// packet with that source, and the agent could not tell. Masquerading comes after routing, so it still works.
func sourceRules(id addr.ID) [2]*netlink.Rule {
	own, forged := netlink.NewRule(), netlink.NewRule()
	own.IifName, own.Table, forged.Type = "lo", unix.RT_TABLE_MAIN, unix.FR_ACT_BLACKHOLE
	rules := [2]*netlink.Rule{own, forged}
	for i, r := range rules {
		r.Family, r.Priority, r.Src, r.Dst = netlink.FAMILY_V6, guardPriority+i, netlink.NewIPNet(id.Addr().AsSlice()), ipNet(addr.Prefix())
	}
	return rules
}

// GuardSource keeps the machine from forwarding what others forge with its address.
func GuardSource(id addr.ID) error {
	for _, r := range sourceRules(id) {
		if err := netlink.RuleAdd(r); err != nil && !errors.Is(err, unix.EEXIST) {
			return fmt.Errorf("add a routing rule against packets forged with the machine's address: %w", err)
		}
	}
	return nil
}

// unguardSource is for an address that has ended. A rule that stays concerns no other, since none is reused.
func unguardSource(id addr.ID) {
	for _, r := range sourceRules(id) {
		_ = netlink.RuleDel(r)
	}
}

// The machine's device would take a gateway's route, and drop what it forwards. So whichever comes second is refused.
var errSharedRoute = errors.New("a gateway and the machine's address cannot share a network namespace")

func checkNoGateway() error {
	routes, err := netlink.RouteListFiltered(netlink.FAMILY_V6, &netlink.Route{Dst: ipNet(addr.Prefix())}, netlink.RT_FILTER_DST)
	if err != nil {
		return err
	}
	for _, r := range routes {
		if r.Gw != nil || r.LinkIndex == 0 { // it leads to gateways elsewhere
			continue
		}
		if link, err := netlink.LinkByIndex(r.LinkIndex); err != nil {
			return err
		} else if link.Type() == "tuntap" {
			return fmt.Errorf("%w, and device %s has the route to %v", errSharedRoute, link.Attrs().Name, addr.Prefix())
		}
	}
	return nil
}

// checkNoMachineAddress looks in the calling thread's namespace.
func checkNoMachineAddress() error {
	_, err := netlink.LinkByName(MachineDevice)
	if errors.As(err, new(netlink.LinkNotFoundError)) {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("%w, and device %s exists", errSharedRoute, MachineDevice))
}

// removeLeftover removes the device of an earlier address, whose agent did not live to do so.
func (a Attachment) removeLeftover() error {
	link, err := netlink.LinkByName(a.Device)
	if errors.As(err, new(netlink.LinkNotFoundError)) {
		return nil
	} else if err != nil {
		return err
	}
	if a.Token = link.Attrs().Alias; !strings.HasPrefix(a.Token, tokenPrefix) {
		return fmt.Errorf("device %s exists, and Perch did not make it", a.Device)
	}
	fd, err := a.OpenDevice()
	if errors.Is(err, ErrNotAttached) {
		return nil
	} else if err != nil {
		return fmt.Errorf("only one agent can give a machine an address, and %s exists: %w", a.Device, err)
	}
	return errors.Join(a.RemoveDevice(), unix.Close(fd))
}
