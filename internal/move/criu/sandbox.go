package criu

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/hidden"
)

// CRIU neither carries nor notices a thread's keys, or the limits that it has put on itself.

// probe is kept for the process's life, since building one takes tens of milliseconds. It serves every task.
var probe struct {
	sync.Mutex
	*hidden.Probe
}

// hiddenThreads returns the threads in a process's network namespace.
func hiddenThreads(pid int) (map[int]hidden.Thread, error) {
	var namespace unix.Stat_t
	if err := unix.Stat(fmt.Sprintf("/proc/%d/ns/net", pid), &namespace); err != nil {
		return nil, fmt.Errorf("find the network namespace of process %d: %w", pid, err)
	}
	probe.Lock()
	defer probe.Unlock()
	if probe.Probe == nil {
		first, err := hidden.NewProbe(0)
		if err != nil {
			return nil, fmt.Errorf("read threads' keys and sandboxes, which needs BPF and a kernel with BTF: %w", err)
		}
		probe.Probe = first
	}
	if err := probe.SetNetwork(uint32(namespace.Ino)); err != nil {
		return nil, fmt.Errorf("turn the probe of threads to process %d: %w", pid, err)
	}
	return probe.Threads()
}

// A hiddenView reads a tree's threads when one is first asked for. It is safe for concurrent use.
type hiddenView struct {
	tree    Tree
	once    sync.Once
	threads map[int]hidden.Thread
	err     error

	holdersOnce sync.Once
	holderOf    map[uint64]fileHolder
	holdersErr  error
}

// of returns a thread that has nothing if that has gone, or if err is set.
func (v *hiddenView) of(tid int) hidden.Thread {
	v.once.Do(func() { v.threads, v.err = hiddenThreads(v.tree.Root) })
	return v.threads[tid]
}

// eachHidden visits the threads of a tree, each with its process's status. The first thread is given too.
func eachHidden(tree Tree, visit func(t, first hidden.Thread, process status) error) error {
	all, err := hiddenThreads(tree.Root)
	if err != nil {
		return err
	}
	return tree.eachProcess(func(pid int, process status) error {
		tids, err := threadsOf(pid)
		for _, tid := range tids {
			if err := visit(all[tid], all[tree.Root], process); err != nil {
				return err
			}
		}
		return err
	})
}

// checkNothingHidden fails if a tree has keys, a sandbox, an odd kind of thread or child, or a stop that would come back as SIGSTOP's.
// In the freeze it also waits for asynchronous I/O, which spares that a second look at every thread.
func checkNothingHidden(tree Tree) error {
	return eachHidden(tree, func(t, first hidden.Thread, process status) error {
		login, err := loginKeyringOf(tree, t, first)
		switch {
		case err != nil:
			return err
		case t.OwnKeys > 0 || t.SessionKeys > givenKeys(tree, t, first) && login == nil:
			return fmt.Errorf("process %q has keys in the kernel's keyrings, which cannot be carried", process.name)
		case t.Landlocked:
			return fmt.Errorf("process %q is in a Landlock sandbox, which a move would lift", process.name)
		case t.DeniesWriteExecute:
			return fmt.Errorf("process %q has set PR_SET_MDWE, which a move would lift", process.name)
		case t.TrapsCalls || t.HasSegments:
			return fmt.Errorf("process %q traps its own system calls or has an LDT, which cannot be carried", process.name)
		case t.Unshared:
			return fmt.Errorf("a thread of process %q has its own directory or descriptors, which cannot be carried", process.name)
		case t.ID != 0 && t.OwnID == process.ownID && t.ID != first.ID && t.ExitSignal != int(unix.SIGCHLD):
			return fmt.Errorf("process %q is not to send SIGCHLD at its end, which cannot be carried", process.name)
		case process.stopped && t.StopSignal != 0 && t.StopSignal != int(unix.SIGSTOP):
			return withRemedy(fmt.Errorf("process %q is stopped by %s, which cannot be carried", process.name, unix.SignalName(unix.Signal(t.StopSignal))), "send it SIGCONT")
		}
		if err := checkSettingsCarried(t, first, process); err != nil || t.ID == 0 || t.OwnID != process.ownID {
			return err
		}
		if err := checkNoAIOPoll(t, process); err != nil || tree.brake == nil {
			return err
		}
		return awaitAIO(t, process)
	})
}

// checkSettingsCarried fails if a thread has one of the [hidden.Settings] that no move carries.
func checkSettingsCarried(t, first hidden.Thread, process status) error {
	switch {
	case t.TrapsInstructions:
		return fmt.Errorf("process %q has forbidden itself RDTSC or CPUID, which a move would allow", process.name)
	case t.UsesPorts:
		return fmt.Errorf("process %q has access to this machine's I/O ports, which cannot be carried", process.name)
	case t.MasksAddresses:
		return fmt.Errorf("process %q has turned on tagged addresses, which a move would turn off", process.name)
	case t.FlushesIO:
		return fmt.Errorf("process %q has set PR_SET_IO_FLUSHER, which a move would clear", process.name)
	case t.CoreCookie != 0 && t.CoreCookie != first.ParentCoreCookie:
		return fmt.Errorf("process %q keeps others off its cores with PR_SCHED_CORE, which a move would lift", process.name)
	}
	return nil
}

// givenKeys counts those in a thread's session keyring that are the machine's, and so are not missed elsewhere.
func givenKeys(tree Tree, t, first hidden.Thread) int {
	switch {
	case t.Session == tree.keyring:
		return 1
	case tree.Container && t.Session == first.ParentSession:
		return t.SessionKeys
	}
	return 0
}

// joinKeyring gives the calling thread, and so its children, a session keyring that holds only the one that it had.
// Whatever else is found there later is theirs.
func joinKeyring() (int, error) {
	old, err := unix.KeyctlGetKeyringID(unix.KEY_SPEC_SESSION_KEYRING, false)
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) { // so the children can have no keys either
		return 0, nil
	}
	// Only a keyring's possessor may link it, so the thread's own holds it meanwhile. One that has been revoked, as at a
	// logout, is of no use, and the user's takes its place.
	if _, err := unix.KeyctlInt(unix.KEYCTL_LINK, old, unix.KEY_SPEC_THREAD_KEYRING, 0, 0); err != nil {
		old = unix.KEY_SPEC_USER_KEYRING
	}
	own, err := unix.KeyctlInt(unix.KEYCTL_JOIN_SESSION_KEYRING, 0, 0, 0, 0)
	if err == nil {
		_, err = unix.KeyctlInt(unix.KEYCTL_LINK, old, own, 0, 0)
	}
	return own, os.NewSyscallError("keyctl", err)
}
