package supervisor

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/headroom"
	"perch.example/perch/mover"
)

// The supervisor of a program that release 0.6 started is its own mover, under the program's limits. No other process can
// learn all that it has recorded, so it must make the program's next move. It is given no step that it may lack the room for.

// roomFor06 is about twice what such a move was seen to take. See journal/bugs/mover-under-its-tasks-limits.md.
var roomFor06 = headroom.Left{Memory: 64 << 20, Tasks: 16, AddressSpace: 1 << 30}

// checkRoomFor06 returns a [mover.Obstacle] if a check or a move might kill such a program.
func checkRoomFor06(t mover.Task) error {
	if t.Container != "" || hasLink(t) {
		return nil
	}
	pid, err := supervisorOf06(t)
	if err != nil || pid == 0 {
		return err
	}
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

// supervisorOf06 returns the child of the `perch run` that made a program's socket. It returns zero if an agent made that, since
// the supervisor then has an agent's limits, or if the program has gone.
func supervisorOf06(t mover.Task) (int, error) {
	conn, err := net.DialUnix("unixpacket", nil, &net.UnixAddr{Name: SocketPath(t)})
	if absent(err) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer func() { _ = conn.Close() }()
	maker, err := peerOf(conn)
	if err != nil || int(maker.Pid) == os.Getpid() {
		return 0, err
	}
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", maker.Pid)) // the pattern is well formed
	for _, list := range lists {
		children, _ := os.ReadFile(list) // its thread may have ended
		for child := range strings.FieldsSeq(string(children)) {
			args, _ := os.ReadFile("/proc/" + child + "/cmdline") // likewise
			if strings.Contains(string(args), "\x00"+Command+"\x00") && strings.Contains(string(args), t.Token) {
				return strconv.Atoi(child)
			}
		}
	}
	return 0, nil
}

func isGone(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) }
