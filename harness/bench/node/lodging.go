package node

import (
	"bytes"
	"os"
	"strconv"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/harness/faultnet"
	"perch.example/perch/internal/node/loop"
)

const (
	demandEvery = 100 * time.Millisecond
	// Rounds begin when half the cores are wanted, since two usually share a physical one, and grow with the demand.
	leastDemand, fullDemand = 0.5, 1.25
)

// lodgedNetwork is a host's network on a machine that many hosts share with their namespaces.
type lodgedNetwork struct {
	*faultnet.Network
	loop.Lodger
}

// A lodging asks for rounds as long as the demand for the machine's cores calls for.
type lodging struct {
	longest time.Duration
	cpus    int
	loadavg *os.File

	mu       sync.Mutex
	runnable float64 // threads, smoothed
	readAt   time.Time
	line     [128]byte
}

func newLodging(longest time.Duration) (*lodging, error) {
	stat, err := os.ReadFile("/proc/stat") // loadavg is of the whole machine, whatever cores this process may use
	if err != nil {
		return nil, err
	}
	loadavg, err := os.Open("/proc/loadavg")
	return &lodging{longest: longest, cpus: bytes.Count(stat, []byte("\ncpu")), loadavg: loadavg}, err
}

// Round implements loop.Lodger.
func (l *lodging) Round(now time.Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.readAt) >= demandEvery {
		l.readAt = now
		// Telling Go's scheduler of the call would wake its monitor thread.
		n, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, l.loadavg.Fd(), uintptr(unsafe.Pointer(&l.line)), uintptr(len(l.line)), 0, 0, 0)
		if errno == 0 {
			l.note(l.line[:n])
		}
	}
	demand := l.runnable / float64(l.cpus)
	if demand < leastDemand {
		return 0
	}
	return time.Duration(float64(l.longest) * min(demand/fullDemand, 1))
}

// note takes a line such as "0.20 0.18 0.12 3/801 11206", in which 3 threads are runnable. One is the reader.
func (l *lodging) note(line []byte) {
	before, _, _ := bytes.Cut(line, []byte("/"))
	if n, err := strconv.Atoi(string(before[bytes.LastIndexByte(before, ' ')+1:])); err == nil {
		l.runnable += (float64(n-1) - l.runnable) / 4
	}
}
