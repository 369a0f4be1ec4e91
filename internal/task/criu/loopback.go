package criu

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// The agents hold only the packets of the task's device. On loopback the kernel would go on passing data between the
// dumps of a connection's two ends, and would reset the end that is restored first. So those connections are held too, in
// the calling thread's namespace. The hold costs milliseconds, so a task without such a connection has none.
const (
	holdTable = "perch-move"
	// criuMark is on the packets with which CRIU gives a restored socket its peer's FIN.
	criuMark      = 0xC114
	loopbackIndex = 1
	// portsAtOnce fit one netlink attribute.
	portsAtOnce = 1024
)

// loops reports whether a connection between two addresses passes through loopback.
func loops(own, peer netip.Addr) bool {
	return peer.IsValid() && (peer == own || peer.Unmap().IsLoopback())
}

// holdBusyLoopback holds the connections that processes have there, and reports whether it may have held any.
func holdBusyLoopback() (held bool, err error) {
	var ports []uint16
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		all, err := netlink.SocketDiagTCP(family)
		if err != nil {
			return false, fmt.Errorf("list the sockets: %w", err)
		}
		for _, s := range all {
			own, _ := netip.AddrFromSlice(s.ID.Source)
			peer, _ := netip.AddrFromSlice(s.ID.Destination)
			if s.INode != 0 && s.State != netlink.TCP_LISTEN && loops(own, peer) {
				ports = append(ports, s.ID.SourcePort, s.ID.DestinationPort)
			}
		}
	}
	return len(ports) > 0, holdLoopback(ports)
}

// holdLoopback refuses packets between some ports as they are sent, so that their data still counts as unsent. Others
// must pass, since CRIU probes the kernel with a connection of its own.
func holdLoopback(ports []uint16) error {
	if len(ports) == 0 {
		return nil
	}
	var c nftables.Conn
	table := c.AddTable(&nftables.Table{Family: nftables.TableFamilyINet, Name: holdTable})
	chain := c.AddChain(&nftables.Chain{
		Table: table, Name: "output", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookOutput, Priority: nftables.ChainPriorityFilter,
	})
	set := &nftables.Set{Table: table, Name: "ports", KeyType: nftables.TypeInetService}
	err := c.AddSet(set, nil)
	for some := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(ports))), portsAtOnce) {
		elements := make([]nftables.SetElement, len(some))
		for i, port := range some {
			elements[i].Key = binary.BigEndian.AppendUint16(nil, port)
		}
		err = cmp.Or(err, c.SetAddElements(set, elements))
	}
	c.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
		&expr.Meta{Key: expr.MetaKeyOIF, Register: 1},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: binary.NativeEndian.AppendUint32(nil, loopbackIndex)},
		&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: []byte{unix.IPPROTO_TCP}},
		&expr.Meta{Key: expr.MetaKeyMARK, Register: 1},
		&expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: binary.NativeEndian.AppendUint32(nil, criuMark)},
		&expr.Payload{Base: expr.PayloadBaseTransportHeader, Offset: 0, Len: 2, DestRegister: 1},
		&expr.Lookup{SourceRegister: 1, SetName: set.Name, SetID: set.ID},
		&expr.Payload{Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2, DestRegister: 1},
		&expr.Lookup{SourceRegister: 1, SetName: set.Name, SetID: set.ID},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}})
	if err == nil {
		err = c.Flush()
	}
	if err != nil {
		return fmt.Errorf("hold the connections over loopback, which needs a kernel with nftables: %w", err)
	}
	return nil
}

// releaseLoopback ends the hold, if there is one.
func releaseLoopback() error {
	var c nftables.Conn
	c.DelTable(&nftables.Table{Family: nftables.TableFamilyINet, Name: holdTable})
	if err := c.Flush(); err != nil && !gone(err) && !unsupported(err) {
		return fmt.Errorf("release the connections over loopback: %w", err)
	}
	return nil
}
