package hidden

import (
	"encoding/binary"

	"perch.example/perch/internal/linux/peek"
	"perch.example/perch/internal/linux/sockets"
)

var (
	socketGroup, socketCondition = memberOf("sock", "sk_reuseport_cb"), memberOf("sock_common", "skc_state")
	groupID, groupProcessors     = memberOf("sock_reuseport", "reuseport_id"), memberOf("sock_reuseport", "incoming_cpu")
	programName, programID       = memberOf("bpf_prog", "aux.name"), memberOf("bpf_prog", "aux.id")
	socketNetwork, networkMix    = memberOf("sock_common", "skc_net.net"), memberOf("sock_common", "skc_net.net.hash_mix")
	socketPort, portLink         = memberOf("sock_common", "skc_num"), memberOf("sock_common", "skc_portaddr_node")
)

// A PortGroup is the sockets that share a port by SO_REUSEPORT.
type PortGroup struct {
	// Address and ID are the kernel's for the group, or zero if there is none. Socket is the address of the one that was asked.
	Address, Socket uint64
	ID              uint32
	// FlowProgram is the id of its [sockets.FlowProgram], or zero. HasOwnProgram says that it has any other.
	FlowProgram   uint32
	HasOwnProgram bool

	probe *Probe
}

// PortGroup returns a socket's.
func (f File) PortGroup() (PortGroup, error) {
	g := PortGroup{Socket: f.read(f.private(), socketState), probe: f.Probe}
	g.Address = f.read(g.Socket, socketGroup)
	g.ID = uint32(f.read(g.Address, groupID))
	program := f.read(g.Address, portProgram)
	if f.isFlowProgram(program) {
		g.FlowProgram = uint32(f.read(program, programID))
	} else {
		g.HasOwnProgram = program != 0
	}
	return g, f.err
}

func (w *walk) isFlowProgram(program uint64) bool {
	return string(binary.NativeEndian.AppendUint64(nil, w.read(program, programName))) == sockets.FlowProgram
}

// Members returns the addresses of its sockets, by the numbers that they have in it.
func (g PortGroup) Members() (all []uint64, _ error) {
	w := walk{Probe: g.probe}
	for i := range int(w.read(g.Address, portCount)) {
		all = append(all, w.element(g.Address+w.offset(portSockets), i))
	}
	return all, w.err
}

// Mix returns what its network namespace adds to the keys of hashes.
func (g PortGroup) Mix() (uint32, error) {
	w := walk{Probe: g.probe}
	mix := w.read(g.Socket, networkMix)
	return uint32(mix), w.err
}

// ChoosesByProcessor reports whether any of its sockets has SO_INCOMING_CPU. It needs Linux 6.2.
func (g PortGroup) ChoosesByProcessor() (bool, error) {
	w := walk{Probe: g.probe}
	count := w.read(g.Address, groupProcessors)
	return count != 0, w.err
}

// A GroupLayout says where this kernel has some members of a group, and of each of its sockets.
type GroupLayout struct{ ID, Count, Sockets, SocketsGroup, SocketsState peek.Field }

// Layout is for a program of BPF that follows the group.
func (g PortGroup) Layout() (GroupLayout, error) {
	w := walk{Probe: g.probe}
	l := GroupLayout{
		ID: w.way(groupID)[0], Count: w.way(portCount)[0], Sockets: peek.Field{Offset: int32(w.offset(portSockets)), Size: 8},
		SocketsGroup: w.way(socketGroup)[0], SocketsState: w.way(socketCondition)[0],
	}
	return l, w.err
}

// OlderOnPort counts the sockets that a lookup of a UDP socket's address and port meets after it. It leaves out those that are in a
// group, and says whether there are any.
func (f File) OlderOnPort() (older int, hasGroup bool, _ error) {
	socket := f.read(f.private(), socketState)
	network, port, link := f.read(socket, socketNetwork), f.read(socket, socketPort), f.offset(portLink)
	for _, node := range f.chain(f.read(socket, portLink), listNext, 0) {
		other := node - link
		switch {
		case f.read(other, socketNetwork) != network || f.read(other, socketPort) != port:
		case f.read(other, socketGroup) != 0:
			hasGroup = true
		default:
			older++
		}
	}
	return older, hasGroup, f.err
}

// Bytes returns some of the kernel's memory, a word at a time.
func (p *Probe) Bytes(address uint64, size int) (all []byte, _ error) {
	for len(all) < size {
		count := min(size-len(all), 8)
		word, err := p.reader.Follow(address+uint64(len(all)), []peek.Field{{Size: int32(count)}})
		if err != nil {
			return nil, err
		}
		all = append(all, binary.NativeEndian.AppendUint64(nil, word)[:count]...)
	}
	return all, nil
}
