package kernelstate

import (
	"fmt"

	"golang.org/x/sys/unix"
)

var socketTable = table{
	name: "socket",
	rules: []rule{
		derived("sk", "sk ops", "The protocol says which structure this is.", protocolState),
		derived("flags", "flags", "Kernels number them differently. Some note that a caller has had to wait for room or data.", socketFlags),
		derived("connected", "state", "SS_CONNECTING lasts until the next call of connect, which a program need not make.", socketConnected),
		ignored("wq.flags", "They note that a caller has had to wait for room or data. A TCP connection or a Unix socket with O_ASYNC is given that note again."),
		presence("wq.fasync_list", "It is there for O_ASYNC. The file has the owner."),
		ignored("file", aMember),
	},
}

// socketFlags has SO_PASSCRED, SO_PASSSEC and SO_PASSPIDFD, which Linux 6.16 moved into the sock, and then SOCK_SUPPORT_ZC.
// SOCK_CUSTOM_SOCKOPT is left out. It only says that this kernel's protocol has options of its own.
func socketFlags(s scope) link {
	const waited = 7
	flags, pointer, sock := s.member("flags"), s.member("sk"), s.of("sock")
	if _, haveMoved := sock.optional("sk_scm_credentials"); !haveMoved {
		bits := numbering{waited | 1<<6, []int{3, 4, 7, 5}}
		return link{number: func(_ *walker, o object) uint64 { return bits.meaning(flags.in(o.raw)) }}
	}
	bits := numbering{waited | 1<<4, []int{absent, absent, absent, 3}}
	passes := [...]place{sock.member("sk_scm_credentials"), sock.member("sk_scm_security"), sock.member("sk_scm_pidfd")}
	family := sock.member("__sk_common.skc_family")
	return link{number: func(w *walker, o object) uint64 {
		all, raw := bits.meaning(flags.in(o.raw)), w.read(pointer.in(o.raw), sock.size())
		if family.in(raw) == unix.AF_INET || family.in(raw) == unix.AF_INET6 { // Another member lies there.
			return all
		}
		for i, at := range passes {
			all |= at.in(raw) << i
		}
		return all
	}}
}

// socketConnected leaves out Unix sockets. Their calls go by the sock's state, and only older kernels set this one too.
func socketConnected(s scope) link {
	const unconnected = 1
	state, pointer, family := s.member("state"), s.member("sk"), s.of("sock").member("__sk_common.skc_family")
	size := s.of("sock").size()
	return link{stream: liveStream, number: func(w *walker, o object) uint64 {
		if family.in(w.read(pointer.in(o.raw), size)) == unix.AF_UNIX {
			return 0
		}
		return min(state.in(o.raw)-unconnected, 1)
	}}
}

func protocolState(s scope) link {
	sock := s.of("sock")
	pointer, size := s.member("sk"), sock.size()
	family, kind, protocol := sock.member("__sk_common.skc_family"), sock.member("sk_type"), sock.member("sk_protocol")
	peerPort, state := sock.member("__sk_common.skc_dport"), sock.member("__sk_common.skc_state")
	udp, udp6, local, netlink := s.layout("udp_sock"), s.layout("udp6_sock"), s.layout("unix_sock"), s.layout("netlink_sock")
	tcp := [...]*layout{s.layout(tcpTable.name), s.layout(connectedTable.name), s.layout(endedTable.name)}
	tcp6 := [...]*layout{s.layout(tcp6Table.name), s.layout(connected6Table.name), s.layout(ended6Table.name)}
	// stage chooses among those.
	stage := func(raw []byte) int {
		switch {
		case peerPort.in(raw) == 0:
			return 0
		case state.in(raw) != unix.BPF_TCP_CLOSE:
			return 1
		}
		return 2
	}
	return link{children: func(w *walker, o object) {
		address := pointer.in(o.raw)
		raw := w.read(address, size)
		switch found := [...]uint64{family.in(raw), kind.in(raw), protocol.in(raw)}; {
		case found == [...]uint64{unix.AF_INET6, unix.SOCK_STREAM, unix.IPPROTO_TCP}:
			w.child(tcp6[stage(raw)], address)
		case found == [...]uint64{unix.AF_INET, unix.SOCK_STREAM, unix.IPPROTO_TCP}:
			w.child(tcp[stage(raw)], address)
		case found == [...]uint64{unix.AF_INET6, unix.SOCK_DGRAM, unix.IPPROTO_UDP}:
			w.child(udp6, address)
		case found == [...]uint64{unix.AF_INET, unix.SOCK_DGRAM, unix.IPPROTO_UDP}:
			w.child(udp, address)
		case found[0] == unix.AF_UNIX:
			w.child(local, address)
		case found[0] == unix.AF_NETLINK:
			w.child(netlink, address)
		default:
			w.obstacle(Unsupported, fmt.Sprintf("no table describes a socket of family %d, type %d and protocol %d", found[0], found[1], found[2]))
		}
	}}
}
