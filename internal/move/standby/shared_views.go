//go:build amd64

package standby

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
	"perch.example/perch/internal/move/part/precopy"
)

// objectViews reach a shared object for one round. The mover may not keep the object open, so it goes through one of the
// task's areas for each piece. A running task may divide, join or move those areas at any time.
type objectViews struct {
	engine *Engine
	object sharedObject
	// pids are the processes that had the object when the round listed their areas.
	pids []int

	mu sync.Mutex
	// links are those in map_files that have yet to fail.
	links []string
}

func (v *objectViews) add(pid int, link string) {
	v.links = append(v.links, link)
	if len(v.pids) == 0 || v.pids[len(v.pids)-1] != pid {
		v.pids = append(v.pids, pid)
	}
}

// open is a [precopy.Opener].
func (v *objectViews) open() (*os.File, error) {
	const mostListings = 3
	for listings := 0; ; {
		link := v.first()
		if link == "" && listings < mostListings && v.listAgain() {
			listings++
			continue
		}
		if link == "" {
			return nil, precopy.ErrUnmapped
		}
		file, err := v.openLink(link)
		if !errors.Is(err, precopy.ErrUnmapped) {
			return file, err
		}
		v.forget(link)
	}
}

// first returns "" if no link is left.
func (v *objectViews) first() string {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.links) == 0 {
		return ""
	}
	return v.links[0]
}

func (v *objectViews) forget(link string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.links) > 0 && v.links[0] == link {
		v.links = v.links[1:]
	}
}

// listAgain finds where the object is mapped now, and reports whether it still is. It forgets each process that has lost it.
func (v *objectViews) listAgain() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	showsObject := func(r areaRecord) bool {
		return r.Flags&vmShared != 0 && r.File.Number == v.object.Number && r.File.Generation == v.object.Generation && r.Version.Size == v.object.Size
	}
	for len(v.links) == 0 && len(v.pids) > 0 {
		areas, _ := peek.OfProcess[areaRecord](v.engine.areas, v.pids[0]) // It may have ended.
		if !slices.ContainsFunc(areas, showsObject) {
			v.pids = v.pids[1:]
			continue
		}
		for _, r := range areas {
			if showsObject(r) {
				v.links = append(v.links, procPath(v.pids[0], "map_files/%x-%x", r.Start, r.End))
			}
		}
	}
	return len(v.links) > 0
}

// openLink returns precopy.ErrUnmapped if the link no longer leads to the object.
func (v *objectViews) openLink(link string) (*os.File, error) {
	fd, err := unix.Open(link, unix.O_RDONLY|unix.O_NOATIME|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if hasVanished(err) || errors.Is(err, unix.EACCES) { // The last is for a process that is ending.
		return nil, precopy.ErrUnmapped
	}
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: link, Err: err}
	}
	var status unix.Stat_t
	if err := unix.Fstat(fd, &status); err != nil {
		closeDescriptor(fd)
		return nil, os.NewSyscallError("fstat", err)
	}
	if o := v.object; status.Dev != cmp.Or(o.Memfd.Device, v.engine.sharedDevice) || status.Ino != o.Number || uint64(status.Size) != o.Size {
		closeDescriptor(fd)
		return nil, precopy.ErrUnmapped
	}
	_ = unix.SetNonblock(fd, false) // Otherwise the runtime would try to poll it.
	return os.NewFile(uintptr(fd), link), nil
}
