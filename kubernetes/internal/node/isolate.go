package node

import (
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// isolate has the node forward only answers to its pods' eth1. That is for the way out, and would lead round Perch's tenants.
func isolate(files []file) error {
	var c nftables.Conn
	table := c.AddTable(&nftables.Table{Family: nftables.TableFamilyINet, Name: "perch-pods"})
	c.FlushTable(table)
	chain := c.AddChain(&nftables.Chain{
		Table: table, Name: "forward", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookForward, Priority: nftables.ChainPriorityFilter,
	})
	for _, f := range files {
		subnets, err := f.subnets()
		if err != nil {
			return fmt.Errorf("%s: %w", f.path, err)
		}
		for _, subnet := range subnets {
			c.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: dropUnasked(subnet)})
		}
	}
	return c.Flush()
}

// subnets returns those from which a CNI network gives out addresses.
func (f file) subnets() (all []netip.Prefix, err error) {
	type block struct{ Subnet netip.Prefix }
	var network struct {
		Plugins []struct {
			IPAM struct {
				block
				Ranges [][]block
			}
		}
	}
	if filepath.Ext(f.path) == ".conflist" {
		err = json.Unmarshal(f.content, &network)
	}
	for _, p := range network.Plugins {
		for _, b := range append(slices.Concat(p.IPAM.Ranges...), p.IPAM.block) {
			if b.Subnet.IsValid() {
				all = append(all, b.Subnet.Masked())
			}
		}
	}
	return all, err
}

func dropUnasked(to netip.Prefix) []expr.Any {
	family, destinationAt := byte(unix.NFPROTO_IPV6), uint32(24)
	if to.Addr().Is4() {
		family, destinationAt = unix.NFPROTO_IPV4, 16
	}
	size := uint32(to.Addr().BitLen() / 8)
	asked := binaryutil.NativeEndian.PutUint32(expr.CtStateBitESTABLISHED | expr.CtStateBitRELATED)
	return []expr.Any{
		&expr.Meta{Key: expr.MetaKeyNFPROTO, Register: 1},
		&expr.Cmp{Register: 1, Data: []byte{family}},
		&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: destinationAt, Len: size, DestRegister: 1},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: size, Mask: net.CIDRMask(to.Bits(), to.Addr().BitLen()), Xor: make([]byte, size)},
		&expr.Cmp{Register: 1, Data: to.Addr().AsSlice()},
		&expr.Ct{Key: expr.CtKeySTATE, Register: 1},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 4, Mask: asked, Xor: make([]byte, 4)},
		&expr.Cmp{Register: 1, Data: make([]byte, 4)},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}
}
