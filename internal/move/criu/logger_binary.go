package criu

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/mover"
)

// containerd's shim ends a binary:// logger as it deletes the old copy, and what is still in that logger's pipes is lost. So
// the last round of files waits until they are empty, as it does for conmon.

// awaitLog returns once all that the stopped container has written has reached its logger.
func (m *member) awaitLog(ctx context.Context, cold bool) error {
	if err := m.awaitLogger(ctx); err != nil {
		return err
	}
	return m.awaitLogPipes(ctx, cold)
}

// findLogPipes returns nothing unless a running container has a logging binary.
func (m *member) findLogPipes() ([]descriptor, error) {
	if m.record == nil || m.noted.Engine != transit.Containerd {
		return nil, nil
	}
	child := m.root
	if standIn := m.record.StandIn(); standIn != 0 {
		child = standIn
	}
	stat, err := statOfProcess(child)
	if err != nil {
		return nil, err
	}
	return logPipesOf(stat.PPID, child, m.ID)
}

// logPipesOf returns the pipes that a shim shares with a container's loggers. Those are the children to which it has given
// the container's id, other than the container's own process.
func logPipesOf(shim, container int, id string) (pipes []descriptor, err error) {
	children, err := childrenOf(shim)
	if err != nil {
		return nil, err
	}
	for _, child := range children {
		environment, err := os.ReadFile(procPath(child, "environ"))
		if err != nil && !gone(err) {
			return nil, err
		}
		if child == container || !slices.Contains(strings.Split(string(environment), "\x00"), "CONTAINER_ID="+id) {
			continue
		}
		shims, err := pipesOf(shim)
		if err != nil {
			return nil, err
		}
		loggers, err := pipesOf(child)
		if err != nil && !gone(err) {
			return nil, err
		}
		for _, d := range loggers {
			if slices.ContainsFunc(shims, func(other descriptor) bool { return other.name == d.name }) {
				pipes = append(pipes, d)
			}
		}
	}
	return pipes, nil
}

func pipesOf(pid int) (pipes []descriptor, err error) {
	numbers, err := listNumbers(procPath(pid, "fd"))
	for _, number := range numbers {
		d := descriptor{pid: pid, number: number}
		d.name, _ = os.Readlink(d.link()) // It may have been closed.
		if strings.HasPrefix(d.name, "pipe:") {
			pipes = append(pipes, d)
		}
	}
	return pipes, err
}

// unreadIn counts the bytes in some pipes, but for those whose reader has closed them or ended.
func unreadIn(pipes []descriptor) (total int, err error) {
	for _, d := range pipes {
		if name, _ := os.Readlink(d.link()); name != d.name {
			continue
		}
		fd, err := unix.Open(d.link(), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if gone(err) {
			continue
		}
		if err != nil {
			return 0, os.NewSyscallError("open", err)
		}
		unread, err := unix.IoctlGetInt(fd, unix.TIOCINQ)
		_ = unix.Close(fd)
		if err != nil {
			return 0, os.NewSyscallError("ioctl", err)
		}
		total += unread
	}
	return total, nil
}

// awaitLogPipes gives up soon on a logger that sleeps, since the task is frozen meanwhile. A cold move has stopped the
// container already, and an abort would end the logger too, so that waits for as long as the logger keeps reading, and then
// goes on.
func (m *member) awaitLogPipes(ctx context.Context, cold bool) error {
	began := time.Now()
	lastRead, lastLook, before := began, began, 0
	var asleep time.Duration
	for len(m.logPipes) > 0 && ctx.Err() == nil {
		unread, err := unreadIn(m.logPipes)
		if err != nil || unread == 0 {
			return err
		}
		now := time.Now()
		if unread != before {
			lastRead = now
			mover.Progress(ctx)
		}
		if !isAwake(m.logPipes[0].pid) {
			asleep += now.Sub(lastLook)
		}
		lastLook, before = now, unread
		if cold && now.Sub(lastRead) > busyLoggerTimeout {
			mover.Warn(ctx, fmt.Sprintf("the logging binary of container %s has stopped reading, so %d bytes of its output are lost", m.ID, unread))
			return nil
		}
		if !cold && (asleep > stuckLoggerTimeout || now.Sub(began) > busyLoggerTimeout) {
			return mover.Obstacle{
				Reason: fmt.Sprintf("the logging binary of container %s has yet to read %d bytes of its output", m.ID, unread),
				Remedy: "let it catch up, and try again", Passing: true,
			}
		}
		doze(min(50*time.Microsecond+now.Sub(began)/8, 5*time.Millisecond))
	}
	return context.Cause(ctx)
}
