package containerd

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/containerd/containerd/api/services/tasks/v1"
	"github.com/containerd/containerd/v2/client"
	"github.com/containerd/containerd/v2/core/containers"
	"github.com/containerd/containerd/v2/core/remotes/docker"
	registries "github.com/containerd/containerd/v2/core/remotes/docker/config"
	"github.com/containerd/containerd/v2/plugins"
	"github.com/containerd/errdefs"
	"github.com/containerd/log"
	"github.com/containerd/typeurl/v2"
	"github.com/opencontainers/runtime-spec/specs-go"
	"google.golang.org/protobuf/types/known/anypb"

	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/transit"
)

// registriesDir has the machine's mirrors and certificates.
const registriesDir = "/etc/containerd/certs.d"

// A record is all that containerd keeps of a container.
type record struct {
	ID          string                `json:"id"`
	Labels      map[string]string     `json:"labels"`
	Runtime     string                `json:"runtime"`
	Options     *anypb.Any            `json:"options"`
	Config      *anypb.Any            `json:"config"`
	Extensions  map[string]*anypb.Any `json:"extensions"`
	Snapshotter string                `json:"snapshotter"`
	// TerminalRuntime is sent in the place of Runtime for a container with a terminal. So a target of 0.5, which could
	// not start it, fails before it is stopped.
	TerminalRuntime string `json:"terminalRuntime,omitempty"`
	// Image is a name, and Pinned the same with a digest. Parent is the snapshot of its layers, named by their content.
	Image  string `json:"image"`
	Pinned string `json:"pinned"`
	Parent string `json:"parent"`
}

func decode(n *transit.Note, text []byte) (all []record, err error) {
	if err := json.Unmarshal(text, &all); err != nil {
		return nil, err
	}
	if !slices.EqualFunc(all, n.Containers, func(r record, c transit.Container) bool { return r.ID == c.ID && r.Labels != nil }) {
		return nil, errors.New("the source's records are not those of the containers that it named")
	}
	return all, nil
}

// Export implements engine.Engine.
func (Engine) Export(ctx context.Context, n *transit.Note) (any, error) {
	all := make([]record, len(n.Containers))
	return all, connect(n, func(c *client.Client) (err error) {
		for i, noted := range n.Containers {
			if all[i], err = export(ctx, c, noted.Ref, n.Token); err != nil {
				return err
			}
		}
		return nil
	})
}

func export(ctx context.Context, c *client.Client, ref transit.Ref, token string) (r record, err error) {
	id := ref.ID
	task, err := c.TaskService().Get(ctx, &tasks.GetRequest{ContainerID: id})
	if err != nil {
		return r, err
	}
	process := task.GetProcess()
	if err := checkUnattended(process); err != nil {
		return r, err
	}
	labels := map[string]string{transit.Label: token, inputLabel: process.GetStdin(), outputLabel: process.GetStdout()}
	if labels[inputEndedLabel], err = describeInput(ref); err != nil {
		return r, fmt.Errorf("see whether the input of container %s has ended: %w", id, err)
	}
	var paths []string
	for name := range labels {
		paths = append(paths, "labels."+name)
	}
	info, err := c.ContainerService().Update(ctx, containers.Container{ID: id, Labels: labels}, paths...)
	if err != nil {
		return r, err
	}
	if r = recordOf(info); process.GetTerminal() {
		r.Runtime, r.TerminalRuntime = "", r.Runtime
	}
	if info.SnapshotKey == "" {
		return r, nil
	}
	if image, err := c.ImageService().Get(ctx, info.Image); err == nil { // or else the target must have its layers
		name, _, _ := strings.Cut(info.Image, "@")
		r.Pinned = name + "@" + image.Target.Digest.String()
	}
	snapshot, err := c.SnapshotService(info.Snapshotter).Stat(ctx, info.SnapshotKey)
	r.Parent = snapshot.Parent
	return r, err
}

func recordOf(info containers.Container) record {
	r := record{
		ID: info.ID, Labels: info.Labels, Runtime: info.Runtime.Name, Options: typeurl.MarshalProto(info.Runtime.Options),
		Config: typeurl.MarshalProto(info.Spec), Extensions: map[string]*anypb.Any{}, Image: info.Image,
	}
	for name, extension := range info.Extensions {
		r.Extensions[name] = typeurl.MarshalProto(extension)
	}
	if info.SnapshotKey != "" {
		r.Snapshotter = info.Snapshotter
	}
	return r
}

// info is the reverse, and names no snapshot.
func (r record) info() containers.Container {
	info := containers.Container{
		ID: r.ID, Labels: r.Labels, Image: r.Image, Spec: r.Config, Snapshotter: r.Snapshotter,
		Runtime: containers.RuntimeInfo{Name: cmp.Or(r.Runtime, r.TerminalRuntime), Options: r.Options}, Extensions: map[string]typeurl.Any{},
	}
	for name, extension := range r.Extensions {
		info.Extensions[name] = extension
	}
	return info
}

// Prepare implements engine.Engine.
func (Engine) Prepare(ctx context.Context, n *transit.Note, text []byte) error {
	all, err := decode(n, text)
	if err != nil {
		return err
	}
	return connect(n, func(c *client.Client) error {
		for i, r := range all {
			n.Containers[i].Layer = r.Snapshotter != ""
			if _, err := c.ContainerService().Get(ctx, r.ID); err == nil {
				return fmt.Errorf("the target already has a container %s", r.ID)
			} else if !errdefs.IsNotFound(err) {
				return err
			}
			if err := r.fetch(ctx, c); err != nil {
				return fmt.Errorf("the target lacks the image %s, and cannot pull it: %w", r.Image, err)
			}
		}
		return nil
	})
}

// fetch gets the image's layers if this machine lacks them. Its name may stand for a newer one by now.
func (r record) fetch(ctx context.Context, c *client.Client) error {
	missing := func() (err error) {
		if r.Parent != "" {
			_, err = c.SnapshotService(r.Snapshotter).Stat(ctx, r.Parent)
		}
		return err
	}
	if err := missing(); !errdefs.IsNotFound(err) {
		return err
	}
	if image, err := c.GetImage(ctx, r.Image); err == nil && image.Unpack(ctx, r.Snapshotter) == nil && missing() == nil {
		return nil
	}
	if r.Pinned == "" || strings.HasPrefix(r.Pinned, "localhost/") {
		return errors.New("it came from no registry that is known")
	}
	log.L.Logger.SetLevel(log.ErrorLevel) // or the client writes its own lines in the agent's log
	hosts := registries.ConfigureHosts(ctx, registries.HostOptions{HostDir: registries.HostDirFromRoot(registriesDir)})
	image, err := c.Pull(ctx, r.Pinned, client.WithPullUnpack, client.WithPullSnapshotter(r.Snapshotter),
		client.WithResolver(docker.NewResolver(docker.ResolverOptions{Hosts: hosts})))
	if err != nil {
		return err
	}
	if err := r.syncImage(ctx, c); err != nil {
		return err
	}
	named := image.Metadata()
	named.Name = r.Image
	if _, err := c.ImageService().Create(ctx, named); err != nil && !errdefs.IsAlreadyExists(err) {
		return err
	}
	return missing()
}

// syncImage writes out what was pulled. containerd does not, and the source is about to drop its copy of the container.
func (r record) syncImage(ctx context.Context, c *client.Client) error {
	stores, err := c.IntrospectionService().Plugins(ctx, fmt.Sprintf("type==%q", plugins.ContentPlugin), fmt.Sprintf("type==%q,id==%q", plugins.SnapshotPlugin, r.Snapshotter))
	for _, store := range stores.GetPlugins() {
		if root := store.GetExports()["root"]; root != "" {
			err = errors.Join(err, vfs.Dir(root).SyncFileSystem())
		} else { // a proxy need not say where it writes
			syscall.Sync()
		}
	}
	return err
}

// Import implements engine.Engine. It changes nothing of the note, which Prepare has completed.
func (e Engine) Import(ctx context.Context, n *transit.Note, text []byte, _ func() error) error {
	all, err := decode(n, text)
	if err != nil {
		return err
	}
	if err := connect(n, func(c *client.Client) error {
		for _, r := range all {
			if err := r.create(ctx, c, n); err != nil {
				return fmt.Errorf("create container %s: %w", r.ID, err)
			}
		}
		return nil
	}); err != nil {
		return err
	}
	return e.Start(ctx, n)
}

// create makes as few changes as it can, since containerd waits for its disk after each. The container comes before its
// snapshot, which would otherwise need a lease, and it names its network namespace from the start.
func (r record) create(ctx context.Context, c *client.Client, n *transit.Note) (err error) {
	info := r.info()
	info.Labels[transit.Label] = n.Token
	holdPolicy(info.Labels)
	if info.Spec, err = r.configIn(n.Namespace); err != nil {
		return err
	}
	if r.Snapshotter != "" {
		info.SnapshotKey = r.ID + "-" + n.Token
	}
	if _, err := c.ContainerService().Create(ctx, info); err != nil || r.Snapshotter == "" {
		return err
	}
	if _, err := c.SnapshotService(r.Snapshotter).Prepare(ctx, info.SnapshotKey, r.Parent); err != nil {
		// Remove deletes a container only after its snapshot, which a snapshotter that has failed might never allow.
		return errors.Join(err, c.ContainerService().Delete(ctx, r.ID))
	}
	return nil
}

// configIn returns the container's configuration, with the network namespace at a path.
func (r record) configIn(network string) (typeurl.Any, error) {
	config := new(specs.Spec)
	if err := json.Unmarshal(r.Config.GetValue(), config); err != nil {
		return nil, err
	}
	if err := runc.CheckConfig(config); err != nil {
		return nil, err
	}
	runc.JoinNetwork(config, network)
	return typeurl.MarshalAny(config)
}
