package criu

import (
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/cgroup"
	"perch.example/perch/internal/move/priority"
	"perch.example/perch/internal/node/sched"
	"perch.example/perch/mover"
)

// freezeNice puts a frozen task's move before whatever shares a cgroup with it, and behind the agent. That is all that can
// be done on a host whose cgroups have no weights. See journal/container-rack.md.
const freezeNice = -15

// An urgency is a move's claim on the host's cores, from its turn to freeze until it has ended.
type urgency struct {
	cgroups []string // the paths of the task's
	relax   func()   // nil unless the mover has a freeze's weight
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
	setNice(os.Getpid(), freezeNice)
	lighten := u.relax
	u.relax = func() {
		setNice(os.Getpid(), usual.Nice)
		lighten()
	}
}

// end comes before the tidying, for which no task waits.
func (u *urgency) end() {
	if u.relax != nil {
		u.relax()
	}
	*u = urgency{}
}

// findCgroups notes those in which some trees run, or will be restored.
func (u *urgency) findCgroups(w Workload, trees []Tree) {
	u.cgroups = nil
	if c, is := w.(*Container); is {
		for _, m := range c.members {
			u.cgroups = append(u.cgroups, m.cpuCgroup())
		}
		return
	}
	for _, tree := range trees {
		u.cgroups = append(u.cgroups, cpuCgroupOf(max(tree.Root, tree.restorer)))
	}
}

// cpuCgroup returns the path of the container's top cgroup, or nothing. One below that must never be raised, since CRIU
// would carry its weight to the target.
func (m *member) cpuCgroup() string {
	if path := m.runtime.CgroupPath(m.Config); path != "" {
		return path
	}
	if path := cpuCgroupOf(m.root); strings.HasSuffix(filepath.Base(path), m.ID) {
		return path
	}
	return ""
}

// cpuCgroupOf returns the path of a process's, or nothing.
func cpuCgroupOf(pid int) string {
	all, _ := cgroup.Of(pid) // a failure costs only time
	c, _ := all.CPU()
	return c.Path
}

// raiseTask puts the task's own threads first, until lower is called. That must come before the task runs, since a program
// may size itself by its cgroup's weight.
func (u *urgency) raiseTask() (lower func()) { return priority.Raise(u.cgroups) }

// setNice costs only time if it fails. CRIU gives each thread that it restores its own.
func setNice(pid int, nice int32) { _ = sched.Change(pid, func(a *unix.SchedAttr) { a.Nice = nice }) }
