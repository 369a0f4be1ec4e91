// Package forward limits and rewrites what a node forwards, by a table of nftables.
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
	chain := &nftables.Chain{Name: name, Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookForward, Priority: nftables.ChainPriorityFilter}
	return replace(chain, &expr.Verdict{Kind: expr.VerdictDrop}, matches)
}

// Masquerade does too, for a chain that gives connections the node's address as their source.
func Masquerade(name string, matches ...Match) error {
	chain := &nftables.Chain{Name: name, Type: nftables.ChainTypeNAT, Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityNATSource}
	return replace(chain, &expr.Masq{}, matches)
}

func replace(chain *nftables.Chain, action expr.Any, matches []Match) error {
	var c nftables.Conn
	chain.Table = c.AddTable(&nftables.Table{Family: nftables.TableFamilyINet, Name: "perch-pods"})
	c.FlushChain(c.AddChain(chain))
	for _, m := range matches {
		c.AddRule(&nftables.Rule{Table: chain.Table, Chain: chain, Exprs: append(m, action)})
	}
	return c.Flush()
}

// Redirected matches the packets whose destination the node has changed, as for a Service or a hostPort, or else all others.
func Redirected(is bool) Match {
	const destinationNAT = 1 << 5 // IPS_DST_NAT
	compare := expr.CmpOpEq
	if is {
		compare = expr.CmpOpNeq
	}
	return Match{
		&expr.Ct{Key: expr.CtKeySTATUS, Register: 1},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 4, Mask: binaryutil.NativeEndian.PutUint32(destinationNAT), Xor: make([]byte, 4)},
		&expr.Cmp{Op: compare, Register: 1, Data: make([]byte, 4)},
	}
}

// To matches the packets for a prefix.
func To(prefix netip.Prefix) Match {
	family, destinationAt := byte(unix.NFPROTO_IPV6), uint32(24)
	if prefix.Addr().Is4() {
		family, destinationAt = unix.NFPROTO_IPV4, 16
	}
	size := uint32(prefix.Addr().BitLen() / 8)
	return Match{
		&expr.Meta{Key: expr.MetaKeyNFPROTO, Register: 1},
		&expr.Cmp{Register: 1, Data: []byte{family}},
		&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: destinationAt, Len: size, DestRegister: 1},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: size, Mask: net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen()), Xor: make([]byte, size)},
		&expr.Cmp{Register: 1, Data: prefix.Addr().AsSlice()},
	}
}

// Unasked matches the packets that belong to no open connection.
func Unasked() Match {
	asked := binaryutil.NativeEndian.PutUint32(expr.CtStateBitESTABLISHED | expr.CtStateBitRELATED)
	return Match{
		&expr.Ct{Key: expr.CtKeySTATE, Register: 1},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 4, Mask: asked, Xor: make([]byte, 4)},
		&expr.Cmp{Register: 1, Data: make([]byte, 4)},
	}
}
