package containerd

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/containerd/containerd/v2/client"
	"github.com/containerd/containerd/v2/core/containers"
	"github.com/containerd/containerd/v2/core/leases"
	"github.com/containerd/errdefs"

	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
)

// A client may delete a container as soon as it exits, and nothing in containerd tells which will.
// So before a cold move's stop, each record is copied to a file, and its snapshot passes to a lease. Such a client
// then deletes only a record that names no snapshot, which an abort makes again.
// The owner cannot start such a record. So an agent that exits in mid-move gives the snapshots
// back. The wrapper holds up any client that comes later, and the abort leases them again before it lets that go on.

// A shelter has those copies, by id. It is nil if the containers are as their owner made them.
type shelter map[string]sheltered

type sheltered struct {
	record
	Namespace string `json:"namespace"`
	Snapshot  string `json:"snapshot,omitempty"`
}

const shelterSuffix = ".records"

func shelterPath(n *transit.Note) string {
	return filepath.Join(transit.Machine.Disk, n.Token+shelterSuffix)
}

func loadShelter(n *transit.Note) (s shelter, err error) {
	text, err := os.ReadFile(shelterPath(n))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	err = cmp.Or(err, json.Unmarshal(text, &s))
	return s, err
}

func (s shelter) save(n *transit.Note) error {
	file, err := os.OpenFile(shelterPath(n)+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	} else if err := errors.Join(json.NewEncoder(file).Encode(s), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	if err := os.Rename(file.Name(), shelterPath(n)); err != nil {
		return err
	}
	return vfs.Dir(transit.Machine.Disk).Sync()
}

// takeShelter copies the records, leases their snapshots, and keeps containerd from restarting what the move stops.
func takeShelter(ctx context.Context, c *client.Client, n *transit.Note) error {
	s := shelter{}
	for _, noted := range n.Containers {
		info, err := c.ContainerService().Get(ctx, noted.ID)
		if err != nil {
			return err
		}
		holdPolicy(info.Labels)
		s[noted.ID] = sheltered{recordOf(info), noted.Namespace, info.SnapshotKey}
	}
	if err := s.save(n); err != nil {
		return err
	}
	for _, one := range s {
		if _, err := c.ContainerService().Update(ctx, one.info(), "labels."+restartLabel, "labels."+heldRestartLabel); err != nil {
			return err
		}
	}
	return s.lease(ctx, c, n)
}

// ReturnUnclaimed gives stopped containers their snapshots back, unless a client begins to clear up after one.
// The wrapper's hold on that client would last only as long as the shim.
func ReturnUnclaimed(ctx context.Context, n *transit.Note) error {
	ctx, cancel := context.WithTimeout(ctx, clientPatience)
	defer cancel()
	return ifSheltered(ctx, n, shelter.returnUnclaimed)
}

func (s shelter) returnUnclaimed(ctx context.Context, c *client.Client, n *transit.Note) error {
	claimed := func(noted transit.Container) bool {
		r, err := wrapper.Find(noted.Ref)
		return err != nil || r.Deleting()
	}
	if !wait.For(ctx, clientGrace) || slices.ContainsFunc(n.Containers, claimed) {
		return nil
	}
	for id, one := range s {
		if err := setSnapshot(ctx, c, id, one.Snapshot); err != nil {
			return err
		}
	}
	return ignoreMissing(c.LeasesService().Delete(ctx, leases.Lease{ID: n.Token}))
}

// GuardSnapshots puts those of a cold move out of the reach of the clients that its end lets go on. Unless the
// containers are to restart, it does so only if there is one.
func GuardSnapshots(ctx context.Context, n *transit.Note) error {
	deleting := func(c transit.Container) bool {
		r, err := wrapper.Find(c.Ref)
		return err == nil && r.Deleting()
	}
	if n.Stage != transit.Restarting && !slices.ContainsFunc(n.Containers, deleting) {
		return nil
	}
	return ifSheltered(ctx, n, shelter.lease)
}

// lease takes the snapshots from their records.
func (s shelter) lease(ctx context.Context, c *client.Client, n *transit.Note) error {
	if _, err := c.LeasesService().Create(ctx, leases.WithID(n.Token)); err != nil && !errdefs.IsAlreadyExists(err) {
		return err
	}
	return each(ctx, n, func(left client.Container, _ map[string]string) error {
		one := s[left.ID()]
		if one.Snapshot == "" {
			return nil
		}
		snapshot := leases.Resource{Type: "snapshots/" + one.Snapshotter, ID: one.Snapshot}
		if err := c.LeasesService().AddResource(ctx, leases.Lease{ID: n.Token}, snapshot); err != nil {
			return err
		}
		return ignoreMissing(setSnapshot(ctx, c, one.ID, ""))
	})
}

func setSnapshot(ctx context.Context, c *client.Client, id, key string) error {
	_, err := c.ContainerService().Update(ctx, containers.Container{ID: id, SnapshotKey: key}, "snapshotkey")
	return err
}

// AwaitClients lets those that have begun to clear up after a stopped container finish. They name its task and its
// network by its id, and so would take those of its restart too. Deleting its record comes last, if at all.
// It fails with [ErrClientBehind] if one has not heard of the stop in time. After any other error it has waited as well as it can.
func AwaitClients(ctx context.Context, n *transit.Note, laggards *Laggards) error {
	heard, cancelHeard := context.WithTimeout(ctx, clientPatience)
	defer cancelHeard()
	wait.For(heard, clientGrace) // in which containerd tells of the exit
	unseen := laggards.await(heard)
	if errors.Is(unseen, ErrClientBehind) {
		return unseen
	}
	ctx, cancel := context.WithTimeout(ctx, clientPatience)
	defer cancel()
	busy := func(c client.Container, _ map[string]string) error {
		noted := n.Container(c.ID())
		if r, err := wrapper.Find(noted.Ref); noted.Spared || err == nil && !r.Deleting() {
			return nil
		}
		return errors.New("a client has deleted its task")
	}
	for pause := clientGrace; wait.For(ctx, pause) && each(ctx, n, busy) != nil; { // it may have only just ended
		pause = clientPoll
	}
	return unseen
}

// revive makes the deleted records of containers that the move has stopped, as yet without their snapshots.
func (s shelter) revive(ctx context.Context, c *client.Client, n *transit.Note) error {
	for _, noted := range n.Containers {
		if one, found := s[noted.ID]; found && !noted.Spared {
			if _, err := c.ContainerService().Create(ctx, one.info()); err != nil && !errdefs.IsAlreadyExists(err) {
				return err
			}
		}
	}
	return nil
}

// root gives a new task the snapshot that its container's record does not name. Once it has a task, no client can delete it.
func (one sheltered) root(ctx context.Context, c *client.Client, task *client.TaskInfo) (err error) {
	if one.Snapshot != "" {
		task.RootFS, err = c.SnapshotService(one.Snapshotter).Mounts(ctx, one.Snapshot)
	}
	return err
}

// leave gives the snapshots and restart policies back to the records that are left. containerd removes the others.
func (s shelter) leave(ctx context.Context, c *client.Client, n *transit.Note) error {
	if err := each(ctx, n, func(left client.Container, labels map[string]string) error {
		if key := s[left.ID()].Snapshot; key != "" {
			if err := setSnapshot(ctx, c, left.ID(), key); err != nil {
				return ignoreMissing(err)
			}
		}
		return ignoreMissing(releasePolicy(ctx, left, labels))
	}); err != nil {
		return err
	} else if err := c.LeasesService().Delete(ctx, leases.Lease{ID: n.Token}, leases.SynchronousDelete); ignoreMissing(err) != nil {
		return err
	} else if err := s.clearBundles(ctx, c, n); err != nil {
		return err
	}
	return os.Remove(shelterPath(n)) // which is synced with the note's next change
}

// ReturnUnnoted hands back the containers of cold moves whose notes have been deleted.
func ReturnUnnoted(ctx context.Context) (failed error) {
	paths, _ := filepath.Glob(shelterPath(&transit.Note{Token: "*"})) // the pattern is well formed
	for _, path := range paths {
		failed = errors.Join(failed, returnUnnoted(ctx, strings.TrimSuffix(filepath.Base(path), shelterSuffix)))
	}
	return failed
}

func returnUnnoted(ctx context.Context, token string) error {
	if n, err := transit.Machine.Get(token); n != nil || err != nil {
		return err
	}
	n := &transit.Note{Token: token}
	s, err := loadShelter(n)
	if len(s) == 0 || err != nil {
		return err
	}
	for id, one := range s {
		n.Containers = append(n.Containers, transit.Container{Ref: transit.Ref{Engine: transit.Containerd, Namespace: one.Namespace, ID: id}})
	}
	return connect(n, func(c *client.Client) error { return s.leave(ctx, c, n) })
}

// ifSheltered takes some steps with a note's shelter, if it has one.
func ifSheltered(ctx context.Context, n *transit.Note, steps ...func(shelter, context.Context, *client.Client, *transit.Note) error) error {
	s, err := loadShelter(n)
	for i := 0; s != nil && err == nil && i < len(steps); i++ {
		err = connect(n, func(c *client.Client) error { return steps[i](s, ctx, c, n) })
	}
	return err
}
