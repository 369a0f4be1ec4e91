package hidden

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// findLandlock returns the word of a thread's security data that holds its domain. The kernel chooses that as it
// starts, so a thread enters a domain, and sees which word changes.
func (p *Probe) findLandlock() (word int, err error) {
	rules := unix.LandlockRulesetAttr{Handled_access_fs: unix.LANDLOCK_ACCESS_FS_MAKE_BLOCK}
	ruleset, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&rules)), unsafe.Sizeof(rules), 0)
	if errno == unix.ENOSYS || errno == unix.EOPNOTSUPP {
		return -1, nil
	} else if errno != 0 {
		return 0, os.NewSyscallError("landlock_create_ruleset", errno)
	}
	defer func() { _ = unix.Close(int(ruleset)) }()
	var before, after record
	look := func(into *record) error {
		return p.each(func(r *record, _ string) {
			if int(r.ID) == unix.Gettid() {
				*into = *r
			}
		})
	}
	if err := spare.Thread(func() error {
		if err := errors.Join(unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), look(&before)); err != nil {
			return err
		}
		if _, _, errno := unix.Syscall(unix.SYS_LANDLOCK_RESTRICT_SELF, ruleset, 0, 0); errno != 0 {
			return os.NewSyscallError("landlock_restrict_self", errno)
		}
		return look(&after)
	}); err != nil {
		return 0, err
	}
	for word := range after.Security { // the first, since later ones may be another object's
		if after.Security[word] != before.Security[word] {
			return word, nil
		}
	}
	return 0, errors.New("a new domain changed nothing that can be seen")
}
