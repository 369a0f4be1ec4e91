package criu

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/rlimit"
)

// A dump and a restore both have a process open descriptors of theirs. A server that has reached its limit has no room for
// those, so the limit is raised while it is stopped. It never runs under the raised one.

const (
	// dumpsDescriptors is how many CRIU has open in a process at once.
	dumpsDescriptors = 4
	// mostInFlight allows for other dumps. A process may send no descriptor while its user has more in flight, on the
	// whole machine, than its own limit.
	mostInFlight = 1 << 14
	// lentDescriptors is how many more a restored process is allowed while it is completed.
	lentDescriptors = 256
)

// A raisedLimit is a process's limit on descriptors, as it was and as a move has made it.
type raisedLimit struct{ Own, Raised unix.Rlimit }

// planLimit returns how to allow a process the numbers below one that depends on its limit, or as many of them as the
// caller may. It returns nil if that changes nothing.
func planLimit(pid int, wanted func(own uint64) uint64) (*raisedLimit, error) {
	var l raisedLimit
	if err := unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &l.Own); err != nil {
		return nil, os.NewSyscallError("prlimit", err)
	}
	soft := max(l.Own.Cur, wanted(l.Own.Cur))
	if !rlimit.MayRaise() {
		soft = min(soft, l.Own.Max)
	}
	if soft == l.Own.Cur {
		return nil, nil
	}
	l.Raised = unix.Rlimit{Cur: soft, Max: max(soft, l.Own.Max)}
	return &l, nil
}

func (l *raisedLimit) raise(pid int) error {
	return os.NewSyscallError("prlimit", unix.Prlimit(pid, unix.RLIMIT_NOFILE, &l.Raised, nil))
}

// lower undoes raise, unless l is nil or somebody has set another limit since.
func (l *raisedLimit) lower(pid int) error {
	if l == nil {
		return nil
	}
	var now unix.Rlimit
	if err := unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &now); err != nil || now != l.Raised {
		return os.NewSyscallError("prlimit", err)
	}
	return os.NewSyscallError("prlimit", unix.Prlimit(pid, unix.RLIMIT_NOFILE, &l.Own, nil))
}

// hideIn gives a process's image its own limit, unless l is nil.
func (l *raisedLimit) hideIn(entry *core.CoreEntry) error {
	if l == nil {
		return nil
	}
	limits := entry.GetTc().GetRlimits().GetRlimits()
	if len(limits) <= unix.RLIMIT_NOFILE {
		return errors.New("CRIU's images lack a process's limits")
	}
	limits[unix.RLIMIT_NOFILE].Cur, limits[unix.RLIMIT_NOFILE].Max = &l.Own.Cur, &l.Own.Max
	return nil
}

// makeRoom lets a stopped process open a descriptor with a number, and send some. mend undoes that.
func (b *brake) makeRoom(pid, number int) error {
	l, err := planLimit(pid, func(uint64) uint64 { return max(uint64(number)+1, mostInFlight) })
	if err != nil || l == nil {
		return err
	}
	if err := b.note(brakeNote{PID: pid, Limit: l}); err != nil {
		return err
	}
	return l.raise(pid)
}

// withSpareDescriptors runs f while each process of a restored tree, by the caller's ids, may open more than its limit.
func withSpareDescriptors(pids []int, f func() error) error {
	raised := map[int]*raisedLimit{}
	for _, pid := range pids {
		l, err := planLimit(pid, func(own uint64) uint64 { return own + lentDescriptors })
		if err != nil {
			return err
		}
		// A failure means that the limit is the machine's highest. A step that then lacks room says so.
		if l != nil && l.raise(pid) == nil {
			raised[pid] = l
		}
	}
	if err := f(); err != nil { // The copy is discarded.
		return err
	}
	for pid, l := range raised {
		if err := l.lower(pid); err != nil {
			return err
		}
	}
	return nil
}

// freeNumbers returns the lowest that a process's next descriptors would get. Those that it has are in order.
func freeNumbers(open []descriptor, count int) (free []int) {
	for fd := 0; len(free) < count; fd++ {
		if len(open) > 0 && open[0].number == fd {
			open = open[1:]
		} else {
			free = append(free, fd)
		}
	}
	return free
}

// checkRoomForDump fails if a process is at a limit that the caller cannot raise.
func checkRoomForDump(tree Tree) error {
	if rlimit.MayRaise() {
		return nil
	}
	for _, p := range tree.still {
		var limit unix.Rlimit
		if unix.Prlimit(p.pid, unix.RLIMIT_NOFILE, nil, &limit) != nil { // It has ended, or checkLimitsReadable tells.
			continue
		}
		if uint64(slices.Max(freeNumbers(p.descriptors, dumpsDescriptors))) >= limit.Max {
			return fmt.Errorf("process %q is within %d of its hard limit of %d descriptors, which leaves none for its dump", p.name, dumpsDescriptors, limit.Max)
		}
	}
	return nil
}

// countFreeDescriptors returns how many more a stopped process may open. Unlike prlimit, it works while that has taken another user.
func countFreeDescriptors(pid int) (int, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	limits, err := process.Limits()
	if err != nil {
		return 0, err
	}
	open, err := listNumbers(descriptorsDir(pid))
	return int(min(limits.OpenFiles, math.MaxInt32)) - len(open), err
}
