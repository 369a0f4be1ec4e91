package netrules

import (
	"bytes"
	"fmt"

	"github.com/mdlayher/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// A firewall that admits only established connections would cut off those that a new namespace has not seen begin.

// beLiberal is IP_CT_TCP_FLAG_BE_LIBERAL. The kernel does not report a connection's windows, so they cannot be enforced.
const beLiberal = 0x08

// tracks reports whether a message is a rule that asks about its packet's connection.
func (m message) tracks() bool {
	asks := func(name string) bool {
		return bytes.Contains(m.Attributes.get(unix.NFTA_RULE_EXPRESSIONS), attributes{}.with(unix.NFTA_EXPR_NAME, []byte(name+"\x00")).bytes())
	}
	return m.Type == nft(unix.NFT_MSG_NEWRULE) && (asks("ct") || asks("connlimit"))
}

func readConnections() (all []message, err error) {
	err = withConn(unix.NETLINK_NETFILTER, func(conn *netlink.Conn) (err error) {
		all, err = dump(conn, message{Type: unix.NFNL_SUBSYS_CTNETLINK<<8 | nl.IPCTNL_MSG_CT_GET, Header: netfilterHeader(unix.AF_UNSPEC)})
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("list the tracked connections: %w", err)
	}
	for i, m := range all {
		kept := m.Attributes.only(nl.CTA_TUPLE_ORIG, nl.CTA_TUPLE_REPLY, nl.CTA_STATUS, nl.CTA_TIMEOUT, nl.CTA_MARK, nl.CTA_ZONE)
		if tcp := parse(parse(m.Attributes.get(nl.CTA_PROTOINFO)).get(nl.CTA_PROTOINFO_TCP)); len(tcp) > 0 {
			kept = kept.withLiberal(tcp.only(nl.CTA_PROTOINFO_TCP_STATE))
		}
		all[i].Attributes = kept
	}
	return all, nil
}

func applyConnections(all []message) error {
	return executeEach(unix.NETLINK_NETFILTER, all, func(message) netlink.HeaderFlags { return netlink.Create | netlink.Excl })
}

// withLiberal adds the state of a TCP connection whose windows are not enforced.
func (all attributes) withLiberal(tcp attributes) attributes {
	liberal := []byte{beLiberal, beLiberal}
	tcp = tcp.with(nl.CTA_PROTOINFO_TCP_FLAGS_ORIGINAL, liberal).with(nl.CTA_PROTOINFO_TCP_FLAGS_REPLY, liberal)
	return all.withNested(nl.CTA_PROTOINFO, attributes{}.withNested(nl.CTA_PROTOINFO_TCP, tcp))
}
