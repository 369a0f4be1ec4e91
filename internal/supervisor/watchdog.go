package supervisor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/wait"
)

// A mover that hangs may keep its task frozen, whereas the next one can take over from a mover that has died at any step.
// So one that hangs is killed.

const (
	// pingInterval is the time between two questions to a mover that has a step.
	pingInterval = time.Second
	// maxSilence is how many intervals it may take to answer. They are counted, so that a pause of the whole machine is one.
	maxSilence = 8
)

// watched runs a step, and kills the mover at a socket if that stops running, or ignores the step's cancellation.
func watched(socket string, step func() error) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var wasSilent atomic.Bool
	go func() {
		for wait.For(ctx, pingInterval) {
			if isSilent(ctx, socket) {
				wasSilent.Store(true)
				killMover(socket)
			}
		}
	}()
	err := step()
	if isOverdue(err) {
		killMover(socket)
	}
	if err != nil && wasSilent.Load() {
		return fmt.Errorf("its mover did not answer for %v, and was killed: %w", maxSilence*pingInterval, err)
	}
	return err
}

// isOverdue reports whether a step has failed because its mover did not answer, long after it was cancelled.
func isOverdue(err error) bool { return errors.Is(err, os.ErrDeadlineExceeded) }

// isSilent makes a call without a request, which a mover that runs ends at once.
func isSilent(ctx context.Context, socket string) bool {
	conn, err := net.DialUnix("unixpacket", nil, &net.UnixAddr{Name: socket})
	if err != nil { // which the step meets too
		return false
	}
	defer func() { _ = conn.Close() }()
	_ = conn.CloseWrite() // It fails if the mover has gone, and then so does the read.
	for range maxSilence {
		_ = conn.SetReadDeadline(time.Now().Add(pingInterval))
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || ctx.Err() != nil {
			return false
		}
	}
	return true
}

// killMover leaves anything else that listens at a socket alone, since a supervisor of 0.6 would take its program along.
func killMover(socket string) {
	conn, err := net.DialUnix("unixpacket", nil, &net.UnixAddr{Name: socket})
	if err != nil {
		return
	}
	defer func() { _ = conn.Close() }()
	process := moverAt(socket, conn)
	if process == nil {
		return
	}
	defer func() { _ = process.Release() }()
	_ = process.Kill() // It may have just ended.
	_ = conn.SetReadDeadline(time.Now().Add(pingInterval))
	_, _ = conn.Read(make([]byte, 1)) // which ends as its socket closes, so that the next step finds it dead
}

// moverAt returns the one that a connection to a socket leads to, or nil. Until a mover has claimed its listener, the peer is the
// agent that made the socket, and only the note tells.
func moverAt(socket string, conn *net.UnixConn) *os.Process {
	if peer, err := peerOf(conn); err == nil {
		if process := findProcess(int(peer.Pid), isMover); process != nil {
			return process
		}
	}
	note := make([]byte, 64)
	n, err := unix.Getxattr(socket, moverAttribute, note)
	if err != nil || n == 0 { // Release 0.7 made the socket, or it is a supervisor's.
		return nil
	}
	var pid int
	_, _ = fmt.Sscan(string(note[:n]), &pid) // Zero is no process.
	return findProcess(pid, func(pid int) bool { return identityOf(pid) == string(note[:n]) })
}

// findProcess asks isIt only once it holds the process, whose id might otherwise pass to another.
func findProcess(pid int, isIt func(pid int) bool) *os.Process {
	process, err := os.FindProcess(pid)
	if err != nil {
		return nil
	}
	if !isIt(pid) {
		_ = process.Release() // It only closes a descriptor.
		return nil
	}
	return process
}

// moverAttribute is the extended attribute of a socket that names the mover which was given its listener. It outlasts the agent.
const moverAttribute = "trusted.perch.mover"

// noteMover comes before a mover is given a listener. After a failure, the mover is found only once it has claimed that.
func noteMover(socket string, pid int) {
	_ = unix.Setxattr(socket, moverAttribute, []byte(identityOf(pid)), 0)
}

// identityOf tells a process from every other that has had its id. It is empty if there is none.
func identityOf(pid int) string {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return ""
	}
	stat, err := process.Stat()
	if err != nil {
		return ""
	}
	return fmt.Sprint(pid, stat.Starttime)
}

func isMover(pid int) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	args, _ := process.CmdLine() // or it has ended
	return len(args) == 3 && slices.Equal(args[1:], []string{Command, moverCommand})
}

// claimListener makes this process the one that a socket's callers find as their peer, in the place of its maker.
func claimListener(listener *os.File) error {
	return os.NewSyscallError("listen", unix.Listen(int(listener.Fd()), unix.SOMAXCONN))
}
