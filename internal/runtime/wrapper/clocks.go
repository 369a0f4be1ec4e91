package wrapper

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A restored container has a time namespace, which the exec of runc 1.1 does not join. Nor can a process with several
// threads. So the wrapper makes an equal one, and runs runc in that. It goes by runc's own state, since a container
// that has no engine arrives without a record.

// retimedVerb is followed by runc's path, and by the arguments of an exec.
const retimedVerb = "retimed"

const ownOffsets = "/proc/self/timens_offsets"

// takeClocks starts the wrapper anew with a container's clocks. It returns if that is not needed.
func (c call) takeClocks(r *Record) error {
	theirs, err := r.clockOffsets()
	if hasEnded(err) || err == nil && len(theirs) == 0 { // runc says that it has ended
		return nil
	}
	ours, unread := os.ReadFile(ownOffsets)
	if err := cmp.Or(err, unread); err != nil || bytes.Equal(ours, theirs) {
		return err
	} else if err := unix.Unshare(unix.CLONE_NEWTIME); err != nil {
		return os.NewSyscallError("unshare", err)
	} else if err := os.WriteFile(ownOffsets, theirs, 0); err != nil {
		return err
	}
	return unix.Exec("/proc/self/exe", append([]string{Name, retimedVerb, r.Runtime.Path}, c.args...), os.Environ())
}

// clockOffsets returns those of the container's first process.
func (r *Record) clockOffsets() ([]byte, error) {
	state, err := r.Runtime.ReadState(r.ID)
	if err != nil {
		return nil, err
	}
	if started, err := startTime(state.Pid); err != nil || started != state.Started { // so another has its id
		return nil, cmp.Or(err, error(unix.ESRCH))
	}
	return os.ReadFile(fmt.Sprintf("/proc/%d/timens_offsets", state.Pid))
}

// execRetimed carries on from takeClocks. runc knows a first process by its start time, which depends on the reader's
// clock. So it gets a copy of its state, with the time that it will now read.
func execRetimed(args []string) error {
	if len(args) == 0 {
		return errors.New("no container was named")
	}
	c := parse(args[1:])
	r := c.asked()
	r.Runtime.Path = args[0]
	state, err := r.Runtime.ReadState(r.ID)
	if err != nil {
		return err
	} else if state.Started, err = startTime(state.Pid); err != nil {
		return err
	}
	retimed, err := state.SaveIn(filepath.Join(state.Runtime().StateDir(r.ID), retimedVerb))
	if err != nil {
		return err
	}
	c.args = slices.Insert(c.args, c.verbAt, "--root", retimed.Root) // the last one counts
	return c.passOn(r)
}

func startTime(pid int) (uint64, error) {
	stat, err := statOf(pid)
	return stat.Starttime, err
}

func statOf(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}
