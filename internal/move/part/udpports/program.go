package udpports

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/hidden"
	"perch.example/perch/internal/linux/peek"
	"perch.example/perch/internal/linux/sockets"
)

// Steer has a whole group choose as its source did. fd and socket are the same one of its sockets. The program ends with the
// group, or when the task attaches one of its own.
func Steer(fd int, socket hidden.File, keys Keys) error {
	group, err := socket.PortGroup()
	if err != nil {
		return err
	}
	p, err := attach(fd, group, keys)
	p.close()
	return err
}

// parameters are the one value of a program's map. Later releases read them, so they must not change.
type parameters struct {
	Keys
	// ID and Group are the kernel's name and address for the group. A group that outgrows its room moves to another address.
	ID    uint32
	Group uint64
	// Bound is the last word of its sockets' address. The kernel hashes that, and not a datagram's destination.
	Bound uint32
	_     uint32
}

// A program is one that has been attached.
type program struct {
	settings *ebpf.Map
	parameters
}

func attach(fd int, group hidden.PortGroup, keys Keys) (_ *program, err error) {
	name, err := unix.Getsockname(fd)
	if err != nil {
		return nil, os.NewSyscallError("getsockname", err)
	}
	address := sockets.AddressOf(name).Addr().As16()
	p := &program{parameters: parameters{ID: group.ID, Group: group.Address, Bound: binary.NativeEndian.Uint32(address[12:])}}
	p.settings, err = ebpf.NewMap(&ebpf.MapSpec{
		Name: sockets.FlowProgram, Type: ebpf.Array, KeySize: 4, ValueSize: uint32(unsafe.Sizeof(p.parameters)), MaxEntries: 1,
	})
	if err != nil {
		return nil, err
	}
	if err := p.setKeys(keys); err != nil {
		return p, err
	}
	layout, err := group.Layout()
	if err != nil {
		return p, err
	}
	loaded, err := peek.LoadFilter(sockets.FlowProgram, slices.Concat(hashFlow(p.settings), chooseSocket(layout)))
	if err != nil {
		return p, err
	}
	defer func() { _ = loaded.Close() }()
	return p, os.NewSyscallError("setsockopt", unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_EBPF, loaded.FD()))
}

func (p *program) setKeys(keys Keys) error {
	p.Keys = keys
	return p.settings.Put(uint32(0), p.parameters)
}

// close leaves it attached. It takes nil too.
func (p *program) close() {
	if p != nil {
		_ = p.settings.Close()
	}
}

func readParameters(id uint32) (p parameters, _ error) {
	loaded, err := ebpf.NewProgramFromID(ebpf.ProgramID(id))
	if err != nil {
		return p, err
	}
	defer func() { _ = loaded.Close() }()
	info, err := loaded.Info()
	if err != nil {
		return p, err
	}
	maps, _ := info.MapIDs()
	if len(maps) != 1 {
		return p, fmt.Errorf("the program %q is not Perch's", info.Name)
	}
	settings, err := ebpf.NewMapFromID(maps[0])
	if err != nil {
		return p, err
	}
	err = settings.Lookup(uint32(0), &p)
	return p, errors.Join(err, settings.Close())
}

// The program's registers, and its places on the stack. The hash has three words of state.
const (
	packet, settings, hash, socket = asm.R6, asm.R7, asm.R8, asm.R9
	a, b, c, spareA, spareB        = asm.R1, asm.R2, asm.R3, asm.R4, asm.R5

	header, word = -48, -56
	// ports follow an IPv6 header there, and are put in the same place after an IPv4 one.
	ports = header + ipv6Size

	ipv4Size, ipv6Size = 20, 40
	// leave has the kernel choose by its own hash.
	leave = "leave"
)

func parameter(to asm.Register, offset uintptr, size asm.Size) asm.Instruction {
	return asm.LoadMem(to, settings, int16(offset), size)
}

// hashFlow leaves in the register hash what udp_ehashfn or udp6_ehashfn would return under the keys. Both use Jenkins's lookup3.
func hashFlow(keys *ebpf.Map) asm.Instructions {
	const (
		source4, nextHeader, source6 = header + 12, header + 6, header + 8
		version6, sizeBits           = 6, 15
	)
	var p parameters
	return slices.Concat(
		asm.Instructions{asm.Mov.Reg(packet, asm.R1), asm.LoadMapValue(settings, keys.FD(), 0), asm.Mov.Imm(asm.R2, 0)},
		loadFromPacket(header, ipv4Size),
		asm.Instructions{
			asm.LoadMem(asm.R2, asm.RFP, header, asm.Byte), asm.Mov.Reg(asm.R1, asm.R2), asm.RSh.Imm(asm.R1, 4), asm.JEq.Imm(asm.R1, version6, "six"),
			asm.And.Imm(asm.R2, sizeBits), asm.LSh.Imm(asm.R2, 2),
		},
		loadFromPacket(ports, 4),
		asm.Instructions{
			asm.LoadMem(b, asm.RFP, source4, asm.Word), parameter(asm.R0, unsafe.Offsetof(p.Four), asm.Word), asm.Ja.Label("ends"),
			asm.Mov.Imm(asm.R2, 0).WithSymbol("six"),
		},
		loadFromPacket(header, ipv6Size+4),
		asm.Instructions{
			asm.LoadMem(asm.R1, asm.RFP, nextHeader, asm.Byte), asm.JNE.Imm(asm.R1, unix.IPPROTO_UDP, leave),
			asm.LoadMem(a, asm.RFP, source6, asm.Word), asm.LoadMem(b, asm.RFP, source6+4, asm.Word), asm.LoadMem(c, asm.RFP, source6+8, asm.Word),
			parameter(asm.R0, unsafe.Offsetof(p.Sender), asm.Word),
		},
		seed(4), mix(),
		asm.Instructions{asm.LoadMem(asm.R0, asm.RFP, source6+12, asm.Word), asm.Add.Reg32(a, asm.R0)},
		finish(),
		asm.Instructions{
			asm.Mov.Reg32(b, c), parameter(asm.R0, unsafe.Offsetof(p.Six), asm.Word),
			parameter(a, unsafe.Offsetof(p.Bound), asm.Word).WithSymbol("ends"),
			// The last word has the own port in the host's order, above the sender's in the network's.
			asm.LoadMem(c, asm.RFP, ports+2, asm.Half), asm.HostTo(asm.BE, c, asm.Half), asm.LSh.Imm32(c, 16),
			asm.LoadMem(spareA, asm.RFP, ports, asm.Half), asm.Or.Reg32(c, spareA),
		},
		seed(3), finish(),
		asm.Instructions{asm.Mov.Reg32(hash, c)},
	)
}

// loadFromPacket copies bytes to the stack, from the offset in R2 of the IP header.
func loadFromPacket(to, size int32) asm.Instructions {
	return asm.Instructions{
		asm.Mov.Reg(asm.R1, packet), asm.Mov.Reg(asm.R3, asm.RFP), asm.Add.Imm(asm.R3, to), asm.Mov.Imm(asm.R4, size),
		asm.Mov.Imm(asm.R5, unix.BPF_HDR_START_NET), asm.FnSkbLoadBytesRelative.Call(), asm.JNE.Imm(asm.R0, 0, leave),
	}
}

// seed adds the key in R0 to the state, for an input of so many words.
func seed(words int32) asm.Instructions {
	const initial = 0xdeadbeef - 1<<32
	return asm.Instructions{asm.Add.Imm32(asm.R0, initial+4*words), asm.Add.Reg32(a, asm.R0), asm.Add.Reg32(b, asm.R0), asm.Add.Reg32(c, asm.R0)}
}

// rotated leaves a register in spareA, rotated to the left.
func rotated(r asm.Register, bits int32) asm.Instructions {
	return asm.Instructions{
		asm.Mov.Reg32(spareA, r), asm.LSh.Imm32(spareA, bits), asm.Mov.Reg32(spareB, r), asm.RSh.Imm32(spareB, 32-bits), asm.Or.Reg32(spareA, spareB),
	}
}

func mix() (code asm.Instructions) {
	x, y, z := a, b, c
	for _, bits := range []int32{4, 6, 8, 16, 19, 4} {
		code = append(code, rotated(z, bits)...)
		code = append(code, asm.Sub.Reg32(x, z), asm.Xor.Reg32(x, spareA), asm.Add.Reg32(z, y))
		x, y, z = y, z, x
	}
	return code
}

// finish leaves the result in c.
func finish() (code asm.Instructions) {
	x, y, z := c, a, b
	for _, bits := range []int32{14, 11, 25, 16, 4, 14, 24} {
		code = append(code, rotated(z, bits)...)
		code = append(code, asm.Xor.Reg32(x, z), asm.Sub.Reg32(x, spareA))
		x, y, z = y, z, x
	}
	return code
}

// chooseSocket scales the hash to the sockets that the group has now, so a worker that joins later gets its share. It leaves the
// choice to the kernel if the group is no longer at its address, or if the chosen socket has been connected.
func chooseSocket(l hidden.GroupLayout) asm.Instructions {
	var p parameters
	group := parameter(asm.R3, unsafe.Offsetof(p.Group), asm.DWord)
	return slices.Concat(
		asm.Instructions{group}, readKernel(l.ID),
		asm.Instructions{parameter(asm.R1, unsafe.Offsetof(p.ID), asm.Word), asm.JNE.Reg(asm.R0, asm.R1, leave), group}, readKernel(l.Count),
		asm.Instructions{
			asm.Mul.Reg(hash, asm.R0), asm.RSh.Imm(hash, 32),
			group, asm.Mov.Reg(asm.R1, hash), asm.LSh.Imm(asm.R1, 3), asm.Add.Reg(asm.R3, asm.R1),
		},
		readKernel(l.Sockets),
		asm.Instructions{asm.Mov.Reg(socket, asm.R0), asm.Mov.Reg(asm.R3, socket)}, readKernel(l.SocketsGroup),
		asm.Instructions{group, asm.JNE.Reg(asm.R0, asm.R3, leave), asm.Mov.Reg(asm.R3, socket)}, readKernel(l.SocketsState),
		asm.Instructions{
			asm.JEq.Imm(asm.R0, unix.BPF_TCP_ESTABLISHED, leave), asm.Mov.Reg(asm.R0, hash), asm.Return(),
			asm.Mov.Imm(asm.R0, -1).WithSymbol(leave), asm.Return(),
		},
	)
}

// readKernel leaves in R0 a field of what R3 points to, or zero.
func readKernel(f peek.Field) asm.Instructions {
	return asm.Instructions{
		asm.Mov.Imm(asm.R1, 0), asm.StoreMem(asm.RFP, word, asm.R1, asm.DWord),
		asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, word), asm.Mov.Imm(asm.R2, f.Size), asm.Add.Imm(asm.R3, f.Offset),
		asm.FnProbeReadKernel.Call(), asm.LoadMem(asm.R0, asm.RFP, word, asm.DWord),
	}
}
