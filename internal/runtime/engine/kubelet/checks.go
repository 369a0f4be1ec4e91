package kubelet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
)

// Nothing tells a probe from a command of kubectl exec, and no new probe runs while either is waited for. So the freeze
// waits until one has run for longestProbe, and for an older one only execPatience.
const execPatience, longestProbe = 800 * time.Millisecond, 30 * time.Second

// gatePatience bounds the wait for perch-services, which stands in the gate while some probes over the network last.
const gatePatience = 30 * time.Second

// Quiesce is the last step before the freeze. It holds new execs back until Settle or Remove, and waits for those that run.
func (e Engine) Quiesce(ctx context.Context, n *transit.Note) error {
	all, err := e.running(n)
	if err != nil {
		return err
	} else if err := checkSubPathsStayed(n, all); err != nil {
		return err
	} else if err := pod.Machine.NoteTask(n.Attached, n.Task); err != nil {
		return err
	}
	closing, stop := context.WithTimeoutCause(ctx, gatePatience, errors.New("a probe has not ended, or perch-services hangs"))
	defer stop()
	if err := pod.Machine.CloseGate(closing, n.Attached); err != nil {
		return err
	}
	closed := time.Now()
	for _, r := range all {
		for began, err := checkNoExec(r); err != nil; began, err = checkNoExec(r) {
			if time.Since(closed) > execPatience && time.Since(began) > longestProbe || !wait.For(ctx, 5*time.Millisecond) {
				return err
			}
		}
	}
	return nil
}

// checkSubPathsStayed fails if one was renamed while the pod was copied.
func checkSubPathsStayed(n *transit.Note, all []*wrapper.Record) error {
	var now transit.Note
	failed := fill(&now, all)
	for _, c := range now.Containers {
		if at := slices.IndexFunc(n.Containers, func(noted transit.Container) bool { return noted.Ref == c.Ref }); at >= 0 {
			failed = errors.Join(failed, checkSubPaths(c.Name, c.SubPaths, n.Containers[at].SubPaths))
		}
	}
	return failed
}

// checkNoExec fails if one runs, and then says when it began.
func checkNoExec(r *wrapper.Record) (time.Time, error) {
	stat, err := r.FindExec()
	if stat == nil {
		return time.Time{}, err
	}
	began, err := stat.StartTime()
	return time.Unix(int64(began), 0), errors.Join(fmt.Errorf("%q, which exec started, still runs in container %s; end it", stat.Comm, r.Pod.Name), err)
}

// checkNodeFilesUnused fails if a process holds a path in a version that the move does not carry, as of a CSI driver's volume.
func checkNodeFilesUnused(n *transit.Note, all []*wrapper.Record) error {
	sent, err := readVersions(n)
	if err != nil {
		return err
	}
	isCarried := func(p procfs.Proc, path, version string) bool {
		// A version that is sent is removed once the twin's has been announced. An open file outlasts that, and a directory's entries do not.
		info, err := os.Stat(fmt.Sprintf("/proc/%d/root%s", p.PID, path))
		isFile := err == nil && !info.IsDir()
		for _, v := range sent {
			if isFile && "/"+v[0].Path == version {
				return true
			}
		}
		for _, dir := range n.Containers[len(all)-1].Shared {
			if _, err := os.Stat(dir + version); err == nil {
				return true
			}
		}
		return false
	}
	for _, r := range all {
		list, err := r.Processes()
		if err != nil {
			return err
		}
		for _, p := range list {
			paths, _ := p.FileDescriptorTargets() // it may have ended
			dir, _ := p.Cwd()
			for _, path := range append(paths, dir) {
				if version := timed.FindString(path); version != "" && !strings.HasSuffix(path, " (deleted)") && !isCarried(p, path, version) {
					return fmt.Errorf("container %s has %s open, and its twin gets that volume afresh; close it", r.Pod.Name, timed.ReplaceAllString(path, ""))
				}
			}
		}
	}
	return nil
}

// checkClaimRoots fails if the start of a twin would widen the modes of the pod's files. The controller asks before it makes one.
func checkClaimRoots(n *transit.Note) error {
	root, err := pod.Machine.ChangedRoot(n.Attached)
	if root == "" {
		return err
	}
	return fmt.Errorf("the root of its volume %s no longer has the group or mode of its fsGroup, so its twin's kubelet would widen "+
		"the modes of all the files there; keep private files in a subdirectory", filepath.Base(strings.TrimSuffix(root, "/mount")))
}

// checkSystemV fails if several containers would each restore the objects of the pod's IPC namespace.
func checkSystemV(all []*wrapper.Record) error {
	if len(all) <= 2 { // with the pause container
		return nil
	}
	return spare.InNamespace(fmt.Sprintf("/proc/%d/ns/ipc", all[0].Root()), unix.CLONE_NEWIPC, func() error {
		for _, kind := range []string{"msg", "sem", "shm"} {
			table, err := os.ReadFile("/proc/sysvipc/" + kind)
			if err != nil && !errors.Is(err, fs.ErrNotExist) { // A kernel may have none.
				return err
			}
			if bytes.Count(table, []byte("\n")) > 1 {
				return errors.New("the pod's containers share System V objects, which cannot be carried")
			}
		}
		return nil
	})
}
