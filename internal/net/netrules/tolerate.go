package netrules

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"

	"github.com/mdlayher/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// Tolerate stops the tracker from calling a segment invalid for being outside the window of one of these connections, each
// given by its two ends. A move's probes are such segments. Nothing tells whether it worked but their answers.
func Tolerate(connections [][2]netip.AddrPort) {
	_ = update(connections, attributes{}.withLiberal(nil))
}

// Revive is Tolerate for connections that go on, though the tracker may have seen a move reset them.
func Revive(connections [][2]netip.AddrPort) error {
	const seconds = 300 // the tracker's own patience with data that is not acknowledged
	established := attributes{}.with(nl.CTA_PROTOINFO_TCP_STATE, []byte{nl.TCP_CONNTRACK_ESTABLISHED})
	if err := update(connections, attributes{}.with(nl.CTA_TIMEOUT, binary.BigEndian.AppendUint32(nil, seconds)).withLiberal(established)); err != nil {
		return fmt.Errorf("tell the task's firewall of its closed connections: %w", err)
	}
	return nil
}

// update passes over connections that are not tracked.
func update(connections [][2]netip.AddrPort, values attributes) error {
	if tracksNothing() {
		return nil
	}
	return withConn(unix.NETLINK_NETFILTER, func(conn *netlink.Conn) (failed error) {
		for _, ends := range connections {
			family, tuple := tcpTuple(ends)
			change := values.withNested(nl.CTA_TUPLE_ORIG, tuple)
			_, err := conn.Execute(message{unix.NFNL_SUBSYS_CTNETLINK<<8 | nl.IPCTNL_MSG_CT_NEW, netfilterHeader(family), change}.request(netlink.Acknowledge))
			if !errors.Is(err, unix.ENOENT) && !Unsupported(err) {
				failed = cmp.Or(failed, err)
			}
		}
		return failed
	})
}

func tracksNothing() bool {
	count, err := os.ReadFile("/proc/sys/net/netfilter/nf_conntrack_count")
	return errors.Is(err, fs.ErrNotExist) || string(count) == "0\n"
}

// tcpTuple names a connection by the source and destination of its packets, in either direction.
func tcpTuple(ends [2]netip.AddrPort) (byte, attributes) {
	port := func(end int) []byte { return binary.BigEndian.AppendUint16(nil, ends[end].Port()) }
	family, from, to := byte(unix.AF_INET6), uint16(nl.CTA_IP_V6_SRC), uint16(nl.CTA_IP_V6_DST)
	if ends[0].Addr().Is4In6() {
		family, from, to = unix.AF_INET, nl.CTA_IP_V4_SRC, nl.CTA_IP_V4_DST
	}
	tuple := attributes{}.
		withNested(nl.CTA_TUPLE_IP, attributes{}.with(from, ends[0].Addr().Unmap().AsSlice()).with(to, ends[1].Addr().Unmap().AsSlice())).
		withNested(nl.CTA_TUPLE_PROTO, attributes{}.with(nl.CTA_PROTO_NUM, []byte{unix.IPPROTO_TCP}).with(nl.CTA_PROTO_SRC_PORT, port(0)).with(nl.CTA_PROTO_DST_PORT, port(1)))
	return family, tuple
}
