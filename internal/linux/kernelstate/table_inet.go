package kernelstate

var inetTable = table{
	name: "inet_sock",
	rules: []rule{
		ignored("pinet6", "It points to the socket's own ipv6_pinfo, which is compared."),
		ignored("inet_id", "It numbers packets for their reassembly, from a random start."),
		ignored("rcv_tos", "It is from the last packet."),
		ignored("cork", "It caches the flow, or describes a corked datagram, for which udp_sock's pending is set."),
	},
}

var ipv6Table = table{
	name: "ipv6_pinfo",
	rules: []rule{
		ignored("daddr final dst_cookie saddr_cache daddr_cache", "They cache the route."),
		ignored("cork", "It describes a corked datagram, for which udp_sock's pending is set."),
		exceptBits("flow_label", always(0xffff0f00), "The kernel makes up a label unless SNDFLOW is set, and then ipv6_fl_list has it."),
		ignored("rcv_flowinfo", "It is from the last packet."),
	},
}
