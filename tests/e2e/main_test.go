// Package e2e tests the perch binary as its users meet it.
package e2e

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/tests/internal/binary"
)

func TestMain(m *testing.M) { os.Exit(binary.Main(m)) }

const (
	exitFailed  = 1
	exitUsage   = 2
	exitRefused = 3
	exitUnknown = 4
	exitAborted = 5

	// hung is how long anything may take before a test gives up on it.
	hung = 2 * time.Minute
)

// A shell runs perch commands with a home of their own.
type shell struct {
	*testing.T
	env    []string
	binary string
}

func newShell(t *testing.T) *shell {
	t.Parallel()
	return &shell{t, []string{"PERCH_HOME=" + t.TempDir()}, binary.Path}
}

func (s *shell) command(args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(context.Background(), 2*hung)
	s.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, s.binary, args...)
	cmd.Env, cmd.SysProcAttr = s.env, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

type result struct {
	stdout, stderr string
	code           int
}

func (s *shell) try(input string, args ...string) result {
	var stdout, stderr bytes.Buffer
	cmd := s.command(args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(input), &stdout, &stderr
	_ = cmd.Run()
	return result{stdout.String(), stderr.String(), cmd.ProcessState.ExitCode()}
}

func (s *shell) exits(code int, args ...string) result {
	s.Helper()
	r := s.try("", args...)
	if r.code != code {
		s.Fatalf("perch %q exited %d, want %d\n%s%s", args, r.code, code, r.stdout, r.stderr)
	}
	return r
}

func (s *shell) run(args ...string) string {
	s.Helper()
	return strings.TrimSpace(s.exits(0, args...).stdout)
}

func (s *shell) contains(text string, parts ...string) {
	s.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			s.Fatalf("%q is not in:\n%s", part, text)
		}
	}
}

func (s *shell) eventually(what string, check func() bool) {
	s.Helper()
	for deadline := time.Now().Add(hung); !check(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("gave up waiting until %s; the status is:\n%s", what, s.try("", "status").stdout)
		}
	}
}

// awaitHealth returns the status that was healthy, since a second look could fall in an election.
func (s *shell) awaitHealth() record {
	s.Helper()
	var r result
	s.eventually("status is healthy", func() bool { r = s.try("", "status", "--json"); return r.code == 0 })
	return parseRecord(s, r.stdout)
}

// A record has the fields of every object that --json prints.
type record struct {
	Address, Host, Name, State, Event, Outcome, Reason, Leader, To string
	RequestID                                                      string `json:"request_id"`
	Version                                                        uint64
	Epoch, Moved                                                   int
}

func (s *shell) records(code int, args ...string) (records []record) {
	s.Helper()
	for line := range strings.Lines(s.exits(code, append(args, "--json")...).stdout) {
		records = append(records, parseRecord(s, line))
	}
	return records
}

func parseRecord(s *shell, line string) (r record) {
	s.Helper()
	if err := json.Unmarshal([]byte(line), &r); err != nil {
		s.Fatalf("%v in %q", err, line)
	}
	return r
}

// A process is a command in the background. It ends with the test.
type process struct {
	*exec.Cmd
	shell  *shell
	stdin  io.WriteCloser
	stdout *bufio.Reader
	stderr bytes.Buffer // for after wait
}

func (s *shell) start(args ...string) *process {
	p := &process{Cmd: s.command(args...), shell: s}
	p.stdin, p.stdout, p.Stderr = must(p.StdinPipe()), bufio.NewReader(must(p.StdoutPipe())), &p.stderr
	if err := p.Start(); err != nil {
		s.Fatal(err)
	}
	s.Cleanup(func() {
		if code := p.stop(syscall.SIGTERM); s.Failed() {
			s.Logf("perch %q exited %d:\n%s", args, code, &p.stderr)
		}
	})
	return p
}

func (p *process) line() string {
	p.shell.Helper()
	line, err := p.stdout.ReadString('\n')
	if err != nil {
		p.shell.Fatalf("%v exited %d: %s", p.Args, p.wait(), &p.stderr)
	}
	return strings.TrimSuffix(line, "\n")
}

func (p *process) wait() int {
	_ = p.Wait()
	return p.ProcessState.ExitCode()
}

func (p *process) stop(signal os.Signal) int {
	_ = p.Process.Signal(signal)
	return p.wait()
}

type node struct {
	Name, Role, Locator string
	PID                 int
	Command             []string
}

// A site is a shell with a local cluster: hosts 0 and 1 in rack-0, 2 and 3 in rack-1.
type site struct {
	*shell `json:"-"`
	up     *process

	Cluster string
	DNS     []string
	Nodes   []node
}

func up(t *testing.T) *site { return upIn(newShell(t)) }

// upWithOneLeader is for tests that keep calling the leader's address. Of three replicas, any that a busy disk holds up
// for 2 s hands over to another.
func upWithOneLeader(t *testing.T) *site { return upIn(newShell(t), "--replicas", "1") }

func upIn(sh *shell, flags ...string) *site {
	s := &site{shell: sh}
	s.up = s.start(append([]string{"up", "--json", "--hosts-per-rack", "2"}, flags...)...)
	if line := s.up.line(); json.Unmarshal([]byte(line), s) != nil || len(s.Nodes) == 0 {
		s.Fatalf("perch up printed %s", line)
	}
	return s
}

func (s *site) node(nameOrLocator string) node {
	return s.Nodes[slices.IndexFunc(s.Nodes, func(n node) bool { return n.Name == nameOrLocator || n.Locator == nameOrLocator })]
}

func (s *site) leader() node {
	return s.node(s.awaitHealth().Leader)
}

// term returns the highest term of any replica.
func (s *site) term() (term uint64) {
	var status struct{ Replicas []struct{ Term uint64 } }
	if out := s.try("", "status", "--json"); json.Unmarshal([]byte(out.stdout), &status) != nil {
		s.Fatalf("status printed %s%s", out.stdout, out.stderr)
	}
	for _, r := range status.Replicas {
		term = max(term, r.Term)
	}
	return term
}

func (s *site) signal(n node, signal syscall.Signal) {
	if err := syscall.Kill(n.PID, signal); err != nil {
		s.Fatal(err)
	}
	if signal == syscall.SIGKILL {
		// Until up has reaped it, since a dying process keeps its sockets longer than its command line.
		s.eventually(n.Name+" is gone", func() bool { return syscall.Kill(n.PID, 0) != nil })
	}
}

// alive reports whether the node's process runs. A zombie has no command line.
func (n node) alive() bool {
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", n.PID))
	return bytes.Contains(line, []byte(n.Locator))
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
