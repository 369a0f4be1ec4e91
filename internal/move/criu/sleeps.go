package criu

import (
	"cmp"
	"slices"
	"time"
)

// A sleep is a wait that a dump has interrupted. After SIGSTOP the kernel would carry it on, from a note that CRIU can
// neither read nor keep. So on x86 CRIU makes the call fail, in the images and in the thread itself.
// A wait without a timeout that the stop itself has ended, as it does epoll_wait, counts as one too.
type sleep struct {
	Thread int
	Call   uint64
	// Stack and Next are where the thread waits, which show that it has not run since.
	Stack, Next uint64
	// End is zero if the call has no timeout, or an absolute one, and so need only be made again.
	End instant
	// Timeout is the argument that gives the call its timeout, which carrying it on changes for a moment. Release 0.6 sends none.
	Timeout *uint64 `json:",omitempty"`
	// KeepsDeadline says that it is a wait such as a timed epoll_wait, whose end is in its thread's registers if anywhere. Stack and
	// Next are then zero, so that release 0.7 leaves the thread alone.
	KeepsDeadline bool `json:",omitempty"`

	tid int // Thread, in the mover's PID namespace
	// stoppedAt is set if the thread may not have been given that end yet.
	stoppedAt time.Time
}

// repeatWaits is for a tree that is to go on from its stop without a dump.
func repeatWaits(tree Tree) error {
	restarts := map[int]string{}
	ids, err := tree.ids(true)
	for _, tid := range ids {
		restarts[tid] = ""
	}
	all, unread := readSleeps(tree, restarts)
	if tree.ranAt != nil {
		for i := range all {
			all[i].stoppedAt = *tree.ranAt
		}
		defer func() { *tree.ranAt = time.Now() }()
	}
	resumeSleeps(slices.DeleteFunc(all, func(s sleep) bool { return s.End != 0 }))
	return cmp.Or(err, unread)
}
