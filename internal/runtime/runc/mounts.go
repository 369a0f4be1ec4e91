package runc

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	securejoin "github.com/cyphar/filepath-securejoin"
	"github.com/opencontainers/runtime-spec/specs-go"

	"perch.example/perch/internal/linux/cgroup"
)

// CheckMounts fails if the links in a container's root would mislead a restore, as in CVE-2026-119101. It must pass
// just before the restore, when nothing can change them.
//
// runc tells CRIU of each mount as "mnt[PLACE]:SOURCE", where PLACE follows those links. So a link to a name with "]:" in
// it could choose the source. And runc makes missing mount points while even the read-only mounts are writable.
func CheckMounts(config *specs.Spec) error {
	_, err := placeMounts(config)
	return err
}

func placeMounts(config *specs.Spec) (places []string, err error) {
	root := filepath.Clean(config.Root.Path)
	mounts := slices.Clone(config.Mounts)
	for _, d := range config.Linux.Devices {
		mounts = append(mounts, specs.Mount{Destination: d.Path})
	}
	for _, name := range []string{"null", "zero", "full", "random", "urandom", "tty"} { // which runc adds
		mounts = append(mounts, specs.Mount{Destination: "/dev/" + name})
	}
	own, err := cgroup.Of(os.Getpid())
	if err != nil {
		return nil, err
	}
	for _, m := range config.Mounts {
		for _, c := range own.Mounted() {
			if m.Type == "cgroup" {
				mounts = append(mounts, specs.Mount{Destination: filepath.Join(m.Destination, filepath.Base(c.Mount))})
			}
		}
	}
	for i, m := range mounts {
		place, err := securejoin.SecureJoin(root, m.Destination)
		if err != nil {
			return nil, err
		} else if place == root || strings.Contains(place[len(root):], "]:") {
			return nil, fmt.Errorf("a link in the container leads its mount at %s to %q, which cannot be restored safely", m.Destination, place[len(root):])
		}
		for j, over := range slices.Backward(places) {
			rest, below := strings.CutPrefix(place, over+"/")
			if !below || i >= len(config.Mounts) {
				continue
			} else if parent := mounts[j]; IsBind(parent) && IsReadOnly(parent) && !exists(parent.Source, rest) {
				return nil, fmt.Errorf("a restore would make the container's mount point %s in %s, which is read-only", m.Destination, parent.Source)
			}
			break
		}
		places = append(places, place)
	}
	return places, nil
}

// A Layout is all that runc learns from the files as it prepares a restore.
type Layout struct {
	root            fs.FileInfo
	places, sources []string
}

// LayOut is CheckMounts, and also returns that.
func LayOut(config *specs.Spec) (l Layout, err error) {
	if l.places, err = placeMounts(config); err != nil {
		return l, err
	}
	for _, m := range config.Mounts {
		if IsBind(m) {
			if m.Source, err = filepath.EvalSymlinks(m.Source); err != nil {
				return l, err
			}
		}
		l.sources = append(l.sources, m.Source)
	}
	l.root, err = os.Stat(config.Root.Path)
	return l, err
}

// Equal reports whether a restore that was prepared by one would suit the other.
func (l Layout) Equal(other Layout) bool {
	return os.SameFile(l.root, other.root) && slices.Equal(l.places, other.places) && slices.Equal(l.sources, other.sources)
}

// Resolve returns the configuration without links in its mounts' sources, since CRIU would mount a link itself.
func (l Layout) Resolve(config *specs.Spec) *specs.Spec {
	resolved := *config
	resolved.Mounts = slices.Clone(config.Mounts)
	for i, source := range l.sources {
		resolved.Mounts[i].Source = source
	}
	return &resolved
}

func exists(dir, name string) bool {
	_, err := os.Lstat(filepath.Join(dir, name))
	return err == nil
}

// IsReadOnly reports whether a container cannot write to a mount. The last option counts.
func IsReadOnly(m specs.Mount) (readOnly bool) {
	for _, option := range m.Options {
		switch option {
		case "ro", "rro":
			readOnly = true
		case "rw", "rrw":
			readOnly = false
		}
	}
	return readOnly
}
