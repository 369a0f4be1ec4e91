package wrapper

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A restored container has a time namespace, which the exec of runc 1.1 does not join. Nor can a process with several
// threads. So the wrapper makes an equal one, and runs runc in that.

const (
	// retimedVerb is followed by a record's directory, and by the arguments of an exec.
	retimedVerb = "retimed"
	// runc keeps a container's state in ROOT/ID/stateName.
	defaultRoot, stateName = "/run/runc", "state.json"
)

// takeClocks starts the wrapper anew with a container's clocks. It returns if that is not needed.
func (c call) takeClocks(r *Record) error {
	const own = "/proc/self/timens_offsets"
	theirs, err := os.ReadFile(fmt.Sprintf("/proc/%d/timens_offsets", r.Root()))
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(theirs) == 0 || r.StandIn() == 0 { // runc says that it has ended
		return nil
	}
	ours, unread := os.ReadFile(own)
	if err := cmp.Or(err, unread); err != nil || bytes.Equal(ours, theirs) {
		return err
	} else if err := unix.Unshare(unix.CLONE_NEWTIME); err != nil {
		return os.NewSyscallError("unshare", err)
	} else if err := os.WriteFile(own, theirs, 0); err != nil {
		return err
	}
	return unix.Exec("/proc/self/exe", append([]string{Name, retimedVerb, r.Dir()}, c.args...), os.Environ())
}

// execRetimed carries on from there. runc knows a first process by its start time, which depends on the reader's clock.
// So it gets a copy of its state, with the time that it will now read.
func execRetimed(args []string) error {
	if len(args) == 0 {
		return errors.New("no container was named")
	}
	r, err := load(args[0])
	if err != nil {
		return err
	}
	state, err := r.retimedState()
	if err != nil {
		return err
	}
	root := r.path(retimedVerb)
	path := filepath.Join(root, r.ID, stateName)
	draft := fmt.Sprint(path, os.Getpid()) // since execs overlap
	if err := cmp.Or(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(draft, state, 0o600)); err != nil {
		return err
	} else if err := os.Rename(draft, path); err != nil {
		return err
	}
	c := parse(args[1:])
	c.args = slices.Insert(c.args, c.verbAt, "--root", root) // the last one counts
	return c.become(r)
}

func (r *Record) retimedState() ([]byte, error) {
	first, err := procfs.NewProc(r.Root())
	if err != nil {
		return nil, err
	}
	stat, err := first.Stat()
	text, unread := os.ReadFile(filepath.Join(cmp.Or(r.Runtime.Root, defaultRoot), r.ID, stateName))
	state := map[string]json.RawMessage{}
	if err := cmp.Or(err, unread, json.Unmarshal(text, &state)); err != nil {
		return nil, err
	}
	state["init_process_start"] = strconv.AppendUint(nil, stat.Starttime, 10)
	return json.Marshal(state)
}
