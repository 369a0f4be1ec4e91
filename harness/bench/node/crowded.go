package node

import (
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// moderate makes a process on one core take its packets and timers in batches, one every interval, as a
// network card's interrupt moderation does. It returns only on failure.
//
// Waking a process costs several times what a packet does, and tens of thousands of hosts on one machine
// would spend all its cores on that. The wait is real delay, and is measured like any other.
func moderate(interval time.Duration, priority *priority) error {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return err
	}
	raw, err := os.NewFile(uintptr(fd), "moderator").SyscallConn()
	if err != nil {
		return err
	}
	one := binary.NativeEndian.AppendUint64(nil, 1)
	var woke time.Time
	return raw.Read(func(fd uintptr) bool {
		runtime.Gosched() // behind the rest of this batch
		if left := interval - time.Since(woke); left > 0 {
			// A raw call keeps the process's only core, so no thread waits on the sockets for the kernel to wake.
			spec := unix.NsecToTimespec(int64(left))
			_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&spec)), 0, 0)
		}
		woke = time.Now()
		priority.adjust(woke)
		// The poller's next batch then includes this goroutine.
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&one[0])), uintptr(len(one)))
		return false
	})
}

// priority stands in for the cores that each node would have on a machine of its own. A host process yields to
// replicas and routers, unless it is busy: a hot task needs a third of a core, and an equal share is far less.
//
// Only a privileged process may take its priority back. Any other stays low, and the run is only slower.
type priority struct {
	normal int // niceness
	low    bool
	at     time.Time
	cpu    time.Duration
}

func newPriority() *priority {
	inverse, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // cannot fail for the caller
	p := &priority{normal: 20 - inverse}
	p.set(true)
	return p
}

func (p *priority) adjust(now time.Time) {
	const window, busyAbove, idleBelow = 100 * time.Millisecond, 0.12, 0.06
	elapsed := now.Sub(p.at)
	var t unix.Timespec
	if elapsed < window || unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t) != nil {
		return
	}
	share := float64(time.Duration(t.Nano())-p.cpu) / float64(elapsed)
	p.at, p.cpu = now, time.Duration(t.Nano())
	if p.low && share > busyAbove || !p.low && share < idleBelow {
		p.set(!p.low)
	}
}

func (p *priority) set(low bool) {
	const steps = 10
	nice := p.normal
	if p.low = low; low {
		nice += steps
	}
	_ = unix.Setpriority(unix.PRIO_PGRP, 0, nice) // the process is alone in its group, and this reaches every thread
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
