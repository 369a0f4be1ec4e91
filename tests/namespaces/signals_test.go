package namespaces

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"perch.example/perch/client"
)

// eachSupervisor runs a test for programs that stay where they are, and for those that CRIU can move.
func eachSupervisor(t *testing.T, test func(*site)) {
	t.Run("fixed", func(t *testing.T) { need(t); test(newSite(t, "", 0)) })
	t.Run("movable", func(t *testing.T) { test(newCRIUSite(t, 0).site) })
}

func (s *site) prints(p *process, text string) {
	s.Helper()
	s.eventually("the program prints "+text, func() bool { return strings.Contains(p.stdout.String(), text) })
}

func TestRunPassesSignalsOn(t *testing.T) {
	eachSupervisor(t, func(s *site) {
		service := s.run(0, "sh", "-c", `trap "echo USR1" USR1; trap "echo HUP" HUP; trap "exit 7" TERM; echo ready; while :; do sleep 0.01; done`)
		s.prints(service.process, "ready")
		for name, sig := range map[string]syscall.Signal{"USR1": syscall.SIGUSR1, "HUP": syscall.SIGHUP} {
			s.check(service.Process.Signal(sig))
			s.prints(service.process, name)
		}
		s.check(service.Process.Signal(syscall.SIGTERM))
		s.exits(service.process, 7)
	})
}

func TestProgramAndTaskEndWithAKilledRun(t *testing.T) {
	need(t, "setpriv")
	eachSupervisor(t, func(s *site) {
		service := s.run(0, "setpriv", "--reuid", "65534", "--regid", "65534", "--clear-groups", "sh", "-c", "echo ready; exec sleep 3600")
		s.prints(service.process, "ready")
		program := 0
		s.eventually("the program has begun", func() bool { program = descendant(service.Process.Pid, "sleep"); return program != 0 })
		s.check(service.Process.Kill())
		s.eventually("the program ends", func() bool { return syscall.Kill(program, 0) != nil })
		s.eventually("the task is lost", func() bool { return must(s.store.GetTask(s.ctx, service.id)).State == client.TaskLost })
	})
}

// descendant returns a process with a name below pid, or zero.
func descendant(pid int, name string) int {
	if comm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid)); string(comm) == name+"\n" {
		return pid
	}
	for _, list := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))) {
		children, _ := os.ReadFile(list)
		for child := range strings.FieldsSeq(string(children)) {
			if found := descendant(must(strconv.Atoi(child)), name); found != 0 {
				return found
			}
		}
	}
	return 0
}
