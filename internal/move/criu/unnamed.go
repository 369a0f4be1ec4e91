package criu

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/precopy"
)

// A file that was made with O_TMPFILE may yet be given its first name. CRIU restores it as one that was deleted, which may
// not. So the target copies that into a new one. The inventory has its locks and attributes.

// An unnamedFile has the descriptors of each time that it was opened.
type unnamedFile []holders

func eachUnnamed(tree Tree, visit func(descriptor) error) error {
	return eachDescriptor(tree, func(d descriptor) error {
		if !strings.HasSuffix(d.name, deletedMark) || !strings.HasPrefix(filepath.Base(d.name), "#") || !precopy.MayHaveLinkable(d.pid) {
			return nil
		}
		return visit(d)
	})
}

func checkUnnamedUnmapped(tree Tree) error {
	return eachUnnamed(tree, func(d descriptor) error {
		return tree.eachProcess(func(pid int, _ status) error {
			maps, err := readProc(procPath(pid, "maps"))
			if strings.Contains(string(maps), "/"+filepath.Base(d.name)+"\n") {
				return errors.New("a mapped file that was made with O_TMPFILE could not be linked after a move")
			} else if gone(err) {
				return nil
			}
			return err
		})
	})
}

func readUnnamed(tree Tree) (all []unnamedFile, _ error) {
	found := map[inodeKey]*openings{}
	err := eachUnnamed(tree, func(d descriptor) error {
		file, err := d.inodeKey()
		found[file] = cmp.Or(found[file], new(openings))
		return cmp.Or(err, found[file].add(d))
	})
	for _, o := range found {
		all = append(all, o.all)
	}
	return all, err
}

func remakeUnnamed(tree Tree, ids map[int]int, all []unnamedFile) (err error) {
	for i := 0; i < len(all) && err == nil; i++ {
		err = all[i].remake(tree, ids)
	}
	return err
}

func (u unnamedFile) remake(tree Tree, ids map[int]int) error {
	if len(u) == 0 || slices.ContainsFunc(u, func(h holders) bool { return len(h) == 0 }) {
		return errors.New("it has no descriptor")
	}
	made, err := copyUnnamed(tree, u[0][0].in(ids).link())
	defer func() { _ = made.Close() }()
	for i := 0; i < len(u) && err == nil; i++ {
		err = u[i][0].in(ids).borrow(func(old int) error {
			flags, err := unix.FcntlInt(uintptr(old), unix.F_GETFL, 0)
			if err != nil {
				return os.NewSyscallError("fcntl", err)
			}
			fd, err := u[i].openAgain(ids, made, flags&^(unix.O_TMPFILE|unix.O_NOFOLLOW)|unix.O_CLOEXEC)
			if err != nil {
				return err
			}
			place, err := unix.Seek(old, 0, io.SeekCurrent)
			_, unplaced := unix.Seek(fd, place, io.SeekStart)
			return cmp.Or(err, unplaced, u[i].give(ids, fd), unix.Close(fd))
		})
	}
	return err
}

// openAgain has the eldest of them open a file, if it can. AT_EMPTY_PATH links a file only for a thread with its opener's very
// record of credentials, which CRIU lets no threads share, or with a capability in its opener's user namespace. A user has
// all capabilities in a namespace that it owns, so for several threads the file is opened in such a one.
func (all holders) openAgain(ids map[int]int, file *os.File, flags int) (int, error) {
	ours, pid := -1, all[len(all)-1].in(ids).pid
	threads, err := threadsOf(pid)
	if err != nil {
		return ours, err
	}
	err = trace.Visit(pid, func(g trace.Guest) error {
		return lend(g, int(file.Fd()), func(lent uint64) error {
			var path [32]byte
			copy(path[:], fmt.Sprint("/proc/self/fd/", lent))
			theirs, err := uint64(0), errors.ErrUnsupported
			open := func(g trace.Guest) { theirs, err = g.CallWith(&path, unix.SYS_OPENAT, 0, trace.Data, uint64(flags)) }
			if len(threads) > 1 || all[0].in(ids).pid != pid {
				if err := g.InUserNamespace(open); err != nil {
					return err
				}
			}
			if err != nil {
				open(g)
			}
			if err != nil { // it has no /proc, or the file's mode forbids that
				ours, err = unix.Open(ownLink(file), flags, 0)
				return os.NewSyscallError("open", err)
			}
			untaken := borrow(pid, int(theirs), func(fd int) (err error) {
				ours, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
				return err
			})
			_, err = g.Call(unix.SYS_CLOSE, theirs)
			return cmp.Or(untaken, err)
		})
	})
	return ours, err
}

// copyUnnamed makes the copy in the same directory, and through the tree's own mount.
func copyUnnamed(tree Tree, link string) (*os.File, error) {
	name, unread := os.Readlink(link)
	old, unopened := os.Open(link)
	root, _ := openRoot(tree.viewer()) // or openIn fails
	dir, err := openIn(root, filepath.Dir(name))
	defer func() { _, _, _ = old.Close(), root.Close(), dir.Close() }()
	var s unix.Stat_t
	if err := cmp.Or(unread, unopened, err, unix.Stat(link, &s)); err != nil {
		return nil, err
	}
	made, err := os.OpenFile(ownLink(dir), unix.O_TMPFILE|os.O_RDWR, 0o600)
	for end := int64(0); err == nil; {
		start, unfound := old.Seek(end, unix.SEEK_DATA)
		if errors.Is(unfound, unix.ENXIO) {
			break
		} else if end, err = old.Seek(start, unix.SEEK_HOLE); cmp.Or(unfound, err) != nil {
			return made, cmp.Or(unfound, err)
		}
		_, err = io.Copy(io.NewOffsetWriter(made, start), io.NewSectionReader(old, start, end-start))
	}
	return made, cmp.Or(err, made.Truncate(s.Size), made.Chown(int(s.Uid), int(s.Gid)))
}
