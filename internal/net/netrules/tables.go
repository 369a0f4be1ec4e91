package netrules

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// Address labels and proxy neighbours have headers of one length, with an interface's index, or zero, in one place.
const atIndex, atNeighbourFlags = 4, 10

func (m message) index() int { return int(binary.NativeEndian.Uint32(m.Header[atIndex:])) }

// readTables returns those two.
func readTables(device int) (all []message, err error) {
	all = []message{}
	labels := message{Type: unix.RTM_GETADDRLABEL, Header: make([]byte, unix.SizeofNdMsg)}
	proxies := message{Type: unix.RTM_GETNEIGH, Header: make([]byte, unix.SizeofNdMsg)}
	labels.Header[0], proxies.Header[atNeighbourFlags] = unix.AF_INET6, unix.NTF_PROXY
	err = withConn(unix.NETLINK_ROUTE, func(conn *netlink.Conn) error {
		for _, query := range []message{labels, proxies} {
			found, err := dump(conn, query)
			if err != nil {
				return fmt.Errorf("list the address labels and proxy neighbours: %w", err)
			}
			all = append(all, found...)
		}
		return nil
	})
	for _, m := range all {
		if m.Type == unix.RTM_NEWADDRLABEL {
			clear(m.Header[atIndex+4:]) // the count of the table's changes
		}
	}
	return slices.DeleteFunc(all, func(m message) bool { return m.index() > loopbackIndex && m.index() != device }), err
}

func applyTables(all []message, oldDevice, device int) error {
	if all == nil { // the source has not said
		return nil
	}
	all = slices.Clone(all)
	for i, m := range all {
		if len(m.Header) != unix.SizeofNdMsg {
			return fmt.Errorf("the source sent a header of %d bytes", len(m.Header))
		} else if m.index() == oldDevice {
			all[i].Header = slices.Concat(m.Header[:atIndex], native(device), m.Header[atIndex+4:])
		}
	}
	fresh, err := readTables(device)
	if err != nil {
		return err
	}
	changes := lacking(fresh, all)
	for i := range changes {
		changes[i].Type += unix.RTM_DELNEIGH - unix.RTM_NEWNEIGH
	}
	return executeEach(unix.NETLINK_ROUTE, append(changes, lacking(all, fresh)...), func(message) netlink.HeaderFlags { return 0 })
}
