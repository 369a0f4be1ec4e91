package runc

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"
)

func TestOnlyAPlainStateIsReadWithoutRunc(t *testing.T) {
	self, err := procfs.Self()
	if err != nil {
		t.Fatal(err)
	}
	stat, err := self.Stat()
	if err != nil {
		t.Fatal(err)
	}
	const version1, version2 = `{"freezer": %[1]q, "cpu": "/none", "": "/none"}`, `{"": %q}`
	for name, c := range map[string]struct {
		cgroups, file, text string
		startedLater        uint64
		want                string
	}{
		"running under version 1": {cgroups: version1, file: "freezer.state", text: "THAWED\n", want: "running"},
		"paused under version 1":  {cgroups: version1, file: "freezer.state", text: "FROZEN\n", want: "paused"},
		"running under version 2": {cgroups: version2, file: "cgroup.freeze", text: "0\n", want: "running"},
		"paused under version 2":  {cgroups: version2, file: "cgroup.freeze", text: "1\n", want: "paused"},
		"freezing":                {cgroups: version1, file: "freezer.state", text: "FREEZING\n", want: "asked"},
		"without a freezer":       {cgroups: `{"cpu": "/none", "": %q}`, file: "cgroup.freeze", text: "0\n", want: "asked"},
		"its id is another's":     {cgroups: version2, file: "cgroup.freeze", text: "0\n", startedLater: 1, want: "asked"},
		"only created":            {cgroups: version2, file: "exec.fifo", want: "asked"},
	} {
		r := Runtime{Root: t.TempDir(), Path: filepath.Join(t.TempDir(), "runc")}
		dir := r.StateDir("web") // which stands for the cgroup too
		state := fmt.Sprintf(`{"init_process_pid": %d, "init_process_start": %d, "cgroup_paths": %s, "config": {"rootfs": "/r", "labels": ["a=b", "bundle=/b"]}}`,
			self.PID, stat.Starttime+c.startedLater, fmt.Sprintf(c.cgroups, dir))
		if err := errors.Join(
			os.Mkdir(dir, 0o700), os.WriteFile(filepath.Join(dir, stateName), []byte(state), 0o600),
			os.WriteFile(filepath.Join(dir, "cgroup.freeze"), []byte("0\n"), 0o600), os.WriteFile(filepath.Join(dir, c.file), []byte(c.text), 0o600),
			os.WriteFile(r.Path, fmt.Appendf(nil, "#!/bin/sh\necho '{\"status\": \"asked\", \"pid\": %d, \"rootfs\": \"/r\", \"bundle\": \"/b\"}'\n", self.PID), 0o700),
		); err != nil {
			t.Fatal(err)
		}
		got, err := r.State(t.Context(), "web")
		if err != nil || got.Status != c.want || got.Pid != self.PID || got.Rootfs != "/r" || got.Bundle != "/b" {
			t.Errorf("%s: got %+v and %v, want %s", name, got, err, c.want)
		}
	}
}
