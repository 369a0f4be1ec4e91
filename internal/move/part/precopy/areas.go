package precopy

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// areaFlags are the kernel's VM_ flags.
type areaFlags uint64

const (
	readable     areaFlags = 1 << 0
	executable   areaFlags = 1 << 2
	sharedWrites areaFlags = 1 << 3
	writable     areaFlags = 1 << 1
	mayBeShared  areaFlags = 1 << 7
	hugeTLB      areaFlags = 1 << 22
	frameMap     areaFlags = 1 << 10
	registered   areaFlags = 1 << 12
	locked       areaFlags = 1 << 13
	deviceIO     areaFlags = 1 << 14
	growsDown    areaFlags = 1 << 8
	noHuge       areaFlags = 1 << 30
	shadowStack  areaFlags = 1 << 37
	droppable    areaFlags = 1 << 40

	mayBeWritten areaFlags = 1 << 5
	fixedSize    areaFlags = 1 << 18
	mixedMap     areaFlags = 1 << 28

	unregistrable = frameMap | fixedSize | mixedMap | deviceIO | hugeTLB | shadowStack | droppable
)

// flagNames has all that CRIU reads in smaps.
var flagNames = []struct {
	name string
	flag areaFlags
}{
	{"rd", readable}, {"ex", executable}, {"gd", growsDown}, {"pf", frameMap}, {"lo", locked}, {"io", deviceIO}, {"sr", 1 << 15}, {"rr", 1 << 16},
	{"dc", 1 << 17}, {"nr", 1 << 21}, {"ht", hugeTLB}, {"wf", 1 << 25}, {"dd", 1 << 26}, {"hg", 1 << 29}, {"nh", noHuge}, {"mg", 1 << 31},
	{"ss", shadowStack}, {"dp", droppable},
}

var adviceByName = map[string]int{
	"sr": unix.MADV_SEQUENTIAL, "rr": unix.MADV_RANDOM, "dc": unix.MADV_DONTFORK, "wf": unix.MADV_WIPEONFORK,
	"dd": unix.MADV_DONTDUMP, "hg": unix.MADV_HUGEPAGE, "nh": unix.MADV_NOHUGEPAGE, "mg": unix.MADV_MERGEABLE,
}

// checkFlags fails if this kernel has given one of them another bit.
func (k *kernel) checkFlags() error {
	advice := slices.Sorted(maps.Values(adviceByName))
	sample, err := unix.Mmap(-1, 0, len(advice)*page, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE|unix.MAP_GROWSDOWN)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	defer func() { _ = unix.Munmap(sample) }()
	for i, a := range advice {
		_ = unix.Madvise(sample[i*page:][:page], a) // or no area has that flag
	}
	_ = unix.Mlock(sample[:page])
	areas, err := k.ownAreas(sample)
	smaps, readErr := os.ReadFile("/proc/self/smaps")
	if err := errors.Join(err, readErr); err != nil {
		return err
	}
	for _, a := range areas {
		_, rest, _ := strings.Cut(string(smaps), fmt.Sprintf("\n%x-", a.Start))
		_, rest, _ = strings.Cut(rest, "VmFlags:")
		line, _, _ := strings.Cut(rest, "\n")
		for _, f := range flagNames {
			if strings.Contains(line, f.name) != (a.flags&f.flag != 0) {
				return fmt.Errorf("this kernel keeps the flag %q in an unknown place", f.name)
			}
		}
	}
	return nil
}

func (k *kernel) findSharedKind() error {
	sample, err := unix.Mmap(-1, 0, page, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_ANONYMOUS)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	areas, err := k.ownAreas(sample)
	if err == nil {
		k.sharedKind = areas[0].kind
	}
	return errors.Join(err, unix.Munmap(sample))
}

// ownAreas returns those that some of this process's memory is in.
func (k *kernel) ownAreas(b []byte) ([]area, error) {
	areas, err := k.areas.of(os.Getpid())
	start := uint64(uintptr(unsafe.Pointer(&b[0])))
	if areas = slices.DeleteFunc(areas, func(a area) bool { return !a.Meets(Span{start, start + uint64(len(b))}) }); len(areas) == 0 {
		return nil, errors.Join(err, errors.New("the kernel's areas cannot be listed"))
	}
	return areas, err
}

func (a area) anonymous() bool { return a.kind == kind{} }

// kernels reports whether the kernel has made the area, as it does the vDSO.
func (a area) kernels() bool { return !a.anonymous() && a.inode == 0 }

// smallestRun is the size below which CRIU copies an area sooner than it can be moved into place.
const smallestRun = 64 << 10

// largestReserve keeps such room as V8's sandbox from filling the arena.
const largestReserve = 64 << 30

// stageable returns the runs of adjacent areas that can be copied ahead. A run includes the closed areas that touch it, since
// an area from the arena can never merge with one that CRIU has mapped, and mremap would then fail across the two.
func stageable(areas []area) set {
	var all, open set
	firstCode := slices.IndexFunc(areas, func(a area) bool { return a.flags&(executable|mayBeShared) == executable }) // which CRIU writes to for a moment
	for i, a := range areas {
		switch {
		case !a.anonymous() || a.flags&(growsDown|shadowStack|droppable) != 0 || i == firstCode:
		case a.flags&readable != 0:
			all.add(a.Span)
			open.add(a.Span)
		case a.flags&executable == 0 && a.Size() <= largestReserve:
			all.add(a.Span)
		}
	}
	return slices.DeleteFunc(all, func(run Span) bool { return run.Size() < smallestRun || len(overlapping(open, run)) == 0 })
}

// describe returns what CRIU needs of a stopped process's smaps, in which some areas are hidden. Each is
// droppable there, so CRIU does not dump its pages.
func describe(pid int, areas []area, hidden []Area) (smaps []byte, err error) {
	maps, err := os.ReadFile(procPath(pid, "maps"))
	if err != nil {
		return nil, err
	}
	for line := range bytes.Lines(maps) {
		if len(areas) == 0 && bytes.HasSuffix(line, []byte("[vsyscall]\n")) { // which is no real area
			return append(smaps, line...), nil
		} else if len(areas) == 0 || !bytes.HasPrefix(line, fmt.Appendf(nil, "%08x-%08x ", areas[0].Start, areas[0].End)) {
			return nil, fmt.Errorf("the areas of process %d have changed in the freeze", pid)
		}
		a := areas[0]
		if areas = areas[1:]; len(hidden) == 0 || !a.contains(hidden[0].Span) {
			smaps = a.flags.append(append(smaps, line...))
		} else if hidden[0].IsPatch() {
			smaps, hidden = (a.flags | droppable).append(append(smaps, line...)), hidden[1:]
		}
		for ; len(hidden) > 0 && a.contains(hidden[0].Span); hidden = hidden[1:] {
			smaps = (a.flags | droppable).append(fmt.Appendf(smaps, "%08x-%08x %.3sp 00000000 00:00 0 \n", hidden[0].Start, hidden[0].End, bytes.Fields(line)[1]))
		}
	}
	return smaps, nil
}

func (flags areaFlags) append(smaps []byte) []byte {
	smaps = append(smaps, "VmFlags: "...)
	for _, f := range flagNames {
		if flags&f.flag != 0 {
			smaps = append(append(smaps, f.name...), ' ')
		}
	}
	return append(smaps, '\n')
}

func procPath(pid int, name string) string { return "/proc/" + strconv.Itoa(pid) + "/" + name }
