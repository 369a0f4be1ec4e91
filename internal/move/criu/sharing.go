package criu

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// Each container has a CRIU of its own, which takes all that it sees for that container's alone. This file has what
// a container shares with another, or with the machine.

// segmentPrefix begins the name of a mapping of System V memory.
const segmentPrefix = "/SYSV"

// An inodeKey tells a file from every other on the machine.
type inodeKey struct{ device, number uint64 }

func (d descriptor) inodeKey() (inodeKey, error) {
	var file unix.Stat_t
	err := unix.Stat(d.link(), &file)
	return inodeKey{file.Dev, file.Ino}, os.NewSyscallError("stat", err)
}

// eachNamelessMapping visits a tree's shared mappings of what has no name any more, or never had one.
func eachNamelessMapping(tree Tree, visit func(file inodeKey, name string) error) error {
	return tree.eachProcess(func(pid int, _ status) error {
		maps, err := readProc(procPath(pid, "maps"))
		if gone(err) {
			return nil
		}
		for line := range strings.Lines(string(maps)) {
			at := strings.IndexByte(line, '/')
			if at < 0 || !strings.HasSuffix(line, deletedMark+"\n") || err != nil {
				continue
			}
			var mode string
			var major, minor uint32
			var number uint64
			if _, err = fmt.Sscanf(line, "%s %s %s %x:%x %d", new(string), &mode, new(string), &major, &minor, &number); err == nil && strings.HasSuffix(mode, "s") {
				err = visit(inodeKey{unix.Mkdev(major, minor), number}, line[at:len(line)-1])
			}
		}
		return err
	})
}

// checkNoSharedGhost fails if two trees have one deleted file or memfd, since each would get a copy of its own.
func checkNoSharedGhost(trees []Tree) error {
	holders := map[inodeKey]string{}
	for _, tree := range trees {
		hold := func(file inodeKey, name string) error {
			if strings.HasPrefix(name, segmentPrefix) { // whose number is no inode's
				return nil
			} else if holder, held := holders[file]; held && holder != tree.Name {
				return fmt.Errorf("two containers share the deleted file %s, and each would get its own", strings.TrimSuffix(name, deletedMark))
			}
			holders[file] = tree.Name
			return nil
		}
		if err := eachNamelessMapping(tree, hold); err != nil {
			return err
		}
		if err := eachDescriptor(tree, func(d descriptor) error {
			if !strings.HasSuffix(d.name, deletedMark) {
				return nil
			}
			file, err := d.inodeKey()
			if err != nil {
				return err
			}
			return hold(file, d.name)
		}); err != nil {
			return err
		}
	}
	return nil
}

// checkNoSharedFile fails if two trees have one open file, as after one has passed it to the other, or the ends of one pipe.
func checkNoSharedFile(trees []Tree) error {
	type holding struct {
		descriptor
		tree string
	}
	held := map[string][]holding{} // by name. Pipes have all their descriptors, and others one for each open file, in kcmp's order.
	for _, tree := range trees {
		tree.still = nil // whose lists lack the connections that CRIU is not shown
		if err := eachDescriptor(tree, func(d descriptor) error {
			others, shared := held[d.name], false
			if d.isPipe() { // of which all containers may have one end, as their input or output
				held[d.name] = append(others, holding{d, tree.Name})
				shared = slices.ContainsFunc(others, func(h holding) bool { return h.tree != tree.Name && h.access()|d.access() == readsAndWrites })
			} else if at, found := slices.BinarySearchFunc(others, d, holding.compare); found {
				shared = others[at].tree != tree.Name && !d.isStateless()
			} else {
				held[d.name] = slices.Insert(others, at, holding{d, tree.Name})
			}
			if shared {
				return fmt.Errorf("two containers share %s, and each would get its own", d.name)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

const readsAndWrites = unix.S_IRUSR | unix.S_IWUSR

// access returns the owner's bits for what it was opened for, or none if it has been closed.
func (d descriptor) access() uint32 {
	var link unix.Stat_t
	_ = unix.Lstat(d.link(), &link)
	return link.Mode & readsAndWrites
}

// isStateless reports whether it is a device like /dev/null, of which one open file is as good as another.
func (d descriptor) isStateless() bool {
	var file unix.Stat_t
	return strings.HasPrefix(d.name, "/dev/") && unix.Stat(d.link(), &file) == nil && file.Mode&unix.S_IFMT == unix.S_IFCHR && unix.Major(file.Rdev) == 1
}

// checkSharedPipesEmpty fails if two trees can read a pipe that has data, since each would write that back.
func checkSharedPipesEmpty(trees []Tree) error {
	readers := map[inodeKey]string{}
	for _, tree := range trees {
		if err := eachDescriptor(tree, func(d descriptor) error {
			if !d.isPipe() && !strings.HasPrefix(d.name, namedPipe) {
				return nil
			}
			file, err := d.inodeKey()
			if err != nil || d.access()&unix.S_IRUSR == 0 {
				return err
			} else if reader, read := readers[file]; !read || reader == tree.Name {
				readers[file] = tree.Name
				return nil
			}
			return d.borrow(func(fd int) error {
				unread, err := unix.IoctlGetUint32(fd, unix.TIOCINQ)
				if unread > 0 {
					return errors.New("two containers read a pipe that has unread data")
				}
				return err
			})
		}); err != nil {
			return err
		}
	}
	return nil
}

// checkMachinesSystemV fails if a container is in the machine's IPC namespace, and that has objects. Nothing says whose they are.
func checkMachinesSystemV(tree Tree) error {
	if !sameFile(procPath(tree.Root, "ns/ipc"), "/proc/thread-self/ns/ipc") {
		return nil
	} else if err := checkNoSystemV(); err != nil {
		return fmt.Errorf("in the machine's IPC namespace, %w", err)
	}
	return nil
}

// systemVGuests picks, for each IPC namespace, the one tree that carries its objects. It returns the names of the others.
func systemVGuests(trees []Tree) (map[string]bool, error) {
	sharers, guests := map[string][]Tree{}, map[string]bool{}
	for _, tree := range trees {
		namespace, err := os.Readlink(procPath(tree.Root, "ns/ipc"))
		if err != nil {
			return nil, err
		}
		sharers[namespace], guests[tree.Name] = append(sharers[namespace], tree), true
	}
	for _, trees := range sharers {
		carrier, err := systemVCarrier(trees)
		if err != nil {
			return nil, err
		}
		delete(guests, carrier)
	}
	return guests, nil
}

// systemVCarrier prefers the tree that has segments attached, since CRIU attaches only those that it has made.
func systemVCarrier(trees []Tree) (name string, err error) {
	if name = trees[0].Name; len(trees) == 1 {
		return name, nil
	} else if some, err := hasSegments(trees[0].Root); !some {
		return name, err
	}
	attached := false
	for _, tree := range trees {
		if err := eachNamelessMapping(tree, func(_ inodeKey, file string) error {
			if !strings.HasPrefix(file, segmentPrefix) {
				return nil
			} else if attached && name != tree.Name {
				return errors.New("two containers have System V memory of one IPC namespace attached")
			}
			name, attached = tree.Name, true
			return nil
		}); err != nil {
			return "", err
		}
	}
	return name, nil
}

// hasSegments reports whether a process's IPC namespace has shared memory.
func hasSegments(pid int) (some bool, err error) {
	err = spare.InNamespace(procPath(pid, "ns/ipc"), unix.CLONE_NEWIPC, func() error {
		table, err := os.ReadFile("/proc/sysvipc/shm")
		some = strings.Count(string(table), "\n") > 1
		return err
	})
	return some, err
}

// dropSystemV takes the objects out of a dump. CRIU reads a missing image as an empty one.
func dropSystemV(images Images) error {
	entries, err := os.ReadDir(images.Dir())
	for _, e := range entries {
		for _, kind := range []string{"shm", "sem", "msg"} {
			if strings.HasPrefix(e.Name(), "ipcns-"+kind+"-") {
				err = errors.Join(err, os.Remove(filepath.Join(images.Dir(), e.Name())))
			}
		}
	}
	return err
}
