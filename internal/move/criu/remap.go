package criu

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/precopy"
)

// sem_open maps a new file, links it to the semaphore's name, and removes its first. CRIU cannot dump a file by a name that
// has gone while it has another. So before the dump the process maps the same pages by the name that they have now.

const semaphorePrefix = "/dev/shm/sem."

func mappingLink(pid int, at precopy.Span) string {
	return procPath(pid, fmt.Sprintf("map_files/%x-%x", at.Start, at.End))
}

// semaphoreName returns the caller's path to the semaphore that a process has mapped by a name which has gone, if that is one.
func semaphoreName(pid int, link string) string {
	var file unix.Stat_t
	name, _ := os.Readlink(link)
	if !strings.HasPrefix(name, semaphorePrefix) || !strings.HasSuffix(name, deletedMark) || !strings.Contains(link, "/map_files/") ||
		unix.Stat(link, &file) != nil || file.Nlink == 0 {
		return ""
	}
	paths, _ := filepath.Glob(procPath(pid, "root") + semaphorePrefix + "*") // which fails only for a bad pattern
	for _, path := range paths {
		if other := new(unix.Stat_t); unix.Lstat(path, other) == nil && other.Dev == file.Dev && other.Ino == file.Ino {
			return path
		}
	}
	return ""
}

// remapSemaphores is for a tree that has its brake on.
func remapSemaphores(tree Tree) error {
	view := &hiddenView{tree: tree}
	return tree.eachProcess(func(pid int, _ status) error {
		if maps, err := readProc(procPath(pid, "maps")); !bytes.Contains(maps, []byte(semaphorePrefix)) {
			return err
		}
		mappings, err := subject{descriptor{pid: pid}, view, nil}.mappings()
		for _, m := range mappings {
			if !m.Shared || err != nil {
				continue
			} else if path := semaphoreName(pid, mappingLink(pid, m.Span)); path != "" {
				err = trace.Visit(pid, func(g trace.Guest) error {
					return mapAgain(g, pid, m, path, func(uint64) error { return nil })
				})
			}
		}
		return cmp.Or(view.err, err)
	})
}

// mapAgain has a process replace a shared mapping by a like one, through a new open file that is first lent to prepare.
func mapAgain(g trace.Guest, pid int, m precopy.Mapping, path string, prepare func(theirs uint64) error) error {
	access, link := os.O_RDONLY, mappingLink(pid, m.Span)
	if m.OpenedForWriting() {
		access = os.O_RDWR
	}
	found, err := os.OpenFile(path, unix.O_PATH, 0)
	if err != nil {
		return err
	}
	defer func() { _ = found.Close() }()
	if !sameFile(ownLink(found), link) {
		return fmt.Errorf("%s has been replaced", filepath.Base(path))
	}
	file, err := os.OpenFile(ownLink(found), access, 0)
	if err != nil {
		return err
	}
	return errors.Join(lend(g, int(file.Fd()), func(theirs uint64) error {
		if err := prepare(theirs); err != nil {
			return err
		}
		return mapOver(g, m, theirs)
	}), file.Close())
}

func mapOver(g trace.Guest, m precopy.Mapping, fd uint64) error {
	flags := uint64(unix.MAP_PRIVATE | unix.MAP_FIXED)
	if m.Shared {
		flags = unix.MAP_SHARED | unix.MAP_FIXED
	}
	if m.Unreserved() {
		flags |= unix.MAP_NORESERVE
	}
	if m.InMemory() {
		flags |= unix.MAP_LOCKED
		if _, err := g.Call(unix.SYS_MUNLOCK, m.Start, m.Size()); err != nil { // or both would count against its limit
			return err
		}
	}
	_, err := g.Call(unix.SYS_MMAP, m.Start, m.Size(), m.Protection, flags, fd, m.Offset)
	for _, advice := range m.Advice() {
		if err == nil {
			_, err = g.Call(unix.SYS_MADVISE, m.Start, m.Size(), advice)
		}
	}
	return err
}
