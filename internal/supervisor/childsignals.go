package supervisor

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// dropChildSignals gives SIGCHLD its default action, so that the kernel sends none. A tracer otherwise gets one for each stop of each
// thread, and Go runs a handler for it. Package os/signal can only ignore a signal, and the kernel would then collect children unasked.
func dropChildSignals() {
	const maskSize = 8
	var byDefault [4]uint64
	// A failure costs only time.
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(unix.SIGCHLD), uintptr(unsafe.Pointer(&byDefault)), 0, maskSize, 0, 0)
}
