package pod

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"
)

// As it mounts a claim for a twin, kubelet gives every file there the pod's fsGroup and wider modes, unless the claim's root
// still has them. A node's agent knows no pod's spec, nor to which drivers' volumes kubelet does that. But the root shows
// both until the pod changes it. So each root is noted before a container that mounts it starts.

const groupsName = "groups"

// A groupedRoot is a directory that had a pod's fsGroup.
type groupedRoot struct {
	Path  string `json:"path"`
	Group uint32 `json:"group"`
}

// isAsKubeletLeavesIt reports whether a root has the mode that goes with an fsGroup.
func isAsKubeletLeavesIt(root unix.Stat_t) bool {
	const shared = unix.S_ISGID | 0o770
	return root.Mode&unix.S_IFMT == unix.S_IFDIR && root.Mode&shared == shared
}

// ownPlugins make a volume for each pod, so a twin's kubelet changes none of the pod's files there.
var ownPlugins = []string{
	"kubernetes.io~empty-dir", "kubernetes.io~configmap", "kubernetes.io~secret", "kubernetes.io~projected", "kubernetes.io~downward-api",
}

// NoteGroups remembers the roots of those claims of a container's to which kubelet has given one of its additional groups.
func (s Sandboxes) NoteGroups(m *Member, config *specs.Spec) (failed error) {
	if config.Process == nil {
		return nil
	}
	for _, mount := range config.Mounts {
		_, rest, isVolume := strings.Cut(mount.Source, "/pods/"+m.UID+"/volumes/")
		plugin, _, _ := strings.Cut(rest, "/")
		if isVolume && !slices.Contains(ownPlugins, plugin) && !slices.Contains(mount.Options, "ro") {
			failed = errors.Join(failed, s.noteGroup(m.Sandbox, mount.Source, config.Process.User.AdditionalGids))
		}
	}
	return failed
}

func (s Sandboxes) noteGroup(sandbox, path string, groups []uint32) error {
	var root unix.Stat_t
	if err := unix.Stat(path, &root); err != nil {
		return &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	if !isAsKubeletLeavesIt(root) || !slices.Contains(groups, root.Gid) {
		return nil
	}
	text, err := json.Marshal(groupedRoot{path, root.Gid})
	if err != nil {
		return err
	}
	if err := os.MkdirAll(s.path(sandbox, groupsName), 0o700); err != nil {
		return err
	}
	name := fmt.Sprintf("%s/%x", groupsName, sha256.Sum256([]byte(path)))
	if err := os.Symlink(string(text), s.path(sandbox, name)); !errors.Is(err, fs.ErrExist) { // A link appears whole.
		return err
	}
	return nil
}

// ChangedRoot returns one that NoteGroups has remembered, and below which a twin's kubelet would change the files. It returns
// nothing if there is none.
func (s Sandboxes) ChangedRoot(sandbox string) (string, error) {
	entries, err := os.ReadDir(s.path(sandbox, groupsName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // Most pods have no such claim.
		return "", err
	}
	for _, e := range entries {
		text, err := os.Readlink(s.path(sandbox, groupsName+"/"+e.Name()))
		if err != nil {
			return "", err
		}
		var noted groupedRoot
		if err := json.Unmarshal([]byte(text), &noted); err != nil {
			return "", err
		}
		var root unix.Stat_t
		if err := unix.Stat(noted.Path, &root); err != nil {
			return "", &fs.PathError{Op: "stat", Path: noted.Path, Err: err}
		}
		if root.Gid != noted.Group || !isAsKubeletLeavesIt(root) {
			return noted.Path, nil
		}
	}
	return "", nil
}
