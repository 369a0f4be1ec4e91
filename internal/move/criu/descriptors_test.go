package criu

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func needRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("looking into another process needs root")
	}
}

// holder starts a process that has files as its descriptors from 3.
func holder(t *testing.T, files ...*os.File) (pid int) {
	needRoot(t)
	cmd := exec.Command("sh", "-c", "echo; read -r _")
	cmd.ExtraFiles = files
	must(cmd.StdinPipe())
	ready := must(cmd.StdoutPipe())
	must(0, cmd.Start())
	must(ready.Read([]byte{0}))
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	return cmd.Process.Pid
}

// connection returns one end of a connection, a process that has it too, and the other end.
func connection(t *testing.T) (fd, pid int, peer *net.TCPConn) {
	l := must(net.Listen("tcp4", "127.0.0.1:0"))
	defer l.Close()
	ours := must(net.Dial("tcp4", l.Addr().String())).(*net.TCPConn)
	defer ours.Close()
	file, peer := must(ours.File()), must(l.Accept()).(*net.TCPConn)
	t.Cleanup(func() { _ = errors.Join(file.Close(), peer.Close()) })
	return int(file.Fd()), holder(t, file), peer
}

func await(fd int, event int16) {
	for events := []unix.PollFd{{Fd: int32(fd), Events: event}}; events[0].Revents == 0; {
		_, _ = unix.Poll(events, -1)
	}
}

func refuses(t *testing.T, pid int, input, why string) {
	t.Helper()
	if _, err := inspect(t.Context(), Tree{Root: pid}, input); err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("want a refusal for %q: %v", why, err)
	}
}

func TestAResetThatIsUnreadIsRefusedAndKept(t *testing.T) {
	fd, pid, peer := connection(t)
	must(0, errors.Join(peer.SetLinger(0), peer.Close()))
	await(fd, 0)
	refuses(t, pid, "", "failure")
	if _, err := unix.Read(fd, []byte{0}); !errors.Is(err, unix.ECONNRESET) {
		t.Errorf("a read then gave %v", err)
	}
	must(inspect(t.Context(), Tree{Root: pid}, ""))
}

func TestAnUrgentMarkIsRefusedUntilItIsPassed(t *testing.T) {
	fd, pid, peer := connection(t)
	theirs := must(peer.File())
	defer theirs.Close()
	must(0, errors.Join(unix.Send(int(theirs.Fd()), []byte("a!"), unix.MSG_OOB), unix.Send(int(theirs.Fd()), []byte("b"), 0), peer.CloseWrite()))
	await(fd, unix.POLLRDHUP)
	refuses(t, pid, "", "urgent")
	_, _, err := unix.Recvfrom(fd, []byte{0}, unix.MSG_OOB)
	must(0, err)
	refuses(t, pid, "", "urgent")
	for _, want := range "ab" {
		if got := []byte{0}; must(unix.Read(fd, got)) != 1 || rune(got[0]) != want {
			t.Errorf("read %q, want %q", got, want)
		}
	}
	must(inspect(t.Context(), Tree{Root: pid}, ""))
}

func TestOmittedOptionsAreCarried(t *testing.T) {
	fd, pid, _ := connection(t)
	must(0, unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_USER_TIMEOUT, 1234))
	images := newImages(t)
	must(0, images.writeJSON(omittedName, must(inspect(t.Context(), Tree{Root: pid}, ""))))
	must(0, unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_USER_TIMEOUT, 0))
	var found descriptors
	must(0, images.readJSON(omittedName, &found))
	must(0, found.completeSockets(must(Tree{Root: pid}.ids(false))))
	if got := must(unix.GetsockoptInt(fd, unix.SOL_TCP, unix.TCP_USER_TIMEOUT)); got != 1234 || len(found.Loopback) != 2 {
		t.Errorf("the timeout is %d, from %+v", got, found)
	}
}

func TestUnreadInputIsRefused(t *testing.T) {
	from, to, err := os.Pipe()
	must(0, err)
	defer from.Close()
	defer to.Close()
	pid := holder(t, from)
	name := must(os.Readlink(fmt.Sprintf("/proc/%d/fd/3", pid)))
	refuses(t, pid, name, "unread input") // which has yet to be written
	must(to.WriteString("more"))
	must(0, to.Close())
	refuses(t, pid, name, "unread input")
	must(io.ReadAll(from))
	must(inspect(t.Context(), Tree{Root: pid}, name))
}

func TestARestoreThatWouldWaitForEverIsEnded(t *testing.T) {
	needRoot(t)
	if _, err := exec.LookPath("flock"); err != nil {
		t.Skip(err)
	}
	lock := must(os.Create(filepath.Join(t.TempDir(), "lock")))
	defer lock.Close()
	must(0, unix.Flock(int(lock.Fd()), unix.LOCK_EX))
	restore := func(ctx context.Context, args ...string) error {
		return watchRestore(ctx, os.Getpid(), func() int { return 0 }, exec.Command(args[0], args[1:]...).Run)
	}
	if err := restore(t.Context(), "flock", lock.Name(), "true"); err == nil || !strings.Contains(err.Error(), "lock on "+lock.Name()) {
		t.Errorf("waiting for a lock gave %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := restore(ctx, "sleep", "600"); !errors.Is(err, context.Canceled) {
		t.Errorf("a cancelled restore gave %v", err)
	}
}

func TestEveryOmittedOptionIsCarriedAndOnlyIfSet(t *testing.T) {
	needRoot(t)
	runtime.LockOSThread() // for good, since the thread gets a namespace with the kernel's own defaults
	must(0, unix.Unshare(unix.CLONE_NEWNET))
	carried := map[[2]int]bool{}
	for _, domain := range []int{unix.AF_INET, unix.AF_INET6, unix.AF_UNIX} {
		for _, kind := range []int{unix.SOCK_STREAM, unix.SOCK_DGRAM} {
			fd := must(unix.Socket(domain, kind|unix.SOCK_CLOEXEC, 0))
			var found descriptors
			if must(0, found.addOptions(fd, 0, 0)); len(found.Options) > 0 {
				t.Errorf("a new socket of domain %d and type %d has %+v", domain, kind, found.Options)
			}
			must(0, unix.Close(fd))
			for _, o := range omittedOptions {
				level, name := o.Level, o.Name
				if o.Size == 0 {
					o.Value ^= 1
				} else {
					o.Wide[0] ^= 1
				}
				fd := must(unix.Socket(domain, kind|unix.SOCK_CLOEXEC, 0))
				if o.set(fd) == nil {
					var found descriptors
					must(0, found.addOptions(fd, 0, 0))
					carried[[2]int{level, name}] = carried[[2]int{level, name}] || slices.Contains(found.Options, o)
				}
				must(0, unix.Close(fd))
			}
		}
	}
	for o, ok := range carried {
		if !ok {
			t.Errorf("option %v was set, and is not carried", o)
		}
	}
	if !carried[[2]int{unix.IPPROTO_UDP, unix.UDP_SEGMENT}] {
		t.Error("UDP_SEGMENT is not carried")
	}
}

func TestAListenersOptionsAreCarriedAndNotSetOnAConnection(t *testing.T) {
	want := map[int]int{unix.TCP_FASTOPEN: 5, unix.TCP_MAXSEG: 1000, unix.TCP_WINDOW_CLAMP: 20000}
	open := func(options map[int]int) int {
		fd := must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
		t.Cleanup(func() { _ = unix.Close(fd) })
		for name, value := range options {
			must(0, unix.SetsockoptInt(fd, unix.IPPROTO_TCP, name, value))
		}
		must(0, unix.Bind(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
		return fd
	}
	old, restored, connected := open(want), open(nil), open(want)
	must(0, errors.Join(unix.SetsockoptString(old, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"), unix.Listen(old, 1), unix.Listen(restored, 1)))
	must(0, unix.Connect(connected, must(unix.Getsockname(old))))
	for from, to := range map[int]int{old: restored, connected: connected} {
		var found descriptors
		must(0, found.addOptions(from, 0, 0))
		for _, o := range found.Options {
			must(0, o.set(to))
		}
	}
	for name, value := range want {
		if got := must(unix.GetsockoptInt(restored, unix.IPPROTO_TCP, name)); got != value {
			t.Errorf("option %d is %d, want %d", name, got, value)
		}
	}
	if got := must(unix.GetsockoptString(restored, unix.IPPROTO_TCP, unix.TCP_CONGESTION)); got != "reno" {
		t.Errorf("the congestion control is %s", got)
	}
}

func TestAPOSIXQueueIsRefused(t *testing.T) {
	needRoot(t)
	runtime.LockOSThread() // for good, since the thread gets a namespace of its own
	must(0, unix.Unshare(unix.CLONE_NEWIPC))
	must(0, checkNoQueue())
	queues := must(openQueues())
	defer queues.Close()
	must(0, unix.Close(must(unix.Openat(int(queues.Fd()), "jobs", unix.O_CREAT|unix.O_CLOEXEC, 0o600))))
	if err := checkNoQueue(); err == nil || !strings.Contains(err.Error(), "jobs") {
		t.Errorf("got %v", err)
	}
	container := holder(t, queues)
	must(0, unix.Unshare(unix.CLONE_NEWIPC))
	if err := checkNoQueueOf(container); err == nil || !strings.Contains(err.Error(), "jobs") {
		t.Errorf("from outside, got %v", err)
	}
}

func TestZeroCopyIsRefused(t *testing.T) {
	fd, pid, _ := connection(t)
	must(0, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ZEROCOPY, 1))
	refuses(t, pid, "", "SO_ZEROCOPY")
}
