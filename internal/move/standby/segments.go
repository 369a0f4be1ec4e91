//go:build amd64

package standby

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// This file has what a System V segment adds to shared memory. Only those that the tree has attached are carried. As under CRIU,
// the copy has other times, and other ids for the processes that made it and last used it.

// A segmentOrigin is what a segment has from its start.
type segmentOrigin struct {
	Exists      bool
	Key         uint32
	User, Group uint32
}

// A segmentState is all that is compared of one.
type segmentState struct {
	Key                                        int32
	User, Group, MakersUser, MakersGroup, Mode uint32
	Size                                       uint64
}

// removed is SHM_DEST, among the bits of a mode.
const removed = 0o1000

// inIPC runs f on a thread in a process's IPC namespace.
func inIPC(pidfd int, f func() error) error {
	return spare.Thread(func() error {
		if err := unix.Setns(pidfd, unix.CLONE_NEWIPC); err != nil {
			return os.NewSyscallError("setns", err)
		}
		return f()
	})
}

func statSegment(id uint64) (_ segmentState, attachments int, _ error) {
	var d unix.SysvShmDesc
	_, err := unix.SysvShmCtl(int(id), unix.IPC_STAT, &d)
	p := &d.Perm
	return segmentState{p.Key, p.Uid, p.Gid, p.Cuid, p.Cgid, p.Mode, d.Segsz}, int(d.Nattch), os.NewSyscallError("shmctl", err)
}

// readSegment takes the number of the tree's areas that show it. Its state is read only in the freeze.
func (tree *SourceTree) readSegment(o sharedObject, areas int) (state segmentState, _ error) {
	if !tree.options.CarriesSegments {
		return state, refuse("it has a System V segment")
	}
	if !tree.frozen {
		return state, nil
	}
	return state, inIPC(tree.root.pidfd, func() (err error) {
		var attachments int
		if state, attachments, err = statSegment(o.Number); err != nil {
			return refuse("its System V segment %d cannot be read: %v", o.Number, err)
		}
		if attachments != areas {
			return refuse("a process outside the tree has its System V segment %d too", o.Number)
		}
		return nil
	})
}

// Segments returns the ids of the System V segments that Freeze has carried.
func (tree *SourceTree) Segments() (ids []int) {
	for o := range tree.shared {
		if o.Segment.Exists {
			ids = append(ids, int(o.Number))
		}
	}
	return ids
}

// makeSegment returns an open file of its memory. Anyone in the standby's namespace may attach it until the freeze.
func (tree *StandbyTree) makeSegment(o sharedObject) (fd int, _ error) {
	err := inIPC(tree.root.pidfd, func() error {
		if err := os.WriteFile("/proc/sys/kernel/shm_next_id", fmt.Append(nil, o.Number), 0); err != nil {
			return err
		}
		id, err := createAs(o)
		if err != nil {
			return err
		}
		if uint64(id) == o.Number {
			fd, err = openSegment(id)
		} else {
			err = fmt.Errorf("the id %d is in use", o.Number)
		}
		if err != nil {
			_, _ = unix.SysvShmCtl(id, unix.IPC_RMID, nil) // Or it ends with the namespace.
		}
		return err
	})
	return fd, err
}

// createAs gives the calling thread the maker's ids for that one call. Its saved user stays root.
func createAs(o sharedObject) (id int, _ error) {
	become := func(call uintptr, id uint32) error {
		const unchanged = ^uintptr(0)
		if _, _, errno := unix.RawSyscall(call, unchanged, uintptr(id), unchanged); errno != 0 {
			return os.NewSyscallError("setresuid", errno)
		}
		return nil
	}
	defer func() { _ = unix.Prctl(unix.PR_SET_DUMPABLE, 1, 0, 0, 0) }() // Any thread's change of ids clears that for the process.
	if err := become(unix.SYS_SETRESGID, o.Segment.Group); err != nil {
		return 0, err
	}
	if err := become(unix.SYS_SETRESUID, o.Segment.User); err != nil {
		return 0, err
	}
	id, err := unix.SysvShmGet(int(int32(o.Segment.Key)), int(o.Size), unix.IPC_CREAT|unix.IPC_EXCL|0o777)
	return id, errors.Join(os.NewSyscallError("shmget", err), become(unix.SYS_SETRESUID, 0))
}

func openSegment(id int) (int, error) {
	mapping, err := unix.SysvShmAttach(id, 0, 0)
	if err != nil {
		return noFile, os.NewSyscallError("shmat", err)
	}
	defer func() { _ = unix.SysvShmDetach(mapping) }()
	return openOwnMapping(mapping)
}

// attachSegment takes the areas of one attachment.
func attachSegment(t *Standby, o sharedObject, areas []area) error {
	const remap = 0o40000 // This is SHM_REMAP.
	start, flags := -areas[0].Base, uint64(remap)
	end := start
	for _, a := range areas {
		if a.Start == end && a.Base == areas[0].Base {
			end = a.End
		}
	}
	if end != areas[len(areas)-1].End || end-start != (o.Size+pageSize-1)&^(pageSize-1) {
		return refuse("only a part of the System V segment %d is attached", o.Number)
	}
	if areas[0].Flags&vmSharedWrites == 0 {
		flags |= unix.SHM_RDONLY
	}
	t.stub.expect(int(start), unix.SYS_SHMAT, o.Number, start, flags)
	for _, a := range areas {
		advise(t, a, 0)
		protect(t, a)
	}
	return t.stub.run(t.founder)
}

// finishSegment gives it its owner and its mode, and reads it back.
func (tree *StandbyTree) finishSegment(o sharedObject, wanted segmentState) error {
	return inIPC(tree.root.pidfd, func() error {
		_, err := unix.SysvShmCtl(int(o.Number), unix.IPC_SET, &unix.SysvShmDesc{Perm: unix.SysvIpcPerm{Uid: wanted.User, Gid: wanted.Group, Mode: wanted.Mode}})
		if err == nil && wanted.Mode&removed != 0 {
			_, err = unix.SysvShmCtl(int(o.Number), unix.IPC_RMID, nil)
		}
		if err != nil {
			return os.NewSyscallError("shmctl", err)
		}
		has, _, err := statSegment(o.Number)
		if name := difference(wanted, has); err == nil && name != "" {
			return refuse("the copy of its System V segment %d has another %s", o.Number, name)
		}
		return err
	})
}

// removeSegment does nothing for anonymous memory.
func (tree *StandbyTree) removeSegment(o sharedObject) {
	if !o.Segment.Exists {
		return
	}
	_ = inIPC(tree.root.pidfd, func() error { // If this fails the standby has ended, and with it the move.
		_, err := unix.SysvShmCtl(int(o.Number), unix.IPC_RMID, nil)
		return err
	})
}
