package criu

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/ipv4"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/mover"
)

// This file finds what runc's checkpoint of a container would leave behind in silence.

// checkOneTree fails if a paused container has a process that its first did not start, since only that one's are dumped.
func (m *member) checkOneTree(tree Tree) error {
	all, err := m.freezer.processes()
	if err != nil {
		return err
	}
	for _, pid := range all {
		if slices.ContainsFunc(tree.still, func(p process) bool { return p.pid == pid }) {
			continue
		}
		if s, err := readStatus(pid); err != nil {
			return err
		} else if !s.ended {
			return fmt.Errorf("process %q was started in the container from outside, and would be left behind", s.name)
		}
	}
	return nil
}

// input returns the name of the pipe that a restore would replace with an empty one, if there is one. The container may have
// moved it to any descriptor, so only runc's note tells.
func (b bundle) input() string {
	if len(b.Stdio) == 0 || !strings.HasPrefix(b.Stdio[0], "pipe:") {
		return ""
	}
	return b.Stdio[0]
}

// endingInput is input for a running container, if that must have ended before a live move. Under containerd it need not.
func (m *member) endingInput() string {
	if m.root == 0 || m.noted.Engine == transit.Containerd {
		return ""
	}
	state, err := m.runtime.ReadState(m.ID)
	if err != nil { // The freeze makes the same check.
		return ""
	}
	return bundle{Stdio: state.Streams}.input()
}

// checkOwnConnections fails if the calling thread's namespace has a connection through a second interface. The target's
// may get the same address, and the connection would then be restored, only to be reset.
func checkOwnConnections() error {
	if interfaces, err := net.Interfaces(); err != nil || len(interfaces) <= 2 {
		return err
	}
	check := func(own, peer netip.Addr) error {
		if !own.IsLoopback() && !addr.Prefix().Contains(own) && !ipv4.Range.Contains(own) {
			return mover.Obstacle{Reason: fmt.Sprintf("the task's connection to %v goes through another interface", peer), Remedy: "close it", Passing: true}
		}
		return nil
	}
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		all, err := netlink.SocketDiagUDP(family)
		for _, s := range all {
			own, _ := netip.AddrFromSlice(s.ID.Source)
			if peer, _ := netip.AddrFromSlice(s.ID.Destination); s.ID.DestinationPort != 0 {
				err = cmp.Or(err, check(own.Unmap(), peer.Unmap()))
			}
		}
		if err != nil {
			return err
		}
	}
	return eachConnection(func(c endpoint) error { return check(c.own.Addr(), c.peer.Addr()) })
}

// checkEmpty fails if a tree's pipe with a name has bytes to read.
func checkEmpty(tree Tree, pipe string) error {
	return eachDescriptor(tree, func(d descriptor) error {
		if d.name != pipe {
			return nil
		}
		return d.borrow(checkNothingWaits)
	})
}

func checkNothingWaits(pipe int) error {
	unread, err := unix.IoctlGetInt(pipe, unix.TIOCINQ)
	if unread > 0 {
		return errors.New("its unread input would be left behind")
	}
	return os.NewSyscallError("ioctl", err)
}
