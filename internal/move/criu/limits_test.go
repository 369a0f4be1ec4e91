package criu

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"perch.example/perch/tests/known"
)

func TestATouchedConfigurationIsRefused(t *testing.T) {
	const config, tick = "config.json", 25 * time.Millisecond // files' times lag by up to 10 ms
	write := func() error { return os.WriteFile(config, []byte("{}"), 0o600) }
	for name, c := range map[string]struct {
		change  func() error
		refused bool
	}{
		"chmod":     {func() error { return os.Chmod(config, 0o600) }, true},
		"neighbour": {func() error { return os.WriteFile("pid", nil, 0o600) }, false},
		"write":     {write, true},
		"rename":    {func() error { return os.Rename("next", config) }, true},
		"cp -p":     {func() error { return errors.Join(write(), os.Chtimes(config, time.Time{}, time.Unix(-1, 0))) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			must(0, errors.Join(write(), os.WriteFile("next", nil, 0o600)))
			created := time.Now()
			time.Sleep(tick)
			must(0, c.change())
			if err := checkUntouched(config, created); (err != nil) != c.refused {
				t.Errorf("got %v, want a refusal: %v", err, c.refused)
			}
		})
	}
}

func TestTheLimitsOfBothVersionsAreCopied(t *testing.T) {
	const started = `{"cpu":{"quota":5000},"memory":{"limit":64}}`
	for _, c := range []struct {
		controllers []string
		files       map[string]string
		want        string
	}{{
		[]string{"memory", "cpu", "cpuset", "pids"},
		map[string]string{"memory.limit_in_bytes": unlimited, "cpu.cfs_quota_us": "7000", "cpu.shares": "1024", "pids.max": "9",
			"cpuset.cpus": "1", "../cpuset.cpus": "0-3", "cpuset.mems": "0", "../cpuset.mems": "0"},
		`{"cpu":{"cpus":"1","quota":7000},"memory":{"limit":-1},"pids":{"limit":9}}`,
	}, {
		[]string{""},
		map[string]string{"memory.max": "max", "cpu.max": "7000 100000", "cpu.weight": "100", "pids.max": "9", "cpuset.cpus": ""},
		`{"cpu":{"quota":5000},"memory":{"limit":64},"unified":{"cpu.max":"7000 100000","memory.max":"max","pids.max":"9"}}`,
	}, {
		[]string{"blkio"},
		map[string]string{"blkio.throttle.read_bps_device": "", "blkio.throttle.write_bps_device": "8:16 9\n8:0 7"},
		`{"blockIO":{"throttleWriteBpsDevice":[{"major":8,"minor":0,"rate":7},{"major":8,"minor":16,"rate":9}]},"cpu":{"quota":5000},"memory":{"limit":64}}`,
	}, {
		[]string{""},
		map[string]string{"memory.high": "200", "memory.min": "20", "memory.zswap.max": "10", "memory.swap.high": "max", "io.weight": "default 100",
			"io.max": "8:0 rbps=max wbps=7 riops=5 wiops=max"},
		`{"blockIO":{"throttleReadIOPSDevice":[{"major":8,"minor":0,"rate":5}],"throttleWriteBpsDevice":[{"major":8,"minor":0,"rate":7}]},` +
			`"cpu":{"quota":5000},"memory":{"limit":64},"unified":{"memory.high":"200","memory.min":"20","memory.zswap.max":"10"}}`,
	}, {
		[]string{""},
		map[string]string{"cpu.idle": "1", "cpu.weight": "0", "io.latency": "8:0 target=75", "hugetlb.2MB.max": "4194304", "hugetlb.1GB.max": unlimited},
		`{"cpu":{"quota":5000},"memory":{"limit":64},"unified":{"cpu.idle":"1","hugetlb.2MB.max":"4194304","io.latency":"8:0 target=75"}}`,
	}, {
		[]string{""},
		map[string]string{"misc.max": "sev max\nsev_es 1", "rdma.max": "mlx4_0 hca_handle=2 hca_object=max \nmlx4_1 hca_handle=max hca_object=max ",
			"dmem.max": "drm/0000:03:00.0/vram0 max", "io.bfq.weight": "default 100", "io.prio.class": "idle"},
		`{"cpu":{"quota":5000},"memory":{"limit":64},"unified":{"io.prio.class":"idle","misc.max":"sev_es 1","rdma.max":"mlx4_0 hca_handle=2 hca_object=max "}}`,
	}} {
		dir, groups := t.TempDir(), cgroups{}
		for _, name := range c.controllers {
			groups[name] = dir
		}
		for name, value := range c.files {
			must(0, os.WriteFile(filepath.Join(dir, name), []byte(value+"\n"), 0o600))
		}
		var resources map[string]any
		must(0, json.Unmarshal([]byte(started), &resources))
		must(0, groups.copyTo(resources))
		if got := string(must(json.Marshal(resources))); got != c.want {
			t.Errorf("got  %s\nwant %s", got, c.want)
		}
	}
}

func TestEveryLimitOfVersion2IsCopied(t *testing.T) {
	dir, resources := t.TempDir(), map[string]any{}
	must(0, os.WriteFile(dir+"/misc.max", []byte("sev 1\nsev_es 2\n"), 0o600))
	must(0, cgroups{"": dir}.copyTo(resources))
	var symptom error
	if len(resources) == 0 {
		symptom = errors.New("limits on two resources are dropped")
	}
	known.Fails(t, "move-drops-memory-high-and-limits-on-disks", symptom)
}
