// Package namespaces tests unmodified programs as tasks. It needs root, and skips without it.
package namespaces

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/cli"
	"perch.example/perch/internal/cli/local"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/supervisor"
	"perch.example/perch/internal/task/agentsock"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/tests/internal/binary"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == supervisor.Command { // A mover is a copy of the binary that gives it steps.
		os.Exit(cli.Main())
	}
	os.Exit(binary.Main(m))
}

// hung is how long anything may take before a test gives up on it.
const hung = time.Minute

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// need skips a test that this machine cannot run. PERCH_REQUIRE_NAMESPACES makes that a failure.
func need(t *testing.T, programs ...string) {
	skip := t.Skipf
	if os.Getenv("PERCH_REQUIRE_NAMESPACES") != "" {
		skip = t.Fatalf
	}
	if os.Geteuid() != 0 {
		skip("network namespaces and TUN devices need root")
	}
	ns, err := netns.NewPrivate()
	if err != nil {
		skip("%v", err)
	}
	ns.Close()
	if err := unix.Access("/dev/net/tun", unix.W_OK); err != nil {
		skip("/dev/net/tun: %v", err)
	}
	for _, program := range append(programs, "nsenter") {
		if _, err := exec.LookPath(program); err != nil {
			skip("%s is not installed", program)
		}
	}
}

// A site is a local cluster whose hosts are spread over machines. A machine is a namespace directory.
type site struct {
	*testing.T
	*local.Cluster
	ctx      context.Context
	home     local.Home
	store    *client.Client
	machines []*records.Machine // by host
	moreKeys []string           // for `perch run`
	disks    string             // has each machine's own files, if it has any
	shared   []string           // the directories that all have even so
}

// newSite puts host i on machine layout[i].
func newSite(t *testing.T, moveProgram string, layout ...int) *site {
	return newSiteWithAgents(t, binary.Path, moveProgram, layout...)
}

func newSiteWithAgents(t *testing.T, agent, moveProgram string, layout ...int) *site {
	dir := t.TempDir()
	s := &site{T: t, ctx: t.Context(), home: local.Home(filepath.Join(dir, "local"))}
	s.Cluster = must(local.Start(s.ctx, local.Config{
		Shape: local.Shape{Replicas: 3, Routers: 2, Racks: 1, HostsPerRack: len(layout)},
		Home:  s.home, Binary: binary.Path,
	}))
	s.store = must(client.New(client.Config{Cluster: s.Keys, Patience: hung}))
	t.Cleanup(func() {
		s.store.Close()
		s.Close()
		for _, m := range s.machines {
			for _, a := range must(m.Attachments()) { // which ends the programs that a move program started
				if err := m.Unplug(a); err != nil {
					t.Error(err)
				}
			}
		}
		for _, h := range s.Hosts {
			if log, _ := os.ReadFile(h.Log); t.Failed() {
				t.Logf("%s:\n%s", h.Name, log[max(0, len(log)-3000):])
			}
		}
	})
	for i, h := range s.Hosts {
		s.machines = append(s.machines, must(records.Open(filepath.Join(dir, fmt.Sprint("machine-", layout[i])))))
		h.Stop()
		h.Command = slices.Concat(
			[]string{"env", "PERCH_CLUSTER=" + s.home.ClusterDir(), "PATH=" + filepath.Dir(binary.Path) + ":" + os.Getenv("PATH")},
			[]string{agent}, h.Command[1:], []string{"--namespaces", "--namespace-dir", s.machines[i].Dir()})
		if moveProgram != "" {
			h.Command = append(h.Command, "--move-program", moveProgram)
		}
		s.startHost(i)
	}
	return s
}

func (s *site) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) eventually(what string, check func() bool) {
	s.Helper()
	for deadline := time.Now().Add(hung); !check(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (s *site) startHost(i int) {
	s.Helper()
	s.check(s.Hosts[i].Start())
	s.eventually("the agent answers", func() bool {
		_, err := s.machines[i].Call(s.Hosts[i].Locator, agentsock.Request{Op: agentsock.OpHello})
		return err == nil
	})
}

func (s *site) tryMove(id addr.ID, to int) error {
	ctx, cancel := context.WithTimeout(s.ctx, hung)
	defer cancel()
	_, err := s.store.Move(ctx, client.MoveRequest{ID: id, To: s.Hosts[to].Name})
	return err
}

// move fails the test unless the first attempt commits. A second attempt would hide a false refusal.
func (s *site) move(id addr.ID, to int) {
	s.Helper()
	s.check(s.tryMove(id, to))
}

func (s *site) hostOf(id addr.ID) int {
	task := must(s.store.GetTask(s.ctx, id))
	return slices.IndexFunc(s.Hosts, func(n *local.Node) bool { return n.Name == task.Host })
}

// output is safe to read while a process writes.
type output struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (o *output) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.Write(p)
}

func (o *output) String() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.String()
}

// A process ends with the test.
type process struct {
	*exec.Cmd
	stdout, stderr output
	done           chan struct{}
}

func (s *site) start(cmd *exec.Cmd) *process {
	p := &process{Cmd: cmd, done: make(chan struct{})}
	if cmd.Stdout == nil {
		cmd.Stdout = &p.stdout
	}
	cmd.Stderr, cmd.WaitDelay = &p.stderr, time.Second
	started := make(chan error)
	go func() {
		defer close(p.done)
		runtime.LockOSThread() // Pdeathsig comes when the thread ends
		defer runtime.UnlockOSThread()
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		started <- cmd.Start()
		_ = cmd.Wait()
	}()
	s.check(<-started)
	s.Cleanup(func() {
		_ = cmd.Process.Kill()
		<-p.done
	})
	return p
}

func (p *process) ended() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

func (s *site) exits(p *process, code int) {
	s.Helper()
	s.eventually(fmt.Sprint(p.Args, " ends"), p.ended)
	if got := p.ProcessState.ExitCode(); got != code {
		s.Fatalf("%q exited %d, want %d\n%.2000s\n%s", p.Args, got, code, p.stdout.String(), p.stderr.String())
	}
}

func (s *site) perchRun(host int, args ...string) *process {
	return s.start(s.runCommand(host, args...))
}

func (s *site) runCommand(host int, args ...string) *exec.Cmd {
	keys := s.TempDir() // no more than a host is given
	for _, name := range append([]string{"cluster.yaml", "ca.crt", "host.pem"}, s.moreKeys...) {
		s.check(os.Symlink(filepath.Join(s.home.ClusterDir(), name), filepath.Join(keys, name)))
	}
	command := s.withDisks(host, append([]string{binary.Path, "run", "--cluster", keys, "--namespace-dir", s.machines[host].Dir()}, args...)...)
	return exec.Command(command[0], command[1:]...)
}

// A task is an address, and the namespace that it began in.
type task struct {
	*process
	site      *site
	id        addr.ID
	namespace string
}

// run starts a program as a task. Without one, the task is just a place for the test's own sockets.
func (s *site) run(host int, program ...string) *task {
	s.Helper()
	return s.runWith(host, nil, program...)
}

func (s *site) runWith(host int, flags []string, program ...string) *task {
	s.Helper()
	if len(program) == 0 {
		program = []string{"sleep", "3600"}
	}
	t := &task{site: s, process: s.perchRun(host, slices.Concat(flags, []string{"--host", s.Hosts[host].Name, "--"}, program)...)}
	s.eventually("perch run prints a line", func() bool { return strings.Contains(t.stderr.String(), "\n") })
	line, _, _ := strings.Cut(t.stderr.String(), "\n")
	var err error
	if t.id, err = addr.ParseID(strings.TrimPrefix(line, "perch: running as ")); err != nil {
		s.Fatal(line)
	}
	t.namespace = must(s.machines[host].Find(t.id)).Namespace
	return t
}

func (t *task) command(args ...string) *exec.Cmd {
	return exec.Command("nsenter", append([]string{"--net=" + t.namespace}, args...)...)
}

func (t *task) sh(args ...string) string {
	t.site.Helper()
	p := t.site.start(t.command(args...))
	t.site.exits(p, 0)
	return p.stdout.String()
}

// inside runs f in the task's namespace. The sockets that it makes stay there.
func inside[T any](t *task, f func() (T, error)) (v T, err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	there, err := os.Open(t.namespace)
	if err != nil && t.process != nil {
		err = fmt.Errorf("%w; its perch run said: %s", err, t.stderr.String())
	}
	if err != nil {
		return v, err
	}
	defer there.Close()
	home := must(os.Open("/proc/thread-self/ns/net"))
	defer home.Close()
	if err := unix.Setns(int(there.Fd()), unix.CLONE_NEWNET); err != nil {
		return v, err
	}
	v, err = f()
	must(0, unix.Setns(int(home.Fd()), unix.CLONE_NEWNET))
	return v, err
}

func (t *task) at(port uint16) netip.AddrPort { return netip.AddrPortFrom(t.id.Addr(), port) }

func (t *task) listen(port uint16) net.Listener {
	l := must(inside(t, func() (net.Listener, error) { return net.ListenTCP("tcp6", net.TCPAddrFromAddrPort(t.at(port))) }))
	t.site.Cleanup(func() { l.Close() })
	return l
}

func (t *task) dial(to netip.AddrPort) net.Conn {
	t.site.Helper()
	conn, err := inside(t, func() (net.Conn, error) { return net.DialTimeout("tcp6", to.String(), hung) })
	t.site.check(err)
	t.site.Cleanup(func() { conn.Close() })
	return conn
}

func (t *task) proc(name string) string {
	return string(must(inside(t, func() ([]byte, error) { return os.ReadFile("/proc/thread-self/net/" + name) })))
}

func (t *task) awaitListening(port uint16) {
	t.site.Helper()
	listening := fmt.Sprintf(":%04X %032d:0000 0A", port, 0)
	t.site.eventually("the server listens", func() bool { return strings.Contains(t.proc("tcp6"), listening) })
}

// counters returns the namespace's protocol statistics.
func (t *task) counters() map[string]int {
	counters := map[string]int{}
	lines := strings.Split(t.proc("snmp")+t.proc("netstat"), "\n")
	for pair := range slices.Chunk(lines[:len(lines)-1], 2) {
		names, values := strings.Fields(pair[0]), strings.Fields(pair[1])
		for i := 1; i < len(names); i++ {
			counters[names[0]+names[i]], _ = strconv.Atoi(values[i])
		}
	}
	return counters
}

func isTimeout(err error) bool { return errors.Is(err, os.ErrDeadlineExceeded) }
