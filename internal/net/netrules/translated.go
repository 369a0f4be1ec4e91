package netrules

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

	"github.com/mdlayher/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// Translated takes the local and remote ends of TCP connections, as a device sees them. For those that NAT changes, it returns
// the ends of their sockets. IPv4 addresses are mapped.
func Translated(connections [][2]netip.AddrPort) (map[[2]netip.AddrPort][2]netip.AddrPort, error) {
	if tracksNothing() {
		return nil, nil
	}
	inner := map[[2]netip.AddrPort][2]netip.AddrPort{}
	err := withConn(unix.NETLINK_NETFILTER, func(conn *netlink.Conn) error {
		for _, ends := range connections {
			arriving := [2]netip.AddrPort{ends[1], ends[0]}
			family, tuple := tcpTuple(arriving)
			query := attributes{}.withNested(nl.CTA_TUPLE_ORIG, tuple)
			// The answer says that more will follow, and only an acknowledgement does.
			answers, err := conn.Execute(message{unix.NFNL_SUBSYS_CTNETLINK<<8 | nl.IPCTNL_MSG_CT_GET, netfilterHeader(family), query}.request(netlink.Acknowledge))
			if errors.Is(err, unix.ENOENT) {
				continue
			} else if err != nil {
				return err
			}
			// One direction is what arrives at the device, and the other what leaves the socket.
			for _, direction := range directionsOf(answers[0].Data[len(netfilterHeader(family)):]) {
				if direction != arriving && direction != ends {
					inner[ends] = direction
				}
			}
		}
		return nil
	})
	if err != nil && !Unsupported(err) {
		return nil, fmt.Errorf("ask the task's firewall for its translations: %w", err)
	}
	return inner, nil
}

// directionsOf returns the source and destination of each of a tracked connection's tuples.
func directionsOf(entry []byte) (directions [][2]netip.AddrPort) {
	for _, kind := range []uint16{nl.CTA_TUPLE_ORIG, nl.CTA_TUPLE_REPLY} {
		tuple := valueOf(entry, kind)
		addresses, ports := valueOf(tuple, nl.CTA_TUPLE_IP), valueOf(tuple, nl.CTA_TUPLE_PROTO)
		end := func(four, six, port uint16) netip.AddrPort {
			address, ok := netip.AddrFromSlice(append(valueOf(addresses, four), valueOf(addresses, six)...))
			if number := valueOf(ports, port); ok && len(number) == 2 {
				return netip.AddrPortFrom(netip.AddrFrom16(address.As16()), binary.BigEndian.Uint16(number))
			}
			return netip.AddrPort{}
		}
		from, to := end(nl.CTA_IP_V4_SRC, nl.CTA_IP_V6_SRC, nl.CTA_PROTO_SRC_PORT), end(nl.CTA_IP_V4_DST, nl.CTA_IP_V6_DST, nl.CTA_PROTO_DST_PORT)
		if from.IsValid() && to.IsValid() {
			directions = append(directions, [2]netip.AddrPort{from, to})
		}
	}
	return directions
}

// valueOf returns a copy of the first attribute of a kind, or nil.
func valueOf(encoded []byte, kind uint16) []byte {
	d, err := netlink.NewAttributeDecoder(encoded)
	for err == nil && d.Next() {
		if d.Type() == kind {
			return d.Bytes()
		}
	}
	return nil
}
