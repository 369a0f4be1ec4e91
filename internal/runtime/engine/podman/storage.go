package podman

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/move/part/files"
	"perch.example/perch/internal/runtime/transit"
)

// Podman takes up any directory that has a new volume's name, and deletes all that it finds in an old one. So a move makes
// a volume only where there was no directory, and deletes one only from local storage.

// volumePathLife is how long Podman's answer is believed. Asking takes it a quarter of a second, which a drain would pay
// for each task, and the path changes only with a reset of all its records.
const volumePathLife = time.Minute

var knownVolumePath struct {
	sync.Mutex
	path    string
	expires time.Time
}

// volumePath returns the directory in which this machine's Podman makes volumes. It asks again unless that is the one expected.
func (e Engine) volumePath(ctx context.Context, expected string) (string, error) {
	known := &knownVolumePath
	known.Lock()
	defer known.Unlock()
	if known.path == expected && time.Now().Before(known.expires) {
		return known.path, nil
	}
	out, err := e.survey(ctx, "info", "--format", "{{.Store.VolumePath}}")
	if err != nil {
		return "", err
	}
	known.path, known.expires = filepath.Clean(strings.TrimSpace(string(out))), time.Now().Add(volumePathLife)
	return known.path, nil
}

// checkPlaces fails unless the volumes would be new directories on local storage. That proves them to be others than the source's.
func (e Engine) checkPlaces(ctx context.Context, volumes []volume) error {
	for _, v := range volumes {
		path, err := e.volumePath(ctx, filepath.Dir(v.dir()))
		if err != nil {
			return err
		}
		if v.dir() != filepath.Join(path, v.Name) {
			return errOtherPaths(v.Mountpoint)
		}
		remote, err := files.RemoteStorage(v.dir())
		if err != nil {
			return err
		}
		if remote != "" {
			return fmt.Errorf("the target's Podman would keep the volume %s on %s storage, which may be the source's; give it a volume_path on a local disk", v.Name, remote)
		}
		if _, err := os.Lstat(v.dir()); err == nil {
			return fmt.Errorf("the target has a directory %s, of no volume that its Podman knows; move that away unless it is the source's, or choose another host", v.dir())
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func errOtherPaths(path string) error {
	return fmt.Errorf("the source's Podman has %s, and the target's does not; give both the same storage paths", path)
}

// checkUnstored fails if Podman's store has a container of which its records know nothing. The store may be the source's
// too, and an abort's removal would take that container.
func (e Engine) checkUnstored(ctx context.Context, id string) error {
	found, err := isFound(e.do(ctx, "container", "exists", "--external", "--", id))
	if found {
		return fmt.Errorf("the target's Podman already has a container %s", id)
	}
	return err
}

// removeVolumes spares one that has taken the name of the note's, one that another has begun to use, and one that is no
// longer a plain directory.
func (e Engine) removeVolumes(ctx context.Context, n *transit.Note) error {
	if len(n.Volumes) == 0 {
		return nil
	}
	if err := e.remove(ctx, firstUser(n)); err != nil {
		return err
	}
	others, err := e.others(ctx, n)
	if err != nil {
		return err
	}
	for _, noted := range n.Volumes {
		v, err := e.findVolume(ctx, noted.Name)
		if err != nil {
			return err
		}
		if v == nil {
			err = removeRemains(n, noted)
		} else if ours := v.Anonymous || v.Labels[transit.Label] == n.Token || v.CreatedAt == noted.Created; ours && v.userAmong(others) == "" {
			err = e.removeVolume(ctx, n, *v)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findVolume returns nil if Podman has none of that name.
func (e Engine) findVolume(ctx context.Context, name string) (*volume, error) {
	found, err := inspect[volume](ctx, e, "volume", name)
	if err != nil {
		if exists, unknown := e.has(ctx, "volume", name); exists || unknown != nil {
			return nil, err
		}
		return nil, nil
	}
	if found[0].Name != name { // which has gone, and Podman took for the beginning of another's
		return nil, nil
	}
	return &found[0], nil
}

func (e Engine) removeVolume(ctx context.Context, n *transit.Note, v volume) error {
	if own, err := v.isOwn(); err != nil || !own {
		return err
	}
	user, err := files.UsedByOthers(n.Machine, v.Mountpoint)
	if errors.Is(err, fs.ErrNotExist) { // a power cut has undone its making, or cut its removal short
		err = nil
	}
	if err != nil || user != "" {
		return err
	}
	if err := e.do(ctx, "volume", "rm", v.Name); err != nil {
		return err
	}
	return syncRemoval(v.dir())
}

// removeRemains finishes a volume's removal, or undoes its making, if that was cut short while it had a directory and no
// record. That directory would keep the task from ever coming here.
func removeRemains(n *transit.Note, noted transit.Volume) error {
	if noted.Dir == "" { // as in a note of release 0.6
		return nil
	}
	id, err := files.Identify(noted.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return syncRemoval(noted.Dir)
	}
	if err != nil {
		return err
	}
	if plain, err := files.IsPlainDir(noted.Dir); err != nil || !plain {
		return err
	}
	if id == noted.DirID {
		err = removeUnused(n.Machine, noted.Dir)
	} else {
		err = removeEmpty(filepath.Join(noted.Dir, "_data"), noted.Dir)
	}
	if err != nil {
		return err
	}
	return syncRemoval(noted.Dir)
}

func removeUnused(machine, dir string) error {
	if user, err := files.UsedByOthers(machine, dir); err != nil || user != "" {
		return err
	}
	return os.RemoveAll(dir)
}

// removeEmpty spares a directory that holds anything.
func removeEmpty(dirs ...string) error {
	for _, dir := range dirs {
		if err := unix.Rmdir(dir); !slices.Contains([]error{nil, unix.ENOENT, unix.ENOTEMPTY, unix.ENOTDIR}, err) {
			return &fs.PathError{Op: "rmdir", Path: dir, Err: err}
		}
	}
	return nil
}

// syncRemoval keeps a power cut from bringing a directory back once its note has gone.
func syncRemoval(dir string) error {
	if err := vfs.Dir(filepath.Dir(dir)).Sync(); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
