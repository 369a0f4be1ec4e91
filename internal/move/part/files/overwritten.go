package files

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A mapping keeps to the image's file when that is overwritten in the layer, and a restore would map the new one.

const remedyReload = "restart that process, or move it cold"

// checkLoaded fails if a process has mapped other contents than a file of its layer now has.
func (p *pass) checkLoaded(n *name) error {
	if n.channel.upper == "" || p.task.Cold || !n.isRegular() || len(p.mappers[n.inode]) == 0 || p.knows(n) {
		return nil
	}
	// This spares the freeze a look at each database. The kernel marks every copy, but that of a file with hard links.
	if copiedUp, err := hasMark(n.channel.upper, n.rel, "origin"); err != nil || !copiedUp && p.mapped[n.inode] {
		return unlessDisplaced(err)
	}
	return unlessDisplaced(n.channel.at(n.rel, func(s spot) error {
		f, err := s.open(unix.O_RDONLY)
		if err != nil {
			return err
		}
		defer func() { _ = f.Close() }()
		for _, pid := range p.mappers[n.inode] {
			if stale, err := p.showsOtherData(pid, f, n.inode); stale {
				return obstacle(remedyReload, "a process has loaded /%s from its image, and that file has since been overwritten", n.rel)
			} else if err != nil && !absent(err) && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
		return nil
	}))
}

// areasOf returns a process's mappings of files, but for those that write to theirs, which was copied up first.
func areasOf(pid int) (map[inode][]*procfs.ProcMap, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil, err
	}
	all, err := process.ProcMaps()
	areas := map[inode][]*procfs.ProcMap{}
	for _, a := range all {
		if a.Inode != 0 && (!a.Perms.Shared || !a.Perms.Write) {
			file := fileOf(pid, a)
			areas[file] = append(areas[file], a)
		}
	}
	return areas, err
}

func fileOf(pid int, a *procfs.ProcMap) inode {
	s, _ := statAt(atCwd, fmt.Sprintf("/proc/%d/map_files/%x-%x", pid, a.StartAddr, a.EndAddr), cachedOnly) // or it has been unmapped
	return s.inode
}

// showsOtherData reports whether a process has mapped an earlier file of an inode, whose contents differ from f's.
func (p *pass) showsOtherData(pid int, f *os.File, file inode) (_ bool, err error) {
	if p.areas[pid] == nil {
		p.areas[pid], err = areasOf(pid)
	}
	if err != nil || p.areas[pid][file] == nil {
		return false, err
	}
	theirs, err := openMemory(fmt.Sprint("/proc/", pid))
	defer theirs.close()
	ours, ourErr := openMemory("/proc/self")
	defer ours.close()
	if err := cmp.Or(err, ourErr); err != nil {
		return false, err
	}
	for _, a := range p.areas[pid][file] {
		if stale, err := differsFrom(f, a, theirs, ours); stale && fileOf(pid, a) == file || err != nil {
			return stale, err
		}
	}
	return false, nil
}

// differsFrom compares a mapping with a file, but for the pages that its process has changed for itself. A page that both
// have in one frame shows that the mapping is of this very file, which may be changing.
func differsFrom(f *os.File, a *procfs.ProcMap, theirs, ours *memory) (bool, error) {
	present, err := unix.Mmap(int(f.Fd()), a.Offset, int(a.EndAddr-a.StartAddr), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return false, os.NewSyscallError("mmap", err)
	}
	defer func() { _ = unix.Munmap(present) }()
	for at := 0; at < len(present); at += len(ours.page) {
		loaded, err := theirs.load(a.StartAddr + uintptr(at))
		if err != nil || loaded == 0 {
			return false, err
		} else if loaded&(pagePresent|pageSwapped) != 0 && loaded&pageOfFile == 0 {
			continue
		}
		stored, err := ours.load(uintptr(unsafe.Pointer(&present[at])))
		if err != nil || loaded&pagePresent != 0 && loaded&pageFrame != 0 && loaded&pageFrame == stored&pageFrame {
			return false, err
		} else if !bytes.Equal(theirs.page, ours.page) {
			return true, nil
		}
	}
	return false, nil
}

// The parts of an entry of /proc/PID/pagemap. pageRead takes the place of one that is not needed.
const pagePresent, pageSwapped, pageOfFile, pageRead, pageFrame = 1 << 63, 1 << 62, 1 << 61, 1 << 55, 1<<55 - 1

// A memory is a process's.
type memory struct {
	contents, table *os.File
	page            []byte // that was last loaded
}

func openMemory(process string) (*memory, error) {
	contents, err := os.Open(process + "/mem")
	table, tableErr := os.Open(process + "/pagemap")
	return &memory{contents, table, make([]byte, os.Getpagesize())}, cmp.Or(err, tableErr)
}

func (m *memory) close() { _, _ = m.contents.Close(), m.table.Close() }

// load reads a page, and returns its entry. Both are zero beyond its file's end, or if it has been unmapped.
func (m *memory) load(at uintptr) (uint64, error) {
	var entry [8]byte
	_, err := m.contents.ReadAt(m.page, int64(at))
	if err == nil {
		_, err = m.table.ReadAt(entry[:], int64(at)/int64(len(m.page))*int64(len(entry)))
	}
	if errors.Is(err, unix.EIO) || errors.Is(err, io.EOF) {
		clear(m.page)
		return 0, nil
	}
	return binary.NativeEndian.Uint64(entry[:]) | pageRead, err
}
