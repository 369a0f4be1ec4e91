package criu

import (
	"context"
	"errors"
	"time"

	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/linux/trace"
)

// CRIU restores a daemon as it was made: a helper starts it in a new session, and ends. A program that had adopted it
// is not yet a subreaper again by then, so the daemon would go to the supervisor. So the program is made one sooner.

// hasAdopted reports whether a dumped program has a child in a session that neither of them began.
func hasAdopted(root int, images Images) (adopted bool, err error) {
	var entry core.CoreEntry
	if _, err := readImage(images.core(root), &entry); err != nil || !entry.GetTc().GetChildSubreaper() {
		return false, err
	}
	err = eachProcess(root, func(pid int, s status) error {
		session, err := unix.Getsid(pid)
		if s.parent == root && session != root && session != pid {
			adopted = true
		}
		return err
	})
	if err != nil || !adopted {
		return false, err
	}
	if entry.GetThreadCore().GetPdeathSig() != 0 { // its parent has to be CRIU, which ends
		return false, errors.New("the program has both adopted a daemon and asked for a signal at its parent's death, and only one can be carried")
	}
	return true, nil
}

// adoptEarly makes a process that CRIU is restoring a subreaper. It gives up if ctx ends before there is one.
func adoptEarly(ctx context.Context, pid int) error {
	return spare.Thread(func() error {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			if err := makeSubreaper(pid); !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
		return nil
	})
}

// makeSubreaper has a process call prctl for that, ahead of its next system call.
func makeSubreaper(pid int) error {
	if !trace.Supported {
		return errors.New("the program has adopted a daemon, which can be carried only on x86-64")
	}
	return trace.Intercept(pid, func(c *trace.Caller) error { return c.Insert(unix.SYS_PRCTL, unix.PR_SET_CHILD_SUBREAPER, 1) })
}
