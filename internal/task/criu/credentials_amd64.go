package criu

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// CRIU drops a thread's keyrings and its Landlock sandbox. Only the thread itself can see either, so each is made to ask.

const (
	// maxLayers is how many Landlock rulesets a thread can take on.
	maxLayers = 16
	// answerRoom is the memory that a thread is lent.
	answerRoom = 1 << 16
)

// credentials has the keys that were in the supervisor's session keyring before its task. They are the machine's.
type credentials struct{ inherited []uint32 }

func newCredentials() (c credentials) {
	onSpareThread(func() { // which is given a session keyring if it has none
		list := make([]byte, answerRoom)
		if size, err := unix.KeyctlBuffer(unix.KEYCTL_READ, unix.KEY_SPEC_SESSION_KEYRING, list, 0); err == nil { // or no key is excused
			c.inherited = serials(list[:min(size, len(list))])
		}
	})
	return c
}

func serials(list []byte) (all []uint32) {
	for serial := range slices.Chunk(list, 4) {
		all = append(all, binary.NativeEndian.Uint32(serial))
	}
	return all
}

// check fails if a thread of a tree has keys of its own or a sandbox. The tree may be running or stopped, but not frozen.
func (c credentials) check(ctx context.Context, root int) error {
	return eachProcess(root, func(pid int, process status) error {
		return eachThread(pid, func(tid int, _ status) error {
			if err := context.Cause(ctx); err != nil {
				return err
			} else if err := interrupt(tid, c.checkThread); err != nil && !gone(err) {
				return fmt.Errorf("process %q: %w", process.name, err)
			}
			return nil
		})
	})
}

func (c credentials) checkThread(t *tracee) error {
	for _, ring := range []int{unix.KEY_SPEC_THREAD_KEYRING, unix.KEY_SPEC_PROCESS_KEYRING} {
		if size, err := t.keyctl(unix.KEYCTL_READ, ring, 0, 0); err != nil {
			return err
		} else if size > 0 {
			return errors.New("it has keys in a thread's or process's keyring, which would be left behind")
		}
	}
	// The other questions change the thread that asks.
	return t.withTwin(func(twin *tracee) error {
		room, err := twin.call(unix.SYS_MMAP, 0, answerRoom, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS, -1, 0)
		if err != nil {
			return os.NewSyscallError("mmap", err)
		}
		failed := cmp.Or(c.checkSession(twin, room), checkNoSandbox(twin, room))
		_, err = twin.call(unix.SYS_MUNMAP, room, answerRoom)
		return cmp.Or(failed, err)
	})
}

// keyctl returns the size of an answer, which is zero for a key that is missing or that the thread cannot use.
func (t *tracee) keyctl(operation, key, room, size int) (int, error) {
	size, err := t.call(unix.SYS_KEYCTL, operation, key, room, size)
	var errno unix.Errno
	// EDQUOT is from making the user's keyrings, for a thread that has no session.
	if errors.As(err, &errno) && slices.Contains([]unix.Errno{unix.ENOSYS, unix.ENOKEY, unix.EKEYREVOKED, unix.EKEYEXPIRED, unix.EACCES, unix.EDQUOT}, errno) {
		return 0, nil
	}
	return size, os.NewSyscallError("keyctl", err)
}

func (c credentials) checkSession(t *tracee, room int) error {
	ask := func(operation, key int) ([]byte, error) {
		size, err := t.keyctl(operation, key, room, answerRoom)
		if err != nil {
			return nil, err
		}
		answer := make([]byte, min(size, answerRoom))
		return answer, t.read(room, answer)
	}
	describe := func(key int) (string, error) {
		text, err := ask(unix.KEYCTL_DESCRIBE, key)
		if fields := strings.SplitN(strings.TrimSuffix(string(text), "\x00"), ";", 5); len(fields) == 5 {
			return fields[0] + " " + fields[4], err
		}
		return "", err
	}
	if name, err := describe(unix.KEY_SPEC_SESSION_KEYRING); err != nil || strings.HasPrefix(name, "keyring _uid_ses.") { // the user's
		return err
	}
	list, err := ask(unix.KEYCTL_READ, unix.KEY_SPEC_SESSION_KEYRING)
	for _, key := range serials(list) {
		if slices.Contains(c.inherited, key) {
			continue
		}
		// systemd gives each service the first, and a login links the second.
		if name, err := describe(int(key)); err != nil {
			return err
		} else if name != "" && name != "user invocation_id" && !strings.HasPrefix(name, "keyring _uid.") {
			return fmt.Errorf("it has the key %q in its session keyring, which would be left behind", name)
		}
	}
	return err
}

// checkNoSandbox counts how many more rulesets a thread can take on, since no call reports those that it has.
func checkNoSandbox(t *tracee, room int) error {
	handled := binary.NativeEndian.AppendUint64(nil, unix.LANDLOCK_ACCESS_FS_MAKE_BLOCK)
	if _, err := unix.PtracePokeData(t.id, uintptr(room), handled); err != nil {
		return os.NewSyscallError("ptrace", err)
	}
	// The ruleset's descriptor must not appear among the program's.
	if _, err := t.call(unix.SYS_CLOSE_RANGE, 0, math.MaxUint32, unix.CLOSE_RANGE_UNSHARE); err != nil {
		return os.NewSyscallError("close_range", err)
	}
	ruleset, err := t.call(unix.SYS_LANDLOCK_CREATE_RULESET, room, len(handled), 0)
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EOPNOTSUPP) {
		return nil
	} else if err == nil {
		_, err = t.call(unix.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1)
	}
	for i := 0; i < maxLayers && err == nil; i++ {
		_, err = t.call(unix.SYS_LANDLOCK_RESTRICT_SELF, ruleset)
	}
	if errors.Is(err, unix.E2BIG) {
		return errors.New("it is in a Landlock sandbox, which a move would lift")
	}
	return os.NewSyscallError("landlock", err)
}
