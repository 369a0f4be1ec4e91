// Package podman copies containers from one machine's Podman to another's, through its command line.
//
// A container's record travels as Podman's own checkpoints carry it, so it keeps its id, name and every setting. The
// checkpoint has no processes or files: perch-runc refuses the dump, and answers the restore with a stand-in.
package podman

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/moby/sys/signal"
	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
)

// An Engine is the machine's Podman. It runs one command, and returns its output.
type Engine func(ctx context.Context, args ...string) ([]byte, error)

func (e Engine) do(ctx context.Context, args ...string) error {
	_, err := e(ctx, args...)
	return err
}

// list returns the words that a survey prints.
func (e Engine) list(ctx context.Context, args ...string) ([]string, error) {
	out, err := e.survey(ctx, args...)
	return strings.Fields(string(out)), err
}

// survey runs a command that looks at every container. Podman fails that if one goes meanwhile, so it tries again.
func (e Engine) survey(ctx context.Context, args ...string) ([]byte, error) {
	out, err := e(ctx, args...)
	for tries := 1; err != nil && ctx.Err() == nil && tries < listTries; tries++ {
		out, err = e(ctx, args...)
	}
	return out, err
}

const listTries = 5

// has reports whether there is a container, pod, volume, image or network with a name.
func (e Engine) has(ctx context.Context, kind, name string) (bool, error) {
	return isFound(e.do(ctx, kind, "exists", "--", name))
}

// isFound reads the outcome of an exists command.
func isFound(err error) (bool, error) {
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 1 {
		return false, nil
	}
	return err == nil, err
}

func inspect[T any](ctx context.Context, e Engine, kind string, names ...string) (all []T, err error) {
	if len(names) == 0 {
		return nil, nil
	}
	out, err := e(ctx, append([]string{kind, "inspect", "--"}, names...)...)
	if err != nil {
		return nil, err
	}
	if strings.HasPrefix(string(out), "{") { // a pod, before Podman 5
		out = fmt.Appendf(nil, "[%s]", out)
	}
	if err := json.Unmarshal(out, &all); err != nil || len(all) != len(names) {
		return nil, errors.Join(fmt.Errorf("cannot read what Podman says of %s %q", kind, names), err)
	}
	return all, nil
}

type container struct {
	ID, Name, Pod    string
	Image, ImageName string
	Rootfs           string // unless it has an image
	StaticDir        string // its bundle
	ResolvConfPath   string // which is among the files that Podman keeps until a reboot
	Path             string
	Args             []string
	IsInfra          bool
	Dependencies     []string
	Mounts           []mount
	State            struct {
		Status    string
		Pid       int
		StartedAt time.Time
		Health    struct{ FailingStreak int }
	}
	Config struct {
		Labels        map[string]string
		StopTimeout   int
		Timeout       int
		StopSignal    any // a number before Podman 5
		CreateCommand []string
		Secrets       []struct{ Name string }
		Healthcheck   healthcheck
		// HealthcheckOnFailureAction is that of --health-on-failure.
		HealthcheckOnFailureAction string
		// HealthLogDestination is a directory, or a word for the usual place.
		HealthLogDestination string
	}
	HostConfig struct {
		AutoRemove bool
		ShmSize    int64
		LogConfig  struct{ Type, Path string }
	}
}

type mount struct {
	Type, Name, Source, Destination string
	RW                              bool
	SubPath                         string `json:",omitempty"` // of a volume
}

// ids returns those of a note's containers, but for its pause container.
func ids(n *transit.Note) (all []string) {
	for _, c := range n.Containers {
		if !c.Pause {
			all = append(all, c.ID)
		}
	}
	return all
}

func allIDs(n *transit.Note) (all []string) {
	for _, c := range n.Containers {
		all = append(all, c.ID)
	}
	return all
}

// Describe implements engine.Engine.
func (e Engine) Describe(ctx context.Context, n *transit.Note) (facts transit.Facts, err error) {
	members, err := inspect[container](ctx, e, "container", allIDs(n)...)
	if err != nil {
		return facts, err
	}
	others, err := e.others(ctx, n)
	if err != nil {
		return facts, err
	}
	if n.Volumes, err = e.ownVolumes(ctx, members, others); err != nil {
		return facts, err
	}
	n.Pod = members[0].Pod
	for i, c := range members {
		record, err := wrapper.Find(n.Containers[i].Ref)
		if err != nil {
			return facts, err
		}
		if c.State.Status == "stopping" && record.HasStopper() { // Podman keeps that status for good if its stop is interrupted.
			return facts, fmt.Errorf("container %s is being stopped", c.Name)
		}
		config, err := record.Config()
		if err := cmp.Or(err, c.obstacle(n, others), c.checkMounts(n, config)); err != nil {
			return facts, err
		}
		n.Containers[i] = c.describe(n, config)
		if err := c.noteWritable(n, &n.Containers[i]); err != nil {
			return facts, err
		}
		if !c.IsInfra {
			facts.Labels = append(facts.Labels, c.Config.Labels)
			facts.StopTimeout = max(facts.StopTimeout, time.Duration(c.Config.StopTimeout)*time.Second)
		}
		if c.HostConfig.AutoRemove {
			facts.Fleeting = c.Name
		}
	}
	if n.Pod != "" && !members[0].IsInfra {
		return facts, fmt.Errorf("container %s is in a pod that does not share its network", members[0].Name)
	}
	return facts, e.addNeeds(ctx, &facts, n, members)
}

func (e Engine) addNeeds(ctx context.Context, facts *transit.Facts, n *transit.Note, members []container) error {
	facts.Need("network", n.Network, true)
	for _, c := range members {
		if !c.IsInfra {
			facts.Need("container", c.Name, false)
		}
		if isLocal(c.ImageName) && !c.hasBuiltInImage() {
			facts.Need("image", "sha256:"+c.Image, true)
		}
		for _, secret := range c.Config.Secrets {
			facts.Need("secret", secret.Name, true)
		}
	}
	for _, name := range volumesOf(members) {
		facts.Need("volume", name, !slices.Contains(volumeNames(n), name))
	}
	if n.Pod == "" {
		return nil
	}
	pod, _, err := e.inspectPod(ctx, n.Pod)
	if err == nil && pod.NumContainers != len(members) {
		return fmt.Errorf("pod %s has a container that is not in its network namespace", pod.Name)
	}
	facts.Need("pod", pod.Name, false)
	return err
}

// isLocal reports whether an image's name is of no registry.
func isLocal(image string) bool { return strings.HasPrefix(image, "localhost/") }

// Names implements engine.Engine.
func (e Engine) Names(ctx context.Context, kind string) ([]string, error) {
	switch kind {
	case "container":
		return e.list(ctx, "ps", "--all", "--format", "{{.Names}}")
	case "image":
		return e.list(ctx, "images", "--all", "--quiet", "--no-trunc")
	}
	return e.list(ctx, kind, "ls", "--format", "{{.Name}}")
}

// checkMounts fails for a mount that Podman makes at a start, and not at a restore.
func (c container) checkMounts(n *transit.Note, config *specs.Spec) error {
	for _, m := range config.Mounts {
		if m.Type == "overlay" || isPrivate(n, m.Source) && strings.Contains(m.Source, "/userdata/overlay/") {
			return fmt.Errorf("container %s has an overlay or an image mounted at %s", c.Name, m.Destination)
		}
	}
	return nil
}

// errSecret is for a secret that Podman reads again at each exec, when the target's could be another.
func errSecret(container string) error {
	return fmt.Errorf("container %s has a secret in its environment, which Podman keeps for each machine; mount it as a file", container)
}

// others returns the further containers that only Podman can tell about. It leaves out those that run in namespaces of
// their own, which may be many, and which the copying of files sees for itself.
func (e Engine) others(ctx context.Context, n *transit.Note) (all []container, err error) {
	records, err := wrapper.Records()
	if err != nil {
		return nil, err
	}
	plain := allIDs(n)
	joined := func(n specs.LinuxNamespace) bool { return strings.HasPrefix(n.Path, "/proc/") }
	for _, r := range records {
		if config, err := r.Config(); err == nil && r.Root() != 0 && unix.Kill(r.Root(), 0) == nil && !slices.ContainsFunc(config.Linux.Namespaces, joined) {
			plain = append(plain, r.ID)
		}
	}
	args := []string{"ps", "--all", "--quiet", "--no-trunc"}
	for range listTries { // one may go between the two calls
		var names []string
		if names, err = e.list(ctx, args...); err != nil {
			return nil, err
		}
		names = slices.DeleteFunc(names, func(id string) bool { return slices.Contains(plain, id) })
		if all, err = inspect[container](ctx, e, "container", names...); err == nil {
			break
		}
	}
	return all, err
}

// obstacle returns what ties a container to this machine.
func (c container) obstacle(n *transit.Note, others []container) error {
	if unit := c.Config.Labels["PODMAN_SYSTEMD_UNIT"]; unit != "" {
		return fmt.Errorf("container %s belongs to the systemd unit %s, which would start it again here", c.Name, unit)
	} else if c.Rootfs != "" && !c.IsInfra {
		return fmt.Errorf("container %s has no image, and Podman restores none without", c.Name)
	} else if c.Pod != n.Pod {
		return fmt.Errorf("container %s shares its network with one of another pod", c.Name)
	}
	if slices.ContainsFunc(c.Config.CreateCommand, func(arg string) bool { return slices.Contains(strings.Split(arg, ","), "type=env") }) {
		return errSecret(c.Name) // as its record will say, which a dry run cannot read
	}
	for _, m := range c.Mounts {
		if m.Type == "volume" && m.SubPath != "" {
			return fmt.Errorf("container %s mounts the subpath %s of the volume %s, which cannot be carried; mount the whole volume", c.Name, m.SubPath, m.Name)
		}
	}
	for _, id := range c.Dependencies {
		if !slices.Contains(allIDs(n), id) {
			return fmt.Errorf("container %s depends on container %.12s, which is not in its network namespace", c.Name, id)
		}
	}
	for _, other := range others {
		if slices.Contains(other.Dependencies, c.ID) || c.Pod != "" && other.Pod == c.Pod {
			return fmt.Errorf("container %s would be left without %s, and cannot move with it unless perch-runc runs it in that network namespace", other.Name, c.Name)
		} else if dir := c.sharesLocalBind(other, false); dir != "" {
			return fmt.Errorf("container %s mounts %s too, and would be left with a stale copy", other.Name, dir)
		}
	}
	return nil
}

// describe tells a container's mounts apart. Podman keeps a container's own files in directories that are named by its id.
func (c container) describe(n *transit.Note, config *specs.Spec) transit.Container {
	d := transit.Container{Ref: transit.Ref{Engine: transit.Podman, ID: c.ID}, Pause: c.IsInfra, Layer: c.Rootfs == ""}
	for _, m := range config.Mounts {
		if runc.IsBind(m) && isPrivate(n, m.Source) {
			d.Private = append(d.Private, m.Destination)
		}
	}
	for _, m := range c.Mounts {
		if m.Type == "volume" && slices.ContainsFunc(n.Volumes, func(v transit.Volume) bool { return v.Name == m.Name }) {
			d.Volumes = append(d.Volumes, m.Destination)
		}
	}
	d.Log = c.logFile()
	return d
}

// logFile returns the file that `podman logs` reads, if there is one. A container that Podman restores logs at the usual path,
// whatever its --log-opt said, so the copy of a chosen path overwrites nothing on the target.
func (c container) logFile() string {
	log := c.HostConfig.LogConfig
	if log.Type != "k8s-file" {
		return ""
	}
	if filepath.Dir(log.Path) == c.StaticDir {
		return log.Path
	}
	if info, err := os.Stat(log.Path); err != nil || !info.Mode().IsRegular() { // Then `podman logs` shows nothing here either.
		return ""
	}
	return resolve(log.Path)
}

func isPrivate(n *transit.Note, path string) bool {
	return slices.ContainsFunc(allIDs(n), func(id string) bool { return strings.Contains(filepath.Clean(path), "/"+id+"/userdata/") })
}

// Settle implements engine.Engine. Podman finds a container's cgroups by its process id. Version 4 can be told the true
// one. Later ones keep the stand-in's.
func (e Engine) Settle(ctx context.Context, n *transit.Note) error {
	for _, c := range n.Containers {
		record, err := wrapper.Find(c.Ref)
		if errors.Is(err, fs.ErrNotExist) || err == nil && record.StandIn() == 0 {
			continue
		} else if err != nil {
			return err
		}
		pids, err := e.list(ctx, "ps", "--sync", "--filter", "id="+c.ID, "--format", "{{.Pid}}")
		if err == nil && slices.Contains(pids, fmt.Sprint(record.StandIn())) {
			err = record.Mingle()
		}
		if err == nil {
			err = e.scheduleHealthcheck(ctx, c.ID)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Exists implements engine.Engine.
func (e Engine) Exists(ctx context.Context, n *transit.Note) (bool, error) {
	for _, id := range allIDs(n) {
		if found, err := e.has(ctx, "container", id); found || err != nil {
			return found, err
		}
	}
	return false, nil
}

// Remove implements engine.Engine.
func (e Engine) Remove(ctx context.Context, n *transit.Note) error {
	err := e.removeContainers(ctx, n)
	// Podman's settings can put its own files in any directory, so a seal may be what fails it. Only its message tells.
	if err == nil || strings.Contains(strings.ToLower(err.Error()), unix.EROFS.Error()) {
		err = errors.Join(err, Unseal(n))
	}
	if err != nil {
		return err
	}
	return e.removeVolumes(ctx, n)
}

func (e Engine) removeContainers(ctx context.Context, n *transit.Note) error {
	if err := e.removeLatecomers(ctx, n); err != nil {
		return err
	}
	for _, id := range slices.Backward(ids(n)) {
		if record, err := wrapper.Find(n.Container(id).Ref); err == nil {
			_ = record.AllowDelete() // Without that, Podman reports a failure, and still removes the container.
		}
		if err := e.remove(ctx, id); err != nil {
			return err
		}
	}
	if n.Containers[0].Pause {
		return e.removePod(ctx, n)
	}
	return nil
}

// removeLatecomers removes the containers that were made to join the task in mid-move. They were never let run, and now
// never can, but Podman would keep the task's for their sake. Their volumes stay.
func (e Engine) removeLatecomers(ctx context.Context, n *transit.Note) error {
	others, err := e.others(ctx, n)
	var removeAbove func(id string)
	removeAbove = func(id string) {
		for _, other := range others {
			if other.State.StartedAt.IsZero() && slices.Contains(other.Dependencies, id) {
				removeAbove(other.ID)
				err = errors.Join(err, e.do(ctx, "rm", "--ignore", other.ID))
			}
		}
	}
	for _, id := range allIDs(n) {
		removeAbove(id)
	}
	return err
}

func (e Engine) remove(ctx context.Context, container string) error {
	return e.do(ctx, "rm", "--force", "--ignore", "--time", "0", container)
}

// Stop implements engine.Engine. It does without `podman stop`, which would wait for perch-runc's delete, and so for the move.
func (e Engine) Stop(ctx context.Context, n *transit.Note) error {
	members, err := inspect[container](ctx, e, "container", ids(n)...)
	if err != nil {
		return err
	}
	for _, c := range members {
		if err := e.watchHealth(ctx, c); err != nil {
			return err
		}
		if err := e.do(ctx, "exec", "--detach", "--user", "0", c.ID, wrapper.HoldCommand); err != nil {
			return err
		}
	}
	var jobs errgroup.Group
	for _, c := range members {
		jobs.Go(func() error { return c.checkRuns(ctx) })
	}
	if err := jobs.Wait(); err != nil {
		return err
	}
	for _, c := range members {
		jobs.Go(func() error { return c.stop(context.WithoutCancel(ctx), n.Container(c.ID)) }) // once it has had its signal, it is of no more use
	}
	return jobs.Wait()
}

func (c container) checkRuns(ctx context.Context) error {
	record, err := wrapper.Find(transit.Ref{Engine: transit.Podman, ID: c.ID})
	if err == nil {
		_, err = record.Runtime.Running(ctx, c.ID)
	}
	return err
}

func (c container) stop(ctx context.Context, noted *transit.Container) error {
	record, err := wrapper.Find(transit.Ref{Engine: transit.Podman, ID: c.ID})
	if err != nil {
		return err
	}
	first, err := signal.ParseSignal(fmt.Sprint(c.Config.StopSignal))
	if err != nil {
		return err
	}
	if err := record.BeginStop(first, time.Duration(c.Config.StopTimeout)*time.Second); err != nil {
		return err
	}
	noted.Spared = false
	if err := record.FinishStop(ctx); err != nil {
		return err
	}
	return record.Runtime.Delete(ctx, c.ID)
}

// Start implements engine.Engine.
func (e Engine) Start(ctx context.Context, n *transit.Note) error {
	due := slices.DeleteFunc(ids(n), func(id string) bool { return n.Container(id).Spared })
	if n.Cold {
		stopped, _ := inspect[container](ctx, e, "container", due...) // The start meets any failure again.
		for _, c := range stopped {
			_ = e.forgetFailures(ctx, c) // A failure is no reason to leave the container stopped.
		}
	}
	return e.do(ctx, append([]string{"start"}, due...)...)
}
