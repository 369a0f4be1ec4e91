package netrules

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// What package unix lacks of linux/netfilter/nf_tables.h.
const (
	tableUserData, tableOwned        = 6, 2
	chainFlags, chainBinding         = 10, 4
	objectHandle                     = 6
	setHandle, setBackend, setCount  = 16, 19, 20
	elementsAtOnce, headroomInBuffer = 100, 1 << 16
)

func nft(kind uint16) uint16 { return unix.NFNL_SUBSYS_NFTABLES<<8 | kind }

// netfilterHeader is struct nfgenmsg.
func netfilterHeader(family byte) []byte { return []byte{family, unix.NFNETLINK_V0, 0, 0} }

// table returns the name of any object's, which is always its first attribute.
func (m message) table() string { return m.Attributes.text(unix.NFTA_TABLE_NAME) }

// readFirewall returns the messages that make it, in an order in which each needs only earlier ones.
func readFirewall(moversTable string) (all []message, err error) {
	for _, list := range []string{"ip_tables_names", "ip6_tables_names"} {
		if tables, _ := os.ReadFile("/proc/thread-self/net/" + list); len(tables) > 0 { // a kernel without them has no such file
			return nil, Immovable("a firewall of iptables-legacy")
		}
	}
	err = withConn(unix.NETLINK_NETFILTER, func(conn *netlink.Conn) error {
		for _, kind := range []uint16{unix.NFT_MSG_GETTABLE, unix.NFT_MSG_GETCHAIN, unix.NFT_MSG_GETOBJ, unix.NFT_MSG_GETSET, unix.NFT_MSG_GETRULE} {
			found, err := dump(conn, message{Type: nft(kind), Header: netfilterHeader(unix.AF_UNSPEC)})
			if Unsupported(err) && len(all) == 0 {
				return nil
			} else if err != nil {
				return fmt.Errorf("read the firewall: %w", err)
			}
			for _, m := range slices.DeleteFunc(found, func(m message) bool { return m.table() == moversTable }) {
				if all, err = appendObject(all, conn, m); err != nil {
					return err
				}
			}
			if len(all) == 0 {
				break
			}
		}
		return nil
	})
	if errors.Is(err, unix.EPROTONOSUPPORT) {
		return nil, nil
	}
	return all, err
}

// appendObject leaves out what the kernel reports, and would not take.
func appendObject(all []message, conn *netlink.Conn, m message) (_ []message, err error) {
	var elements []message
	m.Header = netfilterHeader(m.Header[0])
	switch a := m.Attributes; m.Type {
	case nft(unix.NFT_MSG_NEWTABLE):
		if m.Attributes = a.only(unix.NFTA_TABLE_NAME, unix.NFTA_TABLE_FLAGS, tableUserData); a.number(unix.NFTA_TABLE_FLAGS)&tableOwned != 0 {
			err = m.immovable("a process as its owner")
		}
	case nft(unix.NFT_MSG_NEWCHAIN):
		if m.Attributes = a.without(unix.NFTA_CHAIN_HANDLE, unix.NFTA_CHAIN_USE); a.text(unix.NFTA_CHAIN_TYPE) == "nat" {
			err = m.immovable("address translation")
		} else if a.number(chainFlags)&chainBinding != 0 {
			err = m.immovable("an anonymous chain")
		}
	case nft(unix.NFT_MSG_NEWOBJ):
		m.Attributes = a.without(unix.NFTA_OBJ_USE, objectHandle)
	case nft(unix.NFT_MSG_NEWSET):
		m.Attributes = a.without(setHandle, setBackend, setCount).with(unix.NFTA_SET_ID, binary.BigEndian.AppendUint32(nil, uint32(len(all))))
		elements, err = readElements(conn, m)
	case nft(unix.NFT_MSG_NEWRULE):
		m.Attributes, err = m.asNewRule()
	}
	return append(append(all, m), elements...), err
}

func (m message) immovable(what string) error {
	return Immovable(fmt.Sprintf("a firewall with %s (nftables' table %q)", what, m.table()))
}

func (m message) asNewRule() (attributes, error) {
	expressions := parse(m.Attributes.get(unix.NFTA_RULE_EXPRESSIONS))
	for i, e := range expressions {
		expression := parse(e.Data)
		switch name, data := expression.text(unix.NFTA_EXPR_NAME), parse(expression.get(unix.NFTA_EXPR_DATA)); {
		case name == "match" || name == "target": // the kernel does not report the protocol that they were checked against
			return nil, m.immovable("an extension of iptables")
		case name == "flow_offload":
			return nil, m.immovable("a flowtable")
		case name == "dynset" && data.number(unix.NFTA_DYNSET_TIMEOUT) == 0: // which a set without timeouts refuses
			expressions[i].Data = expression.withNested(unix.NFTA_EXPR_DATA, data.without(unix.NFTA_DYNSET_TIMEOUT)).bytes()
		}
	}
	return m.Attributes.without(unix.NFTA_RULE_HANDLE, unix.NFTA_RULE_POSITION).withNested(unix.NFTA_RULE_EXPRESSIONS, expressions), nil
}

// readElements puts them in rising order, in which alone the kernel is sure to take intervals.
func readElements(conn *netlink.Conn, set message) (all []message, err error) {
	names := set.Attributes.only(unix.NFTA_SET_TABLE, unix.NFTA_SET_NAME) // a list numbers them alike
	pages, err := dump(conn, message{nft(unix.NFT_MSG_GETSETELEM), set.Header, names})
	type element struct {
		netlink.Attribute
		key   []byte
		flags uint64
	}
	var elements []element
	for _, page := range pages {
		for _, a := range parse(page.Attributes.get(unix.NFTA_SET_ELEM_LIST_ELEMENTS)) {
			fields := parse(a.Data)
			elements = append(elements, element{a, fields.get(unix.NFTA_SET_ELEM_KEY), fields.number(unix.NFTA_SET_ELEM_FLAGS)})
		}
	}
	slices.SortFunc(elements, func(a, b element) int { return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(b.flags, a.flags)) })
	var list attributes
	for i, e := range elements {
		list = append(list, e.Attribute)
		// The end of an interval goes with its start.
		if i+1 == len(elements) || len(list) >= elementsAtOnce && elements[i+1].flags&unix.NFT_SET_ELEM_INTERVAL_END == 0 {
			all, list = append(all, message{nft(unix.NFT_MSG_NEWSETELEM), set.Header, names.withNested(unix.NFTA_SET_ELEM_LIST_ELEMENTS, list)}), nil
		}
	}
	return all, err
}

// mayName reports whether a message has a constant that equals an interface's index.
func (m message) mayName(index int) bool {
	return bytes.Contains(m.Attributes.bytes(), attributes{}.with(unix.NFTA_DATA_VALUE, native(index)).bytes())
}

// applyFirewall makes it in one transaction. Its tables replace any of the same names, which a runtime may have made.
func applyFirewall(all []message) error {
	bracket := binary.BigEndian.AppendUint16([]byte{unix.AF_UNSPEC, unix.NFNETLINK_V0}, unix.NFNL_SUBSYS_NFTABLES)
	batch := []netlink.Message{message{Type: unix.NFNL_MSG_BATCH_BEGIN, Header: bracket}.request(0)}
	size := headroomInBuffer
	for _, m := range all {
		if m.Type == nft(unix.NFT_MSG_NEWTABLE) {
			name := m.Attributes.only(unix.NFTA_TABLE_NAME)
			batch = append(batch, message{m.Type, m.Header, name}.request(netlink.Create), message{nft(unix.NFT_MSG_DELTABLE), m.Header, name}.request(0))
		}
		batch = append(batch, m.request(netlink.Create|netlink.Append))
		size += unix.NLMSG_HDRLEN + len(batch[len(batch)-1].Data)
	}
	batch[len(batch)-1].Header.Flags |= netlink.Acknowledge // which comes after any error
	batch = append(batch, message{Type: unix.NFNL_MSG_BATCH_END, Header: bracket}.request(0))
	return withConn(unix.NETLINK_NETFILTER, func(conn *netlink.Conn) error {
		if err := conn.SetWriteBuffer(size); err != nil {
			return err
		}
		if _, err := conn.SendMessages(batch); err != nil {
			return err
		}
		_, err := conn.Receive()
		return err
	})
}
