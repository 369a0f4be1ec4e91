package files

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/sys/unix"
)

// TestMain gives root's tests a PID namespace, since each move looks at every process that it can see.
func TestMain(m *testing.M) {
	const mark = "PERCH_TEST_ALONE"
	if os.Geteuid() != 0 || os.Getenv(mark) != "" {
		if os.Getpid() == 1 && os.Getenv(mark) != "" {
			if err := unix.Mount("proc", "/proc", "proc", 0, ""); err != nil {
				log.Fatal(err)
			}
		}
		os.Exit(m.Run())
	}
	runtime.LockOSThread() // whose end the child follows
	cmd := exec.Command("/proc/self/exe")
	cmd.Args, cmd.Env, cmd.Stdout, cmd.Stderr = os.Args, append(os.Environ(), mark+"=1"), os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID, Unshareflags: unix.CLONE_NEWNS, Pdeathsig: unix.SIGKILL}
	if err := cmd.Run(); err != nil {
		log.Fatal(err)
	}
}

type fataler interface {
	Helper()
	Fatal(...any)
}

func must(t fataler, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
}

func refused(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Fatalf("got %v, want a refusal with %q", err, want)
	}
}

// fill makes files from pairs of a path and contents. A path that ends in a slash is a directory.
func fill(t *testing.T, dir string, pairs ...string) string {
	t.Helper()
	must(t, os.MkdirAll(dir, 0o755))
	for ; len(pairs) > 0; pairs = pairs[2:] {
		must(t, os.MkdirAll(filepath.Dir(dir+"/"+pairs[0]), 0o755))
		if !strings.HasSuffix(pairs[0], "/") {
			must(t, os.WriteFile(dir+"/"+pairs[0], []byte(pairs[1]), 0o644))
		}
	}
	return dir
}

func noise(seed byte, n int) string {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(b)
	return string(b)
}

// picture describes all that a copy of a directory must keep. It shares no code with the scan.
func picture(t fataler, dir string) map[string]string {
	t.Helper()
	all, first := map[string]string{}, map[uint64]string{}
	must(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		rel, s := strings.TrimPrefix(path, dir), info.Sys().(*syscall.Stat_t)
		if first[s.Ino] == "" || info.IsDir() {
			first[s.Ino] = rel
		}
		target, _ := os.Readlink(path)
		value := make([]byte, 100)
		n, _ := unix.Lgetxattr(path, "user.note", value)
		all[rel] = fmt.Sprintf("%v %d:%d %d =%s >%s %q", info.Mode(), s.Uid, s.Gid, info.ModTime().UnixNano(), first[s.Ino], target, value[:max(n, 0)])
		if info.Mode().IsRegular() {
			data, err := os.ReadFile(path)
			all[rel] += fmt.Sprintf(" %d %.8x", len(data), sha256.Sum256(data))
			return err
		}
		return nil
	}))
	return all
}

func alike(t fataler, want, got map[string]string) {
	t.Helper()
	if diff := cmp.Diff(want, got); diff != "" {
		t.Fatal("the files differ (-want +got):\n", diff)
	}
}

// contents is a picture of names and data alone.
func contents(t fataler, dir string) map[string]string {
	t.Helper()
	all := picture(t, dir)
	for rel, text := range all {
		all[rel] = text[:10] + text[strings.Index(text, " >"):]
	}
	return all
}

// A site is one machine's view of a task's tree.
type site struct {
	dir  string
	task Task
	// enter makes it the machine on which the next call runs.
	enter func()
}

func ownProcess() ([]int, error) { return []int{os.Getpid()}, nil }

// sites returns machines on which one path leads to a directory of each one's own, which need not exist.
func sites(t fataler, top string, tree Tree, names ...string) []*site {
	var all []*site
	for _, name := range names {
		must(t, os.MkdirAll(top+"/"+name, 0o755))
		s := &site{dir: top + "/" + name + "/data"}
		s.enter = func() { must(t, os.RemoveAll(top+"/machine"), os.Symlink(name, top+"/machine")) }
		tree := tree
		tree.Key, tree.Path = "data", top+"/machine/data"
		s.task = Task{
			Ledger: Ledger(top + "/ledgers-" + name + "/task"), Processes: func() ([]int, error) { return nil, nil },
			Trees: func(Mounts) ([]Tree, error) { return []Tree{tree}, nil },
		}
		all = append(all, s)
	}
	return all
}

func pair(t *testing.T, tree Tree) (a, b *site) {
	all := sites(t, t.TempDir(), tree, "a", "b")
	return all[0], all[1]
}

type move struct {
	from, to *site
	sender   *Sender
	receiver *Receiver
	stream   []byte // of the last step
}

func begin(from, to *site) *move {
	return &move{from: from, to: to, sender: NewSender(from.task), receiver: NewReceiver(to.task)}
}

func (m *move) send(final bool) error {
	var buf bytes.Buffer
	send := m.sender.SendAhead
	if final {
		send = m.sender.Send
	}
	m.from.enter()
	err := send(context.Background(), &buf)
	m.stream = buf.Bytes()
	m.to.enter()
	return err
}

func (m *move) step(final bool) error {
	if err := m.send(final); err != nil {
		return err
	}
	return m.receiver.Receive(context.Background(), bytes.NewReader(m.stream), final)
}

func (m *move) commit(t fataler) { t.Helper(); must(t, m.receiver.Keep(), m.sender.Left(true)) }
func (m *move) abort(t fataler)  { t.Helper(); must(t, m.receiver.Discard(), m.sender.Stayed()) }

// carry makes a whole move, which may be refused only before the freeze.
func carry(t *testing.T, from, to *site) error {
	t.Helper()
	m := begin(from, to)
	if err := m.step(false); err != nil {
		m.abort(t)
		return err
	}
	must(t, m.step(true))
	m.commit(t)
	return nil
}

// isolated runs a test again as the first process of new mount and PID namespaces, and reports whether this is that run.
func isolated(t *testing.T) bool {
	const mark = "PERCH_TEST_ISOLATED"
	if os.Getenv(mark) != "" {
		must(t, unix.Mount("proc", "/proc", "proc", 0, ""))
		return true
	}
	if os.Geteuid() != 0 {
		t.Skip("mounts need root")
	}
	t.Parallel()
	cmd := exec.Command("/proc/self/exe", "-test.run=^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$", "-test.v")
	cmd.Env = append(os.Environ(), mark+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID, Unshareflags: unix.CLONE_NEWNS}
	if out, err := cmd.CombinedOutput(); err != nil || !bytes.Contains(out, []byte("--- PASS: "+t.Name())) {
		t.Fatalf("%v\n%s", err, out)
	}
	return false
}

func mount(t *testing.T, source, point, kind string, flags uintptr, options string) string {
	t.Helper()
	must(t, os.MkdirAll(point, 0o755), unix.Mount(source, point, kind, flags, options))
	t.Cleanup(func() { _ = unix.Unmount(point, unix.MNT_DETACH) })
	return point
}

func shell(t *testing.T, dir, script string) {
	t.Helper()
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", script, err, out)
	}
}

// linger runs a script, and then keeps its process until the test ends or stop is called.
func linger(t *testing.T, attr *syscall.SysProcAttr, script string) (pid int, stop func()) {
	t.Helper()
	cmd := exec.Command("sh", "-ec", script+"; echo; read x")
	cmd.Dir, cmd.SysProcAttr = "/", attr
	in, err := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	must(t, err, outErr, cmd.Start())
	stop = func() { in.Close(); _ = cmd.Wait() }
	t.Cleanup(stop)
	_, err = out.Read(make([]byte, 1))
	must(t, err)
	return cmd.Process.Pid, stop
}
