package runc

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/opencontainers/runtime-spec/specs-go"

	"perch.example/perch/internal/linux/cgroup"
)

func TestCgroupPath(t *testing.T) {
	for _, c := range []struct {
		systemd    bool
		path, want string
	}{
		{false, "/default/web/", "/default/web"},
		{false, "web", ""},
		{true, "machine.slice:libpod:ab", "/machine.slice/libpod-ab.scope"},
		{true, "machine-libpod_pod_cd.slice:libpod:ab", "/machine.slice/machine-libpod_pod_cd.slice/libpod-ab.scope"},
		{true, ":ctr:web", "/system.slice/ctr-web.scope"},
		{true, "-.slice:ctr:web", "/ctr-web.scope"},
	} {
		if got := (Runtime{Systemd: c.systemd}).CgroupPath(&specs.Spec{Linux: &specs.Linux{CgroupsPath: c.path}}); got != c.want {
			t.Errorf("%s is at %q, want %q", c.path, got, c.want)
		}
	}
}

func TestLinksThatWouldMisleadARestoreAreRefused(t *testing.T) {
	for target, refusal := range map[string]string{"/srv": "", "/ro/there": "", "/x]:/y": "safely", "/": "safely", "/ro/missing": "read-only"} {
		root, volume := t.TempDir(), t.TempDir()
		if err := errors.Join(os.Symlink(target, root+"/data"), os.Mkdir(volume+"/there", 0o700)); err != nil {
			t.Fatal(err)
		}
		err := CheckMounts(&specs.Spec{Root: &specs.Root{Path: root}, Linux: new(specs.Linux), Mounts: []specs.Mount{
			{Destination: "/ro", Source: volume, Options: []string{"rbind", "ro"}},
			{Destination: "/data", Source: volume, Type: "bind"},
		}})
		if (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
			t.Errorf("a link to %s: got %v, want %q", target, err, refusal)
		}
	}
}

func TestAYardLeadsToTheMachinesMounts(t *testing.T) {
	mount, yard := t.TempDir(), t.TempDir()
	all := cgroup.Set{{Mount: mount}, {Mount: mount, Controllers: []string{"cpu", "cpuacct"}}, {Mount: mount, Controllers: []string{"name=systemd"}}}
	if setting, err := YardSetting(all, yard); errors.Join(err, os.WriteFile(mount+"/tasks", nil, 0o600)) != nil || !strings.HasPrefix(setting, "cgroup-yard") {
		t.Fatal(setting, err)
	}
	for _, name := range []string{"unified", "cpu,cpuacct", "systemd"} {
		if _, err := os.Stat(yard + "/" + name + "/tasks"); err != nil {
			t.Error(err)
		}
	}
}
