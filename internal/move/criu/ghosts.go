package criu

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/fdinfo"
	ghostfile "github.com/checkpoint-restore/go-criu/v8/crit/images/ghost-file"
	remap "github.com/checkpoint-restore/go-criu/v8/crit/images/remap-file-path"
	"golang.org/x/sys/unix"
)

// To restore a deleted file, CRIU makes it under a real name among the target's files, links it to its old one, and removes
// both. It calls that a ghost. This file keeps ghosts off every other file, and removes their traces.

// A ghost has the names that a restore makes in one directory of the task's.
type ghost struct {
	Dir, Made, Linked []byte
	// Changed is the directory's own time.
	Changed unix.Timespec
}

// renameGhosts gives those in a dump's images names that nothing else has, in directories that exist.
func renameGhosts(tree Tree, images Images) (all []ghost, _ error) {
	image := func(id uint32) string { return images.path(fmt.Sprintf("ghost-file-%x.img", id)) }
	renumbered, ghostOf := map[uint32]uint32{}, map[uint32]uint32{}
	err := editEntries(images.path("remap-fpath.img"), func(e *remap.RemapFilePathEntry) (err error) {
		if old := e.GetRemapId(); e.GetRemapType() == remap.RemapType_GHOST {
			if renumbered[old] == 0 { // since the number is in the name, and every task's begin at 1
				renumbered[old] = math.MaxInt32 - rand.Uint32N(1<<30)
				err = unix.Renameat2(unix.AT_FDCWD, image(old), unix.AT_FDCWD, image(renumbered[old]), unix.RENAME_NOREPLACE)
			}
			*e.RemapId, ghostOf[e.GetOrigId()] = renumbered[old], renumbered[old]
		} else if e.GetRemapType() == remap.RemapType_LINKED { // whose link CRIU has removed again
			return errors.New("the task uses a deleted file that still has a name, as on NFS")
		}
		return err
	})
	if len(ghostOf) == 0 && (err == nil || gone(err)) {
		return nil, nil
	}
	root, unopened := openRoot(tree.viewer())
	defer func() { _ = root.Close() }()
	if err := cmp.Or(err, unopened); err != nil {
		return nil, err
	}
	err = editEntries(images.path("files.img"), func(e *fdinfo.FileEntry) error {
		id := ghostOf[e.GetReg().GetId()]
		if id == 0 {
			return nil
		}
		var head ghostfile.GhostFileEntry
		dir, changed, err := nearestDirectory(root, e.Reg.GetName())
		if err := cmp.Or(err, readHead(image(id), &head)); err != nil {
			return err
		}
		name := filepath.Base(e.Reg.GetName())
		name = name[:min(len(name), unix.NAME_MAX-len(".cr.7fffffff.ghost"))]
		made := fmt.Sprintf("%s.cr.%x.ghost", name, id)
		if head.GetMode()&unix.S_IFMT == unix.S_IFDIR { // which CRIU makes at its old name, or takes from there
			name = fmt.Sprintf("deleted.cr.%x.ghost", id)
			made = name
		}
		*e.Reg.Name, all = filepath.Join(dir, name), append(all, ghost{[]byte(dir), []byte(made), []byte(name), changed})
		return nil
	})
	return all, err
}

// nearestDirectory returns the lowest above a path that is still one.
func nearestDirectory(root *os.File, path string) (string, unix.Timespec, error) {
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_SYMLINKS}
	for {
		path = filepath.Dir(path)
		fd, err := unix.Openat2(int(root.Fd()), path, &how)
		if err == nil {
			var s unix.Stat_t
			err = errors.Join(unix.Fstat(fd, &s), unix.Close(fd))
			return path, s.Mtim, err
		} else if len(path) == 1 || !gone(err) && !errors.Is(err, unix.ENOTDIR) && !errors.Is(err, unix.ELOOP) {
			return "", unix.Timespec{}, os.NewSyscallError("openat2", err)
		}
	}
}

// onMachine returns where the target has a name in its directory, or nothing if that goes with the copy.
func (g ghost) onMachine(tree Tree, name []byte) string {
	path := filepath.Join(string(g.Dir), string(name))
	return tree.socketPath(socketFile{Path: path, Resolved: path})
}

// withGhosts runs a restore. It removes the names that a failed one has left, and gives the task's directories back their times.
func withGhosts(tree *Tree, all []ghost, notes string, restore func() error) error {
	var copied []ghost
	var names []ghostNames
	for _, g := range all {
		var dir unix.Stat_t
		path := g.onMachine(*tree, g.Made)
		if path != "" {
			names = append(names, ghostNames{Made: []byte(path), Linked: []byte(g.onMachine(*tree, g.Linked))})
		}
		if path == "" || unix.Stat(filepath.Dir(path), &dir) != nil || dir.Mtim == g.Changed {
			copied = append(copied, g)
		}
	}
	forget, err := noteGhosts(notes, names, true)
	defer forget()
	if err != nil {
		return err
	} else if err := restore(); err != nil {
		return errors.Join(err, removeGhosts(names))
	}
	for _, g := range copied {
		root, _ := openRoot(tree.viewer()) // or openIn fails
		if dir, err := openIn(root, string(g.Dir)); err == nil {
			_, _ = unix.UtimesNano(ownLink(dir), []unix.Timespec{{Nsec: unix.UTIME_OMIT}, g.Changed}), dir.Close() // or it is read-only to the task
		}
		_ = root.Close()
	}
	return nil
}

// dropEvents takes from a restored tree's watches what its own restore has caused. They had nothing unread at the source.
func dropEvents(tree Tree) error {
	return eachDescriptor(tree, func(d descriptor) error {
		if d.name != inotifyName {
			return nil
		}
		return d.borrow(func(fd int) error {
			unread, err := unix.IoctlGetInt(fd, unix.TIOCINQ)
			if unread > 0 {
				_, err = unix.Read(fd, make([]byte, unread))
			}
			return err
		})
	})
}
