package kernelstate

import "golang.org/x/sys/unix"

var timerfdTable = table{
	name: "timerfd_ctx",
	rules: []rule{
		carried("ticks expired t.tmr.state t.tmr.is_queued", "The timer goes on firing while its process is stopped."),
		exceptBits("settime_flags", always(unix.TFD_TIMER_ABSTIME), "That bit says how the deadline was given, and only /proc shows it."),
		ignored("t.alarm", "It begins with a timer that overlays t.tmr, and the rest follows from the clock."),
		ignored("moffs", "It is the offset between this host's clocks, by which the kernel sees that one was set."),
		ignored("clist", aMember),
	},
}
