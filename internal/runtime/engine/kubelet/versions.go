package kubelet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/internal/runtime/transit"
)

// kubelet keeps each version of a volume's files in a directory that is named by the time, and updates the volume by
// pointing the link ..data at a new one. A twin has its own version of the volumes that are not copied, such as a token's.
// This file makes the move look like such an update:
//
//  1. The source sends its versions with the pod's records.
//  2. The target plants them beside the twin's, so that the restore finds the files that the pod holds or watches.
//     kubelet minds only the version that ..data points at, so it leaves them alone.
//  3. Once the pod runs, the target renews ..data and removes what it planted. The pod's watches report both.
//
// A volume whose two versions have the same files needs no update. There the twin's version takes the name of the pod's.

const (
	dataLink = "..data"
	// maxVersionBytes keeps the versions well within what a move's records may take. Any beyond it are not sent.
	maxVersionBytes = 8 << 20
	// annotationTimeout bounds the wait for kubelet to show a pod that it is moving, which takes it one sync.
	annotationTimeout = 2 * time.Second
)

var (
	// timed matches a version's directory in a path, and versionName its whole name.
	timed       = regexp.MustCompile(`/\.\.\d{4}_\d\d_\d\d_[\d_.]+`)
	versionName = regexp.MustCompile(`^\.\.\d{4}_\d\d_\d\d_[\d_.]+$`)
)

// A version has its directory first, and then what is in that.
type version []versionEntry

type versionEntry struct {
	// Path is relative to the volume.
	Path    string      `json:"path"`
	Mode    fs.FileMode `json:"mode"`
	UID     uint32      `json:"uid,omitempty"`
	GID     uint32      `json:"gid,omitempty"`
	Content []byte      `json:"content,omitempty"`
}

func (v version) size() (bytes int) {
	for _, entry := range v {
		bytes += len(entry.Path) + len(entry.Content)
	}
	return bytes
}

// providedVolumes returns the directories of the volumes that kubelet writes by versions, and that are not copied.
func providedVolumes(n *transit.Note) ([]string, error) {
	var all []string
	copied := n.Containers[len(n.Containers)-1].Shared
	for _, plugin := range slices.Concat(nodePlugins, apiPlugins) {
		dir := filepath.Join(n.PodDir, "volumes", plugin)
		entries, err := os.ReadDir(dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // kubelet makes it for the pod's first volume of that kind
			return nil, err
		}
		for _, entry := range entries {
			if copied[entry.Name()] == "" {
				all = append(all, filepath.Join(dir, entry.Name()))
			}
		}
	}
	return all, nil
}

// readVersions returns the present versions of those volumes, by the volumes' names.
func readVersions(n *transit.Note) (map[string]version, error) {
	volumes, err := providedVolumes(n)
	if err != nil {
		return nil, err
	}
	all, room := map[string]version{}, maxVersionBytes
	for _, volume := range volumes {
		v, err := readVersion(volume)
		if err != nil {
			return nil, fmt.Errorf("read the volume %s: %w", filepath.Base(volume), err)
		}
		if len(v) > 0 && v.size() <= room {
			all[filepath.Base(volume)] = v
			room -= v.size()
		}
	}
	return all, nil
}

// readVersion returns nothing for a volume that kubelet has given no file.
func readVersion(volume string) (version, error) {
	for {
		name, err := os.Readlink(filepath.Join(volume, dataLink))
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
		v, err := readTree(volume, name)
		if now, unread := os.Readlink(filepath.Join(volume, dataLink)); now == name || unread != nil { // or kubelet has replaced it meanwhile
			return v, errors.Join(err, unread)
		}
	}
}

func readTree(volume, name string) (v version, _ error) {
	files := os.DirFS(volume)
	err := fs.WalkDir(files, name, func(path string, d fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := d.Info()
		if err != nil {
			return err
		}
		owner := info.Sys().(*syscall.Stat_t)
		entry := versionEntry{Path: path, Mode: info.Mode(), UID: owner.Uid, GID: owner.Gid}
		if info.Mode().IsRegular() {
			entry.Content, err = fs.ReadFile(files, path)
		} else if !info.IsDir() {
			err = fmt.Errorf("%s is neither a file nor a directory", path)
		}
		v = append(v, entry)
		return err
	})
	return v, err
}

// exportVersions is readVersions for a move. The controller has just annotated the pod, so kubelet is about to replace a
// version that lists its annotations, and the pod would then watch one that was not sent.
func exportVersions(ctx context.Context, n *transit.Note) (map[string]version, error) {
	waiting, cancel := context.WithTimeout(ctx, annotationTimeout)
	defer cancel()
	for {
		all, err := readVersions(n)
		if err != nil || !lacksMovingKey(all) || !wait.For(waiting, 20*time.Millisecond) {
			return all, err
		}
	}
}

func lacksMovingKey(all map[string]version) bool {
	const ofEveryPod = "kubernetes.io/config.source" // which kubelet adds
	for _, v := range all {
		for _, entry := range v {
			if bytes.Contains(entry.Content, []byte(ofEveryPod+`="`)) && !bytes.Contains(entry.Content, []byte(pod.MovingKey+`="`)) {
				return true
			}
		}
	}
	return false
}

// plantVersions puts the source's versions in the twin's volumes, and notes what announceVersions must do.
func plantVersions(sandboxes pod.Sandboxes, n *transit.Note, theirs map[string]version) error {
	volumes, err := providedVolumes(n)
	if err != nil {
		return err
	}
	planted := map[string]string{}
	for _, volume := range volumes {
		if planted[volume], err = plant(volume, theirs[filepath.Base(volume)]); err != nil {
			return fmt.Errorf("give the twin the pod's version of the volume %s: %w", filepath.Base(volume), err)
		}
	}
	return sandboxes.NotePlanted(n.Attached, planted)
}

// plant returns the name that the pod's version has in the twin's volume, if one was sent.
func plant(volume string, v version) (string, error) {
	if len(v) == 0 {
		return "", nil
	}
	name := v[0].Path
	if !versionName.MatchString(name) {
		return "", fmt.Errorf("%q is not the name of a version", name)
	}
	if renamed, err := renameIfSame(volume, v); renamed || err != nil {
		return name, err
	}
	root, err := os.OpenRoot(volume)
	if err != nil {
		return "", err
	}
	defer func() { _ = root.Close() }()
	for _, entry := range v {
		if err := entry.create(root); err != nil {
			return "", err
		}
	}
	return name, nil
}

// renameIfSame gives the twin's version the name of the pod's, if they have the same files. The mounts of subPaths follow it.
func renameIfSame(volume string, pods version) (renamed bool, _ error) {
	twins, err := readVersion(volume)
	if err != nil || len(twins) == 0 {
		return false, err
	}
	from, to := twins[0].Path, pods[0].Path
	isSame := func(a, b versionEntry) bool {
		samePath := strings.TrimPrefix(a.Path, from) == strings.TrimPrefix(b.Path, to)
		return samePath && a.Mode == b.Mode && a.UID == b.UID && a.GID == b.GID && bytes.Equal(a.Content, b.Content)
	}
	if !slices.EqualFunc(twins, pods, isSame) {
		return false, nil
	}
	err = os.Rename(filepath.Join(volume, from), filepath.Join(volume, to))
	if errors.Is(err, fs.ErrNotExist) { // kubelet has just replaced it.
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, replaceDataLink(volume, from, to)
}

func (e versionEntry) create(root *os.Root) (err error) {
	if e.Mode.IsDir() {
		err = root.Mkdir(e.Path, 0o700)
	} else {
		err = root.WriteFile(e.Path, e.Content, 0o600)
	}
	if err != nil {
		return err
	}
	if err := root.Chown(e.Path, int(e.UID), int(e.GID)); err != nil {
		return err
	}
	return root.Chmod(e.Path, e.Mode)
}

// announceVersions tells a pod that has arrived of its twin's versions. It does nothing on the source, and can be repeated.
func announceVersions(sandboxes pod.Sandboxes, sandbox string) error {
	planted, err := sandboxes.Planted(sandbox)
	if err != nil {
		return err
	}
	for volume, name := range planted {
		if err := announceVersion(volume, name); err != nil {
			return err
		}
	}
	return sandboxes.ForgetPlanted(sandbox)
}

func announceVersion(volume, planted string) error {
	present, err := os.Readlink(filepath.Join(volume, dataLink))
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // or else the volume has no files, or the pod has been deleted
		return err
	}
	if present == planted { // Nothing has changed for the pod.
		return nil
	}
	if present != "" {
		if err := replaceDataLink(volume, present, present); err != nil {
			return err
		}
	}
	if planted == "" {
		return nil
	}
	return os.RemoveAll(filepath.Join(volume, planted))
}

// replaceDataLink points ..data at a version, unless kubelet has changed it from what was expected.
func replaceDataLink(volume, expected, name string) error {
	link, spare := filepath.Join(volume, dataLink), filepath.Join(volume, "..data_moved")
	if err := os.RemoveAll(spare); err != nil {
		return err
	}
	if err := os.Symlink(name, spare); err != nil {
		return err
	}
	// An exchange shows whether kubelet has just updated the volume, in which case its link must be put back.
	if err := unix.Renameat2(unix.AT_FDCWD, spare, unix.AT_FDCWD, link, unix.RENAME_EXCHANGE); err != nil {
		return &fs.PathError{Op: "exchange", Path: link, Err: err}
	}
	replaced, err := os.Readlink(spare)
	if err != nil {
		return err
	}
	if replaced != expected {
		return os.Rename(spare, link)
	}
	return os.Remove(spare)
}
