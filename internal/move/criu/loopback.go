package criu

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/sockets"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/net/netrules"
	"perch.example/perch/internal/net/segment"
	"perch.example/perch/mover/tcprepair"
)

// The agents hold only the packets of the task's device. On loopback the kernel would go on passing data between the
// dumps of a connection's two ends, and would reset the end that is restored first. So those connections are held too, in
// the calling thread's namespace. The hold costs milliseconds, so a task without such a connection has none.
const (
	holdTable, holdChain = "perch-move", "output"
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

// An endpoint is one end of a connection.
type endpoint struct {
	own, peer  netip.AddrPort
	connecting bool
	peerClosed bool
	// isOrphan says that no process has a descriptor for it any more, or yet.
	isOrphan bool
}

// eachConnection visits those that processes have.
func eachConnection(visit func(endpoint) error) error {
	return eachEndpoint(func(e endpoint) error {
		if e.isOrphan {
			return nil
		}
		return visit(e)
	})
}

// eachEndpoint visits the orphans too.
func eachEndpoint(visit func(endpoint) error) error {
	const connected = 0xfff &^ (1<<netlink.TCP_LISTEN | 1<<netlink.TCP_CLOSE | 1<<netlink.TCP_TIME_WAIT) // the rest are in other tables
	return eachTCPSocket(connected, 0, func(m []byte) error {
		end := func(port, address []byte) netip.AddrPort {
			if m[0] == unix.AF_INET {
				address = address[:4]
			}
			ip, _ := netip.AddrFromSlice(address)
			return netip.AddrPortFrom(ip.Unmap(), binary.BigEndian.Uint16(port))
		}
		state, inode := m[1], binary.NativeEndian.Uint32(m[68:])
		return visit(endpoint{
			own: end(m[4:], m[8:24]), peer: end(m[6:], m[24:40]),
			connecting: state == netlink.TCP_SYN_SENT, peerClosed: state == netlink.TCP_CLOSE_WAIT, isOrphan: inode == 0,
		})
	})
}

// listLoops returns the ends that processes have, of the connections that pass through loopback. A lone one has outlived its
// other end, so the kernel would answer anything that it sent with a reset.
func listLoops() (paired, lone []endpoint, err error) {
	var owned []endpoint
	exists := map[[2]netip.AddrPort]bool{}
	err = eachEndpoint(func(e endpoint) error {
		if !loops(e.own.Addr(), e.peer.Addr()) {
			return nil
		}
		exists[[2]netip.AddrPort{e.own, e.peer}] = true
		if !e.isOrphan {
			owned = append(owned, e)
		}
		return nil
	})
	for _, e := range owned {
		if e.peerClosed && !exists[[2]netip.AddrPort{e.peer, e.own}] {
			lone = append(lone, e)
		} else {
			paired = append(paired, e)
		}
	}
	return paired, lone, err
}

// holdBusyLoopback holds the connections that processes have there, and reports whether it may have held any.
func holdBusyLoopback() (held bool, err error) {
	paired, lone, err := listLoops()
	if err != nil {
		return false, err
	}
	var ports []uint16
	for _, l := range append(paired, lone...) {
		ports = append(ports, l.own.Port(), l.peer.Port())
	}
	return len(ports) > 0, holdLoopback(ports)
}

// provoke makes each of some sockets send an acknowledgement.
func provoke(all []endpoint) error {
	return netns.AnsweringStrays(func() (err error) {
		for _, l := range all {
			if !l.connecting {
				err = errors.Join(err, l.provoke())
			}
		}
		return err
	})
}

// provoke gives a socket a segment that it answers and otherwise ignores (RFC 5961, 4.2).
func (l endpoint) provoke() error {
	const ipv6Header = 40
	fd, err := unix.Socket(sockets.FamilyOf(l.own.Addr()), unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_TCP)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	defer func() { _ = unix.Close(fd) }()
	if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MARK, criuMark); err != nil {
		return err
	}
	if err := unix.Bind(fd, sockets.RawAddress(l.peer.Addr())); err != nil {
		return err
	}
	stray := segment.Header{From: l.peer, To: l.own, Flags: segment.SYN | segment.ACK}.Build() // IPv4's checksum is that of the mapped addresses
	return unix.Sendto(fd, stray.Packet[ipv6Header:], 0, sockets.RawAddress(l.own.Addr()))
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
		Table: table, Name: holdChain, Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookOutput, Priority: nftables.ChainPriorityFilter,
	})
	set := &nftables.Set{Table: table, Name: "ports", KeyType: nftables.TypeInetService}
	err := c.AddSet(set, nil)
	for some := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(ports))), portsAtOnce) {
		elements := make([]nftables.SetElement, len(some))
		for i, port := range some {
			elements[i].Key = binary.BigEndian.AppendUint16(nil, port)
		}
		if err == nil {
			err = c.SetAddElements(set, elements)
		}
	}
	held := []expr.Any{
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
	}
	c.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: append(held, &expr.Verdict{Kind: expr.VerdictDrop})})
	if err == nil {
		err = c.Flush()
	}
	if err != nil {
		return fmt.Errorf("hold the connections over loopback, which needs a kernel with nftables: %w", err)
	}
	return nil
}

// settleLoneEnds follows a restore, and needs the hold. CRIU has given each lone end its FIN again, and the end would acknowledge
// that some 40 ms later. It is made to do so now, while the hold drops the packet.
func settleLoneEnds() (loneEnds, error) {
	_, lone, err := listLoops()
	if err != nil || len(lone) == 0 {
		return nil, err
	}
	all := loneEnds{}
	for _, e := range lone {
		all[[2]netip.AddrPort{e.own, e.peer}] = true
	}
	return all, provoke(lone)
}

// loneEnds has each one's own address and its peer's.
type loneEnds map[[2]netip.AddrPort]bool

// openWindow does nothing unless a socket is a lone end. CRIU's copy of the FIN advertises 16 bits of the wrong window, which
// are often zero, and no peer is left to correct that. The socket would then queue its writes, and never draw the reset.
func (all loneEnds) openWindow(fd int) error {
	if len(all) == 0 {
		return nil
	}
	end := func(name unix.Sockaddr, _ error) netip.AddrPort { // A socket that lacks either end is no connection.
		a := sockets.AddressOf(name)
		return netip.AddrPortFrom(a.Addr().Unmap(), a.Port())
	}
	if !all[[2]netip.AddrPort{end(unix.Getsockname(fd)), end(unix.Getpeername(fd))}] {
		return nil
	}
	if isTCP, err := speaksTCP(fd); err != nil || !isTCP {
		return err
	}
	return tcprepair.OpenWindow(fd)
}

// releaseLoopback ends the hold, if there is one. Each paired end then repeats its acknowledgement and its window, which the hold may
// have dropped. A restored socket would wait 3 s before it asked.
func releaseLoopback() error {
	var c nftables.Conn
	c.DelTable(&nftables.Table{Family: nftables.TableFamilyINet, Name: holdTable})
	if err := c.Flush(); err != nil && !gone(err) && !netrules.Unsupported(err) {
		return fmt.Errorf("release the connections over loopback: %w", err)
	}
	if paired, _, err := listLoops(); err == nil {
		_ = provoke(paired) // at worst they wait for their timers
	}
	return nil
}
