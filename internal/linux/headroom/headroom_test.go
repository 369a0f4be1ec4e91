package headroom

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/prometheus/procfs"
)

func TestTheTightestLimitBinds(t *testing.T) {
	hybrid := []procfs.Cgroup{{Path: "/"}, {HierarchyID: 4, Controllers: []string{"memory"}, Path: "/outer/a/b"}}
	unified := []procfs.Cgroup{{Path: "/a/b"}}
	for name, c := range map[string]struct {
		groups []procfs.Cgroup
		files  map[string]string
		want   uint64
	}{
		"the machine": {unified, map[string]string{"v2/a/b/memory.max": "max\n"}, (2000 - 100) << 10},
		"a parent, whose cache is free but for shared memory": {unified, map[string]string{
			"v2/a/b/memory.max": "64000\n", "v2/a/b/memory.current": "100\n", "v2/a/b/memory.stat": "",
			"v2/a/memory.max": "32000\n", "v2/a/memory.current": "30000\n", "v2/a/memory.stat": "file 9000\nshmem 4000\nactive_file 2000\ninactive_file 3000\n",
		}, 7000 - 1000},
		"version 1, mounted from below its root": {hybrid, map[string]string{
			"v1/a/b/memory.limit_in_bytes": "9223372036854771712\n",
			"v1/memory.limit_in_bytes":     "32000\n", "v1/memory.usage_in_bytes": "20000\n", "v1/memory.stat": "inactive_file 1\ntotal_inactive_file 500\n",
		}, 12500 - 1000},
		"one that is over its limit": {unified, map[string]string{"v2/memory.max": "32000", "v2/memory.current": "40000", "v2/memory.stat": ""}, 0},
	} {
		dir := t.TempDir()
		c.files["meminfo"] = "MemTotal: 3200 kB\nMemAvailable: 2000 kB\n"
		for path, text := range c.files {
			path = filepath.Join(dir, path)
			if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		got, err := memoryIn(dir, findGroup("memory", c.groups, []*mountinfo.Info{
			{FSType: "cgroup", VFSOptions: "rw,cpu", Root: "/", Mountpoint: dir + "/cpu"},
			{FSType: "cgroup2", Root: "/", Mountpoint: dir + "/v2"},
			{FSType: "cgroup", VFSOptions: "rw,memory", Root: "/outer", Mountpoint: dir + "/v1"},
		}), lessSpare)
		if got != c.want || err != nil {
			t.Errorf("%s: %d bytes are free, with error %v; want %d", name, got, err, c.want)
		}
	}
}

func TestThisMachineCanBeMeasured(t *testing.T) {
	_, memory := Memory()
	_, disk := Disk(filepath.Join(t.TempDir(), "not", "made"))
	if err := errors.Join(memory, disk); err != nil {
		t.Error(err)
	}
}
