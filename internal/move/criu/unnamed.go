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
	"sync"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/inodes"
	"perch.example/perch/internal/linux/trace"
)

// A file that was made with O_TMPFILE may yet be given its first name. CRIU restores it as one that was deleted, which may
// not. So the target copies that into a new one. The inventory has its locks and attributes.

// An unnamedFile has the descriptors of each time that it was opened.
type unnamedFile []holders

// eachUnnamed visits the descriptors of files that may yet be linked. One that has been linked keeps its first name in
// /proc, as one made with O_EXCL does, so the inode is asked.
func eachUnnamed(tree Tree, visit func(descriptor) error) error {
	return eachDescriptor(tree, func(d descriptor) error {
		if !strings.HasSuffix(d.name, deletedMark) || !strings.HasPrefix(filepath.Base(d.name), "#") {
			return nil
		}
		linkable, err := inodes.IsLinkable(d.link())
		if err != nil || !linkable {
			return err
		}
		return visit(d)
	})
}

func checkUnnamedUnmapped(tree Tree) error {
	deleted := sync.OnceValues(func() (mappings []string, _ error) {
		err := eachDeletedLink(tree, func(_ int, link, _ string) error {
			if strings.Contains(link, "/map_files/") {
				mappings = append(mappings, link)
			}
			return nil
		})
		return mappings, err
	})
	return eachUnnamed(tree, func(d descriptor) error {
		mappings, err := deleted()
		if slices.ContainsFunc(mappings, func(link string) bool { return sameFile(link, d.link()) }) {
			return errors.New("a mapped file that was made with O_TMPFILE could not be linked after a move")
		}
		return err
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
	if sole, err := u.isAllOfItsFile(tree, ids); err != nil || !sole {
		return err
	}
	made, err := copyUnnamed(tree, u[0][0].in(ids).link())
	if err != nil {
		return err
	}
	defer func() { _ = made.Close() }()
	for _, opening := range u {
		if err := opening[0].in(ids).borrow(func(old int) error { return opening.replace(ids, old, made) }); err != nil {
			return err
		}
	}
	return nil
}

// replace gives them another file in place of their open file old, with the same flags and at the same place.
func (all holders) replace(ids map[int]int, old int, file *os.File) error {
	flags, err := unix.FcntlInt(uintptr(old), unix.F_GETFL, 0)
	if err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	fd, err := all.openAgain(ids, file, flags&^(unix.O_TMPFILE|unix.O_NOFOLLOW)|unix.O_CLOEXEC)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(fd) }()
	if flags&unix.O_PATH == 0 {
		place, err := unix.Seek(old, 0, io.SeekCurrent)
		if err == nil {
			_, err = unix.Seek(fd, place, io.SeekStart)
		}
		if err != nil {
			return os.NewSyscallError("lseek", err)
		}
	}
	return all.give(ids, fd)
}

// isAllOfItsFile reports whether nothing but these descriptors leads to their restored file. Otherwise a copy would part
// them from the rest. A source of 0.6 also lists files that cannot be linked, which need no copy.
func (u unnamedFile) isAllOfItsFile(tree Tree, ids map[int]int) (bool, error) {
	file := u[0][0].in(ids).link()
	var s unix.Stat_t
	if err := unix.Stat(file, &s); err != nil {
		return false, os.NewSyscallError("stat", err)
	}
	if s.Nlink > 0 {
		return false, nil
	}
	uses := 0
	err := eachDeletedLink(tree, func(_ int, link, _ string) error {
		if sameFile(link, file) {
			uses++
		}
		return nil
	})
	return uses == len(slices.Concat(u...)), err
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
	if err != nil {
		return nil, err
	}
	if err := fillFrom(old, s, made); err != nil {
		return nil, errors.Join(err, made.Close())
	}
	return made, nil
}

// fillFrom gives a new file the data, holes and owner of an old one, whose status is s.
func fillFrom(old *os.File, s unix.Stat_t, made *os.File) error {
	for end := int64(0); ; {
		start, err := old.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			break
		}
		if err != nil {
			return err
		}
		if end, err = old.Seek(start, unix.SEEK_HOLE); err != nil {
			return err
		}
		if _, err := io.Copy(io.NewOffsetWriter(made, start), io.NewSectionReader(old, start, end-start)); err != nil {
			return err
		}
	}
	if err := made.Truncate(s.Size); err != nil {
		return err
	}
	return made.Chown(int(s.Uid), int(s.Gid))
}
