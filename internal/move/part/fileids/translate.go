package fileids

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// A forked worker shares the pages of its list with its parent, and a write gives it a copy of each. Many workers with many
// libraries would outgrow their limit that way, so where room is short only the IDs that could mislead are written.

// A List is that of a restored process, which has yet to run.
type List struct {
	PID int
	Loader
}

// Room is the bytes by which a tree may grow.
type Room struct {
	// Most is for the IDs that another file could have. Spare is the part of it that the others may bring the growth up to.
	Most, Spare uint64
}

// An edit replaces a stale ID.
type edit struct {
	at         uint64
	stale, now ID
	// shared is whether a write would copy its page.
	shared bool
}

// edits are those of one process.
type edits struct {
	pid int
	all []edit
}

// Translate gives lists the IDs that their libraries have now. It takes them with parents first, and fails if room is too short.
func Translate(lists []List, room Room) error {
	planned := make([]edits, len(lists))
	if err := inParallel(len(lists), func(i int) (err error) {
		planned[i], err = lists[i].plan()
		return err
	}); err != nil {
		return err
	}
	planned, err := fit(planned, room)
	if err != nil {
		return err
	}
	return inParallel(len(planned), func(i int) error { return errors.Join(planned[i].apply(), lists[i].translateFollowed()) })
}

func inParallel(count int, job func(i int) error) error {
	var jobs errgroup.Group
	jobs.SetLimit(runtime.GOMAXPROCS(0))
	for i := range count {
		jobs.Go(func() error { return job(i) })
	}
	return jobs.Wait()
}

func (l List) plan() (edits, error) {
	e := edits{pid: l.PID}
	if l.Offset > entrySize {
		return e, fmt.Errorf("the source says that a loader keeps its IDs at offset %d", l.Offset)
	}
	p, err := openProcess(l.PID, os.O_RDONLY)
	if err != nil {
		return e, err
	}
	defer p.close()
	pagemap, err := os.Open(fmt.Sprintf("/proc/%d/task/%[1]d/pagemap", l.PID))
	if err != nil {
		return e, err
	}
	defer func() { _ = pagemap.Close() }()
	size := int(l.Offset) + idSize
	err = p.eachLibrary(l.First, size, func(at uint64, entry []byte, file area) (bool, error) {
		if len(entry) < size {
			return false, nil
		}
		at += l.Offset
		noted := words(entry[l.Offset:])
		stale := ID{noted[0], noted[1]}
		if stale == (ID{}) { // The loader has noted no ID for the program, or for itself.
			return false, nil
		}
		now, _, err := identify(file.link())
		if err != nil || now == stale {
			return false, err
		}
		const exclusive, ofFile = 1 << 56, 1 << 61
		var page [8]byte
		_, err = pagemap.ReadAt(page[:], int64(at/pageSize*8))
		e.all = append(e.all, edit{at, stale, now, binary.LittleEndian.Uint64(page[:])&(exclusive|ofFile) != exclusive})
		return false, err
	})
	return e, err
}

// growth returns the bytes of the shared pages that the edits are in.
func (e edits) growth() uint64 {
	pages := map[uint64]bool{}
	for _, one := range e.all {
		if one.shared {
			pages[one.at/pageSize] = true
		}
	}
	return uint64(len(pages)) * pageSize
}

func growthOf(planned []edits) (bytes uint64) {
	for _, e := range planned {
		bytes += e.growth()
	}
	return bytes
}

// fit returns the edits that there is room for. Earlier processes get all of theirs first, since new workers are forked from them.
func fit(planned []edits, room Room) ([]edits, error) {
	if growthOf(planned) <= room.Spare {
		return planned, nil
	}
	chosen := make([]edits, len(planned))
	if err := inParallel(len(planned), func(i int) (err error) {
		chosen[i], err = planned[i].needed()
		return err
	}); err != nil {
		return nil, err
	}
	growth := growthOf(chosen)
	if growth > room.Most {
		const text = "its processes would each get their own copy of their list of libraries, %d MiB in all, and could be killed at their limit"
		return nil, fmt.Errorf(text, growth>>20)
	}
	for i, e := range planned {
		if more := e.growth() - chosen[i].growth(); growth+more <= room.Spare {
			chosen[i], growth = e, growth+more
		}
	}
	return chosen, nil
}

// needed leaves out each edit that would copy a page, and whose stale ID is of a device from which the process can load nothing.
func (e edits) needed() (edits, error) {
	table, err := os.Open(fmt.Sprintf("/proc/%d/task/%[1]d/mountinfo", e.pid))
	if err != nil {
		return e, err
	}
	defer func() { _ = table.Close() }()
	mounts, err := mountinfo.GetMountsFromReader(table, nil)
	devices := map[uint64]bool{}
	for _, m := range mounts {
		if !slices.Contains(strings.Split(m.Options, ","), "noexec") {
			devices[unix.Mkdev(uint32(m.Major), uint32(m.Minor))] = true
		}
	}
	for _, one := range e.all { // A layer of an overlay, or a subvolume, may have a device that no mount has.
		devices[one.now.Dev] = true
	}
	e.all = slices.DeleteFunc(slices.Clone(e.all), func(one edit) bool { return one.shared && !devices[one.stale.Dev] })
	return e, err
}

func (e edits) apply() error {
	if len(e.all) == 0 {
		return nil
	}
	p, err := openProcess(e.pid, os.O_RDWR)
	if err != nil {
		return err
	}
	defer p.close()
	for _, one := range e.all {
		if _, err := p.memory.WriteAt(one.now.bytes(), int64(one.at)); err != nil {
			return err
		}
	}
	return nil
}
