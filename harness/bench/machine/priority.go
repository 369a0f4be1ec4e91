package machine

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"perch.example/perch/harness/bench/node"
	"perch.example/perch/internal/node/sched"
)

// While its nodes are favoured, so is this process. Nodes that filled the cores would otherwise starve it, and it would
// play events and hear their outcomes many seconds late. Without CAP_SYS_NICE nothing changes, for it or for them.

// ordinary is the nice value that the process began with.
var ordinary = sync.OnceValue(func() int32 {
	attr, err := unix.SchedGetAttr(os.Getpid(), 0)
	if err != nil {
		return 0 // and no change will succeed
	}
	return attr.Nice
})

// priority keeps a change of the process's from coming between a thread's own and its fork.
var priority sync.RWMutex

func setNice(nice int32) {
	priority.Lock()
	defer priority.Unlock()
	_ = sched.Change(os.Getpid(), func(a *unix.SchedAttr) { a.Nice = nice })
}

// favour raises the process to the nodes' priority, and returns how to undo that.
func favour() (undo func()) {
	before := ordinary()
	setNice(node.Nice)
	return func() { setNice(before) }
}

// unfavoured runs f at the ordinary priority, which a child that it starts inherits. The goroutine must own its thread.
func unfavoured(f func()) {
	priority.RLock()
	defer priority.RUnlock()
	if attr, err := unix.SchedGetAttr(0, 0); err == nil && attr.Nice != ordinary() {
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, int(ordinary())) // lowering it is always allowed
		defer func() { _ = unix.SchedSetAttr(0, attr, 0) }()
	}
	f()
}
