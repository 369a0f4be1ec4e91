package kernelstate

import "golang.org/x/sys/unix"

var eventfdTable = table{
	name: "eventfd_ctx",
	rules: []rule{
		live("count", "Reading and writing change it."),
		exceptBits("flags", always(unix.EFD_CLOEXEC|unix.EFD_NONBLOCK), "Those bits were used as the descriptor was made, and it has its own."),
		ignored("id", "It is the host's name for the object."),
	},
}
