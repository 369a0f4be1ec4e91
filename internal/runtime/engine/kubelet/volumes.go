package kubelet

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"github.com/opencontainers/runtime-spec/specs-go"

	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/transit"
)

// kubelet keeps a volume at POD/volumes/PLUGIN/NAME, and binds a subPath of it at POD/volume-subpaths/NAME/CONTAINER/N.

const emptyDir, csi, projected = "kubernetes.io~empty-dir", "kubernetes.io~csi", "kubernetes.io~projected"

var (
	// A twin has its own ConfigMaps and Secrets, but in directories that are named by the time. They are copied so that
	// open files keep their paths. kubelet compares them with the API at each sync, whoever wrote them.
	apiPlugins    = []string{"kubernetes.io~configmap", "kubernetes.io~secret"}
	copiedPlugins = append([]string{emptyDir}, apiPlugins...)
	// These speak of the pod's record, as a token does, and so must be the twin's. See versions.go.
	nodePlugins = []string{projected, "kubernetes.io~downward-api"}
)

// volumes are one pod's.
type volumes struct {
	podDir string
	// pinned has the directories of those that a subPath reaches into. Copying a ConfigMap over the twin's would unlink what that has bound.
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

// carried returns the volumes that are copied, by name. Each goes whole, whatever the running containers see of it.
func (v *volumes) carried() map[string]string {
	all := map[string]string{}
	for _, plugin := range copiedPlugins {
		found, _ := filepath.Glob(filepath.Join(v.podDir, "volumes", plugin, "*")) // the pattern is valid
		for _, path := range found {
			if !slices.Contains(v.pinned, path) {
				all[filepath.Base(path)] = path
			}
		}
	}
	return all
}
