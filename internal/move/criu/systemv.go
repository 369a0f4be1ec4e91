package criu

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/hidden"
	"perch.example/perch/internal/linux/trace"
)

// This file has what CRIU drops of a container's System V objects.

// An ipcObject is a row of /proc/sysvipc. size counts a set's semaphores, and used is for those too.
type ipcObject struct {
	mode, size int
	used       bool
}

// listObjects returns those of a kind in a container's own namespace, by their ids.
func listObjects(s subject, kind string) (all map[int]ipcObject, err error) {
	if !s.view.tree.Container {
		return nil, nil
	}
	all = map[int]ipcObject{}
	err = inOwnIPC(s.pid, func() error {
		table, err := os.ReadFile("/proc/sysvipc/" + kind)
		if gone(err) { // which a kernel without them gives
			return nil
		}
		_, rows, _ := strings.Cut(string(table), "\n")
		for row := range strings.Lines(rows) {
			var o ipcObject
			var id, other, lastUse int
			_, unread := fmt.Sscanf(row, "%d %d %o %d %d %d %d %d %d", &other, &id, &o.mode, &o.size, &other, &other, &other, &other, &lastUse)
			o.used = lastUse != 0
			all[id], err = o, cmp.Or(err, unread)
		}
		return err
	})
	return all, err
}

// chooseObjects finds some only for a tree's first process, which stands for its namespace.
func chooseObjects(s subject, kind string, wanted func(ipcObject) bool) ([]int, error) {
	if s.pid != s.view.tree.Root {
		return nil, nil
	}
	all, err := listObjects(s, kind)
	maps.DeleteFunc(all, func(_ int, o ipcObject) bool { return !wanted(o) })
	return slices.Sorted(maps.Keys(all)), err
}

func readRemovedSegments(s subject) ([]int, error) {
	const removed = 0o1000 // SHM_DEST
	return chooseObjects(s, "shm", func(o ipcObject) bool { return o.mode&removed != 0 })
}

func removeSegments(s subject, ids []int) error {
	return inOwnIPC(s.pid, func() (err error) {
		for i := 0; i < len(ids) && err == nil; i++ {
			_, err = unix.SysvShmCtl(ids[i], unix.IPC_RMID, nil)
		}
		return os.NewSyscallError("shmctl", err)
	})
}

// readUsedSets is for clients that take a set which was never used for one that is not yet set up.
func readUsedSets(s subject) ([]int, error) {
	return chooseObjects(s, "sem", func(o ipcObject) bool { return o.used })
}

func useSets(s subject, ids []int) error {
	return trace.Visit(s.pid, func(g trace.Guest) (err error) {
		for i := 0; i < len(ids) && err == nil; i++ {
			err = raiseAndLower(g, hidden.Undo{Set: ids[i]})
		}
		return err
	})
}

func readUndos(s subject) ([]hidden.Undo, error) {
	var sets map[int]ipcObject
	var unlisted error
	all, err := s.hidden().Undos(func(set int) int {
		if sets == nil {
			sets, unlisted = listObjects(s, "sem")
		}
		return sets[set].size
	})
	slices.SortStableFunc(all, func(a, b hidden.Undo) int { return a.Set - b.Set })
	return all, cmp.Or(err, unlisted)
}

func setUndos(s subject, all []hidden.Undo) error {
	return trace.Visit(s.pid, func(g trace.Guest) (err error) {
		for i := 0; i < len(all) && err == nil; i++ {
			err = raiseAndLower(g, all[i])
		}
		return err
	})
}

// raiseAndLower leaves a semaphore's value as it is, and its process with an adjustment.
func raiseAndLower(g trace.Guest, u hidden.Undo) error {
	const undo = 0x1000  // SEM_UNDO
	const most = 1 << 14 // half of a semaphore's range, so there is room for it either above any value or below
	type operation struct{ Number, Change, Flags int16 }
	for left := u.Adjustment; ; {
		step := min(max(left, -most), most)
		by := max(step, -step, 1)
		raise, lower := operation{u.Number, by, unix.IPC_NOWAIT}, operation{u.Number, -by, unix.IPC_NOWAIT}
		if step < 0 {
			raise.Flags |= undo
		} else if step > 0 {
			lower.Flags |= undo
		}
		_, err := g.CallWith(&[2]operation{raise, lower}, unix.SYS_SEMOP, uint64(u.Set), trace.Data, 2)
		if errors.Is(err, unix.ERANGE) {
			_, err = g.CallWith(&[2]operation{lower, raise}, unix.SYS_SEMOP, uint64(u.Set), trace.Data, 2)
		}
		if left -= step; err != nil || left == 0 {
			return err
		}
	}
}
