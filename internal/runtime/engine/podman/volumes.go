package podman

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/files"
	"perch.example/perch/internal/runtime/transit"
)

type volume struct {
	Name, Driver, Mountpoint, CreatedAt string
	Labels, Options                     map[string]string
	Anonymous                           bool
}

func volumeNames(n *transit.Note) (names []string) {
	for _, v := range n.Volumes {
		names = append(names, v.Name)
	}
	return names
}

func volumesOf(containers []container) (names []string) {
	for _, c := range containers {
		for _, m := range c.Mounts {
			if m.Type == "volume" && !slices.Contains(names, m.Name) {
				names = append(names, m.Name)
			}
		}
	}
	return names
}

// isOwn reports whether a volume is a plain directory of this machine's, which a move copies and then deletes. Whatever its
// driver says, one on remote storage or with a mount on it may have files of others', or be the target's too.
func (v volume) isOwn() (bool, error) {
	if v.Driver != "local" || v.Options["device"] != "" && v.Options["type"] != "tmpfs" {
		return false, nil
	}
	if v.Options["type"] == "tmpfs" { // which Podman mounts on it
		remote, err := files.RemoteStorage(v.dir())
		return remote == "" && err == nil, err
	}
	return files.IsPlainDir(v.dir())
}

// dir returns what Podman deletes with a volume.
func (v volume) dir() string { return filepath.Dir(v.Mountpoint) }

// ownVolumes returns those that go with a task. It fails if another container has one of them too, since the two would
// part ways. The rest are treated as bind mounts, and the target must have volumes of their names.
func (e Engine) ownVolumes(ctx context.Context, members, others []container) (own []transit.Volume, err error) {
	volumes, err := inspect[volume](ctx, e, "volume", volumesOf(members)...)
	if err != nil {
		return nil, err
	}
	for _, v := range volumes {
		isOwn, err := v.isOwn()
		if err != nil {
			return nil, err
		}
		if !isOwn && v.Anonymous {
			return nil, fmt.Errorf("the anonymous volume at %s is on remote storage or has a mount on it, and Podman may delete it with its container; give it a name", v.Mountpoint)
		}
		if !isOwn {
			continue
		}
		if user := v.userAmong(others); user != "" { // the copying of files finds those that run
			return nil, fmt.Errorf("container %s has the volume %s too, and would be left with a stale copy", user, v.Name)
		}
		id, err := files.Identify(v.dir())
		if err != nil {
			return nil, err
		}
		own = append(own, transit.Volume{Name: v.Name, Created: v.CreatedAt, Dir: v.dir(), DirID: id})
	}
	return own, nil
}

// userAmong names a container that mounts any of a volume, by its name or by a path.
func (v volume) userAmong(containers []container) string {
	dir := resolve(v.Mountpoint)
	for _, c := range containers {
		for _, m := range c.Mounts {
			if m.Type == "volume" && m.Name == v.Name || m.Type == "bind" && strings.HasPrefix(resolve(m.Source)+"/", filepath.Dir(dir)+"/") {
				return c.Name
			}
		}
	}
	return ""
}

// sharesLocalBind returns a path of this machine's that a container may write, and that a stopped one mounts some or all of.
func (c container) sharesLocalBind(other container, arriving bool) string {
	for _, m := range c.Mounts {
		within := func(o mount) bool {
			return files.Mount{Source: resolve(o.Source), Dest: o.Destination, Writes: o.RW}.Reaches(resolve(m.Source), arriving)
		}
		if m.Type != "bind" || !m.RW || other.State.Status == "running" || !slices.ContainsFunc(other.Mounts, within) {
			continue
		}
		if remote, _ := files.RemoteStorage(m.Source); remote == "" { // which it is unless the opposite is known
			return m.Source
		}
	}
	return ""
}

// checkBinds fails if files would arrive in a directory that a stopped container of this machine has.
func (e Engine) checkBinds(ctx context.Context, n *transit.Note, arriving []record) error {
	var task container
	for _, r := range arriving {
		task.Mounts = append(task.Mounts, r.Mounts...)
	}
	if !slices.ContainsFunc(task.Mounts, func(m mount) bool { return m.Type == "bind" }) {
		return nil
	}
	others, err := e.others(ctx, n)
	for _, other := range others {
		if dir := task.sharesLocalBind(other, true); dir != "" {
			return fmt.Errorf("the target's container %s mounts %s too", other.Name, dir)
		}
	}
	return err
}

func resolve(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	}
	return path
}

// createVolume leaves an anonymous one to the restore, which alone can make it so.
func (e Engine) createVolume(ctx context.Context, v volume, token string) error {
	if v.Anonymous {
		return nil
	}
	args := append([]string{"volume", "create"}, labelFlags(v.Labels, token)...)
	for _, key := range []string{"type", "device", "o"} { // Podman derives the others from these
		if value := v.Options[key]; value != "" {
			args = append(args, fmt.Sprintf("--opt=%s=%s", key, value))
		}
	}
	return e.do(ctx, append(args, v.Name)...)
}

// firstUser names the container of runNothing.
func firstUser(n *transit.Note) string { return n.Token + "-volumes" }

// useVolumesOnce has Podman set the new volumes' owners and modes before their files arrive. It does that at a volume's
// first start, which a restore is not, so it would undo the task's own at the container's next start.
func (e Engine) useVolumesOnce(ctx context.Context, n *transit.Note, r records) error {
	if len(r.Images) == 0 {
		return nil
	}
	if err := e.failToStart(ctx, n, r.Images[0], "0", volumeNames(n)); err != nil {
		return err
	}
	shared, err := inspect[struct{ NeedsChown bool }](ctx, e, "volume", r.Shared...)
	for i, v := range shared {
		if !v.NeedsChown {
			continue
		}
		// The task is using these files, so their new owner must be the one that they have.
		owner, err := e.ownerOf(ctx, r.Shared[i])
		if err != nil {
			return err
		}
		if err := e.failToStart(ctx, n, r.Images[0], owner, r.Shared[i:i+1]); err != nil {
			return err
		}
	}
	return err
}

// ownerOf returns the user and group of a volume's root. An arriving container has it mounted.
func (e Engine) ownerOf(ctx context.Context, name string) (string, error) {
	volumes, err := inspect[volume](ctx, e, "volume", name)
	if err != nil {
		return "", err
	}
	var root unix.Stat_t
	if err := unix.Stat(volumes[0].Mountpoint, &root); err != nil {
		return "", fmt.Errorf("find the owner of the volume %s: %w", name, err)
	}
	return fmt.Sprintf("%d:%d", root.Uid, root.Gid), nil
}

// failToStart has a container with no program be the first user of some volumes, which Podman gives to its user.
func (e Engine) failToStart(ctx context.Context, n *transit.Note, image image, user string, volumes []string) error {
	if len(volumes) == 0 {
		return nil
	}
	flags := []string{"--user=" + user}
	for i, name := range volumes {
		flags = append(flags, fmt.Sprintf("--volume=%s:/perch-volume-%d", name, i))
	}
	return e.runNothing(ctx, n, image, flags...)
}

// runNothing has Podman prepare the start of a container with no program, and then remove that container.
func (e Engine) runNothing(ctx context.Context, n *transit.Note, image image, flags ...string) error {
	const cannotRun, notFound = 126, 127
	args := []string{"run", "--name", firstUser(n), "--network=none", "--pull=never", "--image-volume=ignore", "--no-healthcheck", "--entrypoint=/proc/perch-runc/none"}
	err := e.do(ctx, slices.Concat(args, flags, []string{"--", image.ID})...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && (exit.ExitCode() == notFound || exit.ExitCode() == cannotRun) {
		err = nil
	}
	return errors.Join(err, e.remove(ctx, firstUser(n)))
}

// markVolumes returns a container's record with its anonymous volumes marked, since they have names by now. It marks the shared
// ones nocopy: this machine's Podman may never have used them, and would fill one that the task has emptied from the image.
// It leaves that out while the container may yet meet a perch-runc of release 0.7, which would hand the option to runc.
func markVolumes(n *transit.Note, dump map[string]json.RawMessage, r records) (_ []byte, err error) {
	const key = "namedVolumes"
	var mounts []map[string]any
	if dump[key] == nil {
		return json.Marshal(dump)
	} else if err := json.Unmarshal(dump[key], &mounts); err != nil {
		return nil, err
	}
	for _, m := range mounts {
		name, _ := m["volumeName"].(string)
		if slices.ContainsFunc(r.Volumes, func(v volume) bool { return v.Anonymous && v.Name == name }) {
			m["setAnonymous"] = true
		}
		if slices.Contains(r.Shared, name) && !n.MayGoBack {
			options, _ := m["options"].([]any) // It may have none.
			options = slices.DeleteFunc(options, func(option any) bool { return option == "copy" || option == "nocopy" })
			m["options"] = append(options, "nocopy")
		}
	}
	if dump[key], err = json.Marshal(mounts); err != nil {
		return nil, err
	}
	return json.Marshal(dump)
}

func labelFlags(labels map[string]string, token string) (flags []string) {
	for key, value := range labels {
		if key != transit.Label {
			flags = append(flags, "--label="+key+"="+value)
		}
	}
	return append(flags, "--label="+transit.Label+"="+token)
}
