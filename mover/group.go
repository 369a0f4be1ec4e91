package mover

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A group is the process group of one call of a move program.
type group int

// process is a line of /proc/PID/stat.
type process struct {
	dead    bool
	started string
}

func readProcess(pid string) (p process, err error) {
	line, err := os.ReadFile("/proc/" + pid + "/stat")
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) {
		return process{dead: true}, nil
	} else if err != nil {
		return p, err
	}
	fields := strings.Fields(string(line[bytes.LastIndexByte(line, ')')+1:]))
	if len(fields) < 20 {
		return p, fmt.Errorf("cannot read the status of process %s", pid)
	}
	return process{fields[0] == "Z", fields[19]}, nil
}

// alive does not count processes that have ended, which nobody may ever collect.
func (g group) alive() (bool, error) {
	if errors.Is(unix.Kill(-int(g), 0), unix.ESRCH) {
		return false, nil
	}
	entries, err := os.ReadDir("/proc")
	for _, e := range entries {
		if pid, notProcess := strconv.Atoi(e.Name()); notProcess == nil {
			if of, gone := unix.Getpgid(pid); gone != nil || of != int(g) {
				continue
			}
			if p, err := readProcess(e.Name()); err != nil || !p.dead {
				return true, err
			}
		}
	}
	return false, err
}

func (g group) leaderAlive() (bool, error) {
	p, err := readProcess(strconv.Itoa(int(g)))
	return !p.dead, err
}

// await waits for the processes of a step, and kills those that outstay their grace. What resume leaves behind is
// the task itself, so then only the program counts.
func (g group) await(s step) error {
	running := g.alive
	if s == resume {
		running = g.leaderAlive
	}
	for deadline := time.Now().Add(grace); ; time.Sleep(5 * time.Millisecond) {
		if alive, err := running(); err == nil && !alive {
			return nil
		}
		if time.Now().After(deadline) {
			if err := unix.Kill(-int(g), unix.SIGKILL); !errors.Is(err, unix.ESRCH) {
				return err
			}
			return nil
		}
	}
}

// A groupRecord is the path of a link that names the group of a step while it runs, for the agent's next process.
// A link is written whole, and takes no room in a full directory.
type groupRecord string

func groupRecordOf(t Task) groupRecord {
	return groupRecord(filepath.Join(t.Dir, fmt.Sprintf("step-%x-%v", uint64(t.ID), t.Agent)))
}

func (r groupRecord) write(pid int, s step) error {
	p, err := readProcess(strconv.Itoa(pid))
	if err != nil {
		return err
	}
	return os.Symlink(fmt.Sprintf("%d %s %s", pid, p.started, s), string(r))
}

// remove may fail: settle then finds a group that has gone.
func (r groupRecord) remove() { _ = os.Remove(string(r)) }

// settle waits for the step that a dead agent left running, if any. The kernel has told it of that death.
func (r groupRecord) settle() error {
	text, err := os.Readlink(string(r))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	pid, rest, _ := strings.Cut(text, " ")
	started, name, _ := strings.Cut(rest, " ")
	number, err := strconv.Atoi(pid)
	if err != nil || number < 2 {
		return fmt.Errorf("%s names no process", r)
	}
	leader, err := readProcess(pid)
	if err == nil && (leader.started == "" || leader.started == started) { // or else the number has been reused
		err = group(number).await(step(name))
	}
	if err == nil {
		r.remove()
	}
	return err
}
