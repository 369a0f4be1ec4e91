//go:build amd64

package standby

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// cloneArguments are a struct clone_args, up to set_tid_size.
type cloneArguments struct {
	flags        uint64
	_            [7]uint64
	ids, idCount uint64
}

const threadFlags = unix.CLONE_VM | unix.CLONE_FS | unix.CLONE_FILES | unix.CLONE_SIGHAND | unix.CLONE_THREAD | unix.CLONE_SYSVSEM | unix.CLONE_PTRACE

// cloneThreads has one of the standby's threads, which has some credentials, make others with given ids. It notes them in
// tids, and leaves them stopped.
func cloneThreads(t *Standby, parent int, has *credentials, ids []int) error {
	const mayChooseIDs = 1<<unix.CAP_CHECKPOINT_RESTORE | 1<<unix.CAP_SYS_ADMIN
	clone := cloneInTurn
	if has.IDs.Effective&mayChooseIDs != 0 {
		clone = cloneByID
	}
	if err := clone(t, parent, ids); err != nil {
		return err
	}
	records, err := t.engine.listThreads(t.pid)
	if err != nil {
		return err
	}
	for i := range records {
		t.tids[records[i].ownID()] = records[i].idAt(t.engine.level)
	}
	for _, id := range ids {
		if err := awaitStop(t.tids[id], unix.SIGSTOP); err != nil {
			return err
		}
	}
	return nil
}

func cloneByID(t *Standby, parent int, ids []int) error {
	for _, id := range ids {
		arguments := cloneArguments{flags: threadFlags, ids: t.stub.placeWords(uint64(id)), idCount: 1}
		t.stub.expect(id, unix.SYS_CLONE3, t.stub.place(bytesOf(&arguments)), uint64(unsafe.Sizeof(arguments)))
	}
	return t.stub.run(parent)
}

// cloneInTurn is for a standby that may not choose ids, as in a container. The kernel gives the id after its namespace's
// last, so the mover sets that before each run of consecutive ids. If another process of the namespace takes one
// meanwhile, the move is refused.
func cloneInTurn(t *Standby, parent int, ids []int) error {
	if err := unix.Setns(t.pidfd, unix.CLONE_NEWPID); err != nil { // That is for this thread's children.
		return os.NewSyscallError("setns", err)
	}
	lastID, err := unix.Open("/proc/sys/kernel/ns_last_pid", unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return refuse("this host cannot choose threads' ids: %v", err)
	}
	defer closeDescriptor(lastID)
	ids = slices.Sorted(slices.Values(ids))
	for i, id := range ids {
		if i == 0 || id != ids[i-1]+1 {
			if err := t.stub.run(parent); err != nil {
				return err
			}
			if err := writeAsChild(lastID, strconv.AppendInt(nil, int64(id-1), 10)); err != nil {
				return refuse("no thread can have the id %d here: %v", id, err)
			}
		}
		t.stub.expect(id, unix.SYS_CLONE, threadFlags)
	}
	return t.stub.run(parent)
}

// writeAsChild has a new process write to a file, since ns_last_pid is that of the writer's own PID namespace.
func writeAsChild(fd int, text []byte) error {
	arguments := cloneArguments{flags: unix.CLONE_VM | unix.CLONE_VFORK | unix.CLONE_FILES | unix.CLONE_CLEAR_SIGHAND}
	child := cloneAndWrite(&arguments, unsafe.Sizeof(arguments), fd, &text[0], len(text))
	if child < 0 {
		return os.NewSyscallError("clone3", unix.Errno(-child))
	}
	for {
		var status unix.WaitStatus
		_, err := unix.Wait4(child, &status, unix.WALL, nil)
		switch {
		case errors.Is(err, unix.EINTR):
			continue
		case err != nil:
			return os.NewSyscallError("wait4", err)
		case status.ExitStatus() != len(text):
			return fmt.Errorf("the process that writes ns_last_pid ended with status %#x", status)
		}
		return nil
	}
}

// cloneAndWrite returns the result of clone3. The child writes at the start of the file, and exits with that call's result.
// It is in assembly because a child that shares the caller's stack must not touch it.
//
//go:noescape
func cloneAndWrite(arguments *cloneArguments, size uintptr, fd int, text *byte, length int) int
