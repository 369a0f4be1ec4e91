package kernelstate

import (
	"bytes"
	"net/netip"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const relearned = "They are TCP's estimates of the path and its timers, which a restored connection learns again."

var connectionTable = table{
	name: "inet_connection_sock",
	rules: []rule{
		derived("congestion_control", "icsk_ca_ops", "An algorithm is known by its name.", congestionControl),
		carried("icsk_accept_queue.rskq_accept_head icsk_accept_queue.rskq_accept_tail icsk_accept_queue.qlen icsk_accept_queue.young "+
			"icsk_accept_queue.fastopenq.rskq_rst_head icsk_accept_queue.fastopenq.rskq_rst_tail icsk_accept_queue.fastopenq.qlen icsk_inet.sk.sk_ack_backlog",
			"They are the connections that have no descriptor yet."),
		jiffies("icsk_rto_min icsk_delack_max", 0),
		jiffies("icsk_rto_max", 2*time.Minute), // That is TCP_RTO_MAX, which no socket could change before Linux 6.15.
		ignored("icsk_accept_queue.synflood_warned", "It only keeps a warning from being logged twice."),
		ignored("icsk_bind_hash icsk_bind2_hash unhashed_state", aMember),
		ignored("icsk_af_ops icsk_sync_mss", "They follow from the addresses."),
		ignored("icsk_timeout icsk_retransmit_timer icsk_delack_timer icsk_keepalive_timer mptcp_tout_timer icsk_rto icsk_pmtu_cookie "+
			"icsk_ca_state icsk_ca_initialized icsk_ca_priv icsk_retransmits icsk_pending icsk_backoff icsk_probes_out icsk_ack icsk_mtup "+
			"icsk_probes_tstamp", relearned),
		ignored("icsk_ca_setsockopt icsk_ca_dst_locked", "They say who chose the algorithm, which is compared."),
	},
}

var tcp6Table = table{name: "tcp6_sock"}

// These tables are for a socket that has a peer, and for one whose connection has ended.
var (
	connectedTable  = table{name: "tcp connection", structure: "tcp_sock", refines: "tcp_sock", rules: inheritedRules("")}
	connected6Table = table{name: "tcp6 connection", structure: "tcp6_sock", refines: "tcp6_sock", rules: inherited6Rules()}
	endedTable      = table{name: "ended tcp connection", structure: "tcp_sock", refines: "tcp_sock", rules: append(inheritedRules(""), endedRules("")...)}
	ended6Table     = table{name: "ended tcp6 connection", structure: "tcp6_sock", refines: "tcp6_sock", rules: append(inherited6Rules(), endedRules("tcp.")...)}
)

const (
	inetPath       = "inet_conn.icsk_inet."
	congestionBits = "Those bits are ECN's, which a restored connection does without."
)

// inheritedRules are for what an accepted socket has from its listener and its SYN, and no call can give to another.
func inheritedRules(tcp string) []rule {
	return []rule{
		ignored(tcp+inetPath+"sk.sk_max_ack_backlog", "It is the listener's, and a connection has no use for it."),
		ignored(within(tcp+"inet_conn.icsk_accept_queue.", "rskq_defer_accept fastopenq"), "They are the listener's, and a connection has no use for them."),
		ignored(tcp+"fastopen_connect", "It only shapes a handshake, which is over."),
		exceptBits(tcp+inetPath+"tos", always(3), congestionBits),
		ignored(within(tcp+inetPath, "mc_index mc_ttl"), "TCP keeps the device and the TTL of a received packet there."),
	}
}

func inherited6Rules() []rule {
	return append(inheritedRules("tcp."),
		ignored(within("tcp."+inetPath, "inet_saddr sk.__sk_common.skc_daddr sk.__sk_common.skc_rcv_saddr"),
			"They are placeholders, or repeat the mapped addresses that are compared."),
		ignored("tcp."+inetPath+"sk.__sk_common.skc_ipv6only", "It only decides what a bind or a connect may do, and a bind to one address sets it."),
		exceptBits("inet6.tclass", always(3), congestionBits),
		ignored("inet6.mcast_hops inet6.mcast_oif", "TCP keeps the hop limit and the device of a received packet there."),
	)
}

func endedRules(tcp string) []rule {
	return []rule{
		carried(within(tcp, "copied_seq rcv_nxt"), "Only the unread data between them still matters."),
		ignored(within(tcp, "rx_opt.mss_clamp rx_opt.snd_wscale rx_opt.rcv_wscale rx_opt.tstamp_ok rx_opt.sack_ok"),
			"No more packets will pass."),
		ignored(tcp+inetPath+"sk.__sk_common.skc_num", "It says whether the socket still holds its port. What getsockname shows is compared."),
	}
}

// within gives each of some members a prefix.
func within(prefix, members string) string {
	return prefix + strings.ReplaceAll(members, " ", " "+prefix)
}

var tcpTable = table{
	name: "tcp_sock",
	rules: []rule{
		live("copied_seq rcv_nxt urg_data", "They move with the data."),
		derived("write_seq", "write_seq", "It moves with the data. A listener sends none, and has one that is left from any earlier use.", written),
		derived("snd_una", "snd_una", "It moves with the data. Over loopback it moves while both ends are stopped, and the other end's rcv_nxt stands for it.",
			acknowledged),
		live("repair", "The copy's sockets are made in repair mode, and must have left it before they run."),
		jiffies("keepalive_time keepalive_intvl linger2", 0),
		exceptBits("nonagle", always(4), "TCP_NAGLE_PUSH lasts until the next packet."),
		ignored("inet_conn.icsk_inet.sk.sk_receive_queue.qlen", "It counts packets, whose bounds do not matter in a stream."),
		carried("snd_nxt snd_wnd snd_wl1 max_window rcv_wnd rcv_wup rcv_mwnd_seq window_clamp snd_up urg_seq out_of_order_queue",
			"They are the windows, and what is in flight. Repair mode sets them, and its first probe changes them."),
		carried("tsoffset", "It is relative to the host's clock. The timestamps that it gives must not go back."),
		ignored("rx_opt.wscale_ok", "It matters only in the handshake, which has left the two scales."),
		exceptBits("rx_opt.sack_ok", always(4), "TCP_DSACK_SEEN notes that the peer has reported a duplicate, which it will do again."),
		derived("use", "segs_in segs_out", "They only show whether a socket has been used since an earlier snapshot.", noteUse),
		ignored("snd_cwnd_clamp", "It is the kernel's or the route's bound on the window, which no call sets."),
		ignored("repair_queue", "It matters only in repair mode."),
		ignored("af_specific", "It follows from the addresses."),
		ignored("rx_opt.ts_recent_stamp rx_opt.ts_recent rx_opt.rcv_tsval rx_opt.rcv_tsecr rx_opt.saw_tstamp rx_opt.dsack rx_opt.num_sacks "+
			"rx_opt.saw_unknown rx_opt.accecn", "They are from the last packets."),
		ignored("ecn_flags syn_ect_snt syn_ect_rcv accecn_fail_mode saw_accecn_opt accecn_opt_tstamp accecn_opt_sent_w_dsack accecn_minlen "+
			"est_ecnfield accecn_opt_demand prev_ecnfield received_ce_pending received_ce received_ecn_bytes delivered_ecn_bytes",
			"Repair mode cannot turn ECN on. A connection without it sees congestion as loss, and stays right."),
		ignored("fastopen_client_fail syn_data syn_fastopen syn_fastopen_exp syn_fastopen_ch syn_data_acked syn_fastopen_child",
			"They record how the handshake went."),
		ignored("rcv_ssthresh reordering gso_segs rtx_skip_used retransmit_skb_hint lost_skb_hint lost_cnt_hint mss_cache snd_cwnd prr_out lost_out "+
			"sacked_out tcp_header_len scaling_ratio is_sack_reneg is_cwnd_limited rto_rep_cnt tlp_high_seq rttvar_us retrans_out advmss "+
			"snd_ssthresh rtt_min first_tx_mstamp delivered_mstamp snd_sml pushed_seq lsndtime mdev_us rtt_seq max_packets_out "+
			"cwnd_usage_seq rate_delivered rate_interval_us tcp_wstamp_ns tsorted_sent_queue highest_sack rate_app_limited final_rto "+
			"drop_wait pred_flags tcp_clock_cache tcp_mstamp srtt_us packets_out app_limited rcv_tstamp rcv_rtt_last_tsecr pkts_acked_ewma "+
			"rcv_collapse_credit rcv_rtt_est rcvq_space compressed_ack_rcv_nxt rack compressed_ack dup_ack_counter tlp_retrans frto "+
			"orphan_restart mdev_max_us snd_cwnd_cnt snd_cwnd_used snd_cwnd_stamp prior_cwnd prr_delivered last_oow_ack_time "+
			"pacing_timer compressed_ack_timer ooo_last_skb duplicate_sack selective_acks recv_sack_cache prior_ssthresh high_seq "+
			"retrans_stamp undo_marker undo_retrans mtu_info rto_rep_stamp rto_rtt_cutoff rto_rep_seq rto_stamp orphan_stamp mtu_probe "+
			"keepalive_drop_tstamp timer_put_off", relearned),
		ignored("lost delivered delivered_ce bytes_acked bytes_sent data_segs_out chrono_type chrono_start chrono_stat "+
			"split_skbs bytes_received data_segs_in dsack_dups late_drops reord_seen bytes_retrans total_retrans total_rto "+
			"total_rto_recoveries total_rto_time timeout_rehash rcv_ooopack plb_rehash sack_revisits keepalive_late_drops", statistics),
		ignored("tsq_node timer_node", aMember),
	},
}

// noteUse adds the options that share their members with the kernel's own tuning, and so are not compared.
func noteUse(s scope) link {
	var members []place
	for name := range strings.FieldsSeq("segs_in segs_out window_clamp inet_conn.icsk_ack.pingpong " + inetPath + "sk.__sk_common.skc_incoming_cpu") {
		members = append(members, s.member(name))
	}
	return link{number: func(w *walker, o object) uint64 {
		w.descriptor.isTCP, w.descriptor.use = true, 0
		for _, at := range members {
			w.descriptor.use = mix(w.descriptor.use, at.in(o.raw))
		}
		return 0
	}}
}

// written is zero for a connection that has ended too, since no more packets will pass.
func written(s scope) link {
	end, state := s.member("write_seq"), s.member(inetPath+"sk.__sk_common.skc_state")
	return link{stream: liveStream, number: func(_ *walker, o object) uint64 {
		if state.in(o.raw) == unix.BPF_TCP_LISTEN || state.in(o.raw) == unix.BPF_TCP_CLOSE {
			return 0
		}
		return end.in(o.raw)
	}}
}

// acknowledged is zero for a connection that has ended, since no more packets will pass, and for one over loopback.
func acknowledged(s scope) link {
	common := func(name string) place { return s.member(inetPath + "sk.__sk_common." + name) }
	oldest, state, family := s.member("snd_una"), common("skc_state"), common("skc_family")
	own4, peer4, own6, peer6 := common("skc_rcv_saddr"), common("skc_daddr"), common("skc_v6_rcv_saddr"), common("skc_v6_daddr")
	return link{stream: liveStream, number: func(_ *walker, o object) uint64 {
		own, peer := own6, peer6
		if family.in(o.raw) == unix.AF_INET {
			own, peer = own4, peer4
		}
		address, _ := netip.AddrFromSlice(peer.bytes(o.raw))
		if state.in(o.raw) == unix.BPF_TCP_CLOSE || address.Unmap().IsLoopback() || bytes.Equal(own.bytes(o.raw), peer.bytes(o.raw)) {
			return 0
		}
		return oldest.in(o.raw)
	}}
}

func congestionControl(s scope) link {
	pointer, name := s.member("icsk_ca_ops"), s.of("tcp_congestion_ops").member("name")
	return link{text: func(w *walker, o object) []byte {
		address := pointer.in(o.raw)
		return w.once("congestion control", address, func() []byte {
			return bytes.TrimRight(w.read(name.address(address), int(name.Width/8)), "\x00")
		})
	}}
}
