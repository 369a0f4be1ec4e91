package criu

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/linux/fsmount"
)

// checkNoSystemV fails if the task's IPC namespace holds an object. CRIU is in there too, so it would dump none, and
// complain only of memory that is mapped.
func checkNoSystemV() error {
	attached, err := checkOnlyAttachedSegments()
	if err == nil && len(attached) > 0 {
		return objectLeftBehind("shared memory segment")
	}
	return err
}

func objectLeftBehind(object string) error {
	return fmt.Errorf("the program has a System V %s, which would be left behind", object)
}

// checkOnlyAttachedSegments is checkNoSystemV for a standby, which carries those. It returns their ids.
func checkOnlyAttachedSegments() (ids []int, _ error) {
	for kind, name := range map[string]string{"msg": "message queue", "sem": "semaphore", "shm": "shared memory segment"} {
		table, err := os.ReadFile("/proc/sysvipc/" + kind)
		if err != nil && !errors.Is(err, os.ErrNotExist) { // which a kernel without them gives
			return nil, err
		}
		_, rows, _ := strings.Cut(string(table), "\n")
		for row := range strings.Lines(rows) {
			var id, attachments int
			var other string
			if _, err := fmt.Sscan(row, &other, &id, &other, &other, &other, &other, &attachments); err != nil || kind != "shm" || attachments == 0 {
				return nil, objectLeftBehind(name)
			}
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// checkNoQueue does the same for POSIX message queues.
func checkNoQueue() error {
	queues, err := openQueues()
	if errors.Is(err, unix.ENODEV) { // which a kernel without them gives
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = queues.Close() }()
	return checkNoQueueIn(queues)
}

func checkNoQueueIn(queues *os.File) error {
	names, err := queues.Readdirnames(0)
	if len(names) > 0 {
		return fmt.Errorf("the program has the POSIX message queue %q, which would be left behind", names[0])
	}
	return err
}

// openQueues returns the directory of the IPC namespace's queues, which need not be mounted anywhere.
func openQueues() (*os.File, error) {
	mount, err := fsmount.Detached("mqueue", 0)
	if err != nil {
		return nil, err
	}
	defer func() { _ = unix.Close(mount) }()
	return os.Open("/proc/self/fd/" + strconv.Itoa(mount))
}

// checkNoQueueOf is checkNoQueue for another process's IPC namespace, unless that is the machine's. CRIU sees only queues that are mounted.
func checkNoQueueOf(pid int) error { return inOwnIPC(pid, checkNoQueue) }

// inOwnIPC runs f in a process's IPC namespace, unless that is the caller's.
func inOwnIPC(pid int, f func() error) error {
	namespace, err := os.Open(fmt.Sprintf("/proc/%d/ns/ipc", pid))
	if err != nil {
		return err
	}
	defer func() { _ = namespace.Close() }()
	theirs, err := namespace.Stat()
	ours, ourErr := os.Stat("/proc/thread-self/ns/ipc")
	if err := errors.Join(err, ourErr); err != nil || os.SameFile(theirs, ours) {
		return err
	}
	return spare.Thread(func() error {
		if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWIPC); err != nil {
			return os.NewSyscallError("setns", err)
		}
		return f()
	})
}
