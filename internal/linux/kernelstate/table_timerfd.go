package kernelstate

var timerfdTable = table{
	name: "timerfd_ctx",
	rules: []rule{
		live("ticks expired", "They change when the timer fires or is read."),
		ignored("t.alarm", "It begins with a timer that overlays t.tmr, and the rest follows from the clock."),
		ignored("moffs", "It is the offset between this host's clocks, by which the kernel sees that one was set."),
		ignored("clist", aMember),
	},
}
