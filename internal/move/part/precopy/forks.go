package precopy

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A sized process has so many bytes of anonymous memory, in RAM or in swap.
type sized struct {
	Process
	parent int
	bytes  uint64
}

func (p sized) worthTracking() bool { return p.bytes >= smallestProcess }

// measure leaves out a process that runs in an earlier one's memory, as after vfork.
func measure(processes []Process) (all []sized) {
	for _, p := range processes {
		status, _ := os.ReadFile(procPath(p.PID, "status")) // A process that has ended has no memory.
		s := sized{p, int(numberIn(status, "PPid")), sizeIn(status, "RssAnon") + sizeIn(status, "VmSwap")}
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

// numberIn returns the number that a file of /proc gives for a key, or zero if it has no such line.
func numberIn(text []byte, key string) (number uint64) {
	_, rest, _ := strings.Cut(string(text), "\n"+key+":")
	_, _ = fmt.Sscan(rest, &number)
	return number
}

// sizeIn is numberIn for a size in kilobytes. It returns bytes.
func sizeIn(text []byte, key string) uint64 { return numberIn(text, key) << 10 }

// resident adds up the processes' memory, and so counts a shared page once for each process that has it. No more than
// sharable of that can be counted twice.
func resident(all []sized) (total, sharable uint64) {
	var largest uint64
	for _, p := range all {
		total += p.bytes
		largest = max(largest, p.bytes)
	}
	return total, total - largest
}

// savedBySharing returns how much less memory the processes take than resident says. The kernel walks all their pages for it.
func savedBySharing(all []sized) (saved uint64) {
	type share struct {
		pid   int
		saved uint64
	}
	shares := make([]share, len(all))
	for i, p := range all {
		shares[i].pid = p.PID
	}
	inParallel(shares, func(s *share) {
		text, _ := os.ReadFile(procPath(s.pid, "smaps_rollup")) // A process that has ended shares nothing.
		whole := sizeIn(text, "Anonymous") + sizeIn(text, "Swap")
		s.saved = whole - min(whole, sizeIn(text, "Pss_Anon")+sizeIn(text, "SwapPss"))
	})
	for _, s := range shares {
		saved += s.saved
	}
	return saved
}

// forks spares most rounds, and every freeze, a walk of all pages to learn how much a tree's processes share. Only a fork
// adds to that, so the last measurement is an upper bound for the processes that it covered.
type forks struct {
	limit uint64 // of the tree, or zero

	measured time.Time
	covered  map[Process]bool
	saved    uint64
}

// mostSaved returns an upper bound of what sharing saves now.
func (f *forks) mostSaved(all []sized) uint64 {
	_, sharable := resident(all)
	return min(sharable, f.saved+f.uncovered(all))
}

func (f *forks) uncovered(all []sized) (bytes uint64) {
	for _, p := range all {
		if !f.covered[p.Process] {
			bytes += p.bytes
		}
	}
	return bytes
}

// footprint returns the tree's size, if sharing saves as much as the last measurement found.
func (f *forks) footprint(all []sized) uint64 {
	total, _ := resident(all)
	return total - f.mostSaved(all)
}

func (f *forks) negligible(all []sized) uint64 { return negligible(f.footprint(all), f.limit) }

// saveMuch reports whether sharing may save enough to be worth carrying.
func (f *forks) saveMuch(all []sized) bool { return f.mostSaved(all) > f.negligible(all) }

// noteNew measures again if processes have appeared that may share much.
func (f *forks) noteNew(all []sized) {
	if f.saveMuch(all) && f.uncovered(all) > f.negligible(all) {
		f.measure(all)
	}
}

func (f *forks) measure(all []sized) {
	f.measured, f.saved, f.covered = time.Now(), savedBySharing(all), map[Process]bool{}
	for _, p := range all {
		f.covered[p.Process] = true
	}
}
