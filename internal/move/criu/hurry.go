package criu

import (
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/priority"
	"perch.example/perch/internal/node/heap"
	"perch.example/perch/internal/node/sched"
	"perch.example/perch/mover"
)

// freezeNice puts a frozen task's move before whatever shares a cgroup with it, and behind the agent. That is all that can
// be done on a host whose cgroups have no weights. See journal/container-rack.md.
const freezeNice = -15

const (
	// freezeSlice has the scheduler run a thread as soon as it wakes. A weight alone would leave it waiting for up to 3 ms, until
	// the slice of whatever has the core is over, and a freeze wakes threads dozens of times in a row.
	freezeSlice = 300 * time.Microsecond
	// freezeGarbage is more than a JVM's last rounds and its freeze allocate. A collection would take a core or two from them.
	freezeGarbage = 16 << 20
)

// An urgency is a move's claim on the host's cores, from its turn to freeze until it has ended.
type urgency struct {
	cgroups []string // the paths of the task's
	// byStandby says that a standby carries the task.
	byStandby bool
	relax     func() // nil unless the mover has a freeze's weight
	// lowering has a channel for each raise that is being undone, which is closed when it has been.
	lowering []chan struct{}
}

// begin comes at the task's turn, so that neither the last round nor the call that freezes the task waits for a core.
func (u *urgency) begin(t mover.Task) {
	if u.relax != nil {
		return
	}
	u.relax = priority.Hurry()
	usual, err := unix.SchedGetAttr(os.Getpid(), 0)
	if err != nil || usual.Nice <= freezeNice || t.Cold { // whose new process would inherit it
		return
	}
	slice := uint64(freezeSlice)
	if !u.byStandby { // A process that CRIU restores could inherit it.
		slice = usual.Runtime
	}
	schedule(freezeNice, slice)
	lighten, collect := u.relax, heap.Postpone(freezeGarbage)
	u.relax = func() {
		schedule(usual.Nice, usual.Runtime)
		collect()
		lighten()
	}
}

// end comes before the tidying, for which no task waits.
func (u *urgency) end() {
	if u.relax != nil {
		u.relax()
	}
	u.awaitLowered()
	*u = urgency{}
}

// findCgroups notes those in which some trees run, or will be restored.
func (u *urgency) findCgroups(w Workload, trees []Tree) {
	u.cgroups, u.byStandby = nil, false
	if c, is := w.(*Container); is {
		for _, m := range c.members {
			u.cgroups, u.byStandby = append(u.cgroups, m.cpuCgroup()), m.byStandby
		}
		return
	}
	for _, tree := range trees {
		u.cgroups = append(u.cgroups, priority.CgroupOf(max(tree.Root, tree.restorer)))
	}
}

// cpuCgroup returns the path of the container's top cgroup, or nothing. One below that must never be raised, since CRIU
// would carry its weight to the target.
func (m *member) cpuCgroup() string {
	if path := m.runtime.CgroupPath(m.Config); path != "" {
		return path
	}
	if path := priority.CgroupOf(m.root); strings.HasSuffix(filepath.Base(path), m.ID) {
		return path
	}
	return ""
}

// raiseTask puts the task's own threads first, until lower is called.
func (u *urgency) raiseTask() (lower func()) { return u.inBackground(priority.Raise(u.cgroups)) }

// raiseParents also lifts the cgroups that the task shares with others, until lower is called.
func (u *urgency) raiseParents() (lower func()) {
	return u.inBackground(priority.RaiseParents(u.cgroups))
}

// inBackground returns a function that only starts to lower some cgroups, since each takes a lock of every core.
func (u *urgency) inBackground(lower func()) func() {
	return func() {
		lowered := make(chan struct{})
		u.lowering = append(u.lowering, lowered)
		go func() {
			defer close(lowered)
			lower()
		}()
	}
}

// awaitLowered must come before the task runs, since a program may size itself by its cgroup's weight.
func (u *urgency) awaitLowered() {
	for _, lowered := range u.lowering {
		<-lowered
	}
	u.lowering = nil
}

// setNice costs only time if it fails. CRIU gives each thread that it restores its own.
func setNice(pid int, nice int32) { _ = sched.Change(pid, func(a *unix.SchedAttr) { a.Nice = nice }) }

// schedule changes all this process's threads, and costs only time if it fails.
func schedule(nice int32, slice uint64) {
	_ = sched.Change(os.Getpid(), func(a *unix.SchedAttr) { a.Nice, a.Runtime = nice, slice })
}
