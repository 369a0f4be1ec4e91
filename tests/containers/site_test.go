// Package containers moves real runtimes' containers between machines that share only a kernel and a loopback network.
// It needs root, CRIU, runc, Podman, containerd and a static busybox, and skips without them.
package containers

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/cli/local"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/ownership"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/tests/internal/binary"
)

func TestMain(m *testing.M) { os.Exit(binary.Main(m)) }

// hung is how long anything may take before a test gives up on it.
const hung = 3 * time.Minute

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// need skips a test that this machine cannot run. With root and CRIU, all else must be there too.
func need(t testing.TB) {
	if os.Geteuid() != 0 {
		t.Skip("containers need root")
	} else if _, err := exec.LookPath("criu"); err != nil {
		t.Skip("CRIU is not installed")
	}
	for _, program := range []string{"runc", "podman", "containerd", "ctr", "busybox", "nsenter", "unshare"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not installed", program)
		}
	}
}

// A site is a cluster with two machines for containers, and a third host for the test's own connections.
type site struct {
	testing.TB
	a, b       *machine
	dir        string // which all machines see
	keys       string
	image      string // in a registry of the test's own
	cold       bool   // for the moves that follow
	oneProcess bool   // is all that the container "web" has
	byStandby  bool   // every move must be made so
	store      *client.Client
	outsider   *os.File // the network namespace of a task on the third host
}

func newSite(t *testing.T, options ...func(*machine)) *site {
	need(t)
	t.Parallel()
	return newSiteWith(t, layer(), options...)
}

// newSiteWith returns one whose image has a layer.
func newSiteWith(t testing.TB, layer []byte, options ...func(*machine)) *site {
	dir := must(os.MkdirTemp("", "perch-containers")) // short enough for sockets
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	home := local.Home(filepath.Join(dir, "local"))
	cluster := must(local.Start(t.Context(), local.Config{
		Shape: local.Shape{Replicas: 1, Routers: 1, Racks: 1, HostsPerRack: 3}, Home: home, Binary: binary.Path,
	}))
	s := &site{TB: t, dir: dir, keys: home.ClusterDir(), image: serveImage(t, layer)}
	s.store = must(client.New(client.Config{Cluster: cluster.Keys, Patience: hung}))
	t.Cleanup(func() {
		s.store.Close()
		cluster.Close()
	})
	for _, h := range cluster.Hosts {
		h.Stop()
	}
	s.a, s.b = s.newMachine(cluster.Hosts[0].Name, cluster.Hosts[0].Command, options), s.newMachine(cluster.Hosts[1].Name, cluster.Hosts[1].Command, options)

	third, own := cluster.Hosts[2], must(records.Open(filepath.Join(dir, "own")))
	third.Command = append(third.Command, "--namespaces", "--namespace-dir", own.Dir())
	s.check(third.Start())
	s.a.awaitAgent()
	s.b.awaitAgent()
	s.eventually("the third agent answers", func() bool {
		_, err := own.Hosts("")
		return err == nil
	})
	s.outsider = must(netns.Create())
	t.Cleanup(func() { s.outsider.Close() })
	must(ownership.On(own).Allocate(t.Context(), cluster.Keys, "", netns.Attachment{Namespace: netns.PathOf(s.outsider), Device: "eth0", Network: "test", Container: "test"}))
	s.perch("cordon", third.Name)
	return s
}

func (s *site) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) equal(what, got, want string) {
	s.Helper()
	if got != want {
		s.Fatalf("%s: got %q, want %q", what, got, want)
	}
}

func (s *site) eventually(what string, check func() bool) {
	s.Helper()
	for deadline := time.Now().Add(hung); !check(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (s *site) refused(err error, reason string) {
	s.Helper()
	if err == nil || !strings.Contains(err.Error(), reason) {
		s.Fatalf("got %v, want a refusal that says %q", err, reason)
	}
}

func (s *site) perch(args ...string) string {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), hung)
	defer cancel()
	out, err := exec.CommandContext(ctx, binary.Path, append(args, "--cluster", s.keys, "--patience", hung.String())...).CombinedOutput()
	if err != nil {
		s.Fatalf("perch %s: %v\n%s", args, err, out)
	}
	return string(out)
}

func (s *site) other(m *machine) *machine {
	if m == s.a {
		return s.b
	}
	return s.a
}

// move fails the test unless the first attempt commits. A second attempt would hide a false refusal.
func (s *site) move(id addr.ID, to *machine) {
	s.Helper()
	s.check(s.moveFirmly(id, to))
}

func (s *site) moveFirmly(id addr.ID, to *machine) error {
	ctx, cancel := context.WithTimeout(s.Context(), hung)
	defer cancel()
	_, err := s.store.Move(ctx, client.MoveRequest{ID: id, To: to.name, Cold: s.cold})
	return err
}

func (s *site) aborted(err error) {
	s.Helper()
	if client.OutcomeOf(err) != client.Aborted {
		s.Fatalf("the move gave %v, want an abort", err)
	}
}

func (s *site) task(id addr.ID) client.Task { return must(s.store.GetTask(s.Context(), id)) }

func (s *site) awaitState(id addr.ID, state client.TaskState) {
	s.Helper()
	s.eventually(fmt.Sprint("the task is ", state), func() bool { return s.task(id).State == state })
}

// A shell is one connection to a container, which runs the lines that it is sent.
type shell struct {
	*site
	conn    net.Conn
	answers *bufio.Reader
	count   int
}

func (s *site) dial(id addr.ID, port uint16) *shell {
	s.Helper()
	sh := &shell{site: s}
	s.eventually("the container listens", func() bool {
		return netns.Inside(s.outsider, func() (err error) {
			sh.conn, err = net.DialTimeout("tcp", netip.AddrPortFrom(id.Addr(), port).String(), hung)
			return err
		}) == nil
	})
	s.Cleanup(func() { sh.conn.Close() })
	sh.answers = bufio.NewReader(sh.conn)
	return sh
}

// ask returns the words that a line of the shell expands to.
func (sh *shell) ask(words string) string {
	sh.Helper()
	return sh.do(":", words)
}

func (sh *shell) do(commands, words string) string {
	sh.Helper()
	_ = sh.conn.SetDeadline(time.Now().Add(hung))
	_, err := fmt.Fprintf(sh.conn, "%s; echo %s\n", commands, words)
	sh.check(err)
	answer, err := sh.answers.ReadString('\n')
	sh.check(err)
	return strings.TrimSpace(answer)
}

// tally counts once more in the shell's memory, and in its root, /data and /dev/shm. It fails if any count is out.
func (sh *shell) tally() {
	sh.Helper()
	if sh.count++; sh.count == 1 {
		sh.do("exec 3>>/tally", "")
	}
	got := sh.do("n=$((n+1)); echo $n >&3; echo $n >>/data/tally; echo $n >>/dev/shm/tally",
		`$n $(awk '$1 != FNR {print FILENAME, FNR, $1; exit} END {print NR}' /tally /data/tally /dev/shm/tally 2>&1)`)
	sh.equal("the count in memory, and the lines in three files", got, fmt.Sprint(sh.count, 3*sh.count))
}

// server is a container's command. It notes its starts and its stop signals, and serves shells.
func server(port int) []string {
	return []string{"sh", "-c", fmt.Sprintf(`echo start >>/data/life; echo serving
		trap 'echo TERM >>/data/life; exit 7' TERM
		trap 'echo USR2 >>/data/life; while [ -e /tmp/linger ]; do : >/tmp/signalled; sleep 0.02; done; exit 8' USR2
		nc -ll -p %d -e sh & wait`, port)}
}
