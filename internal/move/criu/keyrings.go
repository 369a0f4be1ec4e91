package criu

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/linux/hidden"
	"perch.example/perch/internal/linux/trace"
)

// A login, as by sshd, su or cron, gives its processes a new session keyring that holds only their user's. The target makes
// such a keyring again, with its own keyring of that user. It has another serial number and name, which no call can choose.

// A loginKeyring is one of those. Threads are ids in the tree's own PID namespace.
type loginKeyring struct {
	hidden.Keyring
	Threads []int
}

// loginKeyringOf returns nil unless a thread has one, and the target can make it.
func loginKeyringOf(tree Tree, t, first hidden.Thread) (*hidden.Keyring, error) {
	if t.SessionKeys != 1 || givenKeys(tree, t, first) > 0 || !trace.Supported {
		return nil, nil
	}
	k, err := t.SessionKeyring()
	if err != nil || !k.OnlyLinksUser {
		return nil, err
	}
	return &k, nil
}

func readLoginKeyrings(tree Tree, view *hiddenView) (all []loginKeyring, _ error) {
	bySerial := map[int]int{}
	err := tree.eachProcess(func(pid int, _ status) error {
		tids, err := threadsOf(pid)
		for _, tid := range tids {
			t := view.of(tid)
			k, err := loginKeyringOf(tree, t, view.of(tree.Root))
			if err != nil {
				return err
			}
			if k == nil {
				continue
			}
			at, known := bySerial[t.Session]
			if !known {
				at, bySerial[t.Session], all = len(all), len(all), append(all, loginKeyring{Keyring: *k})
			}
			all[at].Threads = append(all[at].Threads, t.OwnID)
		}
		return err
	})
	return all, errors.Join(view.err, err)
}

// remakeKeyrings gives them to a restored tree's threads, and reads them back.
func remakeKeyrings(tree Tree, all []loginKeyring) error {
	if len(all) == 0 {
		return nil
	}
	ids, err := tree.ids(true)
	if err != nil {
		return err
	}
	for _, k := range all {
		if err := k.remake(ids); err != nil {
			return err
		}
	}
	view := &hiddenView{tree: tree}
	for _, k := range all {
		for _, thread := range k.Threads {
			t := view.of(ids[thread])
			has, err := t.SessionKeyring()
			if err := errors.Join(view.err, err); err != nil {
				return err
			}
			if has != k.Keyring || t.Session != view.of(ids[k.Threads[0]]).Session {
				return fmt.Errorf("thread %d has %+v, and not %+v", thread, has, k.Keyring)
			}
		}
	}
	return nil
}

// remake has the threads join a new keyring by a name that nobody else can guess. Anyone may search for it until then.
func (k loginKeyring) remake(ids map[int]int) error {
	const possessorAll, othersSearch = 0x3f000000, 0x080808
	name := "_ses.perch." + rand.Text()
	return spare.Thread(func() error { // It possesses the keyring, and ends with its changed user.
		serial, err := unix.KeyctlJoinSessionKeyring(name)
		if err != nil {
			return os.NewSyscallError("keyctl", err)
		}
		if err := linkUsersKeyring(k.LinkedUser, serial); err != nil {
			return err
		}
		if _, err := unix.KeyctlInt(unix.KEYCTL_CHOWN, serial, int(k.User), int(int32(k.Group)), 0); err != nil {
			return os.NewSyscallError("keyctl", err)
		}
		if err := unix.KeyctlSetperm(serial, possessorAll|othersSearch); err != nil {
			return os.NewSyscallError("keyctl", err)
		}
		var text [64]byte
		copy(text[:], name)
		for _, thread := range k.Threads {
			err := trace.Visit(ids[thread], func(g trace.Guest) error {
				_, err := g.CallWith(&text, unix.SYS_KEYCTL, unix.KEYCTL_JOIN_SESSION_KEYRING, trace.Data)
				return err
			})
			if err != nil {
				return err
			}
		}
		return os.NewSyscallError("keyctl", unix.KeyctlSetperm(serial, k.Permissions))
	})
}

// linkUsersKeyring changes the calling thread's real user, since a thread can name only its own user's keyring.
func linkUsersKeyring(user uint32, into int) error {
	const unchanged = ^uintptr(0)
	if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, uintptr(user), unchanged, unchanged); errno != 0 {
		return os.NewSyscallError("setresuid", errno)
	}
	_, err := unix.KeyctlInt(unix.KEYCTL_LINK, unix.KEY_SPEC_USER_KEYRING, into, 0, 0)
	if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, uintptr(os.Geteuid()), unchanged, unchanged); errno != 0 { // or it could not trace
		return os.NewSyscallError("setresuid", errno)
	}
	return os.NewSyscallError("keyctl", err)
}
