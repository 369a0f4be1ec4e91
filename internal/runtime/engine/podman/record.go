package podman

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
)

// The files of a checkpoint that hold a container's record.
const configDump, specDump = "config.dump", "spec.dump"

// records is what the target's Podman is given.
type records struct {
	Containers []record `json:"containers"`
	Images     []image  `json:"images"`
	Volumes    []volume `json:"volumes"`
	// Shared names the volumes that stay, which the target must have too.
	Shared []string `json:"shared"`
	Pod    *pod     `json:"pod,omitempty"`
}

type record struct {
	ID     string  `json:"id"`
	Name   string  `json:"name"`
	Bundle string  `json:"bundle"`
	Mounts []mount `json:"mounts"`
	// Dump is Podman's own form of it. Config is what Podman made of that for runc, which a restore does not do again.
	Dump   json.RawMessage `json:"dump"`
	Config json.RawMessage `json:"config"`
	// TimeLeft is what remains of its --timeout, in a live move. An agent of 0.7 neither sends nor reads it.
	TimeLeft *time.Duration `json:"timeLeft,omitempty"`
	// PidFileDirs is by path. Such an agent does not know it either.
	PidFileDirs map[string]dirRights `json:"pidFileDirs,omitempty"`
}

type image struct {
	ID, Name    string
	RepoDigests []string
}

func decode(n *transit.Note, text []byte) (r records, err error) {
	if err := json.Unmarshal(text, &r); err != nil {
		return r, err
	}
	if !slices.EqualFunc(r.Containers, ids(n), func(c record, id string) bool { return c.ID == id }) ||
		!slices.EqualFunc(r.Volumes, n.Volumes, func(v volume, noted transit.Volume) bool { return v.Name == noted.Name }) ||
		(r.Pod != nil) != n.Containers[0].Pause {
		return r, errors.New("the source's records are not those of the containers that it named")
	}
	return r, nil
}

// Export implements engine.Engine.
func (e Engine) Export(ctx context.Context, n *transit.Note) (any, error) {
	members, err := inspect[container](ctx, e, "container", allIDs(n)...)
	if err != nil {
		return nil, err
	}
	var r records
	if r.Volumes, err = inspect[volume](ctx, e, "volume", volumeNames(n)...); err != nil {
		return nil, err
	}
	r.Shared = slices.DeleteFunc(volumesOf(members), func(name string) bool { return slices.Contains(volumeNames(n), name) })
	for _, c := range members {
		if c.Rootfs == "" && !c.hasBuiltInImage() {
			images, err := inspect[image](ctx, e, "image", c.Image)
			if err != nil {
				return nil, err
			}
			images[0].Name = c.ImageName
			r.Images = append(r.Images, images[0])
		}
		if c.IsInfra {
			if r.Pod, err = e.exportPod(ctx, c); err != nil {
				return nil, err
			}
			continue
		}
		one, err := e.export(ctx, c)
		if err != nil {
			return nil, err
		}
		if err := one.notePidFileDirs(n); err != nil {
			return nil, err
		}
		if !n.Cold {
			if one.TimeLeft, err = c.timeLeft(); err != nil {
				return nil, err
			}
		}
		r.Containers = append(r.Containers, one)
	}
	return r, nil
}

// timeLeft returns nil for a container that has no --timeout.
func (c container) timeLeft() (*time.Duration, error) {
	if c.Config.Timeout == 0 {
		return nil, nil
	}
	record, err := wrapper.Find(transit.Ref{Engine: transit.Podman, ID: c.ID})
	if err != nil {
		return nil, err
	}
	left, err := record.TimeLeft(time.Duration(c.Config.Timeout) * time.Second)
	return &left, err
}

// export begins a checkpoint, whose first step writes the record to the bundle. perch-runc refuses the next.
func (e Engine) export(ctx context.Context, c container) (r record, err error) {
	r = record{ID: c.ID, Name: c.Name, Bundle: c.StaticDir, Mounts: c.Mounts}
	path := filepath.Join(c.StaticDir, configDump)
	if err := os.RemoveAll(path); err != nil {
		return r, err
	}
	refusal := e.do(ctx, "container", "checkpoint", "--leave-running", "--export", os.DevNull, c.ID)
	var dump struct {
		Secrets map[string]any `json:"secret_env"`
	}
	if r.Dump, err = os.ReadFile(path); err != nil || json.Unmarshal(r.Dump, &dump) != nil {
		return r, fmt.Errorf("copy the record of container %s: %w", c.Name, cmp.Or(refusal, err))
	} else if len(dump.Secrets) > 0 {
		return r, errSecret(c.Name)
	}
	r.Config, err = os.ReadFile(filepath.Join(c.StaticDir, runc.ConfigName))
	return r, err
}

// Prepare implements engine.Engine.
func (e Engine) Prepare(ctx context.Context, n *transit.Note, text []byte) error {
	r, err := decode(n, text)
	if err != nil {
		return err
	}
	var checks errgroup.Group
	expect := func(wanted bool, kind, name string) {
		checks.Go(func() error {
			switch found, err := e.hasExactly(ctx, kind, name); {
			case err != nil || found == wanted:
				return err
			case found:
				return fmt.Errorf("the target's Podman already has a %s %s", kind, name)
			}
			return fmt.Errorf("the target's Podman has no %s %s", kind, name)
		})
	}
	expect(true, "network", n.Network)
	for _, name := range r.Shared {
		expect(true, "volume", name)
	}
	for _, v := range r.Volumes {
		expect(false, "volume", v.Name)
	}
	for _, c := range r.Containers {
		checks.Go(func() error { return e.checkUnstored(ctx, c.ID) })
		expect(false, "container", c.Name)
	}
	if r.Pod != nil {
		expect(false, "pod", r.Pod.Name)
	}
	checks.Go(func() error { return e.checkBinds(ctx, n, r.Containers) })
	if err := checks.Wait(); err != nil {
		return err
	}
	if err := e.checkPlaces(ctx, r.Volumes); err != nil {
		return err
	}
	for i, v := range r.Volumes { // which are this machine's from now on
		n.Volumes[i].Dir, n.Volumes[i].DirID = v.dir(), ""
	}
	for _, image := range r.Images {
		if err := e.fetch(ctx, image); err != nil {
			return err
		}
	}
	return nil
}

// hasExactly is has, but takes no name for the beginning of an id.
func (e Engine) hasExactly(ctx context.Context, kind, name string) (bool, error) {
	const idLength = 64
	if found, err := e.has(ctx, kind, name); !found || len(name) == idLength {
		return found, err
	}
	names, err := e.Names(ctx, kind)
	return slices.Contains(names, name), err
}

// fetch pulls an image by its digest if this machine lacks it, since its name may stand for a newer one by now.
func (e Engine) fetch(ctx context.Context, image image) error {
	if have, _ := inspect[struct{ ID string }](ctx, e, "image", image.Name); len(have) == 1 && have[0].ID == image.ID {
		return nil
	}
	found, err := e.has(ctx, "image", image.ID)
	for _, digest := range image.RepoDigests {
		if found || isLocal(digest) {
			continue
		}
		if err = e.pull(ctx, digest); err == nil {
			found, err = e.has(ctx, "image", image.ID)
		}
	}
	if !found {
		return errors.Join(fmt.Errorf("the target lacks the image %s (%.12s), and cannot pull it", image.Name, image.ID), err)
	}
	if named, err := e.has(ctx, "image", image.Name); named || err != nil {
		return err
	}
	return e.do(ctx, "tag", "--", image.ID, image.Name) // or the restore would pull by that name
}

// pull returns once an image is on disk. Podman does not wait for that, and the source is about to drop its copy of the container.
func (e Engine) pull(ctx context.Context, name string) error {
	if err := e.do(ctx, "pull", "--quiet", "--", name); err != nil {
		return err
	}
	root, err := e.survey(ctx, "info", "--format", "{{.Store.GraphRoot}}")
	if err != nil {
		return err
	}
	return vfs.Dir(bytes.TrimSpace(root)).SyncFileSystem()
}

// Import implements engine.Engine.
func (e Engine) Import(ctx context.Context, n *transit.Note, text []byte, save func() error) error {
	r, err := decode(n, text)
	if err != nil {
		return err
	}
	for _, v := range r.Volumes {
		if err := e.createVolume(ctx, v, n.Token); err != nil {
			return err
		}
	}
	renamed := strings.NewReplacer()
	if r.Pod != nil {
		oldInfra := n.Containers[0].ID
		if err := e.createPod(ctx, n, r.Pod, save); err != nil {
			return err
		}
		renamed = strings.NewReplacer(r.Pod.ID, n.Pod, oldInfra, n.Containers[0].ID)
	}
	for _, c := range r.Containers {
		c.Dump, c.Config = []byte(renamed.Replace(string(c.Dump))), []byte(renamed.Replace(string(c.Config)))
		if err := e.create(ctx, n, c, r); err != nil {
			return fmt.Errorf("create container %s: %w", c.Name, err)
		}
	}
	if err := errors.Join(save(), e.useVolumesOnce(ctx, n, r)); err != nil {
		return err
	}
	return e.loadProfiles(ctx, n, r, loadedProfiles)
}

// create makes one container, and starts its stand-in. What the note says of its files is then this machine's own word.
func (e Engine) create(ctx context.Context, n *transit.Note, c record, r records) error {
	config := new(specs.Spec)
	if err := cmp.Or(json.Unmarshal(c.Config, config), runc.CheckConfig(config)); err != nil {
		return err
	}
	if err := c.makePidFileDirs(n); err != nil {
		return err
	}
	archive, err := c.checkpoint(n, r)
	if err != nil {
		return err
	}
	defer func() { _ = archive.Close() }()
	args := []string{"container", "restore", "--ignore-volumes", "--ignore-rootfs", "--import", fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), archive.Fd())}
	if n.Pod != "" {
		args = append(args, "--pod", n.Pod)
	}
	if err := e.do(ctx, args...); err != nil {
		return err
	}
	made, err := inspect[container](ctx, e, "container", c.ID)
	if err != nil {
		return err
	}
	at := slices.Index(allIDs(n), c.ID)
	n.Containers[at] = made[0].describe(n, config)
	standIn, err := wrapper.Find(n.Containers[at].Ref)
	if err != nil {
		return err
	}
	if c.TimeLeft != nil {
		if err := standIn.SetTimeLeft(*c.TimeLeft); err != nil {
			return err
		}
	}
	local, err := standIn.Config()
	if err := cmp.Or(err, made[0].checkPaths(n, c.Bundle, config)); err != nil {
		return err
	}
	for _, joined := range local.Linux.Namespaces {
		if namespace := runc.Namespace(config, joined.Type); namespace != nil {
			namespace.Path = joined.Path
		}
	}
	config.Root.Path = local.Root.Path
	return errors.Join(runc.WriteConfig(standIn.Bundle, config), runc.WriteConfig(standIn.Dir(), config))
}

// checkPaths fails unless Podman has made a container's files where the source's configuration has them.
func (c container) checkPaths(n *transit.Note, bundle string, config *specs.Spec) error {
	if c.StaticDir != bundle {
		return errOtherPaths(bundle)
	}
	if log := c.logFile(); log != "" && filepath.Dir(log) != c.StaticDir {
		return fmt.Errorf("the target's Podman would log to %s, which may be another's", log)
	}
	for _, m := range config.Mounts {
		elsewhere := func(v mount) bool {
			return v.Type == "volume" && v.Destination == m.Destination && v.Source != m.Source
		}
		if _, err := os.Stat(m.Source); err != nil && isPrivate(n, m.Source) || slices.ContainsFunc(c.Mounts, elsewhere) {
			return errOtherPaths(m.Source)
		}
	}
	return nil
}

// checkpoint returns an archive in memory, with the record and no more.
func (c record) checkpoint(n *transit.Note, r records) (*os.File, error) {
	var dump map[string]json.RawMessage
	if err := json.Unmarshal(c.Dump, &dump); err != nil {
		return nil, err
	} else if string(dump["id"]) != `"`+c.ID+`"` { // no note would keep it from starting
		return nil, errors.New("its record is another's")
	}
	config, err := markVolumes(n, dump, r)
	if err != nil {
		return nil, err
	}
	var buffer bytes.Buffer
	archive := tar.NewWriter(&buffer)
	for name, content := range map[string][]byte{configDump: config, specDump: dump["spec"], "checkpoint/inventory.img": nil} {
		if err := archive.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: int64(len(content))}); err != nil {
			return nil, err
		}
		if _, err := archive.Write(content); err != nil {
			return nil, err
		}
	}
	if err := archive.Close(); err != nil {
		return nil, err
	}
	fd, err := unix.MemfdCreate("checkpoint", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(fd), "checkpoint")
	if _, err := buffer.WriteTo(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
