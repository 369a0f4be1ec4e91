package netrules

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

const (
	loopbackIndex = 1
	// These are offsets in struct rtmsg. A routing rule's header is as long.
	atTable, atProtocol, atFlags = 4, 5, 8
	// nextHopID is RTA_NH_ID.
	nextHopID = 30
	// userHZ is the unit of the time that a route has left.
	userHZ = 100
)

func native(n int) []byte { return binary.NativeEndian.AppendUint32(nil, uint32(n)) }

func readRouting(device int) (own []message, err error) {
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
		case !m.travels(device):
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
	return append(own, slices.DeleteFunc(rules, func(m message) bool { return !m.isIP() && m.isStandard() })...), nil // not every kernel routes multicast
}

// travels leaves out other interfaces' routes, and those that IPv6 makes in its own time for an address or a link.
func (m message) travels(device int) bool {
	h, way := m.Header, m.Attributes.get(unix.RTA_OIF)
	automatic := h[0] == unix.AF_INET6 && h[atTable] == unix.RT_TABLE_LOCAL && h[atProtocol] == unix.RTPROT_KERNEL
	if automatic || binary.NativeEndian.Uint32(h[atFlags:])&unix.RTM_F_CLONED != 0 {
		return false
	}
	return way == nil || bytes.Equal(way, native(loopbackIndex)) || bytes.Equal(way, native(device)) // one that refuses packets may have no interface
}

// isStandard reports whether a new namespace's route or rule is in every task's. Any other is its runtime's, for that machine.
func (m message) isStandard() bool {
	if m.Type == unix.RTM_NEWRULE {
		return bytes.Equal(m.Attributes.get(unix.FRA_PROTOCOL), []byte{unix.RTPROT_KERNEL})
	}
	return m.Attributes.get(unix.RTA_OIF) != nil
}

func (m message) isIP() bool { return m.Header[0] == unix.AF_INET || m.Header[0] == unix.AF_INET6 }

// lacking returns those of some messages that others lack.
func lacking(some, others []message) []message {
	key := func(m message) string { // in which the attributes' order makes no difference
		m.Attributes = slices.SortedStableFunc(slices.Values(m.Attributes), func(a, b netlink.Attribute) int { return cmp.Compare(a.Type, b.Type) })
		return fmt.Sprint(m.Type) + string(m.request(0).Data)
	}
	have := map[string]bool{}
	for _, m := range others {
		have[key(m)] = true
	}
	return slices.DeleteFunc(slices.Clone(some), func(m message) bool { return have[key(m)] })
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

// applyRouting also deletes what the task had deleted.
func applyRouting(all []message, oldDevice, device int) error {
	all = slices.Clone(all)
	for i, m := range all {
		if m.Type == unix.RTM_NEWROUTE && bytes.Equal(m.Attributes.get(unix.RTA_OIF), native(oldDevice)) {
			all[i].Attributes = m.Attributes.with(unix.RTA_OIF, native(device))
		}
	}
	fresh, err := readRouting(device)
	if err != nil {
		return err
	}
	var changes []message
	for _, m := range lacking(fresh, all) {
		hadAny := slices.ContainsFunc(all, func(old message) bool { return old.Type == m.Type && old.Header[0] == m.Header[0] })
		if m.isStandard() && (hadAny || m.Type == unix.RTM_NEWROUTE) { // some kernels have no rules
			m.Type += unix.RTM_DELROUTE - unix.RTM_NEWROUTE
			changes = append(changes, m)
		}
	}
	return executeEach(unix.NETLINK_ROUTE, append(changes, lacking(all, fresh)...), func(m message) netlink.HeaderFlags {
		switch m.Type {
		case unix.RTM_NEWRULE:
			return netlink.Create | netlink.Excl
		case unix.RTM_NEWROUTE:
			return netlink.Create | netlink.Append
		}
		return 0
	})
}
