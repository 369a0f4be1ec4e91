package runc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	gorunc "github.com/containerd/go-runc"
	"github.com/prometheus/procfs"

	"perch.example/perch/internal/linux/cgroup"
)

// To run `runc state` costs 8 ms of a core, and a move asks several times. So for a container that plainly runs or is paused,
// this file works the answer out as runc does. It leaves every other case to runc.

// A savedState is as much of runc's file as that needs. These fields are the same from runc 1.1 to 1.4.
type savedState struct {
	Pid     int       `json:"init_process_pid"`
	Started uint64    `json:"init_process_start"`
	Created time.Time `json:"created"`
	// Cgroups has a directory for each controller of version 1, and one without a name for version 2.
	Cgroups map[string]string `json:"cgroup_paths"`
	Config  struct {
		Rootfs string   `json:"rootfs"`
		Labels []string `json:"labels"`
	} `json:"config"`
}

// State returns what `runc state` says, but for the annotations.
func (r Runtime) State(ctx context.Context, id string) (*gorunc.Container, error) {
	saved, status := r.readStatus(id)
	if status == "" {
		return r.Client().State(ctx, id)
	}
	c := &gorunc.Container{ID: id, Pid: saved.Pid, Status: status, Rootfs: saved.Config.Rootfs, Created: saved.Created}
	for _, label := range saved.Config.Labels {
		if bundle, found := strings.CutPrefix(label, "bundle="); found {
			c.Bundle = bundle
		}
	}
	return c, nil
}

// processes returns what `runc ps` says.
func (r Runtime) processes(ctx context.Context, id string) ([]int, error) {
	if saved, status := r.readStatus(id); status != "" {
		if pids, err := cgroup.ProcessesBelow(saved.freezer()); err == nil {
			return pids, nil
		}
	}
	return r.Client().Ps(ctx, id)
}

// readStatus returns "running" or "paused", or nothing if it is in any doubt.
func (r Runtime) readStatus(id string) (saved savedState, status string) {
	text, err := os.ReadFile(filepath.Join(r.StateDir(id), stateName))
	if err != nil || json.Unmarshal(text, &saved) != nil || saved.freezer() == "" || !saved.lives() {
		return saved, ""
	}
	if _, err := os.Lstat(filepath.Join(r.StateDir(id), execPipeName)); !errors.Is(err, fs.ErrNotExist) { // it has yet to be started
		return saved, ""
	}
	control, _ := saved.freezerControl()
	text, _ = os.ReadFile(control) // or else it matches neither
	switch string(bytes.TrimSpace(text)) {
	case "THAWED", "0":
		return saved, "running"
	case "FROZEN", "1":
		return saved, "paused"
	}
	return saved, ""
}

// freezer returns the directory of the cgroup by which runc pauses the container, or nothing.
func (s savedState) freezer() string {
	if len(s.Cgroups) > 1 { // so it has version 1, perhaps with an idle version 2 beside it
		return s.Cgroups["freezer"]
	}
	return cmp.Or(s.Cgroups[""], s.Cgroups["freezer"])
}

// freezerControl returns the path of the file by which runc pauses the container, and the word that resumes it.
func (s savedState) freezerControl() (path, thawed string) {
	if s.Cgroups["freezer"] == "" {
		return filepath.Join(s.freezer(), "cgroup.freeze"), "0"
	}
	return filepath.Join(s.freezer(), "freezer.state"), "THAWED"
}

// lives reports whether the container's first process does, and not another with its id.
func (s savedState) lives() bool {
	process, err := procfs.NewProc(s.Pid)
	if err != nil {
		return false
	}
	stat, err := process.Stat()
	return err == nil && stat.Starttime == s.Started && stat.State != "Z" && stat.State != "X"
}
