package criu

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A container's config.json says how it was started. It may have been edited since, and `runc update` does not edit it.

// checkUnedited fails if a container's configuration may have changed since its creation. Nothing tells what it said then.
// If the file's times leave that open, agrees has the last word.
func checkUnedited(config string, created time.Time, agrees func() error) error {
	target, err := filepath.EvalSymlinks(config)
	if err != nil {
		return err
	}
	at := func(t unix.StatxTimestamp) time.Time { return time.Unix(t.Sec, int64(t.Nsec)) }
	for _, path := range []string{config, target} {
		var file unix.Statx_t
		if err := unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &file); err != nil {
			return &fs.PathError{Op: "statx", Path: path, Err: err}
		}
		dir, err := os.Stat(filepath.Dir(path))
		if err != nil {
			return err
		}
		if !at(file.Ctime).After(created) {
			continue
		}
		// A chmod or a hard link changes the ctime too, so it takes a second sign: of a write, a copy that kept its time, or a rename.
		if at(file.Mtime).After(created) || at(file.Mtime).Before(at(file.Btime)) || dir.ModTime().After(created) {
			return fmt.Errorf("by its times, %s has changed since the container was created, which could be restored with other settings; give each container a bundle of its own", config)
		}
		if err := agrees(); err != nil {
			return fmt.Errorf("%s may have changed since the container was created: %w; give each container a bundle of its own", config, err)
		}
	}
	return nil
}

// checkVolumes fails unless a running container has the files that a configuration binds, from its bundle in dir.
func (b bundle) checkVolumes(pid int, dir string) error {
	root, err := openRoot(pid)
	if err != nil {
		return err
	}
	defer func() { _ = root.Close() }()
	var later []string // each covers earlier mounts
	mounts, _ := b.Config["mounts"].([]any)
	for _, entry := range slices.Backward(mounts) {
		mount, _ := entry.(map[string]any)
		destination, source := destinationOf(mount), fmt.Sprint(mount["source"])
		destination = cmp.Or(b.Links[destination], destination)
		covered := slices.ContainsFunc(later, func(over string) bool { return strings.HasPrefix(destination+"/", over+"/") })
		if later = append(later, destination); covered || !isBind(mount) {
			continue
		}
		if !filepath.IsAbs(source) {
			source = filepath.Join(dir, source)
		}
		named, err := os.Stat(source)
		has, hasErr := os.Stat(ownLink(root) + destination)
		if err := cmp.Or(err, hasErr); err != nil {
			return err
		} else if !os.SameFile(named, has) {
			return fmt.Errorf("it names %s, which is not what the container has at %s", source, destination)
		}
	}
	return nil
}

func isBind(mount map[string]any) bool {
	options, _ := mount["options"].([]any)
	return mount["type"] == "bind" || slices.Contains(options, "bind") || slices.Contains(options, "rbind")
}

// A limit is a file of a cgroup, in each version that has it, and its place among a configuration's resources.
type limit struct {
	section, key string
	v1, v2       setting
}

// A setting is a file, and what it holds in a new cgroup. With inherited that is what the parent's holds.
type setting struct{ file, usual string }

const inherited = "inherited"

// unlimited is how version 1 shows that there is no limit on memory.
var unlimited = strconv.Itoa(math.MaxInt &^ (os.Getpagesize() - 1))

var limits = []limit{
	{"memory", "limit", setting{"memory.limit_in_bytes", unlimited}, setting{"memory.max", "max"}},
	{"memory", "swap", setting{"memory.memsw.limit_in_bytes", unlimited}, setting{"memory.swap.max", "max"}},
	{"memory", "reservation", setting{"memory.soft_limit_in_bytes", unlimited}, setting{"memory.low", "0"}},
	{"cpu", "shares", setting{"cpu.shares", "1024"}, setting{"cpu.weight", "100"}},
	{"cpu", "quota", setting{"cpu.cfs_quota_us", "-1"}, setting{"cpu.max", "max 100000"}},
	{"cpu", "period", setting{"cpu.cfs_period_us", "100000"}, setting{"cpu.max", "max 100000"}},
	{"cpu", "realtimeRuntime", setting{"cpu.rt_runtime_us", "0"}, setting{}},
	{"cpu", "realtimePeriod", setting{"cpu.rt_period_us", "1000000"}, setting{}},
	{"cpu", "cpus", setting{"cpuset.cpus", inherited}, setting{"cpuset.cpus", ""}},
	{"cpu", "mems", setting{"cpuset.mems", inherited}, setting{"cpuset.mems", ""}},
	{"pids", "limit", setting{"pids.max", "max"}, setting{"pids.max", "max"}},
}

// cgroups has the directories of a container's own cgroups, by controller. That of version 2 has no name.
type cgroups map[string]string

// findCgroups returns those with a name that contains the container's, above or at the ones that a process is in.
func findCgroups(pid int, name string) (cgroups, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil, err
	}
	groups, err := process.Cgroups()
	mounts, mountsErr := procfs.GetMounts()
	found := cgroups{}
	for _, g := range groups {
		path := g.Path
		for path != filepath.Dir(path) && !strings.Contains(filepath.Base(path), name) {
			path = filepath.Dir(path)
		}
		if len(g.Controllers) == 0 {
			g.Controllers = []string{""}
		}
		for _, m := range mounts {
			_, has := m.SuperOptions[g.Controllers[0]]
			below, err := filepath.Rel(m.Root, path)
			if err == nil && path != "/" && filepath.IsLocal(below) && strings.HasPrefix(m.MountPoint, "/sys/fs/cgroup") &&
				(m.FSType == "cgroup" && has || m.FSType == "cgroup2" && g.HierarchyID == 0) {
				for _, controller := range g.Controllers {
					found[controller] = filepath.Join(m.MountPoint, below)
				}
			}
		}
	}
	return found, errors.Join(err, mountsErr)
}

// read returns a setting's value in a directory, and whether that is unusual. It gives fs.ErrNotExist if there is none.
func (s setting) read(dir string) (value string, unusual bool, err error) {
	if dir == "" || s.file == "" {
		return "", false, fs.ErrNotExist
	}
	text, err := os.ReadFile(filepath.Join(dir, s.file))
	value, usual := strings.TrimSpace(string(text)), s.usual
	if err == nil && usual == inherited {
		usual, _, err = setting{file: s.file}.read(filepath.Dir(dir))
	}
	return value, value != usual, err
}

// updateLimits gives a configuration the limits that a container has now.
func (b bundle) updateLimits(pid int, id string) error {
	linux := object(b.Config, "linux")
	if path, _ := linux["cgroupsPath"].(string); path != "" {
		id = path[strings.LastIndexAny(strings.TrimRight(path, "/"), "/:")+1:]
	}
	groups, err := findCgroups(pid, strings.TrimRight(id, "/"))
	if err != nil {
		return fmt.Errorf("find the container's cgroups: %w", err)
	}
	return groups.copyTo(object(linux, "resources"))
}

func (c cgroups) copyTo(resources map[string]any) error {
	for _, l := range limits {
		controller, _, _ := strings.Cut(l.v1.file, ".")
		dir, old := c[controller]
		s := l.v1
		if !old {
			dir, s = c[""], l.v2
		}
		section, _ := resources[l.section].(map[string]any)
		unified, _ := resources["unified"].(map[string]any)
		switch value, unusual, err := s.read(dir); {
		case errors.Is(err, fs.ErrNotExist): // the container has no such controller
		case err != nil:
			return err
		case !unusual && section[l.key] == nil && unified[s.file] == nil:
		case !old: // runc writes these last
			object(resources, "unified")[s.file] = value
		case s.usual == inherited:
			object(resources, l.section)[l.key] = value
		case slices.Contains([]string{"max", unlimited}, value):
			object(resources, l.section)[l.key] = -1
		default:
			object(resources, l.section)[l.key] = json.Number(value)
		}
	}
	return nil
}

// object returns a member of a JSON object, which it adds if need be.
func object(parent map[string]any, key string) map[string]any {
	member, ok := parent[key].(map[string]any)
	if !ok {
		member = map[string]any{}
		parent[key] = member
	}
	return member
}
