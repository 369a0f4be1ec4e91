package supervisor

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

// A task keeps the supervisor of the release that started it. One from before 0.7 is its own mover, and loses some of
// the task's state and writes. Such a task can still be resumed and ended, but not moved.

// after05 is in the mode of the socket of a supervisor of 0.6 or later, where it means nothing else.
const after05 = fs.ModeSticky

func hasOldSupervisor(t mover.Task) (bool, error) {
	socket, err := os.Lstat(SocketPath(t))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	if socket.Mode()&after05 == 0 {
		return true, nil
	}
	if t.Container != "" || hasLink(t) {
		return false, nil
	}
	return hasSupervisor(t)
}

// hasSupervisor looks for the task's token in each command line, since release 0.6 notes its supervisor's id nowhere.
func hasSupervisor(t mover.Task) (bool, error) {
	all, err := procfs.AllProcs()
	return slices.ContainsFunc(all, func(process procfs.Proc) bool {
		args, _ := process.CmdLine() // it may have ended
		return len(args) > 2 && args[1] == Command && strings.Contains(args[2], strconv.Quote(t.Token))
	}), err
}

// addressPath is where release 0.4 has the socket of a task's supervisor.
func addressPath(t mover.Task) string {
	return filepath.Join(socketDir(t.Dir), strconv.FormatUint(uint64(t.ID), 16))
}

// goesByAddress reports whether a socket has no other name than that.
func goesByAddress(t mover.Task) bool {
	var socket unix.Stat_t
	return unix.Lstat(addressPath(t), &socket) == nil && socket.Nlink == 1
}
