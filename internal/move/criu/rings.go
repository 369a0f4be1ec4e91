package criu

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/rings"
	"perch.example/perch/mover"
)

// CRIU cannot dump an io_uring, and libuv keeps one for each loop, only to change its epoll set. Such requests end within the
// call that makes them, so a stopped process's ring is just two counters and its memory. This file has the source's part,
// which hides it from CRIU. See journal/bugs/current-node-never-moves-live.md.

const (
	ringName = "anon_inode:[io_uring]"
	// mostRequests can be repeated by the target in about half a second.
	mostRequests = 1 << 22
)

// A ring is an idle io_uring with one descriptor.
type ring struct {
	heldFD
	Setup    rings.Setup
	Requests uint32
	Areas    []rings.Area
}

var errRing = mover.Obstacle{
	Reason: "an io_uring can be carried only if it is idle, and serves one process to change epoll sets, as libuv's does", Remedy: "close it",
}

// checkRings looks at a running tree for what lasts.
func checkRings(tree Tree) error {
	view, seen := &hiddenView{tree: tree}, map[int]bool{}
	return eachDescriptor(tree, func(d descriptor) (err error) {
		if d.name == ringName {
			_, err = readRing(subject{d, view, nil}, false)
			if !seen[d.pid] {
				seen[d.pid], err = true, cmp.Or(err, checkNoRingWorker(d.pid), checkNoAddressLimit(d.pid))
			}
		}
		return err
	})
}

// checkNoRingWorker fails for a thread of the kernel's, which could not run CRIU's code.
func checkNoRingWorker(pid int) error {
	tids, err := threadsOf(pid)
	for _, tid := range tids {
		if s, err := readStatus(tid); err != nil {
			return err
		} else if strings.HasPrefix(s.name, "iou-") {
			return mover.Obstacle{Reason: "an io_uring has a thread in the kernel", Remedy: "restart it, or move it cold"}
		}
	}
	return err
}

// checkNoAddressLimit fails unless mapRings may reserve all free room.
func checkNoAddressLimit(pid int) error {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return err
	}
	limits, err := process.Limits()
	if err == nil && limits.AddressSpace < rings.MapWindow {
		return mover.Obstacle{Reason: "an io_uring cannot be restored under a limit on the address space", Remedy: "lift that limit, or move it cold"}
	}
	return err
}

// checkStoppedRings also finds what passes, such as a child that has one until its exec.
func checkStoppedRings(tree Tree) (err error) {
	if tree.still == nil {
		err = cmp.Or(tree.settle(), tree.settleDescriptors())
	}
	seen := map[int]bool{}
	return cmp.Or(err, eachDescriptor(tree, func(d descriptor) (err error) {
		if d.name == ringName && hasTwin(tree, d) {
			return errRing
		} else if d.name == ringName && !seen[d.pid] {
			seen[d.pid] = true
			_, err = readRings(tree.Root, d.pid)
		}
		return err
	}))
}

// readRings returns a stopped process's. It fails unless they account for all its areas of that kind.
func readRings(root, pid int) (all []ring, _ error) {
	view := &hiddenView{tree: Tree{Root: root}}
	s, unread := readStatus(pid)
	descriptors, unlisted := listDescriptors(pid, s)
	maps, err := readProc(procPath(pid, "maps"))
	if err := cmp.Or(unread, unlisted, err, checkNoRingWorker(pid), checkNoRegisteredRing(pid, view)); err != nil {
		return nil, err
	}
	areas := bytes.Count(maps, []byte(ringName))
	for _, d := range descriptors {
		if d.name != ringName {
			continue
		}
		r, err := readRing(subject{d, view, nil}, true)
		if err != nil {
			return nil, err
		}
		all, areas = append(all, r), areas-len(r.Areas)
	}
	if areas != 0 {
		return nil, errRing
	}
	return all, nil
}

func checkNoRegisteredRing(pid int, view *hiddenView) error {
	tids, err := threadsOf(pid)
	for _, tid := range tids {
		registered, err := view.of(tid).HasRegisteredRing()
		if err := cmp.Or(view.err, err); err != nil {
			return err
		} else if registered {
			return errRing
		}
	}
	return err
}

func readRing(s subject, stopped bool) (r ring, _ error) {
	state, unread := s.file().Ring()
	var held holders
	switch err := cmp.Or(s.view.err, unread, held.add(s.descriptor)); {
	case err != nil:
		return r, err
	case !trace.Supported, !rings.IsPlain(state), stopped && state.Submitted != state.Completed:
		return r, errRing
	case state.Submitted > mostRequests:
		return r, withRemedy(fmt.Errorf("an io_uring has served %d requests, which are too many to count again in a freeze", state.Submitted), "restart it, or move it cold")
	}
	r = ring{heldFD: held[0], Setup: rings.Setup{Entries: state.Entries, Flags: state.Flags}, Requests: state.Submitted}
	if err := r.readAreas(s.descriptor); err != nil || !stopped {
		return r, err
	} else if r.Areas == nil { // by which showAreas finds it
		return r, errRing
	}
	err := r.Setup.Complete()
	return r, err
}

func (r *ring) readAreas(d descriptor) error {
	var file unix.Stat_t
	maps, err := readProc(procPath(d.pid, "maps"))
	if err := cmp.Or(err, unix.Stat(d.link(), &file)); err != nil {
		return err
	}
	for line := range bytes.Lines(maps) {
		if !isRingArea(line) {
			continue
		}
		var a rings.Area
		var rights string
		var inode uint64
		if _, err := fmt.Sscanf(string(line), "%x-%x %s %x %s %d", &a.Start, &a.End, &rights, &a.Offset, new(string), &inode); err != nil {
			return err
		} else if inode != file.Ino {
			continue
		} else if err := d.borrow(func(fd int) error {
			if name, err := os.Readlink(fmt.Sprint("/proc/self/fd/", fd)); name != ringName { // the number is another file's by now
				return cmp.Or(err, error(unix.EBADF))
			}
			return a.Read(fd)
		}); err != nil {
			return err
		} else if rights != "rw-s" || a.HasOtherRequests(rings.BriefRequests) {
			return errRing
		}
		r.Areas = append(r.Areas, a)
	}
	return nil
}

func isRingArea(line []byte) bool { return bytes.HasSuffix(line, []byte(" "+ringName+"\n")) }

// withoutRings takes their areas out of a text of smaps.
func withoutRings(smaps []byte) (rest []byte) {
	inRing := false
	for line := range bytes.Lines(smaps) {
		if inRing = inRing || isRingArea(line); !inRing {
			rest = append(rest, line...)
		}
		inRing = inRing && !bytes.HasPrefix(line, []byte("VmFlags:")) // which is an area's last line
	}
	return rest
}
