package supervisor

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/headroom"
	"perch.example/perch/internal/move/criu"
	"perch.example/perch/internal/move/part/files"
	"perch.example/perch/mover"
)

// The supervisor of a program that release 0.6 started is its own mover, under the program's limits. No other process can
// learn all that it has recorded, so it must make the program's next move. It is given no step that is known to kill it,
// and the agent makes up for what it is known to lose.

// roomFor06 is about twice what such a move was seen to take. See journal/bugs/mover-under-its-tasks-limits.md.
var roomFor06 = headroom.Left{Memory: 64 << 20, Tasks: 16, AddressSpace: 1 << 30}

// A supervisorOf06 is the id of such a supervisor. Zero stands for any other task's, which needs none of this.
type supervisorOf06 int

func findSupervisorOf06(t mover.Task) (supervisorOf06, error) {
	if t.Container != "" || hasLink(t) || !exists(SocketPath(t)) {
		return 0, nil
	}
	pid, err := findSupervisor(t)
	return supervisorOf06(pid), err
}

// checkSafe returns a [mover.Obstacle] if a check or a move might kill the program.
func (s supervisorOf06) checkSafe() error {
	if s == 0 {
		return nil
	}
	if criu.HasLongRing(int(s)) {
		return mover.Obstacle{
			Reason: "release 0.6 started the program, and would crash on its io_uring, whose mapping is longer than the ring",
			Remedy: "start it again with this release", EvenCold: true,
		}
	}
	return checkRoomFor06(int(s))
}

// checkState returns a [mover.Obstacle] if a live move would drop some of the program's state.
func (s supervisorOf06) checkState() error {
	if s == 0 {
		return nil
	}
	return criu.ProgramOf06(s).Check()
}

// prepare runs its PrepareCheckpoint, and sees that the last round will miss no write.
func (s supervisorOf06) prepare(t mover.Task, step func() error) error {
	if s == 0 {
		return step()
	}
	if !t.Cold {
		if err := s.checkState(); err != nil {
			return err
		}
	}
	sender := files.SenderOf06{Machine: t.Dir, Name: t.ID.String(), Supervisor: int(s)}
	if err := sender.Guard(step); err != nil {
		return err
	}
	return criu.ProgramOf06(s).ForgetMappingLinks()
}

// checkpoint runs its Checkpoint, and fails if that has dropped any state.
func (s supervisorOf06) checkpoint(t mover.Task, step func() error) error {
	if err := step(); err != nil || s == 0 || t.Cold {
		return err
	}
	return criu.ProgramOf06(s).CheckDumped()
}

func checkRoomFor06(pid int) error {
	left, err := headroom.LeftTo(pid)
	var lacks string
	switch {
	case isGone(err):
		return nil
	case err != nil:
		return fmt.Errorf("read the limits of the task's supervisor: %w", err)
	case left.Memory < roomFor06.Memory:
		lacks = fmt.Sprintf("%d MiB of memory", roomFor06.Memory>>20)
	case left.Tasks < roomFor06.Tasks:
		lacks = fmt.Sprintf("%d more threads", roomFor06.Tasks)
	case left.AddressSpace < roomFor06.AddressSpace:
		lacks = fmt.Sprintf("%d MiB of address space in process %d", roomFor06.AddressSpace>>20, pid)
	default:
		return nil
	}
	return mover.Obstacle{
		Reason: "release 0.6 started the program, so its move needs " + lacks + " within the program's own limit",
		Remedy: "raise that limit, or start it again with this release", EvenCold: true,
	}
}

// findSupervisor returns zero if the task's has gone. Release 0.6 notes its id nowhere, but its command line has the token.
func findSupervisor(t mover.Task) (int, error) {
	all, err := procfs.AllProcs()
	for _, process := range all {
		args, _ := process.CmdLine() // it may have ended
		if len(args) > 2 && args[1] == Command && strings.Contains(args[2], strconv.Quote(t.Token)) {
			return process.PID, nil
		}
	}
	return 0, err
}

func isGone(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) }
