package kubelet

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/transit"
)

// kubelet keeps a volume at POD/volumes/PLUGIN/NAME, and binds a subPath of it at POD/volume-subpaths/NAME/CONTAINER/N.

const emptyDir = "kubernetes.io~empty-dir"

var (
	// A twin has its own ConfigMaps and Secrets, but in directories that are named by the time. They are copied so that
	// open files keep their paths. kubelet compares them with the API at each sync, whoever wrote them.
	apiPlugins    = []string{"kubernetes.io~configmap", "kubernetes.io~secret"}
	copiedPlugins = append([]string{emptyDir}, apiPlugins...)
	// These speak of the pod's record, as a token does, and so must be the twin's. See versions.go.
	nodePlugins = []string{"kubernetes.io~projected", "kubernetes.io~downward-api"}
)

// volumes are one pod's.
type volumes struct {
	podDir string
	// pinned names those that a subPath reaches into. Copying a ConfigMap over the twin's would unlink what that has bound.
	pinned []string
	// mounts are the node's.
	mounts func() ([]*mountinfo.Info, error)
}

// sort notes what a move does with each of a container's mounts. It leaves out what the container can only read of the node's own.
func (v *volumes) sort(c *transit.Container, uid string, mounts []specs.Mount) error {
	for _, m := range mounts {
		root, rest, ofPod := strings.Cut(m.Source, "/pods/"+uid+"/")
		if ofPod {
			v.podDir = filepath.Join(root, "pods", uid)
		}
		switch parts := strings.Split(rest, "/"); {
		case len(parts) > 2 && parts[0] == "volumes":
			sortVolume(c, m, parts[1])
		case len(parts) > 2 && parts[0] == "volume-subpaths":
			if err := v.sortSubPath(c, m, parts[1]); err != nil {
				return err
			}
		case ofPod || filepath.Base(filepath.Dir(filepath.Dir(m.Source))) == "sandboxes" || isImageVolume(c.ID, m):
			c.Private = append(c.Private, m.Destination)
		case runc.IsBind(m) && !runc.IsReadOnly(m):
			return fmt.Errorf("can write at %s to the node's %s, which is none of the pod's volumes", m.Destination, m.Source)
		}
	}
	return nil
}

// isImageVolume reports whether containerd made a mount for a VOLUME of the container's image.
func isImageVolume(container string, m specs.Mount) bool {
	return strings.HasSuffix(filepath.Dir(m.Source), "/containers/"+container+"/volumes")
}

func sortVolume(c *transit.Container, m specs.Mount, plugin string) {
	if !slices.Contains(copiedPlugins, plugin) && !slices.Contains(nodePlugins, plugin) && !runc.IsReadOnly(m) {
		c.Claims = append(c.Claims, m.Destination)
		return
	}
	c.Provided = append(c.Provided, m.Destination)
}

func (v *volumes) sortSubPath(c *transit.Container, m specs.Mount, name string) error {
	var plugin string
	if found, _ := filepath.Glob(filepath.Join(v.podDir, "volumes", "*", name)); len(found) > 0 { // or else it is of no known kind
		plugin = filepath.Base(filepath.Dir(found[0]))
	}
	var file unix.Stat_t
	switch err := unix.Stat(m.Source, &file); {
	case err != nil:
		return fmt.Errorf("has lost its subPath at %s: %w", m.Destination, err)
	case file.Nlink == 0:
		return fmt.Errorf("has an outdated version of %s at %s, and its twin would get the present one; restart it", name, m.Destination)
	case plugin != emptyDir:
		v.pinned = append(v.pinned, name)
	case file.Mode&unix.S_IFMT != unix.S_IFDIR:
		return fmt.Errorf("has a single file of an emptyDir at %s, where kubelet would give its twin a directory", m.Destination)
	default:
		if err := v.noteSubPath(c, m, name); err != nil {
			return fmt.Errorf("has lost its subPath at %s: %w", m.Destination, err)
		}
	}
	sortVolume(c, m, plugin)
	return nil
}

// noteSubPath asks the kernel, since a mount follows its directory through a rename.
func (v *volumes) noteSubPath(c *transit.Container, m specs.Mount, name string) error {
	_, point, _ := strings.Cut(m.Source, filepath.Dir(v.podDir)) // what comes before may have links
	mounts, err := v.mounts()
	for _, mount := range slices.Backward(mounts) {
		if !strings.HasSuffix(mount.Mountpoint, point) {
			continue
		}
		_, path, onDisk := strings.Cut(mount.Root, filepath.Join(filepath.Base(v.podDir), "volumes", emptyDir, name))
		if !onDisk { // the volume is a file system of its own
			path = mount.Root
		}
		if c.SubPaths == nil {
			c.SubPaths = map[string]string{}
		}
		c.SubPaths[m.Destination] = filepath.Join(name, path)
		return nil
	}
	return cmp.Or(err, errors.New("it is not mounted"))
}

// checkSubPaths fails unless a container would see the same directories in its twin.
func checkSubPaths(container string, has, gets map[string]string) error {
	for at, path := range has {
		if gets[at] != path {
			return fmt.Errorf("container %s has the subPath %s at %s, and its twin would have %s", container, path, at, gets[at])
		}
	}
	return nil
}

// carried returns the volumes that are copied, by name. Each goes whole, whatever the running containers see of it.
func (v *volumes) carried() map[string]string {
	all := map[string]string{}
	for _, plugin := range copiedPlugins {
		found, _ := filepath.Glob(filepath.Join(v.podDir, "volumes", plugin, "*")) // the pattern is valid
		for _, path := range found {
			if name := filepath.Base(path); !slices.Contains(v.pinned, name) {
				all[name] = path
			}
		}
	}
	return all
}
