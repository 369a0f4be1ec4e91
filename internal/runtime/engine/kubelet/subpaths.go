package kubelet

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/transit"
)

// kubelet resolves a subPath as it starts a container, so a twin's may lead to other files than the running pod's. Each node
// notes what its mount shows, and the target compares the two.

// uncopied begins the note of a subPath whose volume is no emptyDir. No volume's name has that character.
const uncopied = "~"

// ofProjected begins the note of a subPath of a projected volume. That may be a token, which has to be the twin's own, and only
// the controller can tell.
const ofProjected = uncopied + "projected "

func (v *volumes) sortSubPath(c *transit.Container, m specs.Mount, name string) error {
	var file unix.Stat_t
	if err := unix.Stat(m.Source, &file); err != nil {
		return fmt.Errorf("has lost its subPath at %s: %w", m.Destination, err)
	}
	if file.Nlink == 0 {
		return fmt.Errorf("has an outdated version of %s at %s, and its twin would get the present one; restart it", name, m.Destination)
	}
	bound, err := v.subPathMount(m)
	if err != nil {
		return fmt.Errorf("has lost its subPath at %s: %w", m.Destination, err)
	}
	dir, err := v.volumeOf(bound, name)
	if err != nil {
		return fmt.Errorf("has a subPath at %s whose volume is unknown: %w", m.Destination, err)
	}
	var shows string
	plugin := pluginOf(dir)
	switch {
	case plugin == emptyDir && file.Mode&unix.S_IFMT != unix.S_IFDIR:
		return fmt.Errorf("has a single file of an emptyDir at %s, where kubelet would give its twin a directory", m.Destination)
	case plugin == emptyDir:
		shows = v.pathInEmptyDir(bound, name)
	case slices.Contains(apiPlugins, plugin):
		v.pinned = append(v.pinned, dir)
		shows, err = digestOf(m.Source)
	case plugin == projected:
		shows, err = digestOf(m.Source)
		shows = ofProjected + shows
	case slices.Contains(nodePlugins, plugin) || !runc.IsReadOnly(m): // The first are the twin's own, and the second are proved shared.
	case strings.HasPrefix(bound.FSType, "nfs"): // whose mounts all have the root "/", but whose server numbers the files
		shows = fmt.Sprint(uncopied, "inode ", file.Ino)
	case dir != "":
		var path string
		path, _, err = v.pathIn(dir, bound)
		shows = uncopied + filepath.Join(name, path)
	}
	if err != nil {
		return fmt.Errorf("has a subPath at %s that cannot be read: %w", m.Destination, err)
	}
	if shows != "" {
		if c.SubPaths == nil {
			c.SubPaths = map[string]string{}
		}
		c.SubPaths[m.Destination] = shows
	}
	sortVolume(c, m, plugin)
	return nil
}

func pluginOf(volumeDir string) string { return filepath.Base(filepath.Dir(volumeDir)) }

// subPathMount asks the kernel, since a mount follows its directory through a rename.
func (v *volumes) subPathMount(m specs.Mount) (*mountinfo.Info, error) {
	_, point, _ := strings.Cut(m.Source, filepath.Dir(v.podDir)) // what comes before may have links
	mounts, err := v.mounts()
	for _, mount := range slices.Backward(mounts) {
		if strings.HasSuffix(mount.Mountpoint, point) {
			return mount, nil
		}
	}
	return nil, cmp.Or(err, errors.New("it is not mounted"))
}

// volumeOf returns the directory of the volume that a subPath is bound from, or nothing if no volume has that name. kubelet
// names a claim's directory after its PersistentVolume, so two volumes of a pod may have one name.
func (v *volumes) volumeOf(bound *mountinfo.Info, name string) (string, error) {
	named, _ := filepath.Glob(filepath.Join(v.podDir, "volumes", "*", name)) // the pattern is valid
	if len(named) <= 1 {
		return cmp.Or(named...), nil
	}
	for _, dir := range named {
		if _, inside, err := v.pathIn(dir, bound); inside || err != nil {
			return dir, err
		}
	}
	return "", fmt.Errorf("several of the pod's volumes are called %s, and it is in none of them", name)
}

// pathIn returns which part of a volume a mount shows. For a mount that is not inside, it returns the path in its file system.
func (v *volumes) pathIn(volumeDir string, bound *mountinfo.Info) (path string, inside bool, err error) {
	if pluginOf(volumeDir) == csi {
		volumeDir = filepath.Join(volumeDir, "mount")
	}
	volumeDir, err = filepath.EvalSymlinks(volumeDir)
	if err != nil {
		return "", false, err
	}
	mounts, err := v.mounts()
	var holder *mountinfo.Info
	for _, m := range mounts {
		if _, holds := below(volumeDir, m.Mountpoint); holds && (holder == nil || len(m.Mountpoint) >= len(holder.Mountpoint)) {
			holder = m
		}
	}
	if holder == nil || holder.Major != bound.Major || holder.Minor != bound.Minor {
		return bound.Root, false, err
	}
	rest, _ := below(volumeDir, holder.Mountpoint)
	path, inside = below(bound.Root, filepath.Join(holder.Root, rest))
	return path, inside, nil
}

// below returns the rest of a path that is dir or lies in it, and otherwise the whole path.
func below(path, dir string) (rest string, inside bool) {
	rest, err := filepath.Rel(dir, path)
	if err != nil || !filepath.IsLocal(rest) {
		return path, false
	}
	return rest, true
}

func (v *volumes) pathInEmptyDir(bound *mountinfo.Info, name string) string {
	_, path, onDisk := strings.Cut(bound.Root, filepath.Join(filepath.Base(v.podDir), "volumes", emptyDir, name))
	if !onDisk { // the volume is a file system of its own
		path = bound.Root
	}
	return filepath.Join(name, path)
}

// digestOf stands for a part of a ConfigMap or Secret, whose path has the time at which its node wrote it.
func digestOf(top string) (string, error) {
	sum := sha256.New()
	err := filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		fmt.Fprintf(sum, "%q %q\n", strings.TrimPrefix(path, top), content)
		return err
	})
	return fmt.Sprintf("%s%x", uncopied, sum.Sum(nil)), err
}

// splitSubPaths parts those of emptyDirs from the others, which an agent of 0.7 does not note, and would take for a difference.
func splitSubPaths(all map[string]string) (ofEmptyDirs, others map[string]string) {
	ofEmptyDirs, others = maps.Clone(all), maps.Clone(all)
	maps.DeleteFunc(ofEmptyDirs, func(_, shows string) bool { return strings.HasPrefix(shows, uncopied) })
	maps.DeleteFunc(others, func(_, shows string) bool { return !strings.HasPrefix(shows, uncopied) })
	return ofEmptyDirs, others
}

// withoutTwinsOwn leaves out the subPaths of projected volumes, but for those at some destinations.
func withoutTwinsOwn(all map[string]string, kept []string) map[string]string {
	all = maps.Clone(all)
	maps.DeleteFunc(all, func(at, shows string) bool {
		return strings.HasPrefix(shows, ofProjected) && !slices.Contains(kept, filepath.Clean(at))
	})
	return all
}

// checkSubPaths fails unless a container would see the same files in its twin.
func checkSubPaths(container string, has, gets map[string]string) error {
	for at, shows := range has {
		if gets[at] == shows {
			continue
		}
		if strings.HasPrefix(shows, uncopied) { // which may be a Secret's digest, and so is not for messages
			return fmt.Errorf("the source of container %s's subPath at %s has been replaced, and its twin would get the present one; restart it", container, at)
		}
		return fmt.Errorf("container %s has the subPath %s at %s, and its twin would have %s", container, shows, at, gets[at])
	}
	return nil
}
