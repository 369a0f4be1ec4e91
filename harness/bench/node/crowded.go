package node

import (
	"fmt"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/harness/faultnet"
	"perch.example/perch/harness/poller"
	"perch.example/perch/internal/node/loop"
)

// polledNetwork is a host's network whose socket and alarm are served by its process's poller.
type polledNetwork struct {
	*faultnet.Network
	loop.Timekeeper
}

func polled(network *faultnet.Network, lane *poller.Lane) polledNetwork {
	network.Over(lane)
	return polledNetwork{network, lane}
}

// useHugePages backs the heap with huge pages, as a kernel set to "always" would. Hosts that take turns on a
// core find its TLB cold each time. A kernel that declines only makes the run slower.
func useHugePages() {
	maps, _ := os.ReadFile("/proc/self/maps")
	inHeap := uintptr(unsafe.Pointer(unsafe.SliceData(maps)))
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &from, &to); err == nil && from <= inHeap && inHeap < to {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_HUGEPAGE)
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_COLLAPSE)
		}
	}
}
