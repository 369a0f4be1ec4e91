package precopy

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// AreaSetting names the call by which a process has given an area a setting that CRIU would drop, if it has. mseal comes before mbind.
func AreaSetting(pid int) (call string, err error) {
	k, err := loadKernel()
	if err != nil { // as before Linux 6.1
		return areaSettingInProc(pid)
	}
	areas, err := k.areas.of(pid)
	for _, a := range areas {
		const sealed = 1<<42 | 1<<63 // the latter before Linux 6.17
		switch {
		case a.flags&sealed != 0 && !a.kernels():
			return "mseal", nil
		case a.policy != 0:
			call = "mbind"
		}
	}
	return call, err
}

// areaSettingInProc is slower, since the kernel walks every page for these files.
func areaSettingInProc(pid int) (call string, failure error) {
	read := func(name string) []byte {
		text, err := os.ReadFile(procPath(pid, name))
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.ESRCH) { // it has ended, or the kernel has no NUMA
			failure = errors.Join(failure, err)
		}
		return text
	}
	for line := range bytes.Lines(read("numa_maps")) {
		if fields := bytes.Fields(line); len(fields) > 1 && string(fields[1]) != "default" {
			call = "mbind"
		}
	}
	kernels := false // the area is the vDSO, or its data
	for line := range bytes.Lines(read("smaps")) {
		switch fields := bytes.Fields(line); {
		case !bytes.HasSuffix(fields[0], []byte(":")):
			kernels = len(fields) == 6 && bytes.HasPrefix(fields[5], []byte("[v"))
		case string(fields[0]) == "VmFlags:" && bytes.Contains(line, []byte(" sl ")) && !kernels:
			return "mseal", nil
		}
	}
	return call, failure
}

// A Mapping is what the kernel knows of an area.
type Mapping struct {
	Span
	// Protection is as for mprotect, and Key as for pkey_mprotect.
	Protection, Key uint64
	Shared          bool
	Offset          uint64
	// File is the kernel's address of its open file. MayBeLocked says that the file's inode has ever been locked.
	File        uint64
	MayBeLocked bool
	// HasOwnPages says that a private one may have pages that are no longer its file's.
	HasOwnPages bool
	// Policy is the kernel's address of what mbind has set, or zero.
	Policy uint64

	flags areaFlags
}

// InMemory reports whether mlock keeps it there.
func (m Mapping) InMemory() bool { return m.flags&locked != 0 }

// Unreserved reports whether it was made with MAP_NORESERVE.
func (m Mapping) Unreserved() bool { return m.flags&(1<<21) != 0 }

// OpenedForWriting reports whether the file of a shared one was, whatever its protection is now.
func (m Mapping) OpenedForWriting() bool { return m.flags&sharedWrites != 0 }

// Advice returns what madvise has been told of it.
func (m Mapping) Advice() (all []uint64) {
	for _, f := range flagNames {
		if advice, is := adviceByName[f.name]; is && m.flags&f.flag != 0 {
			all = append(all, uint64(advice))
		}
	}
	return all
}

// areasOf takes a process, and the identity of its address space.
func areasOf(pid int, memory uint64) ([]area, error) {
	lister, err := loadAreas()
	if err != nil {
		return nil, err
	}
	areas, err := lister.of(pid)
	if errors.Is(err, unix.E2BIG) { // before Linux 6.1 an iterator takes no filter
		return areasAmongAll(lister, memory)
	}
	return areas, err
}

func areasAmongAll(lister iterator[area], memory uint64) ([]area, error) {
	areas, err := lister.of(0) // which is no filter
	return slices.DeleteFunc(areas, func(a area) bool { return a.memory != memory }), err
}

// Mappings lists a process's. memory is the kernel's address of its address space.
func Mappings(pid int, memory uint64) (all []Mapping, err error) {
	areas, err := areasOf(pid, memory)
	for _, a := range areas {
		const keyShift, keyMask = 32, 15 // VM_PKEY_SHIFT
		m := Mapping{Span: a.Span, flags: a.flags, Protection: uint64(a.flags & (readable | writable | executable)), Key: uint64(a.flags >> keyShift & keyMask)}
		m.Shared, m.Offset = a.flags&mayBeShared != 0, a.firstPage*page
		m.File, m.MayBeLocked, m.HasOwnPages = a.file, a.locks != 0, a.anonVMA != 0
		m.Policy = a.policy
		all = append(all, m)
	}
	return all, err
}
