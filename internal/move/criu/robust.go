package criu

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/procmaps"
)

// When a thread ends, Linux marks each mutex in its robust list as abandoned. A move always ends one of two copies that have
// the same lists and thread ids, so in a file that both hosts share, it would mark a mutex that the other copy holds.
//
// So the source hides such lists before its last round, and the copy that runs on reveals them in Resume. A hidden list has
// an odd offset from its entries to their futexes, at which Linux gives up. C libraries never read that offset. The hiding
// holds however a copy ends. See journal/bugs/move-abandons-a-robust-mutex.md.

const (
	// robustStream tells the target that some lists are hidden.
	robustStream = carrierPrefix + "robust-lists"
	// robustNoteName names the note with the roots of the trees whose lists may be hidden.
	robustNoteName = "robust-lists"
)

// A robustList is a thread's struct robust_list_head, and its address.
type robustList struct {
	address uint64
	first   uint64
	offset  uint64
	// pending is the mutex that the thread is taking, waiting for or giving up.
	pending uint64
}

func (l robustList) isHidden() bool { return l.offset&1 != 0 }

// isExposed reports whether the thread's end could mark a mutex.
func (l robustList) isExposed() bool {
	return !l.isHidden() && (l.first != l.address || l.pending != 0)
}

// toggle hides a list that is not hidden, and reveals one that is.
func (l robustList) toggle(pid int) error {
	const offsetAt = 8
	return accessMemory(pid, (*os.File).WriteAt, binary.NativeEndian.AppendUint64(nil, l.offset^1), int64(l.address+offsetAt))
}

// findRobustLists returns those of a stopped process that match.
func findRobustLists(pid int, matches func(robustList) bool) ([]robustList, error) {
	tids, err := threadsOf(pid)
	if err != nil {
		return nil, err
	}
	memory, err := os.Open(procPath(pid, "mem"))
	if err != nil {
		return nil, err
	}
	defer func() { _ = memory.Close() }()
	return spread(tids, func(share []int) (found []robustList, _ error) {
		for _, tid := range share {
			var address, size uint64
			_, _, errno := unix.Syscall(unix.SYS_GET_ROBUST_LIST, uintptr(tid), uintptr(unsafe.Pointer(&address)), uintptr(unsafe.Pointer(&size)))
			if errno != 0 && errno != unix.ESRCH {
				return nil, os.NewSyscallError("get_robust_list", errno)
			}
			var head [24]byte
			if _, err := memory.ReadAt(head[:], int64(address)); address == 0 || err != nil {
				continue // Linux could not read the list either.
			}
			word := binary.NativeEndian.Uint64
			if list := (robustList{address, word(head[:]), word(head[8:]), word(head[16:])}); matches(list) {
				found = append(found, list)
			}
		}
		return found, nil
	})
}

// mapsSharedFile reports whether a process has a shared mapping of a file that another host could open.
func mapsSharedFile(pid int) (bool, error) {
	maps, err := procmaps.Named(pid)
	for line := range strings.Lines(maps) {
		fields := strings.Fields(line)
		if len(fields) > 5 && fields[1][3] == 's' && fields[5][0] == '/' && !strings.HasSuffix(line, " (deleted)\n") {
			return true, nil
		}
	}
	return false, err
}

// hideRobustLists runs at the source, once the trees have stopped and before their memory's last round.
func (p *Pipeline) hideRobustLists(out *sender) error {
	exposed := map[int][]robustList{}
	for _, tree := range p.trees {
		err := tree.eachProcess(func(pid int, _ status) error {
			lists, err := findRobustLists(pid, robustList.isExposed)
			if err != nil || len(lists) == 0 {
				return err
			}
			shares, err := mapsSharedFile(pid)
			if shares {
				exposed[pid] = lists
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("read the lists of robust mutexes: %w", err)
		}
	}
	if len(exposed) == 0 {
		return nil
	}
	if err := p.noteHiddenLists(); err != nil {
		return err
	}
	for pid, lists := range exposed {
		if err := toggleAll(pid, lists); err != nil {
			return err
		}
	}
	return out.stream(robustStream, func(to io.Writer) error {
		_, err := to.Write([]byte{1})
		return err
	})
}

func toggleAll(pid int, lists []robustList) error {
	for _, list := range lists {
		if err := list.toggle(pid); err != nil {
			return fmt.Errorf("change a list of robust mutexes: %w", err)
		}
	}
	return nil
}

func (p *Pipeline) receiveHiddenLists(from io.Reader) error {
	p.hiddenLists = true
	_, err := io.Copy(io.Discard, from)
	return err
}

func (p *Pipeline) noteHiddenLists() error {
	var roots []int
	for _, tree := range p.trees {
		roots = append(roots, tree.Root)
	}
	return writeNote(p.workload.notePath(robustNoteName), roots)
}

// revealRobustLists comes before a copy runs, at either end. It may be repeated.
func (p *Pipeline) revealRobustLists() error {
	path := p.workload.notePath(robustNoteName)
	var roots []int
	if found, err := readNote(path, &roots); !found {
		return err
	}
	for _, root := range roots {
		err := eachProcess(root, func(pid int, _ status) error {
			lists, err := findRobustLists(pid, robustList.isHidden)
			if err := errors.Join(err, toggleAll(pid, lists)); !isEnding(pid) {
				return err
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return os.Remove(path)
}
