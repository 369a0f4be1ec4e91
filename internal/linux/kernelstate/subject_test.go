package kernelstate

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

var sharedReader = sync.OnceValues(Open)

func reader(t testing.TB) *Reader {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("reading the kernel's structures takes root")
	}
	r, err := sharedReader()
	check(t, err)
	return r
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A subject is a process with namespaces of its own, so that two of them have the same ids and ports.
type subject struct {
	testing.TB
	reader  *Reader
	pid     int
	input   io.Writer
	answers *bufio.Reader
}

// start runs a program in a directory, without random addresses.
func start(t testing.TB, directory string, program ...string) *subject {
	t.Helper()
	s := &subject{TB: t, reader: reader(t)}
	cmd := exec.Command("setarch", append([]string{"--addr-no-randomize"}, program...)...)
	cmd.Dir = directory
	cmd.Env = []string{"PATH=/usr/sbin:/usr/bin:/sbin:/bin", "PYTHONHASHSEED=0"}
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWPID | syscall.CLONE_NEWNET | syscall.CLONE_NEWIPC, Unshareflags: syscall.CLONE_NEWNS,
	}
	input, err := cmd.StdinPipe()
	check(t, err)
	output, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait() // It reports the kill.
	})
	s.pid, s.input, s.answers = cmd.Process.Pid, input, bufio.NewReader(output)
	return s
}

func startPython(t testing.TB, directory string) *subject {
	t.Helper()
	script, err := filepath.Abs("testdata/subject.py")
	check(t, err)
	s := start(t, directory, "python3", script)
	s.run("pass")
	return s
}

func (s *subject) run(statement string) {
	s.Helper()
	_, err := fmt.Fprintln(s.input, statement)
	check(s, err)
	if answer, err := s.answers.ReadString('\n'); answer != "done\n" {
		s.Fatalf("%s: %q, %v", statement, answer, err)
	}
}

func (s *subject) await(what string, happened func() bool) {
	s.Helper()
	for deadline := time.Now().Add(time.Minute); !happened(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatal("it never happened that", what)
		}
	}
}

// stop returns once every thread has stopped and left its processor, which is when the kernel names where it waits.
func (s *subject) stop() {
	s.Helper()
	check(s, syscall.Kill(s.pid, syscall.SIGSTOP))
	s.await("every thread stops", func() bool {
		threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", s.pid))
		check(s, err)
		for _, thread := range threads {
			status, _ := os.ReadFile(thread + "/status") // A thread that has just ended is not listed next time.
			call, _ := os.ReadFile(thread + "/syscall")
			if !strings.Contains(string(status), "T (stopped)") || strings.HasPrefix(string(call), "running") {
				return false
			}
		}
		return true
	})
}

func (s *subject) resume() { check(s, syscall.Kill(s.pid, syscall.SIGCONT)) }

// snapshot stops the subject for one, and returns it as another host would get it.
func (s *subject) snapshot() *Snapshot {
	s.Helper()
	s.stop()
	defer s.resume()
	var taken Snapshot
	check(s, s.reader.Take(s.pid, &taken, Options{}))
	received, err := Decode(taken.Encode(nil, nil), nil)
	check(s, err)
	return received
}

func listing(differences []Difference) string {
	var lines strings.Builder
	for _, d := range differences[:min(len(differences), 40)] {
		fmt.Fprintf(&lines, "\n\t%v", d)
	}
	return lines.String()
}
