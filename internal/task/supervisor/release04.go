package supervisor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/version"
	"perch.example/perch/mover"
)

// This file has what it takes to run beside the supervisors and agents of release 0.4.

// errFrom04 refuses such a supervisor's task. It has not recorded which files the task has written, and sends none.
var errFrom04 = mover.Obstacle{
	Reason: "release 0.4 started the task, so a move would leave its files behind", Remedy: "start it again with this release", EvenCold: true,
}

// checkNotFrom04 is for the source, since a target of 0.5 would take the task.
func checkNotFrom04(ctx context.Context, t mover.Task) error {
	if SocketPath(t) != addressPath(t) {
		return nil
	}
	_, err := mover.Check(ctx, supervisorOf(t), t)
	if errors.Is(err, mover.ErrUnchecked) {
		return errFrom04
	}
	return err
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

// hasAddressPath reports whether that is a name of this copy's socket.
func hasAddressPath(t mover.Task) bool {
	own, _ := os.Lstat(SocketPath(t)) // or SameFile is false
	named, _ := os.Lstat(addressPath(t))
	return os.SameFile(own, named)
}

// showTo04 gives a copy's socket that name too, if the agent may yet go back to 0.4, which must then resume or end the copy.
// The link is a hard one, since every release replaces a dead socket, and none a dangling link.
func showTo04(ctx context.Context, t mover.Task) error {
	if version.FromContext(ctx) != version.V4 || hasAddressPath(t) {
		return nil
	}
	if conn, err := net.Dial("unixpacket", addressPath(t)); err == nil {
		return errors.Join(errors.New("the task's last copy here has yet to end"), conn.Close())
	} else if !absent(err) {
		return fmt.Errorf("look for the task's last copy: %w", err)
	} else if err := os.RemoveAll(addressPath(t)); err != nil {
		return err
	}
	return os.Link(SocketPath(t), addressPath(t))
}

// removeSocket removes both names of a copy's socket.
func removeSocket(t mover.Task) (err error) {
	own := SocketPath(t)
	if own != addressPath(t) && hasAddressPath(t) {
		err = os.RemoveAll(addressPath(t))
	}
	return errors.Join(err, os.RemoveAll(own))
}

// isForAnother reports whether a step is for another copy of the task. An agent of 0.5 tries the address once that one's socket has gone.
func (s *supervisor) isForAnother(t mover.Task) bool {
	return t.Token != "" && s.Task.Token != "" && t.Token != s.Task.Token
}
