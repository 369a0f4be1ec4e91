package netrules

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/task/netns"
)

const (
	loopbackIndex = 1
	// These are offsets in struct rtmsg. A routing rule's header is as long.
	atProtocol, atFlags = 5, 8
	// nextHopID is RTA_NH_ID.
	nextHopID = 30
	// userHZ is the unit of the time that a route has left.
	userHZ = 100
)

func native(n int) []byte { return binary.NativeEndian.AppendUint32(nil, uint32(n)) }

func readRouting(id addr.ID, device int) (own []message, err error) {
	var routes, rules []message
	err = withConn(unix.NETLINK_ROUTE, func(conn *netlink.Conn) (err error) {
		if routes, err = dump(conn, message{Type: unix.RTM_GETROUTE, Header: make([]byte, unix.SizeofRtMsg)}); err != nil {
			return err
		}
		if rules, err = dump(conn, message{Type: unix.RTM_GETRULE, Header: make([]byte, unix.SizeofRtMsg)}); Unsupported(err) {
			return nil
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("list the routes: %w", err)
	}
	for _, m := range routes {
		switch {
		case !m.isOwnRoute(id, device):
		case m.Attributes.get(unix.RTA_MULTIPATH) != nil, m.Attributes.get(nextHopID) != nil:
			return nil, Immovable("a route with several next hops, or with a nexthop object")
		default:
			own = append(own, m.asNewRoute())
		}
	}
	// A route to a gateway comes before the routes through it.
	slices.SortStableFunc(own, func(a, b message) int {
		return cmp.Compare(len(a.Attributes.only(unix.RTA_GATEWAY, unix.RTA_VIA)), len(b.Attributes.only(unix.RTA_GATEWAY, unix.RTA_VIA)))
	})
	return append(own, slices.DeleteFunc(rules, func(m message) bool {
		return bytes.Equal(m.Attributes.get(unix.FRA_PROTOCOL), []byte{unix.RTPROT_KERNEL})
	})...), nil
}

func (m message) isOwnRoute(id addr.ID, device int) bool {
	way := m.Attributes.get(unix.RTA_OIF)
	if m.Header[atProtocol] == unix.RTPROT_KERNEL || binary.NativeEndian.Uint32(m.Header[atFlags:])&unix.RTM_F_CLONED != 0 {
		return false
	}
	if !bytes.Equal(way, native(device)) {
		return way == nil || bytes.Equal(way, native(loopbackIndex)) // one that refuses packets may have no interface
	}
	toOutside := bytes.Equal(parse(m.Attributes.get(unix.RTA_METRICS)).get(unix.RTAX_MTU), native(netns.OutsideMTU)) && m.Attributes.get(unix.RTA_DST) == nil
	return !toOutside && !bytes.Equal(m.Attributes.get(unix.RTA_DST), id.Addr().AsSlice())
}

func (m message) asNewRoute() message {
	binary.NativeEndian.PutUint32(m.Header[atFlags:], binary.NativeEndian.Uint32(m.Header[atFlags:])&unix.RTNH_F_ONLINK)
	const atExpires = 8 // in struct rta_cacheinfo
	if info := m.Attributes.get(unix.RTA_CACHEINFO); len(info) > atExpires {
		if left := int32(binary.NativeEndian.Uint32(info[atExpires:])); left != 0 {
			m.Attributes = m.Attributes.with(unix.RTA_EXPIRES, native(max(int(left)/userHZ, 1)))
		}
	}
	m.Attributes = m.Attributes.without(unix.RTA_CACHEINFO)
	return m
}

func applyRouting(all []message, oldDevice, device int) error {
	all = slices.Clone(all)
	for i, m := range all {
		if m.Type == unix.RTM_NEWROUTE && bytes.Equal(m.Attributes.get(unix.RTA_OIF), native(oldDevice)) {
			all[i].Attributes = m.Attributes.with(unix.RTA_OIF, native(device))
		}
	}
	return createEach(unix.NETLINK_ROUTE, all, func(m message) netlink.HeaderFlags {
		if m.Type == unix.RTM_NEWRULE {
			return netlink.Excl
		}
		return netlink.Append
	})
}
