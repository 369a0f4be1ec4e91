package services

import (
	"slices"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"
)

const (
	// Offsets in struct bpf_sock_addr, whose port follows its address, and in struct bpf_sock.
	atAddress, atProtocol, atSocket, atMark, atLocalPort = 8, 36, 64, 16, 44
	// That of the address which a datagram must be sent from, in struct bpf_sock_addr.
	atSource = 44
	// Those of a connected socket's peer, in struct bpf_sock.
	atPeerPort, atPeerAddress = 48, 56
	// Offsets in an endpoint.
	portAt, protocolAt, extraAt, endpointSize = 16, 20, 24, 32
	// Offsets on the stack: the endpoint that the call names, the one that replaces it, a frontend that the socket named earlier,
	// and a mark.
	named, chosen, earlier, newMark = -endpointSize, -2 * endpointSize, -3 * endpointSize, -3*endpointSize - 8

	// A mark of ours is the tag, and then the hash of a frontend or a pairing, or zero.
	markTag, markBits = 0x70, 24

	// Registers that outlast calls.
	call, count, mark, oldMark = asm.R6, asm.R7, asm.R8, asm.R9
	// found points to a frontend in toFrontend, which sets no mark.
	found = mark
	// pairingMark is that of the backend which has been picked, after which count is of no more use.
	pairingMark = count
)

type code = asm.Instructions

func label(name string, c code) code {
	c[0] = c[0].WithSymbol(name)
	return c
}

func copyWords(to asm.Register, toAt int16, from asm.Register, fromAt, size int16) (c code) {
	for i := int16(0); i < size; i += 4 {
		c = append(c, asm.LoadMem(asm.R1, from, fromAt+i, asm.Word), asm.StoreMem(to, toAt+i, asm.R1, asm.Word))
	}
	return c
}

func pointTo(r asm.Register, at int32) code { return code{asm.Mov.Reg(r, asm.RFP), asm.Add.Imm(r, at)} }

// onMap calls a helper with a key on the stack, after completing that with R0.
func onMap(helper asm.BuiltinFunc, m *ebpf.Map, key int16) code {
	return slices.Concat(
		code{asm.StoreMem(asm.RFP, key+extraAt, asm.R0, asm.DWord), asm.LoadMapPtr(asm.R1, m.FD())},
		pointTo(asm.R2, int32(key)), code{helper.Call()})
}

func ask(helper asm.BuiltinFunc) code { return code{asm.Mov.Reg(asm.R1, call), helper.Call()} }

// begin fills in call, oldMark and named.
func begin() code {
	return slices.Concat(
		code{asm.Mov.Reg(call, asm.R1), asm.LoadMem(oldMark, call, atSocket, asm.DWord), asm.LoadMem(oldMark, oldMark, atMark, asm.Word)},
		copyWords(asm.RFP, named, call, atAddress, protocolAt),
		copyWords(asm.RFP, named+protocolAt, call, atProtocol, 4))
}

func localPort() code {
	return code{asm.LoadMem(asm.R0, call, atSocket, asm.DWord), asm.LoadMem(asm.R0, asm.R0, atLocalPort, asm.Word)}
}

func pass() code { return label("pass", code{asm.Mov.Imm(asm.R0, 1), asm.Return()}) }

// keepPeer has a connected socket that names its Service again send to its own peer, since it hears no other backend.
func (k *kernel) keepPeer() code {
	return slices.Concat(
		code{asm.LoadMem(asm.R2, call, atSocket, asm.DWord)},
		copyWords(asm.RFP, chosen, asm.R2, atPeerAddress, portAt),
		code{asm.LoadMem(asm.R1, asm.R2, atPeerPort, asm.Half), asm.StoreMem(asm.RFP, chosen+portAt, asm.R1, asm.Word)},
		copyWords(asm.RFP, chosen+protocolAt, call, atProtocol, 4),
		code{asm.Mov.Reg(asm.R0, mark)}, onMap(asm.FnMapLookupElem, k.offered, chosen),
		code{asm.JNE.Imm(asm.R0, 0, "rewrite")},
	)
}

// passIfBackendIsTaken leaves a datagram to kube-proxy if its socket already knows the chosen backend as another frontend. The
// answers to both would otherwise come from one address and port, and nothing could tell them apart.
func (k *kernel) passIfBackendIsTaken() code {
	c := slices.Concat(
		ask(asm.FnGetSocketCookie), onMap(asm.FnMapLookupElem, k.bySocket, chosen),
		code{asm.JEq.Imm(asm.R0, 0, "free")}, copyWords(asm.RFP, earlier, asm.R0, 0, extraAt),
		code{asm.Mov.Imm(asm.R0, 0)}, onMap(asm.FnMapLookupElem, k.services, earlier),
		code{asm.JEq.Imm(asm.R0, 0, "free"), asm.LoadMem(asm.R0, asm.R0, 4, asm.Word), asm.JEq.Reg(asm.R0, mark, "free")},
		onMap(asm.FnMapLookupElem, k.offered, chosen),
		code{asm.JEq.Imm(asm.R0, 0, "free")}, // That frontend has lost the backend since.
	)
	for i := int16(0); i < portAt; i += 4 { // A socket that is bound to the pod's address has no way to kube-proxy.
		c = append(c, asm.LoadMem(asm.R0, call, atSource+i, asm.Word), asm.JNE.Imm(asm.R0, 0, "free"))
	}
	return slices.Concat(c,
		code{asm.Mov.Imm(asm.R0, 0)}, onMap(asm.FnMapLookupElem, k.proxied.Map, named),
		code{asm.JNE.Imm(asm.R0, 0, "pass")},
		label("free", code{asm.Mov.Imm(asm.R0, 0)}),
	)
}

func loadPairingMark() code {
	return code{asm.LoadMem(pairingMark, asm.RFP, chosen+extraAt, asm.DWord)}
}

// takePairingMark has an unconnected socket's mark name its backend too, since nothing else would after a move. A connected
// socket has its peer for that, and is looked for by its frontend's mark.
func takePairingMark() code {
	return code{
		asm.LoadMem(asm.R0, call, atSocket, asm.DWord), asm.LoadMem(asm.R0, asm.R0, atPeerPort, asm.Half),
		asm.JNE.Imm(asm.R0, 0, "connected"), asm.Mov.Reg(mark, pairingMark),
		asm.Mov.Imm(asm.R0, 0).WithSymbol("connected"),
	}
}

// toBackend is the program for a socket that connects or sends. keep may jump to "rewrite" with a backend that it has chosen.
// Otherwise pick leaves in R0 the number that chooses the backend, and check may then jump to "pass".
func (k *kernel) toBackend(node uint64, keep, pick, check code) code {
	unlessAffine := func(to string) code {
		return slices.Concat(code{asm.Mov.Imm(asm.R0, 0)}, onMap(asm.FnMapLookupElem, k.affine.Map, named), code{asm.JEq.Imm(asm.R0, 0, to)})
	}
	return slices.Concat(
		begin(),
		ask(asm.FnGetNetnsCookie), code{asm.LoadImm(asm.R1, int64(node), asm.DWord), asm.JEq.Reg(asm.R0, asm.R1, "pass")},

		code{asm.Mov.Imm(asm.R0, 0)}, onMap(asm.FnMapLookupElem, k.services, named),
		code{
			asm.JEq.Imm(asm.R0, 0, "direct"),
			asm.LoadMem(count, asm.R0, 0, asm.Word), asm.LoadMem(mark, asm.R0, 4, asm.Word),
			asm.JEq.Imm(count, 0, "refuse"),
		},
		keep,
		unlessAffine("pick"), ask(asm.FnGetNetnsCookie), onMap(asm.FnMapLookupElem, k.byPod, named),
		code{asm.JEq.Imm(asm.R0, 0, "pick")}, copyWords(asm.RFP, chosen, asm.R0, 0, extraAt),
		code{asm.Mov.Reg(asm.R0, mark)}, onMap(asm.FnMapLookupElem, k.offered, chosen),
		code{asm.JNE.Imm(asm.R0, 0, "rewrite")},

		label("pick", pick), code{asm.Mod.Reg32(asm.R0, count)}, onMap(asm.FnMapLookupElem, k.backends, named),
		code{asm.JNE.Imm(asm.R0, 0, "translate")},
		code{asm.Mov.Imm(asm.R0, 0)}, onMap(asm.FnMapLookupElem, k.backends, named), // the list has just got shorter
		code{asm.JEq.Imm(asm.R0, 0, "refuse")},

		label("translate", copyWords(asm.RFP, chosen, asm.R0, 0, endpointSize)),
		check,
		unlessAffine("rewrite"),
		ask(asm.FnGetNetnsCookie), pointTo(asm.R3, chosen), code{asm.Mov.Imm(asm.R4, unix.BPF_ANY)}, onMap(asm.FnMapUpdateElem, k.byPod, named),

		label("rewrite", copyWords(call, atAddress, asm.RFP, chosen, protocolAt)),
		ask(asm.FnGetSocketCookie), pointTo(asm.R3, named), code{asm.Mov.Imm(asm.R4, unix.BPF_ANY)}, onMap(asm.FnMapUpdateElem, k.bySocket, chosen),
		code{asm.JEq.Imm(oldMark, 0, "mark"), asm.JEq.Reg(oldMark, mark, "pass")},
		code{asm.RSh.Imm(oldMark, markBits), asm.JNE.Imm(oldMark, markTag, "pass")}, // the program's own mark stays

		label("mark", code{asm.StoreMem(asm.RFP, newMark, mark, asm.Word), asm.Mov.Imm(asm.R2, unix.SOL_SOCKET), asm.Mov.Imm(asm.R3, unix.SO_MARK)}),
		pointTo(asm.R4, newMark), code{asm.Mov.Imm(asm.R5, 4)}, ask(asm.FnSetsockopt),
		code{asm.Ja.Label("pass")},

		// A socket that now names a backend itself must hear from it under that name.
		label("direct", code{asm.JEq.Imm(oldMark, 0, "pass")}),
		ask(asm.FnGetSocketCookie), onMap(asm.FnMapDeleteElem, k.bySocket, named),
		code{asm.Mov.Reg(asm.R0, oldMark)}, onMap(asm.FnMapLookupElem, k.byMark, named),
		code{asm.Mov.Imm(mark, markTag<<markBits), asm.JNE.Imm(asm.R0, 0, "mark")},
		code{asm.Mov.Reg(asm.R0, oldMark)}, onMap(asm.FnMapLookupElem, k.byPairing, named),
		code{asm.JNE.Imm(asm.R0, 0, "mark")},
		pass(),

		label("refuse", code{asm.Mov.Imm(asm.R1, -int32(unix.ECONNREFUSED)), asm.FnSetRetval.Call(), asm.Mov.Imm(asm.R0, 0), asm.Return()}),
	)
}

// toFrontend is the program for a socket that asks for its peer, or receives. A mover sees the true address by clearing the mark.
func (k *kernel) toFrontend() code {
	return slices.Concat(
		begin(),
		code{asm.JEq.Imm(oldMark, 0, "pass")},
		ask(asm.FnGetSocketCookie), onMap(asm.FnMapLookupElem, k.bySocket, named),
		code{asm.Mov.Reg(found, asm.R0), asm.JNE.Imm(found, 0, "translate")},
		code{asm.Mov.Reg(asm.R0, oldMark)}, onMap(asm.FnMapLookupElem, k.byPairing, named),
		code{asm.Mov.Reg(found, asm.R0), asm.JNE.Imm(found, 0, "translate")},
		code{asm.Mov.Reg(asm.R0, oldMark)}, onMap(asm.FnMapLookupElem, k.byMark, named),
		code{asm.JEq.Imm(asm.R0, 0, "pass"), asm.Mov.Reg(found, asm.R0)},
		k.passUnlessItsBackend(),
		label("translate", copyWords(call, atAddress, found, 0, protocolAt)),
		pass(),
	)
}

// passUnlessItsBackend leaves the sender's address alone unless the socket would send to that backend of the found frontend.
// The others write to it on their own account, as the members of a gossip do, and its answers must go back to them.
// That is a guess, for a socket whose mark names no backend, as none does that a node of 0.7 has set.
func (k *kernel) passUnlessItsBackend() code {
	c := slices.Concat(
		code{asm.LoadMem(asm.R0, call, atSocket, asm.DWord), asm.LoadMem(asm.R0, asm.R0, atPeerPort, asm.Half)},
		code{asm.JNE.Imm(asm.R0, 0, "translate")}, // A connected socket hears only its peer.

		copyWords(asm.RFP, chosen, found, 0, extraAt),
		code{asm.Mov.Imm(asm.R0, 0)}, onMap(asm.FnMapLookupElem, k.affine.Map, chosen),
		code{asm.JNE.Imm(asm.R0, 0, "translate")}, // Its port did not choose its backend.

		onMap(asm.FnMapLookupElem, k.services, chosen),
		code{asm.JEq.Imm(asm.R0, 0, "pass"), asm.LoadMem(count, asm.R0, 0, asm.Word), asm.JEq.Imm(count, 0, "pass")},
		localPort(), code{asm.Mod.Reg32(asm.R0, count)}, onMap(asm.FnMapLookupElem, k.backends, chosen),
		code{asm.JEq.Imm(asm.R0, 0, "pass")},
	)
	for i := int16(0); i < protocolAt; i += 4 {
		c = append(c, asm.LoadMem(asm.R1, asm.R0, i, asm.Word), asm.LoadMem(asm.R2, asm.RFP, named+i, asm.Word), asm.JNE.Reg(asm.R1, asm.R2, "pass"))
	}
	return c
}
