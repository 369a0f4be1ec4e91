package files

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/inodes"
	"perch.example/perch/internal/linux/procmaps"
)

// A hold is a process's descriptor, mapping or working directory.
type hold struct {
	path   string // as the process's mounts show it
	status status
	writes bool
	mapped bool
	// sharedAt is the first address of a shared mapping, and otherwise zero.
	sharedAt uint64
	// unsure says that it may write after all.
	unsure bool
	pid    int // if it is the task's
	// watches is set instead for a descriptor of inotify or fanotify. It is the file that lists them.
	watches string
}

// holdsOf lists what a process has open, given its directory in a procfs. One that ends meanwhile has nothing.
// skipPrivate leaves out private mappings, which are many.
//
// The list is exact only if the process has stopped. It can miss a mapping that mremap moves, or that mprotect divides.
func holdsOf(process string, skipPrivate bool) []hold {
	maps, _ := os.ReadFile(process + "/maps") // or it has ended
	return holdsAmong(descriptorsOf(process).each, process, string(maps), skipPrivate, new(privateHolds))
}

// descriptorsOf returns the first thread's list, since a dump may cover the process's own.
func descriptorsOf(process string) spot {
	return spot{dir: atCwd, name: process + "/task/" + filepath.Base(process) + "/fd"}
}

// eachButSockets visits the descriptors of one of the caller's processes. It skips sockets if the kernel can.
func eachButSockets(pid int, visit func(link spot) error) error {
	list := descriptorsOf(fmt.Sprint("/proc/", pid))
	numbers, err := inodes.AllButSockets(pid)
	if err != nil {
		return list.each(visit)
	}
	dir, err := list.open(unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer func() { _ = dir.Close() }()
	for _, number := range numbers {
		if err := visit(spot{dir: int(dir.Fd()), name: strconv.Itoa(number)}); err != nil {
			return err
		}
	}
	return nil
}

// privateHolds has the hold of each privateMapping. The processes of a tree mostly map the same libraries.
type privateHolds struct{ sync.Map }

// A privateMapping is a file as the list of a process's mappings shows it, in one mount namespace.
type privateMapping struct{ mounts, device, number, path string }

func holdsAmong(eachDescriptor func(func(link spot) error) error, process, maps string, skipPrivate bool, known *privateHolds) (all []hold) {
	add := func(link spot) error {
		path, err := link.readlink()
		if path == "anon_inode:inotify" || path == "anon_inode:[fanotify]" {
			all = append(all, hold{watches: process + "/task/" + filepath.Base(process) + "/fdinfo/" + link.name})
		}
		if err != nil || !filepath.IsAbs(path) {
			return nil
		}
		mode, err := link.stat()
		writes := err == nil && mode.mode&0o222 == 0o200 // the link's mode tells how it was opened
		if s, err := statAt(link.dir, link.name, cachedOnly); err == nil {
			all = append(all, hold{path: path, status: s, writes: writes})
		}
		return nil
	}
	_ = eachDescriptor(add)
	_ = add(spot{dir: atCwd, name: process + "/cwd"})
	type mappedFile struct {
		device, number string
		shared         bool
	}
	seen := map[mappedFile]bool{}
	var mounts string
	if !skipPrivate {
		mounts, _ = os.Readlink(process + "/ns/mnt") // or it has ended
	}
	for line := range strings.Lines(maps) {
		f := strings.SplitN(line, " ", 6) // the range, rights, offset, device, inode and path
		if len(f) < 6 || f[4] == "0" {
			continue
		}
		file := mappedFile{f[3], f[4], f[1][3] == 's'}
		if seen[file] || skipPrivate && !file.shared {
			continue
		}
		key := privateMapping{mounts, file.device, file.number, f[5]}
		if h, isKnown := known.Load(key); isKnown && !file.shared {
			all, seen[file] = append(all, h.(hold)), true
			continue
		}
		start, end, _ := strings.Cut(f[0], "-")
		link := process + "/map_files/" + strings.TrimLeft(start, "0") + "-" + strings.TrimLeft(end, "0")
		before := len(all)
		_ = add(spot{dir: atCwd, name: link})
		if len(all) == before {
			continue
		}
		h := &all[before]
		h.mapped = true
		if file.shared {
			h.sharedAt, _ = strconv.ParseUint(start, 16, 64)
			h.writes = h.writes || f[1][1] == 'w'
		} else if mounts != "" {
			known.Store(key, *h)
		}
		seen[file] = h.writes || !file.shared // a file may be mapped both for reading and for writing
	}
	return all
}

// holdsOfAll lists what some of the caller's processes have open.
//
// A mapping's link in /proc keeps the mode of whichever mapping was first looked up at its addresses. So the kernel is
// asked whether a shared one that seems read-only could write after an mprotect.
func holdsOfAll(pids []int) []hold {
	var known privateHolds
	if len(pids) == 1 {
		return holdsOfOwn(pids[0], &known)
	}
	var jobs errgroup.Group
	jobs.SetLimit(runtime.GOMAXPROCS(0))
	each := make([][]hold, len(pids))
	for i, pid := range pids {
		jobs.Go(func() error {
			each[i] = holdsOfOwn(pid, &known)
			return nil
		})
	}
	_ = jobs.Wait() // No job fails.
	return slices.Concat(each...)
}

func holdsOfOwn(pid int, known *privateHolds) []hold {
	writable := sync.OnceValues(func() (map[uint64]bool, error) { return inodes.WritableMappings(pid) })
	descriptors := func(visit func(spot) error) error { return eachButSockets(pid, visit) }
	maps, _ := procmaps.Named(pid) // or it has ended
	all := holdsAmong(descriptors, fmt.Sprint("/proc/", pid), maps, false, known)
	for i := range all {
		h := &all[i]
		if h.sharedAt != 0 && !h.writes {
			starts, err := writable()
			h.writes, h.unsure = starts[h.sharedAt], err != nil
		}
		h.pid = pid
	}
	return all
}
