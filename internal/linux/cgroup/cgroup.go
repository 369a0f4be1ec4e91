// Package cgroup finds, joins and weights control groups, under versions 1 and 2 alike.
package cgroup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/moby/sys/mountinfo"
	"github.com/prometheus/procfs"
)

// Root is where the hierarchies are mounted.
const Root = "/sys/fs/cgroup"

// A Cgroup is a place in one hierarchy.
type Cgroup struct {
	// Controllers is empty for version 2.
	Controllers []string
	// Mount is empty if the hierarchy is not mounted whole.
	Mount string
	Path  string
}

// Dir returns the cgroup's directory.
func (c Cgroup) Dir() string { return filepath.Join(c.Mount, c.Path) }

// A Set has a place in each of the machine's hierarchies.
type Set []Cgroup

// Of returns the cgroups of a process.
func Of(pid int) (all Set, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil, err
	}
	groups, err := process.Cgroups()
	if err != nil {
		return nil, err
	}
	mounts, err := Hierarchies()
	for _, g := range groups {
		c := Cgroup{Controllers: g.Controllers, Path: g.Path}
		for _, m := range mounts {
			if m.Root == "/" && c.mountedBy(m) {
				c.Mount = m.Mountpoint
			}
		}
		all = append(all, c)
	}
	return all, err
}

// hierarchies are kept once any has been found, since a host's table of mounts grows with its containers.
var hierarchies atomic.Pointer[[]*mountinfo.Info]

// Hierarchies returns the mounts at Root and below, which the caller must not change.
func Hierarchies() ([]*mountinfo.Info, error) {
	if known := hierarchies.Load(); known != nil {
		return *known, nil
	}
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(Root))
	if err == nil && len(mounts) > 0 {
		hierarchies.Store(&mounts)
	}
	return mounts, err
}

func (c Cgroup) mountedBy(m *mountinfo.Info) bool {
	if len(c.Controllers) == 0 {
		return m.FSType == "cgroup2"
	}
	return m.FSType == "cgroup" && slices.Contains(strings.Split(m.VFSOptions, ","), c.Controllers[0])
}

// Mounted leaves out those that have no directory.
func (all Set) Mounted() Set {
	return slices.DeleteFunc(slices.Clone(all), func(c Cgroup) bool { return c.Mount == "" })
}

// Without leaves out the hierarchies of version 1 that have any of some controllers.
func (all Set) Without(controllers ...string) Set {
	named := func(controller string) bool { return slices.Contains(controllers, controller) }
	return slices.DeleteFunc(slices.Clone(all), func(c Cgroup) bool { return slices.ContainsFunc(c.Controllers, named) })
}

// At returns the cgroups with a path, in the same hierarchies.
func (all Set) At(path string) Set {
	all = slices.Clone(all)
	for i := range all {
		all[i].Path = path
	}
	return all
}

// Join moves a process into those that are mounted.
func (all Set) Join(pid int) (err error) {
	for _, c := range all.Mounted() {
		err = errors.Join(err, os.WriteFile(filepath.Join(c.Dir(), "cgroup.procs"), []byte(strconv.Itoa(pid)), 0))
	}
	return err
}

// Processes lists those that are in any of them. One that does not exist has none.
func (all Set) Processes() (pids []int, err error) {
	for _, c := range all.Mounted() {
		text, err := os.ReadFile(filepath.Join(c.Dir(), "cgroup.procs"))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for word := range strings.FieldsSeq(string(text)) {
			pid, err := strconv.Atoi(word)
			if err != nil {
				return nil, err
			}
			pids = append(pids, pid)
		}
	}
	return pids, nil
}

// ProcessesBelow lists those of the cgroup with a directory, and of all below it.
func ProcessesBelow(dir string) (all []int, err error) {
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() != "cgroup.procs" {
			return err
		}
		text, err := os.ReadFile(path)
		for field := range strings.FieldsSeq(string(text)) {
			pid, err := strconv.Atoi(field)
			if err != nil {
				return err
			}
			all = append(all, pid)
		}
		return err
	})
	return all, err
}

// Remove removes those that are empty.
func (all Set) Remove() {
	for _, c := range all.Mounted() {
		_ = os.Remove(c.Dir()) // it has gone, or is in use
	}
}
