package precopy

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A sized process has so many bytes of anonymous memory.
type sized struct {
	Process
	bytes uint64
}

func (p sized) worthTracking() bool { return p.bytes >= smallestProcess }

// measure leaves out a process that runs in an earlier one's memory, as after vfork.
func measure(processes []Process) (all []sized) {
	for _, p := range processes {
		status, _ := os.ReadFile(procPath(p.PID, "status")) // it may have ended
		s := sized{p, sizeIn(status, "RssAnon") + sizeIn(status, "VmSwap")}
		if !s.worthTracking() || !slices.ContainsFunc(all, func(other sized) bool { return sameMemory(p.PID, other.PID) }) {
			all = append(all, s)
		}
	}
	return all
}

func sameMemory(a, b int) bool {
	const kcmpVM = 1
	order, _, errno := unix.Syscall(unix.SYS_KCMP, uintptr(a), uintptr(b), kcmpVM)
	return errno == 0 && order == 0
}

// sizeIn returns the bytes that a file of /proc gives for a key.
func sizeIn(text []byte, key string) uint64 {
	var kilobytes uint64
	_, rest, _ := strings.Cut(string(text), "\n"+key+":")
	_, _ = fmt.Sscan(rest, &kilobytes) // a process that has ended has none
	return kilobytes << 10
}

// forks knows how much memory a tree's processes share. CRIU restores such pages shared, while staged ones are each
// process's own.
type forks struct {
	limit uint64 // zero if there is none

	measured time.Time
	large    []Process // at that time
	shared   uint64
}

// shareTooMuch reports whether the tree would grow by more than it may. A fresh measure walks every page.
func (f *forks) shareTooMuch(all []sized, mayMeasure bool) bool {
	var total, sum, largest, unmeasured uint64
	var large []Process
	for _, p := range all {
		if total += p.bytes; p.worthTracking() {
			sum, largest, large = sum+p.bytes, max(largest, p.bytes), append(large, p.Process)
			if !slices.Contains(f.large, p.Process) {
				unmeasured += p.bytes
			}
		}
	}
	fits := func(growth uint64) bool {
		const leastAllowed, spare = 64 << 20, 8 // one part in so many
		return growth == 0 || growth <= max(leastAllowed, total/spare) && (f.limit == 0 || total <= f.limit-f.limit/spare)
	}
	if fits(sum - largest) {
		return false
	}
	if mayMeasure && (!slices.Equal(large, f.large) || !fits(f.shared) && time.Since(f.measured) > time.Second) {
		f.measured, f.large, f.shared, unmeasured = time.Now(), large, 0, 0
		for _, p := range large {
			f.shared += sharedBy(p.PID)
		}
	}
	return !fits(f.shared + unmeasured)
}

// sharedBy returns a process's part of what sharing saves.
func sharedBy(pid int) uint64 {
	text, _ := os.ReadFile(procPath(pid, "smaps_rollup")) // it may have ended
	all := sizeIn(text, "Anonymous")
	return all - min(all, sizeIn(text, "Pss_Anon"))
}
