// Package forward limits what a node forwards, by a table of nftables.
package forward

import (
	"net"
	"net/netip"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// A Match selects packets.
type Match []expr.Any

// Drop replaces a chain's rules in one step.
func Drop(name string, matches ...Match) error {
	var c nftables.Conn
	table := c.AddTable(&nftables.Table{Family: nftables.TableFamilyINet, Name: "perch-pods"})
	chain := c.AddChain(&nftables.Chain{
		Table: table, Name: name, Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookForward, Priority: nftables.ChainPriorityFilter,
	})
	c.FlushChain(chain)
	for _, m := range matches {
		c.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: append(m, &expr.Verdict{Kind: expr.VerdictDrop})})
	}
	return c.Flush()
}

// Unasked matches the packets for a prefix that belong to no open connection.
func Unasked(to netip.Prefix) Match {
	family, destinationAt := byte(unix.NFPROTO_IPV6), uint32(24)
	if to.Addr().Is4() {
		family, destinationAt = unix.NFPROTO_IPV4, 16
	}
	size := uint32(to.Addr().BitLen() / 8)
	asked := binaryutil.NativeEndian.PutUint32(expr.CtStateBitESTABLISHED | expr.CtStateBitRELATED)
	return Match{
		&expr.Meta{Key: expr.MetaKeyNFPROTO, Register: 1},
		&expr.Cmp{Register: 1, Data: []byte{family}},
		&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: destinationAt, Len: size, DestRegister: 1},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: size, Mask: net.CIDRMask(to.Bits(), to.Addr().BitLen()), Xor: make([]byte, size)},
		&expr.Cmp{Register: 1, Data: to.Addr().AsSlice()},
		&expr.Ct{Key: expr.CtKeySTATE, Register: 1},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 4, Mask: asked, Xor: make([]byte, 4)},
		&expr.Cmp{Register: 1, Data: make([]byte, 4)},
	}
}
