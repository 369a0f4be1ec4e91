package criu

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// restoredPrefix keeps Podman's clean-up of the container that left from ending the one that comes back.
const restoredPrefix = "perch-"

// A layout describes the files that Podman keeps for one container, and so only on its machine. Its image's layers are
// named by their content, and have the same paths wherever it has been pulled.
type layout struct {
	// Layers and Options are those of the root, if that is an overlay.
	Layers  []string `json:"layers,omitempty"`
	Options []string `json:"options,omitempty"`
	// Own are the container's private mounts, such as /etc/hosts and /dev/shm: their places in its configuration, and their sources.
	Own map[int]string `json:"own,omitempty"`

	upper string // what the container has written to its root
}

func isPodmans(config map[string]any) bool {
	annotations, _ := config["annotations"].(map[string]any)
	return annotations["io.container.manager"] == "libpod"
}

// findLayout takes a mount to be a container's own if its source has the container's id, or is where adopt put it.
func findLayout(b bundle, root string, dir scratch) (*layout, error) {
	l := &layout{Own: map[int]string{}}
	mounts, _ := b.Config["mounts"].([]any)
	for i, entry := range mounts {
		mount, _ := entry.(map[string]any)
		if source, _ := mount["source"].(string); strings.Contains(source, b.ID) || strings.HasPrefix(source, dir.path("own")) {
			l.Own[i] = source
		}
	}
	all, err := procfs.GetMounts()
	if err != nil {
		return nil, err
	}
	at := slices.IndexFunc(all, func(m *procfs.MountInfo) bool { return m.MountPoint == root && m.FSType == "overlay" })
	if at < 0 {
		return l, nil
	}
	options := all[at].SuperOptions
	l.upper = options["upperdir"]
	for _, name := range []string{"metacopy", "redirect_dir"} { // they say how to read the upper layer
		if value := options[name]; value != "" {
			l.Options = append(l.Options, name+"="+value)
		}
	}
	// Podman names layers by links of its own, from its overlay directory if the list would be too long.
	inStore := func(path string) string {
		if filepath.IsAbs(path) {
			return path
		}
		return filepath.Join(root, "../..", path)
	}
	l.upper = inStore(l.upper)
	for link := range strings.SplitSeq(options["lowerdir"], ":") {
		layer, err := filepath.EvalSymlinks(inStore(link))
		if err != nil {
			return nil, fmt.Errorf("find a layer of the container's image: %w", err)
		}
		l.Layers = append(l.Layers, layer)
	}
	return l, nil
}

// adopt edits the configuration of a container that arrives, for the files that unpack makes.
func (l *layout) adopt(b *bundle, dir scratch) error {
	for _, layer := range l.Layers {
		if _, err := os.Stat(layer); err != nil {
			return fmt.Errorf("this machine has not pulled the container's image: %w", err)
		}
	}
	b.ID = restoredPrefix + strings.TrimPrefix(b.ID, restoredPrefix)
	if linux, ok := b.Config["linux"].(map[string]any); ok {
		delete(linux, "cgroupsPath") // Podman removes that group
	}
	if root, ok := b.Config["root"].(map[string]any); ok && len(l.Layers) > 0 {
		root["path"] = dir.path("root")
		if err := os.Mkdir(dir.path("root"), 0o700); err != nil {
			return err
		}
	}
	mounts, _ := b.Config["mounts"].([]any)
	for i, entry := range mounts {
		if mount, ok := entry.(map[string]any); ok && l.Own[i] != "" {
			mount["source"] = filepath.Join(ownDir(dir, i), filepath.Base(l.Own[i]))
		}
	}
	return nil
}

func ownDir(dir scratch, i int) string { return dir.path("own-" + strconv.Itoa(i)) }

func ownArchive(images scratch, i int) string { return images.path(fmt.Sprintf("own-%d.tar", i)) }

const upperArchive = "upper.tar"

// runTar keeps the marks by which an overlay hides files, but not those that refer to one machine's inodes.
func runTar(archive, dir string, args ...string) error {
	flags := []string{"--file", archive, "--directory", dir, "--numeric-owner", "--sparse", "--xattrs", "--xattrs-include=*",
		"--xattrs-exclude=trusted.overlay.origin", "--xattrs-exclude=trusted.overlay.uuid"}
	if out, err := exec.Command("tar", append(flags, args...)...).CombinedOutput(); err != nil {
		return fmt.Errorf("copy the container's files: %w: %.300s", err, bytes.TrimSpace(out))
	}
	return nil
}

// pack adds a paused container's files to its images.
func (l *layout) pack(images scratch) error {
	var jobs errgroup.Group
	for i, source := range l.Own {
		jobs.Go(func() error {
			return runTar(ownArchive(images, i), filepath.Dir(source), "--create", "--", filepath.Base(source))
		})
	}
	if l.upper != "" {
		jobs.Go(func() error { return runTar(images.path(upperArchive), l.upper, "--create", ".") })
	}
	return jobs.Wait()
}

// unpack makes the files again. What the container writes to its root goes to disk, and the rest stays in dir.
func (l *layout) unpack(images, dir, disk scratch) error {
	var jobs errgroup.Group
	extract := func(archive, to string) error {
		if err := os.MkdirAll(to, 0o700); err != nil {
			return err
		}
		return runTar(archive, to, "--extract")
	}
	for i := range l.Own {
		jobs.Go(func() error { return extract(ownArchive(images, i), ownDir(dir, i)) })
	}
	if len(l.Layers) > 0 {
		jobs.Go(func() error {
			if err := errors.Join(disk.clear(), os.Mkdir(disk.path("work"), 0o700)); err != nil {
				return err
			}
			if err := extract(images.path(upperArchive), disk.path("upper")); err != nil {
				return err
			}
			return l.mount(dir, disk)
		})
	}
	return jobs.Wait()
}

func (l *layout) mount(dir, disk scratch) error {
	// A list of the layers' own paths may not fit the page that mount reads.
	links := make([]string, len(l.Layers))
	for i, layer := range l.Layers {
		links[i] = dir.path(strconv.Itoa(i))
		if err := os.Symlink(layer, links[i]); err != nil {
			return err
		}
	}
	options := append([]string{"lowerdir=" + strings.Join(links, ":"), "upperdir=" + disk.path("upper"), "workdir=" + disk.path("work")}, l.Options...)
	if err := unix.Mount("overlay", dir.path("root"), "overlay", 0, strings.Join(options, ",")); err != nil {
		return fmt.Errorf("mount the container's root: %w", err)
	}
	return nil
}
