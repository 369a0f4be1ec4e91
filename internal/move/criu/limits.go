package criu

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	gorunc "github.com/containerd/go-runc"
	"github.com/opencontainers/runtime-spec/specs-go"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/cgroup"
	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/wrapper"
	"perch.example/perch/mover"
)

// A container's config.json says how it was started. It may have been edited since, and `runc update` does not edit it.

// startingConfig returns the configuration that a container was started with. Unless perch-runc kept a copy or the bundle
// is our own, nothing tells what a file said that has been touched since.
func startingConfig(state *gorunc.Container, known *wrapper.Record, ownBundle bool) (*specs.Spec, error) {
	if known != nil && known.Root() == state.Pid {
		return known.Config()
	}
	records, err := wrapper.Records()
	if err != nil {
		return nil, err
	}
	for _, r := range records {
		if r.ID == state.ID && r.Root() == state.Pid {
			return r.Config()
		}
	}
	config, err := runc.ReadConfig(state.Bundle)
	if err != nil {
		return nil, err
	}
	runc.Anchor(config, state.Bundle)
	if ownBundle {
		return config, nil
	}
	return config, checkUntouched(filepath.Join(state.Bundle, runc.ConfigName), state.Created)
}

// checkUntouched goes by the one time of a file that cannot be set.
func checkUntouched(config string, created time.Time) error {
	for _, stat := range []func(string, *unix.Stat_t) error{unix.Lstat, unix.Stat} {
		var file unix.Stat_t
		if err := stat(config, &file); err != nil {
			return &fs.PathError{Op: "stat", Path: config, Err: err}
		} else if time.Unix(file.Ctim.Unix()).After(created) {
			return mover.Obstacle{
				Reason: config + " has been touched since the container was created, which could be restored with other settings",
				Remedy: "start it with perch-runc, which keeps a copy", EvenCold: true,
			}
		}
	}
	return nil
}

// A limit is a file of a cgroup, in each version that has it, and its place among a configuration's resources.
type limit struct {
	section, key string
	v1, v2       setting
}

// A setting is a file, and what it holds in a new cgroup. With inherited that is what the parent's holds.
type setting struct{ file, usual string }

const inherited = "inherited"

// listing is what a new cgroup has in a file with a line for each device or resource, once the lines without a limit are left out.
const listing = ""

// limitedLine matches such a line if it has a number for a value.
var limitedLine = regexp.MustCompile(`(?m)^.*[ =]\d+( .*)?$`)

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

// unifiedLimits are the files of version 2 for which a configuration has no other place.
var unifiedLimits = []setting{
	{"memory.high", "max"}, {"memory.min", "0"}, {"memory.swap.high", "max"}, {"memory.zswap.max", "max"}, {"memory.zswap.writeback", "1"},
	{"memory.oom.group", "0"}, {"cpu.max.burst", "0"}, {"cpu.uclamp.min", "0.00"}, {"cpu.uclamp.max", "max"}, {"io.weight", "default 100"},
	{"cgroup.max.depth", "max"}, {"cgroup.max.descendants", "max"}, {"cpu.idle", "0"}, {"io.bfq.weight", "default 100"},
	{"io.prio.class", "no-change"}, {"io.latency", listing}, {"rdma.max", listing}, {"misc.max", listing}, {"dmem.max", listing},
	{"hugetlb.2MB.max", "max"}, {"hugetlb.2MB.rsvd.max", "max"}, {"hugetlb.1GB.max", "max"}, {"hugetlb.1GB.rsvd.max", "max"},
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
	mounts, mountsErr := cgroup.Hierarchies()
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
			has := slices.Contains(strings.Split(m.VFSOptions, ","), g.Controllers[0])
			below, err := filepath.Rel(m.Root, path)
			if err == nil && path != "/" && filepath.IsLocal(below) &&
				(m.FSType == "cgroup" && has || m.FSType == "cgroup2" && g.HierarchyID == 0) {
				for _, controller := range g.Controllers {
					found[controller] = filepath.Join(m.Mountpoint, below)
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
	value, err = cgroup.OwnersSetting(dir, s.file)
	usual := s.usual
	if err == nil && usual == inherited {
		usual, _, err = setting{file: s.file}.read(filepath.Dir(dir))
	}
	return value, value != usual, err
}

// updateLimits gives a configuration the limits that a container has now.
func (b bundle) updateLimits(pid int, id string) error {
	if path := b.Config.Linux.CgroupsPath; path != "" {
		id = path[strings.LastIndexAny(strings.TrimRight(path, "/"), "/:")+1:]
	}
	groups, err := findCgroups(pid, strings.TrimRight(id, "/"))
	if err != nil {
		return fmt.Errorf("find the container's cgroups: %w", err)
	}
	// The table of limits goes by the names that they have in JSON.
	resources := map[string]any{}
	if err := convert(cmp.Or(b.Config.Linux.Resources, new(specs.LinuxResources)), &resources); err != nil {
		return err
	}
	if err := groups.copyTo(resources); err != nil {
		return err
	}
	b.Config.Linux.Resources = nil // or a limit that has been lifted would stay
	return convert(resources, &b.Config.Linux.Resources)
}

// checkLimitsUnchanged fails if the container no longer has those that updateLimits found, which the target has been given.
func (b bundle) checkLimitsUnchanged(pid int) error {
	if err := b.checkBoundTmpfsUnchanged(); err != nil {
		return err
	}
	now := bundle{Config: &specs.Spec{Linux: &specs.Linux{CgroupsPath: b.Config.Linux.CgroupsPath}}}
	if err := convert(b.Config.Linux.Resources, &now.Config.Linux.Resources); err != nil {
		return err
	}
	if err := now.updateLimits(pid, b.ID); err != nil {
		return err
	}
	before, err := json.Marshal(b.Config.Linux.Resources)
	if after, _ := json.Marshal(now.Config.Linux.Resources); err == nil && !bytes.Equal(before, after) {
		return errors.New("the container's limits changed during the move")
	}
	return err
}

func (c *Container) checkCgroupsUnchanged() error {
	return c.each(func(m *member) error {
		if err := m.checkLimitsUnchanged(m.root); err != nil {
			return err
		}
		return m.checkStillNoInnerCgroup()
	})
}

// takeLimits gives an engine's container the limits that its source has now. A pod's twin keeps its own, since kubelet has made
// those from the pod's spec and reports them. They differ if a resize was still pending at the source.
func (m *member) takeLimits(source bundle) error {
	if m.record.Pod == nil {
		m.Config.Linux.Resources = source.Config.Linux.Resources
		return nil
	}
	had, has := source.memoryLimit(), m.memoryLimit()
	if has != 0 && (had == 0 || has < had) {
		return mover.Obstacle{
			Reason: fmt.Sprintf("container %s would get a lower memory limit than it has, of %d bytes", m.record.Pod.Name, has),
			Remedy: "wait until its resize has been applied, or undo that",
		}
	}
	return nil
}

// memoryLimit follows updateLimits. It returns zero if there is none.
func (b bundle) memoryLimit() uint64 {
	r := cmp.Or(b.Config.Linux.Resources, new(specs.LinuxResources))
	if text, set := r.Unified["memory.max"]; set || r.Memory == nil || r.Memory.Limit == nil {
		limit, _ := strconv.ParseUint(text, 10, 64)
		return limit
	}
	return uint64(max(0, *r.Memory.Limit))
}

// convert keeps numbers as they are written, since limits take all 64 bits.
func convert(from, to any) error {
	text, err := json.Marshal(from)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	return decoder.Decode(to)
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
	if err := c.copyUnifiedTo(resources); err != nil {
		return err
	}
	return c.copyDiskLimitsTo(resources)
}

func (c cgroups) copyUnifiedTo(resources map[string]any) error {
	for _, s := range unifiedLimits {
		unified, _ := resources["unified"].(map[string]any)
		value, unusual, err := s.read(c[""])
		if errors.Is(err, fs.ErrNotExist) { // The container has no such controller.
			continue
		}
		if err != nil {
			return err
		}
		if s.usual == listing {
			lines := limitedLine.FindAllString(value, -1)
			if len(lines) > 1 { // runc would write them at once, and Linux could give the first device the last one's limit.
				continue
			}
			value, unusual = strings.Join(lines, ""), len(lines) == 1
		}
		if value == unlimited { // A limit on huge pages that has never been set reads so.
			value, unusual = "max", false
		}
		if unusual || unified[s.file] != nil {
			object(resources, "unified")[s.file] = value
		}
	}
	if unified, _ := resources["unified"].(map[string]any); unified["cpu.idle"] == "1" { // Linux then refuses any weight.
		delete(unified, "cpu.weight")
		delete(object(resources, "cpu"), "shares")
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
