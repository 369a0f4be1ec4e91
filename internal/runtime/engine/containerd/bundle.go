package containerd

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/containerd/containerd/api/services/tasks/v1"
	"github.com/containerd/containerd/v2/client"
	"github.com/containerd/containerd/v2/core/mount"
	"github.com/containerd/errdefs"
	"github.com/containerd/errdefs/pkg/errgrpc"

	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
)

// clearBundles finishes containerd's clearing up after shims that died in the move. The wrapper held that up, so that the
// files stayed mounted. containerd tries only once, and the bundle that it leaves keeps the id taken.
func (shelter) clearBundles(ctx context.Context, c *client.Client, n *transit.Note) error {
	for _, noted := range n.Containers {
		if err := clearBundle(ctx, c, noted.Ref); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// clearBundle returns fs.ErrNotExist if the record, or its bundle, has gone.
func clearBundle(ctx context.Context, c *client.Client, ref transit.Ref) error {
	r, err := wrapper.Find(ref)
	if err != nil || !r.Deleting() {
		return err
	}
	if _, err := c.TaskService().Get(ctx, &tasks.GetRequest{ContainerID: ref.ID}); !errdefs.IsNotFound(errgrpc.ToNative(err)) {
		return err
	} else if _, err := os.Stat(r.PidFile); err != nil { // which the bundle of a task that is being made has yet to get
		return err
	} else if err := r.End(ctx); err != nil {
		return err
	}
	root := filepath.Join(r.Bundle, "rootfs")
	if err := mount.UnmountRecursive(root, 0); err != nil {
		return err
	} else if err := os.Remove(root); err != nil && !errors.Is(err, fs.ErrNotExist) { // so none of the container's files is below
		return err
	}
	return os.RemoveAll(r.Bundle)
}
