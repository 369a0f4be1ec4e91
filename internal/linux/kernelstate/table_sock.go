package kernelstate

import "perch.example/perch/internal/linux/sockets"

var sockTable = table{
	name: "sock",
	rules: []rule{
		identity("__sk_common.skc_net", "It shows a socket of another network namespace than the threads'."),
		live("__sk_common.skc_state sk_shutdown sk_err sk_ack_backlog sk_peek_off sk_receive_queue.qlen sk_error_queue.qlen sk_tskey sk_zckey",
			"Packets and calls change them."),
		live("__sk_common.skc_reuse", "Repair mode overrides it, so it can be equal only once the copy has left that mode."),
		carried("sk_receive_queue sk_error_queue sk_write_queue sk_send_head tcp_rtx_queue sk_backlog", "They hold the queued data."),
		derived("rcvbuf", "sk_rcvbuf", "The kernel tunes the size, unless the process has set it.", chosenSize("sk_rcvbuf", 2)),
		derived("sndbuf", "sk_sndbuf", "The kernel tunes the size, unless the process has set it.", chosenSize("sk_sndbuf", 1)),
		exceptBits("sk_userlocks", always(4|8|16), "Those bits say whether bind chose the address and port, which are compared."),
		jiffies("sk_rcvtimeo sk_sndtimeo sk_lingertime", 0),
		ignored("sk_scm_credentials sk_scm_security sk_scm_pidfd sk_scm_rights sk_scm_unused",
			"They overlay sk_txrehash. A Unix socket's first three are compared among its flags, where older kernels have them."),
		derived("filter", "sk_filter", "A filter is compared by the instructions that it was given.", socketFilter),
		derived("sk_reuseport_cb", "sk_reuseport_cb", "It is the group that shares the port. CRIU leaves one that is never used.", portGroup),
		derived("sk_peer_cred", "sk_peer_cred", "It is what SO_PEERCRED and SO_PEERGROUPS return.", peerCredentials),
		derived("peer_ids", "", "SO_PEERCRED shows them, so they are compared whoever made the socket.", peerIDs),
		derived("peer_pid", "sk_peer_pid", "The process knows its peer by number.", pidAt("sk_peer_pid", 0)),
		ignored("__sk_common.skc_addrpair __sk_common.skc_portpair __sk_common.skc_listener __sk_common.skc_tw_dr __sk_common.skc_rcv_wnd "+
			"__sk_common.skc_tw_rcv_nxt __sk_common.skc_window_clamp __sk_common.skc_tw_snd_nxt sk_scm_recv_flags",
			"They overlay other members."),
		ignored("__sk_common.skc_hash __sk_common.skc_u16hashes __sk_common.skc_cookie __sk_common.skc_rxhash sk_txhash sk_ino",
			"They are the host's names for the socket and its flow."),
		ignored("__sk_common.skc_tx_queue_mapping __sk_common.skc_rx_queue_mapping __sk_common.skc_incoming_cpu sk_tx_queue_mapping_jiffies sk_napi_id",
			"They name the queues and the processor that this host last used for the socket."),
		ignored("sk_rx_dst sk_rx_dst_ifindex sk_rx_dst_cookie sk_dst_cache sk_dst_pending_confirm sk_route_caps sk_gso_type sk_gso_max_segs "+
			"sk_gso_max_size sk_frag sk_err_soft", "They cache the route, what its device can do, and a page."),
		ignored("__sk_common.skc_prot sk_prot_creator sk_data_ready sk_state_change sk_write_space sk_error_report sk_backlog_rcv sk_destruct",
			"They follow from the protocol. Whatever replaces them also sets sk_user_data or icsk_ulp_ops, which must be null."),
		ignored("sk_wq sk_wq_raw sk_socket", aMember),
		ignored("sk_memcg sk_cgrp_data sk_forward_alloc sk_omem_alloc sk_wmem_alloc sk_wmem_queued",
			"They charge the queued data to the task's cgroup on this host."),
		ignored("sk_write_pending sk_disconnects sk_tsq_flags", "They last for a part of one call, or until a packet has been sent."),
		ignored("sk_timer tcp_retransmit_timer mptcp_retransmit_timer sk_pacing_rate sk_pacing_status sk_pacing_shift",
			"They are the protocol's working state, which it learns again."),
		ignored("sk_drops sk_drop_counters sk_stamp", statistics),
		ignored("sk_security", "The security modules work it out from the credentials of the socket's maker, which its file has."),
		ignored("sk_bpf_storage", "It belongs to the host's BPF programs."),
		ignored("sk_user_frags.xa_flags", "They are the same in every socket."),
	},
}

var reuseportTable = table{
	name: "sock_reuseport",
	rules: []rule{
		derived("identity", "", "It shows which sockets share a port.", ownIdentity),
		derived("program", "prog", "A program that picks the socket is compared by its instructions.", portProgram),
		ignored("max_socks", "The group grows when it must."),
		ignored("reuseport_id", "It is the host's name for the group."),
		ignored("synq_overflow_ts", statistics),
	},
}

func peerCredentials(s scope) link {
	pointer, isStranger, ids := s.member("sk_peer_cred"), strangerTest(s), s.layout(ownerCredTable.name)
	return link{optional: true, children: func(w *walker, o object) {
		if cred := pointer.in(o.raw); !isStranger(w, cred) {
			w.child(ids, cred)
		}
	}}
}

// peerIDs is zero only for a socket without a peer's credentials.
func peerIDs(s scope) link {
	pointer, user, group := s.member("sk_peer_cred"), s.of("cred").member("euid"), s.of("cred").member("egid")
	return link{number: func(w *walker, o object) uint64 {
		cred := pointer.in(o.raw)
		return min(cred, 1) + w.value(cred, user)<<32 + w.value(cred, group)
	}}
}

// portGroup leads nowhere for a socket without SO_REUSEPORT, since every lookup tests that first.
func portGroup(s scope) link {
	shares, group, each := s.member("__sk_common.skc_reuseport"), s.member("sk_reuseport_cb"), s.layout(reuseportTable.name)
	return link{children: func(w *walker, o object) { w.child(each, shares.in(o.raw)*group.in(o.raw)) }}
}

// portProgram passes over the one that a move has attached. That only stands for the hash of the group's first host.
func portProgram(s scope) link {
	at, details, name := s.member("prog"), s.of("bpf_prog").member("aux"), s.of("bpf_prog_aux").member("name")
	summarize := classicProgram(s, digest)
	return link{text: func(w *walker, o object) []byte {
		program := at.in(o.raw)
		if program != 0 && string(w.read(name.address(w.value(program, details)), len(sockets.FlowProgram))) == sockets.FlowProgram {
			program = 0
		}
		return summarize(w, program)
	}}
}

func chosenSize(member string, lockBit uint64) derivation {
	return func(s scope) link {
		size, locks := s.member(member), s.member("sk_userlocks")
		return link{number: func(_ *walker, o object) uint64 {
			if locks.in(o.raw)&lockBit == 0 {
				return 0
			}
			return size.in(o.raw)
		}}
	}
}

func socketFilter(s scope) link {
	filter, program, summarize := s.member("sk_filter"), s.of("sk_filter").member("prog"), classicProgram(s, digest)
	return link{text: func(w *walker, o object) []byte { return summarize(w, w.value(filter.in(o.raw), program)) }}
}
