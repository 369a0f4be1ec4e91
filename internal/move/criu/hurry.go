package criu

import (
	"os"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/node/sched"
)

// freezeNice puts a frozen task's move before other tasks' copies, and behind the agent. See journal/container-rack.md.
const freezeNice = -15

// setNice costs only time if it fails. CRIU gives each thread that it restores its own.
func setNice(pid int, nice int32) { _ = sched.Change(pid, func(a *unix.SchedAttr) { a.Nice = nice }) }

// hurry gives this process a freeze's priority, until relax is called.
func hurry() (relax func()) {
	usual, err := unix.SchedGetAttr(os.Getpid(), 0)
	if err != nil || usual.Nice <= freezeNice {
		return func() {}
	}
	setNice(os.Getpid(), freezeNice)
	return func() { setNice(os.Getpid(), usual.Nice) }
}
