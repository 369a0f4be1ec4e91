package kernelstate

var udp6Table = table{name: "udp6_sock"}

var udpTable = table{
	name: "udp_sock",
	rules: []rule{
		refused("pending", "it has a corked datagram"),
		carried("reader_queue udp_prod_queue inet.sk.sk_receive_queue.qlen", "Datagrams pass through three queues, so no one length says anything."),
		ignored("udp_lrpa_hash", "It is the host's name for the flow."),
		ignored("forward_deficit forward_threshold", "They charge the queued data to the task's cgroup on this host."),
		ignored("drop_counters", statistics),
	},
}
