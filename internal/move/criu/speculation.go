package criu

import (
	"os"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/linux/hidden"
)

// A barrier is a defence against speculative execution that a thread can raise for itself, and that CRIU drops.
type barrier struct {
	// name is sent to the target, and so must not change.
	name string
	// control is its number for PR_SET_SPECULATION_CTRL.
	control uint64
	// of returns what a thread has asked for, or zero.
	of func(hidden.Settings) uint64
}

var barriers = []barrier{
	{"barrier to speculative store bypass", unix.PR_SPEC_STORE_BYPASS, func(s hidden.Settings) uint64 { return s.StoreBypass }},
	{"barrier to indirect branch speculation", unix.PR_SPEC_INDIRECT_BRANCH, func(s hidden.Settings) uint64 { return s.IndirectBranch }},
	{"flush of the L1 data cache", unix.PR_SPEC_L1D_FLUSH, func(s hidden.Settings) uint64 { return s.L1DFlush }},
}

// state returns the calling thread's, or -1 if the kernel has no such control.
func (b barrier) state() int {
	state, err := unix.PrctlRetInt(unix.PR_GET_SPECULATION_CTRL, uintptr(b.control), 0, 0, 0)
	if err != nil {
		return -1
	}
	return state
}

// isOptional reports whether a machine that gives a state leaves the barrier to each thread.
func isOptional(state int) bool { return state >= 0 && state&unix.PR_SPEC_PRCTL != 0 }

// isNeedless reports whether a machine that gives a state is not affected, or protects every thread. For the flush,
// "disabled" means that there is none.
func (b barrier) isNeedless(state int) bool {
	return b.control != unix.PR_SPEC_L1D_FLUSH && (state == unix.PR_SPEC_NOT_AFFECTED || state == unix.PR_SPEC_DISABLE)
}

// raisedBy returns what a thread has chosen. It leaves out what the machine forces on all threads under seccomp, as Linux
// did by default before 5.16, since the target has its own policy.
func (b barrier) raisedBy(t hidden.Thread) (uint64, error) {
	raised := b.of(t.Settings)
	if raised != unix.PR_SPEC_FORCE_DISABLE || !t.Filtered {
		return raised, nil
	}
	forced, err := forcedBySeccomp()
	if slices.Contains(forced, b.control) {
		return 0, err
	}
	return raised, err
}

// forcedBySeccomp finds those controls by trial, since nothing shows the policy for indirect branches.
var forcedBySeccomp = sync.OnceValues(func() (controls []uint64, _ error) {
	err := spare.Thread(func() error {
		allowAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW}}
		if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&allowAll))); errno != 0 {
			return os.NewSyscallError("seccomp", errno)
		}
		for _, control := range []uint64{unix.PR_SPEC_STORE_BYPASS, unix.PR_SPEC_INDIRECT_BRANCH} {
			if (barrier{control: control}).state() == unix.PR_SPEC_PRCTL|unix.PR_SPEC_FORCE_DISABLE {
				controls = append(controls, control)
			}
		}
		return nil
	})
	return controls, err
})

func (b barrier) trait() trait {
	read := func(s subject) (uint64, error) { return b.raisedBy(s.hidden()) }
	t := newTrait(b.name, read, func(s subject, raised uint64) error {
		return s.call(unix.SYS_PRCTL, unix.PR_SET_SPECULATION_CTRL, b.control, raised, 0, 0)
	})
	t.needless = func(s subject) bool {
		forced := b.of(s.hidden().Settings) == unix.PR_SPEC_FORCE_DISABLE // Nothing is stronger, and nothing can change it.
		return forced || b.isNeedless(b.state())
	}
	return t
}

// availableBarriers names those whose protection a thread can have on this machine.
func availableBarriers() map[string]bool {
	all := map[string]bool{}
	for _, b := range barriers {
		all[b.name] = isOptional(b.state()) || b.isNeedless(b.state())
	}
	return all
}

// raisedBarriers names those that some thread of the trees has raised.
func raisedBarriers(trees []Tree) (map[string]bool, error) {
	raised := map[string]bool{}
	if len(trees) == 0 || !slices.ContainsFunc(barriers, func(b barrier) bool { return isOptional(b.state()) }) {
		return raised, nil
	}
	for _, tree := range trees {
		if tree.Root == 0 { // A target has no process until its restore.
			continue
		}
		err := eachHidden(tree, func(t, _ hidden.Thread, _ status) error {
			for _, b := range barriers {
				value, err := b.raisedBy(t)
				if err != nil {
					return err
				}
				raised[b.name] = raised[b.name] || value != 0
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return raised, nil
}
