//go:build amd64

package standby

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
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
	t.tree.ids.forgetNext()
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
	chooser := &t.tree.ids
	chooser.Lock()
	defer chooser.Unlock()
	ids = slices.Sorted(slices.Values(ids))
	for i, id := range ids {
		if i == 0 || id != ids[i-1]+1 {
			if err := t.stub.run(parent); err != nil {
				return err
			}
			if err := chooser.setNext(t, id); err != nil {
				return err
			}
		}
		t.stub.expect(id, unix.SYS_CLONE, threadFlags)
	}
	return t.stub.run(parent)
}

// spawn has a thread start a process with an id, and returns the caller's id for that. parentTID is the thread whose child it
// becomes. The process waits for attach.
func (t *Standby) spawn(tid, parentTID, id int, flags uint64) (pid int, _ error) {
	chooser := &t.tree.ids
	chooser.Lock()
	defer chooser.Unlock()
	if err := chooser.setNext(t, id); err != nil {
		return 0, err
	}
	got, err := t.stub.fork(tid, trace.NewCall(unix.SYS_CLONE, flags|uint64(unix.SIGCHLD)))
	if err != nil {
		return 0, err
	}
	children, err := childrenOf(parentTID)
	if err != nil {
		return 0, err
	}
	if len(children) > 0 {
		pid = children[len(children)-1]
	}
	if kin, err := readOne[kinRecord](t.engine.kin, pid); pid == 0 || err != nil || kin.Place.ownID() != int(got) {
		return 0, refuse("the new process %d is not the child of the thread that it should be", got)
	}
	if int(got) != id {
		if err := attach(pid); err != nil {
			return 0, err
		}
		return 0, errors.Join(refuse("the id %d is in use here", id), unix.Kill(pid, unix.SIGKILL), awaitEnd(pid)) // Its parent collects it later.
	}
	return pid, nil
}

// attach has the calling thread trace a process that has been spawned.
func attach(pid int) error {
	if err := unix.PtraceAttach(pid); err != nil {
		return os.NewSyscallError("ptrace", err)
	}
	return takeHold(pid, unix.SIGSTOP)
}

// An idChooser decides which ids a tree's PID namespace gives. It is locked from a choice until the ids have been taken.
type idChooser struct {
	sync.Mutex
	// spares are the ids of founders.
	spares map[int]bool
	// next is the id that the namespace will give next, or zero if that is not known.
	next int
}

// setNext is called on a standby's tracer.
func (c *idChooser) setNext(t *Standby, id int) error {
	c.next = 0
	if err := unix.Setns(t.pidfd, unix.CLONE_NEWPID); err != nil { // That is for this thread's children.
		return os.NewSyscallError("setns", err)
	}
	lastID, err := unix.Open("/proc/sys/kernel/ns_last_pid", unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return refuse("this host cannot choose threads' ids: %v", err)
	}
	defer closeDescriptor(lastID)
	if err := writeAsChild(lastID, strconv.AppendInt(nil, int64(id-1), 10)); err != nil {
		return refuse("no thread can have the id %d here: %v", id, err)
	}
	return nil
}

// reserve returns an id for a founder that no thread has, and that every host allows. If a thread takes it later, the move is
// refused.
func (c *idChooser) reserve(t *Standby, news []thread) int {
	const smallestLimit = 32768 // This is PID_MAX_DEFAULT.
	c.Lock()
	defer c.Unlock()
	id := smallestLimit - 1
	for c.spares[id] || t.tree.byID[id] != nil || t.threads[id] != nil || slices.ContainsFunc(news, func(th thread) bool { return th.ID == id }) {
		id--
	}
	c.spares[id] = true
	return id
}

func (c *idChooser) forgetNext() {
	c.Lock()
	defer c.Unlock()
	c.next = 0
}

func (c *idChooser) release(id int) { delete(c.spares, id) }

// nextIDKind has a namespace of the task's own go on with its ids where the source's has got to. Otherwise it would soon give again
// those of children that have just ended, which the task may still signal.
type nextIDKind struct{}

func (nextIDKind) sendAll(tree *SourceTree) error {
	return tree.root.put(int(tree.root.process.NextID))
}

func (nextIDKind) receiveAll(tree *StandbyTree) error {
	var id int
	if err := tree.root.get(&id); err != nil || tree.root.ownPID != 1 || id == tree.ids.next {
		return err
	}
	if tree.ids.setNext(tree.root, id) == nil { // A host whose ids end sooner has to begin again anyway.
		tree.ids.next = id
	}
	return nil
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
