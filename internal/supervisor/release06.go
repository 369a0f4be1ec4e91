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
	"perch.example/perch/mover"
)

// The supervisor of a program that release 0.6 started is its own mover, under the program's limits. No other process can
// learn all that it has recorded, so it must make the program's next move. It is given no step that is known to kill it.

// roomFor06 is about twice what such a move was seen to take. See journal/bugs/mover-under-its-tasks-limits.md.
var roomFor06 = headroom.Left{Memory: 64 << 20, Tasks: 16, AddressSpace: 1 << 30}

// checkSupervisorOf06 returns a [mover.Obstacle] if a check or a move might kill such a program.
func checkSupervisorOf06(t mover.Task) error {
	if t.Container != "" || hasLink(t) || !exists(SocketPath(t)) {
		return nil
	}
	pid, err := findSupervisor(t)
	if err != nil || pid == 0 {
		return err
	}
	if criu.HasLongRing(pid) {
		return mover.Obstacle{
			Reason: "release 0.6 started the program, and would crash on its io_uring, whose mapping is longer than the ring",
			Remedy: "start it again with this release", EvenCold: true,
		}
	}
	return checkRoomFor06(pid)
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
