// Package priority shares a host's cores among its moves and its tasks: frozen tasks come first, then running tasks, and
// then preparations, which keep a floor. Nice counts only within a cgroup, so it uses cgroups' weights.
//
//  1. A mover's process calls [Enter], and from then on has a cgroup of its own at the top of the hierarchy. Joining a cgroup
//     waits for an RCU grace period, which is longer than a short freeze, whereas changing a weight takes microseconds.
//  2. That cgroup is light, except under [Hurry]: while the task is frozen, or may be waiting for the mover.
//  3. [Raise] also lifts the task's own cgroups, in which its threads stop and are rebuilt. [RaiseParents] lifts those
//     above them while the mover waits for those threads.
//  4. [Sweep] undoes what a killed mover has left.
//
// No function reports a failure, which costs only time. journal/host-schedule.md has the measurements.
package priority

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/cgroup"
)

const (
	// groupPrefix begins the name of each mover's cgroup. The mover holds a lock on that directory for as long as it lives.
	groupPrefix = "perch-mover-"
	// raisedAttribute is the extended attribute of a mover's cgroup that lists those which it may have raised, one a line.
	raisedAttribute = "trusted.perch.raised"
	// maxAttribute is the kernel's limit on its length.
	maxAttribute = 64 << 10
)

// tasksPerPreparation is the tasks' weight over one preparation's. So a few preparations together keep a large part of a
// host whose tasks would take all of it.
const tasksPerPreparation = 4

// top is the root of the hierarchy that shares out processor time.
var top = sync.OnceValues(func() (cgroup.Cgroup, bool) {
	own, _ := cgroup.Of(os.Getpid()) // then none is found
	c, found := own.CPU()
	return c.At("/"), found
})

// A group is a mover's cgroup.
type group struct {
	cgroup.Cgroup
	lock  *os.File
	light int // its weight in a preparation

	mu      sync.Mutex
	hurries int
	raised  []*[]string // the paths of each raise that has yet to be lowered
}

// own is this process's, or nil if it has none.
var own *group

// Enter gives this process, and what it starts, a preparation's weight. It is called once, before the other functions.
func Enter() {
	root, found := top()
	if !found {
		return
	}
	const tries = 3 // since a sweep may take a cgroup that is not yet locked
	for try := 0; own == nil && try < tries; try++ {
		own = newGroup(root)
	}
	if own != nil {
		keepFreezerActive(own.Path)
	}
}

// newGroup returns nil if it cannot put this process in one that has a weight.
func newGroup(root cgroup.Cgroup) *group {
	g := &group{Cgroup: root.At("/" + groupPrefix + rand.Text()), light: preparationWeight(root)}
	err := os.Mkdir(g.Dir(), 0o755)
	if err == nil {
		g.lock, err = lock(g.Cgroup)
	}
	if err == nil {
		err = g.SetWeight(g.light)
	}
	if err == nil {
		err = cgroup.Set{g.Cgroup}.Join(os.Getpid())
	}
	if err != nil {
		_ = g.lock.Close()
		cgroup.Set{g.Cgroup}.Remove()
		return nil
	}
	return g
}

// lock fails if a process has the cgroup's lock already.
func lock(c cgroup.Cgroup) (*os.File, error) {
	dir, err := os.Open(c.Dir())
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		_ = dir.Close()
		return nil, err
	}
	return dir, nil
}

// preparationWeight follows the heaviest cgroup that may have tasks, since kubelet's grows with the machine's cores.
func preparationWeight(root cgroup.Cgroup) int {
	tasks := root.OrdinaryWeight()
	entries, _ := os.ReadDir(root.Dir()) // then they are taken for ordinary
	for _, e := range entries {
		if !e.IsDir() || strings.HasPrefix(e.Name(), "perch") {
			continue
		}
		if weight, err := root.At(e.Name()).UsualWeight(); err == nil {
			tasks = max(tasks, weight)
		}
	}
	return max(min(tasks, root.RaisedWeight()/2)/tasksPerPreparation, 2)
}

// Hurry gives this process a freeze's weight until relax is called, which may be repeated. Calls may overlap.
func Hurry() (relax func()) {
	g := own
	if g == nil {
		return func() {}
	}
	g.count(+1)
	return sync.OnceFunc(func() { g.count(-1) })
}

func (g *group) count(change int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.hurries == 0 {
		_ = g.SetWeight(g.RaisedWeight())
	}
	g.hurries += change
	if g.hurries == 0 {
		_ = g.SetWeight(g.light)
	}
}

// Raise puts the cgroups with some paths before their siblings, and their parents too, until lower is called. Whichever mover has
// raised a shared parent lowers it.
func Raise(paths []string) (lower func()) { return own.raise(withParents(paths)) }

// RaiseParents is Raise for all the parents of some cgroups, even those at the top, and not for the cgroups themselves, whose weights
// a running task could read. It is only for moments in which the mover waits for the task's threads to get a core: while they
// stop, and while a standby makes its last calls.
func RaiseParents(paths []string) (lower func()) {
	var parents []string
	for _, path := range paths {
		for path = filepath.Dir(path); filepath.IsAbs(path) && path != "/" && !slices.Contains(parents, path); path = filepath.Dir(path) {
			parents = append(parents, path)
		}
	}
	return own.raise(parents)
}

// CgroupOf returns the path of the cgroup that has a process's weight, or nothing.
func CgroupOf(pid int) string {
	all, _ := cgroup.Of(pid) // a failure costs only time
	c, _ := all.CPU()
	return c.Path
}

func (g *group) raise(paths []string) (lower func()) {
	if g == nil || len(paths) == 0 || !g.remember(&paths) {
		return func() {}
	}
	var raised []cgroup.Cgroup
	for _, path := range paths {
		if did, _ := g.At(path).Raise(); did {
			raised = append(raised, g.At(path))
		}
	}
	return func() {
		for _, c := range raised {
			_ = c.Lower() // it has gone
		}
		g.forget(&paths)
	}
}

// remember reports whether it has recorded some cgroups for a sweep.
func (g *group) remember(paths *[]string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.raised = append(g.raised, paths)
	if !g.note() {
		g.raised = g.raised[:len(g.raised)-1]
		return false
	}
	return true
}

func (g *group) forget(paths *[]string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.raised = slices.DeleteFunc(g.raised, func(other *[]string) bool { return other == paths })
	g.note()
}

// note writes the attribute, and reports whether it could.
func (g *group) note() bool {
	var all []string
	for _, paths := range g.raised {
		all = append(all, *paths...)
	}
	return unix.Fsetxattr(int(g.lock.Fd()), raisedAttribute, []byte(strings.Join(all, "\n")), 0) == nil
}

// withParents leaves out a parent at the top. That has all the host's tasks, which would then compete with the mover.
func withParents(paths []string) (all []string) {
	for _, path := range paths {
		for filepath.IsAbs(path) && path != "/" && !slices.Contains(all, path) {
			all = append(all, path)
			path = filepath.Dir(path)
			if filepath.Dir(path) == "/" {
				break
			}
		}
	}
	return all
}

// Sweep lowers what dead movers had raised, and removes their cgroups.
func Sweep() {
	root, found := top()
	if !found {
		return
	}
	entries, _ := os.ReadDir(root.Dir()) // then the next sweep tries again
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), groupPrefix) {
			sweep(root.At("/" + e.Name()))
		}
	}
	sweepFrozen(root)
}

func sweep(c cgroup.Cgroup) {
	dir, err := lock(c)
	if err != nil { // its mover lives
		return
	}
	dead := &group{Cgroup: c, lock: dir}
	defer func() { _ = dir.Close() }()
	noted := make([]byte, maxAttribute)
	if n, err := unix.Fgetxattr(int(dir.Fd()), raisedAttribute, noted); err == nil && n > 0 {
		for path := range strings.SplitSeq(string(noted[:n]), "\n") {
			_ = c.At(path).Lower() // it has gone
		}
		dead.note()
	}
	_ = c.SetWeight(c.OrdinaryWeight()) // for a CRIU that has outlived the mover, and keeps the cgroup
	cgroup.Set{c}.Remove()
}
