package criu

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"perch.example/perch/internal/move/part/precopy"
	"perch.example/perch/mover"
)

// No call sets a process's start time. From Java 9 on, a JVM takes a child whose start time has changed for another process:
// it calls it dead, and silently sends it no signal.

// briefChild is the age up to which a child may well end before the freeze.
const briefChild = 5 * time.Second

// checkNoJavaChild returns a check that fails for a JVM's child of at least some age.
func checkNoJavaChild(age time.Duration) func(Tree) error {
	return func(tree Tree) error {
		cleared := map[int]bool{}
		return tree.eachProcess(func(pid int, s status) error {
			if pid == tree.Root || cleared[s.parent] {
				return nil
			}
			knows, err := knowsStartTimes(s.parent)
			if cleared[s.parent] = !knows; knows {
				var has time.Duration
				if has, err = ageOf(pid); err == nil && has >= age {
					return mover.Obstacle{
						Reason: fmt.Sprintf("a JVM has started process %q, and after a move would take it for dead and could not end it", s.name),
						Remedy: "let that end, or move it cold",
					}
				}
			}
			if gone(err) {
				return nil
			}
			return err
		})
	}
}

func ageOf(pid int) (time.Duration, error) {
	const tick = 10 * time.Millisecond
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	stat, err := process.Stat()
	return time.Duration(now()) - time.Duration(stat.Starttime)*tick, err
}

// knowsStartTimes is false for a JVM that has only inherited or adopted its children. Those are its first thread's, which
// runs no Java, and no thread waits for them.
func knowsStartTimes(pid int) (bool, error) {
	maps, err := readProc(procPath(pid, "maps"))
	before, _, isJVM := bytes.Cut(maps, []byte("/libjava.so"))
	if !isJVM {
		return false, err
	}
	var library precopy.Span
	if _, err := fmt.Sscanf(string(before[bytes.LastIndexByte(before, '\n')+1:]), "%x-%x", &library.Start, &library.End); err != nil {
		return false, err
	} else if code, err := os.ReadFile(mappingLink(pid, library)); !bytes.Contains(code, []byte("ProcessHandleImpl")) {
		return false, err
	}
	tids, err := threadsOf(pid)
	for _, tid := range tids {
		s, unread := readStatus(tid)
		children, unlisted := readProc(procPath(pid, fmt.Sprintf("task/%d/children", tid)))
		if err := cmp.Or(unread, unlisted); err != nil && !gone(err) {
			return false, err
		} else if strings.HasPrefix(s.name, "process reaper") || tid != pid && len(children) > 0 {
			return true, nil
		}
	}
	return false, err
}
