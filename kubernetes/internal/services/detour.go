package services

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/sockets"
)

const (
	detourName = "perch_probes"
	// routeLease is how long a route lasts unless it is applied again. A process that is paused answers nothing, so its
	// routes would fail the probes of pods that can answer. It is below a probe's shortest period, so at most one meets them.
	routeLease = 500 * time.Millisecond
)

// A detour sends elsewhere the TCP connections that one of the node's programs opens to some addresses. Unlike the
// translation of Services it ends with this process, to which it leads. A route from port 0 is for all ports.
type detour struct {
	routes  *ebpf.Map
	link    link.Link
	applied map[netip.AddrPort]netip.AddrPort
}

func newDetour(root, command string) (*detour, error) {
	node, err := sockets.NamespaceCookie()
	if err != nil {
		return nil, err
	}
	cgroup, err := openCgroup(root)
	if err != nil {
		return nil, err
	}
	defer func() { _ = cgroup.Close() }()
	d := new(detour)
	if d.routes, err = newMap(detourName, ebpf.Hash, endpoint{}, maxSockets, unix.BPF_F_NO_PREALLOC); err != nil {
		return nil, err
	}
	const hook = ebpf.AttachCGroupInet6Connect
	p, err := ebpf.NewProgram(&ebpf.ProgramSpec{Name: detourName, Type: ebpf.CGroupSockAddr, AttachType: hook, Instructions: d.program(node, command)})
	if err != nil {
		return nil, errors.Join(err, d.routes.Close())
	}
	defer func() { _ = p.Close() }()
	if d.link, err = link.AttachRawLink(link.RawLinkOptions{Target: int(cgroup.Fd()), Program: p, Attach: hook}); err != nil {
		return nil, errors.Join(err, d.routes.Close())
	}
	return d, nil
}

func (d *detour) program(node uint64, command string) code {
	const route = asm.R7 // which outlasts calls
	var name [16]byte
	copy(name[:len(name)-1], command)
	passUnless := func(value uint64) code {
		return code{asm.LoadImm(asm.R1, int64(value), asm.DWord), asm.JNE.Reg(asm.R0, asm.R1, "pass")}
	}
	return slices.Concat(
		begin(),
		ask(asm.FnGetNetnsCookie), passUnless(node),
		pointTo(asm.R1, chosen), code{asm.Mov.Imm(asm.R2, int32(len(name))), asm.FnGetCurrentComm.Call()},
		code{asm.LoadMem(asm.R0, asm.RFP, chosen, asm.DWord)}, passUnless(binary.NativeEndian.Uint64(name[:])),
		code{asm.LoadMem(asm.R0, asm.RFP, chosen+8, asm.DWord)}, passUnless(binary.NativeEndian.Uint64(name[8:])),
		code{asm.Mov.Imm(asm.R0, 0)}, onMap(asm.FnMapLookupElem, d.routes, named),
		code{asm.JNE.Imm(asm.R0, 0, "divert"), asm.StoreImm(asm.RFP, named+portAt, 0, asm.Word)},
		code{asm.Mov.Imm(asm.R0, 0)}, onMap(asm.FnMapLookupElem, d.routes, named),
		code{asm.JEq.Imm(asm.R0, 0, "pass")},
		label("divert", code{asm.Mov.Reg(route, asm.R0), asm.FnKtimeGetNs.Call()}),
		code{asm.LoadMem(asm.R1, route, extraAt, asm.DWord), asm.JGT.Reg(asm.R0, asm.R1, "pass")},
		copyWords(call, atAddress, route, 0, protocolAt),
		pass(),
	)
}

// apply puts the routes in force for routeLease.
func (d *detour) apply(routes map[netip.AddrPort]netip.AddrPort) (err error) {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		return os.NewSyscallError("clock_gettime", err)
	}
	until := uint64(now.Nano() + routeLease.Nanoseconds())
	for from, to := range routes {
		err = errors.Join(err, d.routes.Put(endpointOf(from, unix.IPPROTO_TCP, 0), endpointOf(to, unix.IPPROTO_TCP, until)))
	}
	for from := range d.applied {
		if !routes[from].IsValid() {
			err = errors.Join(err, d.routes.Delete(endpointOf(from, unix.IPPROTO_TCP, 0)))
		}
	}
	d.applied = routes
	return err
}

func (d *detour) close() { _, _ = d.link.Close(), d.routes.Close() }
