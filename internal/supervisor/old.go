package supervisor

import (
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

// A task keeps the supervisor of the release that started it. One from before 0.6 can still be resumed and ended, but not moved.

// after05 is in the mode of a later supervisor's socket, where it means nothing else.
const after05 = fs.ModeSticky

func hasOldSupervisor(t mover.Task) bool {
	socket, err := os.Lstat(SocketPath(t))
	return err == nil && socket.Mode()&after05 == 0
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
