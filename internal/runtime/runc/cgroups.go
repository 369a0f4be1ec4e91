package runc

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"
	"github.com/opencontainers/runtime-spec/specs-go"
	"github.com/prometheus/procfs"
)

const cgroupRoot = "/sys/fs/cgroup"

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

// Cgroups has a place in each of the machine's hierarchies.
type Cgroups []Cgroup

// CgroupsOf returns those of a process.
func CgroupsOf(pid int) (all Cgroups, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil, err
	}
	groups, err := process.Cgroups()
	if err != nil {
		return nil, err
	}
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(cgroupRoot))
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

func (c Cgroup) mountedBy(m *mountinfo.Info) bool {
	if len(c.Controllers) == 0 {
		return m.FSType == "cgroup2"
	}
	return m.FSType == "cgroup" && slices.Contains(strings.Split(m.VFSOptions, ","), c.Controllers[0])
}

// Mounted leaves out those that have no directory.
func (all Cgroups) Mounted() Cgroups {
	return slices.DeleteFunc(slices.Clone(all), func(c Cgroup) bool { return c.Mount == "" })
}

// Without leaves out the hierarchies of version 1 that have any of some controllers.
func (all Cgroups) Without(controllers ...string) Cgroups {
	named := func(controller string) bool { return slices.Contains(controllers, controller) }
	return slices.DeleteFunc(slices.Clone(all), func(c Cgroup) bool { return slices.ContainsFunc(c.Controllers, named) })
}

// At returns the cgroups with a path, in the same hierarchies.
func (all Cgroups) At(path string) Cgroups {
	all = slices.Clone(all)
	for i := range all {
		all[i].Path = path
	}
	return all
}

// Join moves a process into those that are mounted.
func (all Cgroups) Join(pid int) (err error) {
	for _, c := range all.Mounted() {
		err = errors.Join(err, os.WriteFile(filepath.Join(c.Dir(), "cgroup.procs"), []byte(strconv.Itoa(pid)), 0))
	}
	return err
}

// Processes lists those that are in any of them. One that does not exist has none.
func (all Cgroups) Processes() (pids []int, err error) {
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

// Remove removes those that are empty.
func (all Cgroups) Remove() {
	for _, c := range all.Mounted() {
		_ = os.Remove(c.Dir()) // it has gone, or is in use
	}
}

// CgroupPath returns where runc puts a container in every hierarchy, or nothing if that depends on where runc is.
func (r Runtime) CgroupPath(config *specs.Spec) string {
	path := config.Linux.CgroupsPath
	parts := strings.Split(path, ":")
	switch {
	case !r.Systemd && filepath.IsAbs(path):
		return filepath.Clean(path)
	case !r.Systemd || len(parts) != 3:
		return ""
	case strings.HasSuffix(parts[2], ".slice"):
		return slicePath(parts[2])
	}
	return filepath.Join(slicePath(cmp.Or(parts[0], "system.slice")), parts[1]+"-"+parts[2]+".scope")
}

// RemoveCgroups removes a container's if they are empty, for a runc that did not know them to be its own.
func (r Runtime) RemoveCgroups(config *specs.Spec) {
	if path := r.CgroupPath(config); path != "" {
		own, _ := CgroupsOf(os.Getpid()) // or else empty ones stay
		own.At(path).Remove()
	}
}

// slicePath follows systemd, for which a-b.slice lies in a.slice.
func slicePath(slice string) string {
	name, path := strings.TrimSuffix(slice, ".slice"), "/"
	for i, letter := range name + "-" {
		if letter == '-' && name != "-" {
			path = filepath.Join(path, name[:i]+".slice")
		}
	}
	return path
}

// YardSetting has CRIU use the machine's mounts, through links that it makes in dir. CRIU would mount cgroup2 itself,
// which clears options such as nsdelegate for the whole machine. CRIU must pass over a hierarchy that is not mounted, where
// runc has given the container no cgroup of its own.
func (all Cgroups) YardSetting(dir string) (string, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	dir, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return "", err
	}
	settings := fmt.Sprintf("cgroup-yard %q\n", dir)
	for _, c := range all.Mounted() {
		settings += fmt.Sprintf("cgroup-dump-controller=%s\n", strings.Join(c.Controllers, ","))
		name := cmp.Or(strings.ReplaceAll(strings.Join(c.Controllers, ","), "name=", ""), "unified")
		target, err := filepath.Rel(dir, c.Mount) // since CRIU also follows it under the container's root
		if err == nil {
			err = os.Symlink(target, filepath.Join(dir, name))
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return "", err
		}
	}
	return settings, nil
}

// RestoreSettings keep a restored container in its own cgroups, which these are. Under version 2, runc 1.1 leaves CRIU to
// make the source's again. Under version 1, runc shows the container the cgroups that runc itself is in.
func (all Cgroups) RestoreSettings(config *specs.Spec) string {
	var settings strings.Builder
	for _, c := range all.Mounted() {
		if len(c.Controllers) == 0 {
			fmt.Fprintf(&settings, "cgroup-root %q\n", ":"+c.Path) // for the controller with no name
		}
		for _, m := range config.Mounts {
			if m.Type == "cgroup" && c.Mount != cgroupRoot && Namespace(config, specs.CgroupNamespace) == nil {
				fmt.Fprintf(&settings, "external %q\n", "mnt["+filepath.Join(m.Destination, filepath.Base(c.Mount))+"]:"+c.Dir())
			}
		}
	}
	return settings.String()
}
