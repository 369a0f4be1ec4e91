// Package netrules copies what a task may have changed in its network namespace: MTUs, routes, routing rules, address labels,
// proxy neighbours, nftables, and the connections that those track. All of it runs in the calling thread's namespace.
//
// It replays the kernel's own netlink messages. A task chooses their names and comments, so as text for a root's nft they
// could include any of the machine's files. See journal/own-rules.md.
package netrules

import (
	"errors"
	"fmt"
	"slices"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// Rules are one namespace's.
type Rules struct {
	Device      int       `json:"device"` // the index of the task's
	MTUs        [2]int    `json:"mtus"`   // of loopback and that device
	Routing     []message `json:"routing,omitempty"`
	Tables      []message `json:"tables,omitzero"` // address labels and proxy neighbours; nil from 0.5
	Firewall    []message `json:"firewall,omitempty"`
	Connections []message `json:"connections,omitempty"`
}

// An Immovable is something that Read finds, and Apply could not make again.
type Immovable string

func (what Immovable) Error() string {
	return fmt.Sprintf("the task's network namespace has %s, which would be left behind", string(what))
}

// Read leaves out what belongs to other interfaces than loopback and the task's, and one table of the mover's own.
func Read(device int, moversTable string) (r Rules, err error) {
	r.Device = device
	if err := checkTheRest(device); err != nil {
		return r, err
	}
	if r.MTUs, err = readMTUs(device); err != nil {
		return r, err
	}
	if r.Routing, err = readRouting(device); err != nil {
		return r, err
	}
	if r.Tables, err = readTables(device); err != nil {
		return r, err
	}
	if r.Firewall, err = readFirewall(moversTable); err == nil && slices.ContainsFunc(r.Firewall, message.tracks) {
		r.Connections, err = readConnections()
	}
	return r, err
}

// Empty reports whether none have been read.
func (r Rules) Empty() bool { return r.Device == 0 }

// Apply makes the rules in a new namespace, whose task's device has some index.
func (r Rules) Apply(device int) error {
	if err := applyMTUs(r.MTUs, device); err != nil {
		return fmt.Errorf("restore the task's MTUs: %w", err)
	}
	if err := applyRouting(r.Routing, r.Device, device); err != nil {
		return fmt.Errorf("restore the task's routes: %w", err)
	}
	if err := applyTables(r.Tables, r.Device, device); err != nil {
		return fmt.Errorf("restore the task's address labels and proxy neighbours: %w", err)
	}
	if len(r.Firewall) == 0 {
		return nil
	}
	if device != r.Device && slices.ContainsFunc(r.Firewall, func(m message) bool { return m.mayName(r.Device) }) {
		return errors.New("the task's firewall may match its device by an index that differs on the target; use iifname and oifname")
	}
	if err := applyConnections(r.Connections); err != nil {
		return fmt.Errorf("restore the task's tracked connections: %w", err)
	}
	if err := applyFirewall(r.Firewall); err != nil {
		return fmt.Errorf("restore the task's firewall: %w", err)
	}
	return nil
}

// A message is one that creates something.
type message struct {
	Type       uint16     `json:"type"`
	Header     []byte     `json:"header"` // its family's fixed one
	Attributes attributes `json:"attributes"`
}

type attributes []netlink.Attribute

func kindOf(a netlink.Attribute) uint16 {
	return a.Type &^ (unix.NLA_F_NESTED | unix.NLA_F_NET_BYTEORDER)
}

// get returns nil if there is no such attribute.
func (all attributes) get(kind uint16) []byte {
	if i := slices.IndexFunc(all, func(a netlink.Attribute) bool { return kindOf(a) == kind }); i >= 0 {
		return all[i].Data
	}
	return nil
}

func (all attributes) text(kind uint16) string { return unix.ByteSliceToString(all.get(kind)) }

// number reads one in network order, as netfilter's are.
func (all attributes) number(kind uint16) (n uint64) {
	for _, b := range all.get(kind) {
		n = n<<8 | uint64(b)
	}
	return n
}

func (all attributes) only(kinds ...uint16) attributes {
	return slices.DeleteFunc(slices.Clone(all), func(a netlink.Attribute) bool { return !slices.Contains(kinds, kindOf(a)) })
}

func (all attributes) without(kinds ...uint16) attributes {
	return slices.DeleteFunc(slices.Clone(all), func(a netlink.Attribute) bool { return slices.Contains(kinds, kindOf(a)) })
}

func (all attributes) with(kind uint16, data []byte) attributes {
	return append(all.without(kind&^unix.NLA_F_NESTED), netlink.Attribute{Type: kind, Data: data})
}

func (all attributes) withNested(kind uint16, inner attributes) attributes {
	return all.with(kind|unix.NLA_F_NESTED, inner.bytes())
}

// parse is for what the kernel has written.
func parse(b []byte) attributes {
	all, _ := netlink.UnmarshalAttributes(b)
	for i := range all {
		all[i].Length = 0 // so that it follows the data
	}
	return all
}

func (all attributes) bytes() []byte {
	b, _ := netlink.MarshalAttributes(all) // at worst the kernel refuses the message
	return b
}

func (m message) request(flags netlink.HeaderFlags) netlink.Message {
	return netlink.Message{Header: netlink.Header{Type: netlink.HeaderType(m.Type), Flags: netlink.Request | flags}, Data: slices.Concat(m.Header, m.Attributes.bytes())}
}

func dump(conn *netlink.Conn, query message) (all []message, err error) {
	replies, err := conn.Execute(query.request(netlink.Dump))
	for _, r := range replies {
		if n := len(query.Header); len(r.Data) >= n {
			all = append(all, message{uint16(r.Header.Type), r.Data[:n], parse(r.Data[n:])})
		}
	}
	return all, err
}

// Unsupported reports whether a request failed because the kernel lacks that part of netlink.
func Unsupported(err error) bool {
	return slices.ContainsFunc([]error{unix.EPROTONOSUPPORT, unix.EAFNOSUPPORT, unix.EOPNOTSUPP, unix.EINVAL}, func(e error) bool { return errors.Is(err, e) })
}

func withConn(family int, f func(*netlink.Conn) error) error {
	conn, err := netlink.Dial(family, nil)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	return f(conn)
}

// executeEach passes over what is there already.
func executeEach(family int, all []message, flags func(message) netlink.HeaderFlags) error {
	return withConn(family, func(conn *netlink.Conn) error {
		for _, m := range all {
			if _, err := conn.Execute(m.request(netlink.Acknowledge | flags(m))); err != nil && !errors.Is(err, unix.EEXIST) {
				return err
			}
		}
		return nil
	})
}
