//go:build amd64

package standby

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
)

// eventTimeout only ends a test that has already failed.
const eventTimeout = time.Minute

var sharedEngine = sync.OnceValues(Open)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func eventually(t testing.TB, what string, happened func() bool) {
	t.Helper()
	for deadline := time.Now().Add(eventTimeout); !happened(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", what)
		}
	}
}

// A task is process 1 of its own PID, IPC, network and time namespaces. So every move has a new host, whose clock differs.
type task struct {
	testing.TB
	engine  *Engine
	dir     string
	pid     int
	network *network
	host    *host
	clients []*os.File
	count   int

	source SourceOptions
	target TargetOptions
	// runtime stands for a container's. It runs on the thread that starts each copy, and may change how that is done.
	runtime func(*syscall.ProcAttr)
	// prepare runs on the thread that launches the standby.
	prepare func() error
	// launched sees the standby before the engine does.
	launched func(standby int)
	// link stands between the source and the stream, beforeFreeze follows the rounds, and beforeRelease sees both copies.
	link            func(io.Writer) io.Writer
	beforeFreeze    func()
	beforeRelease   func(standby int)
	afterFirstRound func()
	beforeRounds    func() error
	// whileStopped comes between the source's stop and the hold on its packets.
	whileStopped func()
	abort        bool
	// tree is the source of the latest move, and arrived is its target.
	arrived    *StandbyTree
	tree       *SourceTree
	lastFreeze time.Duration
}

func needRoot(t testing.TB) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
}

func compile(t testing.TB, name string) string {
	needRoot(t)
	program := filepath.Join(t.TempDir(), name)
	if out, err := exec.Command("gcc", "-O1", "-w", "-pthread", "-o", program, "testdata/"+name+".c").CombinedOutput(); err != nil {
		t.Fatalf("gcc: %v\n%s", err, out)
	}
	return program
}

func start(t testing.TB, words ...string) *task {
	return startUnder(t, func(*syscall.ProcAttr) {}, words...)
}

func startUnder(t testing.TB, runtime func(*syscall.ProcAttr), words ...string) *task {
	needRoot(t)
	k := &task{TB: t, runtime: runtime, engine: must(sharedEngine()), dir: t.TempDir(), network: newNetwork()}
	k.source.CarriesSegments, k.source.StreamsContents = true, true
	k.host = k.network.newHost()
	k.network.connect(k.host)
	check(os.WriteFile(k.dir+"/locked", nil, 0o600))
	null, log := must(os.Open("/dev/null")), must(os.Create(k.dir+"/log"))
	defer null.Close()
	defer log.Close()
	check(k.host.inside(func() (err error) {
		check(Identity{Clocks: Clocks{Monotonic: 1000 * time.Hour, Boot: 2000 * time.Hour}, ReadAt: time.Now()}.UnshareClocks())
		how := &syscall.ProcAttr{
			Dir: k.dir, Files: []uintptr{null.Fd(), log.Fd(), log.Fd()}, Sys: &syscall.SysProcAttr{Setsid: true, Cloneflags: unix.CLONE_NEWPID | unix.CLONE_NEWIPC},
		}
		runtime(how)
		k.pid, err = syscall.ForkExec(words[0], words, how)
		return err
	}))
	t.Cleanup(func() {
		_ = unix.Kill(k.pid, unix.SIGKILL) // It may have failed, and another process may have reaped it.
		reap(k.pid)
		k.closeClients()
		k.host.close()
		k.network.clients.close()
		if text := must(os.ReadFile(k.dir + "/log")); t.Failed() {
			t.Logf("the task wrote: %s", text)
		}
	})
	eventually(t, "the task listens", func() bool { return k.dial() == nil })
	return k
}

// reap waits for no stop, which only a tracer's thread may collect.
func reap(pid int) {
	for {
		if err := unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WEXITED, nil); !errors.Is(err, unix.EINTR) {
			return
		}
	}
}

func (k *task) closeClients() {
	for _, c := range k.clients {
		c.Close()
	}
	k.clients = nil
}

func (k *task) dial() error {
	client, err := k.network.dial(netip.AddrPortFrom(task6, 7000))
	if err == nil {
		k.clients = append(k.clients, client)
	}
	return err
}

func descriptorOf(f *os.File) (fd int) {
	check(must(f.SyscallConn()).Control(func(own uintptr) { fd = int(own) }))
	return fd
}

// exchange sends a line, and returns the answer once the task knows that to have arrived.
func (k *task) exchange(client *os.File, line string) string {
	k.Helper()
	check(client.SetDeadline(time.Now().Add(eventTimeout)))
	must(client.WriteString(line))
	answer, err := bufio.NewReader(client).ReadString('\n')
	if err != nil {
		k.Fatalf("read the task's answer: %v", err)
	}
	check(unix.SetsockoptInt(descriptorOf(client), unix.SOL_TCP, unix.TCP_QUICKACK, 1))
	port := must(unix.Getsockname(descriptorOf(client))).(*unix.SockaddrInet6).Port
	eventually(k, "the answer is acknowledged", func() bool {
		return !slices.ContainsFunc(must(peek.OfProcess[fileRecord](k.engine.files, k.pid)), func(r fileRecord) bool {
			_, remote := r.Socket.ends()
			return claimsConnection(&r) && remote == netip.AddrPortFrom(client6, uint16(port)) && !r.Socket.isPlain()
		})
	})
	return strings.TrimSpace(answer)
}

// ask checks the task's count of questions, and returns the rest of its answer.
func (k *task) ask() string {
	k.Helper()
	k.count++
	answer := k.exchange(k.clients[0], "\n")
	rest, ok := strings.CutPrefix(answer, fmt.Sprint(k.count, " "))
	if !ok {
		k.Fatalf("the answer to question %d is %q", k.count, answer)
	}
	return rest
}

// A pipeline stands for the agents, which begin no freeze until the target has applied every round.
type pipeline struct {
	from, to *net.UnixConn
	// applied is what the target had read when it last asked for more.
	written, applied atomic.Int64
	read             int64
	ended            atomic.Bool
}

func (p *pipeline) Write(b []byte) (int, error) {
	n, err := p.to.Write(b)
	p.written.Add(int64(n))
	return n, err
}

func (p *pipeline) Read(b []byte) (int, error) {
	p.applied.Store(p.read)
	n, err := p.from.Read(b)
	p.read += int64(n)
	return n, err
}

// catchUp fails if the target has given up.
func (p *pipeline) catchUp() error {
	for p.applied.Load() < p.written.Load() {
		if p.ended.Load() {
			return io.ErrClosedPipe
		}
		_ = unix.Nanosleep(&unix.Timespec{Nsec: 50_000}, nil) // The runtime's sleeps last a millisecond.
	}
	return nil
}

// socketPair returns a link with buffers, as a real one has.
func socketPair() (from, to *net.UnixConn) {
	ends := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	connect := func(fd int) *net.UnixConn {
		file := os.NewFile(uintptr(fd), "link")
		defer file.Close()
		return must(net.FileConn(file)).(*net.UnixConn)
	}
	return connect(ends[0]), connect(ends[1])
}

func (k *task) launcher(namespace netns.NsHandle) Launcher {
	return func(id Identity) (int, error) {
		check(netns.Set(namespace))
		if k.prepare != nil {
			check(k.prepare())
		}
		check(id.UnshareClocks())
		how := &syscall.ProcAttr{Sys: &syscall.SysProcAttr{Ptrace: true, Setsid: true, Cloneflags: unix.CLONE_NEWPID | unix.CLONE_NEWIPC}}
		k.runtime(how)
		pid, err := syscall.ForkExec(id.Program, []string{id.Program}, how)
		if err == nil && k.launched != nil {
			k.launched(pid)
		}
		return pid, err
	}
}

// move returns the failures of both ends, after which the task is where it was.
func (k *task) move() error {
	other := k.network.newHost()
	defer func() {
		k.network.connect(k.host)
		other.close()
	}()
	from, to := socketPair()
	agents := &pipeline{from: from, to: to}
	var standby *StandbyTree
	received := make(chan error)
	k.target.Launch = k.launcher(other.namespace)
	go func() {
		var err error
		standby, err = k.engine.Receive(agents, k.target)
		agents.ended.Store(true)
		from.Close()
		received <- err
	}()
	var stream io.Writer = agents
	if k.link != nil {
		stream = k.link(agents)
	}
	source, err := k.engine.NewSource(k.pid, stream, k.source)
	if err == nil {
		k.tree = source
		defer source.Close()
	}
	if err == nil && k.beforeRounds != nil {
		err = k.beforeRounds()
	}
	if err == nil && k.afterFirstRound != nil {
		_, err = source.Round()
		k.afterFirstRound()
	}
	if err == nil {
		err = source.Converge(k.Context())
	}
	if err == nil {
		err = agents.catchUp()
	}
	if err == nil { // The task has run meanwhile.
		_, err = source.Round()
	}
	if err == nil {
		err = agents.catchUp()
	}
	if err == nil && k.beforeFreeze != nil {
		k.beforeFreeze()
	}
	began := time.Now()
	if err == nil {
		err = source.Stop()
	}
	if err == nil && k.whileStopped != nil {
		k.whileStopped()
	}
	if err == nil {
		k.network.hold()
		err = source.Freeze()
	}
	to.Close()
	if err := errors.Join(err, <-received); err != nil {
		return err
	}
	k.lastFreeze, k.arrived = time.Since(began), standby
	if k.beforeRelease != nil {
		k.beforeRelease(standby.PID())
	}
	if k.abort {
		return standby.Discard()
	}
	check(source.Kill())
	began = time.Now()
	check(standby.Release())
	k.lastFreeze += time.Since(began)
	k.network.connect(other)
	source.Close()
	reap(k.pid)
	k.pid, k.host, other = standby.PID(), other, k.host
	return nil
}

// processesOf returns the caller's id for each process of a tree but its zombies, by its own.
func (k *task) processesOf(root int) map[int]int {
	f := lineage{engine: k.engine, root: root, holds: map[int]*hold{}}
	defer f.close()
	found, _, err := f.walk(false)
	check(err)
	all := map[int]int{}
	for _, r := range found {
		if !r.kin.isZombie() {
			all[r.id()] = r.pid
		}
	}
	return all
}

// compareMemory compares every byte that the two stopped copies can read, but for the kernel's fields of rseq areas.
func (k *task) compareMemory(standby int) {
	copies := k.processesOf(standby)
	for id, pid := range k.processesOf(k.pid) {
		k.compareProcess(pid, copies[id])
	}
}

func (k *task) compareProcess(source, standby int) {
	files := [2]*os.File{must(os.Open(procPath(source, "mem"))), must(os.Open(procPath(standby, "mem")))}
	defer files[0].Close()
	defer files[1].Close()
	threads := must(k.engine.listThreads(source))
	const rseqFields, chunk = 32, 1 << 20
	contents := [2][]byte{make([]byte, chunk), make([]byte, chunk)}
	for _, r := range must(peek.OfProcess[areaRecord](k.engine.areas, source)) {
		if r.isKernels() || r.Flags&vmAccess == 0 && r.OwnPages == 0 || r.Flags&vmShared != 0 && r.End-r.Start > 1<<30 { // To read would fill the last.
			continue
		}
		for start := r.Start; start < r.End; start += chunk {
			var sizes [2]int
			for i, file := range files {
				// A read ends early at the end of a mapped file, and must then do so in both.
				sizes[i], _ = file.ReadAt(contents[i][:min(chunk, r.End-start)], int64(start))
				for _, th := range threads {
					if at := th.Rseq.Address - start; at < chunk {
						clear(contents[i][at : at+rseqFields])
					}
				}
			}
			if !bytes.Equal(contents[0][:sizes[0]], contents[1][:sizes[1]]) {
				k.Errorf("the copies differ in the MiB at %#x, in the area %#x", start, r)
			}
		}
	}
}
