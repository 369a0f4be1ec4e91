package wrapper

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/cgroup"
	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/transit"
)

const (
	standInVerb = "stand-in"
	// A stand-in writes ready, or why it is not, to readyFD.
	readyFD, ready = 3, "ready"
)

// Others see a process's namespaces by its first thread, which only an init function can keep for Main.
func init() {
	if Called() {
		runtime.LockOSThread()
	}
}

// An Order has a stand-in call runc, to bring its container to life. It takes only one.
type Order struct {
	// Args are a verb and its flags. The stand-in adds those that detach the container, and name it and its bundle.
	Args []string `json:"args"`
	Env  []string `json:"env"`
	// Network is the path of the network namespace that a restore runs in.
	Network string `json:"network,omitempty"`
	// Clocks is set for a container that is created as a standby. It has the offsets of its time namespace, as the file
	// timens_offsets takes them.
	Clocks string `json:"clocks,omitempty"`
	// Line is a restore's way from CRIU to the caller, which runc must not outlive. The stand-in takes it by LineFD.
	Line   *os.File `json:"-"`
	Caller int      `json:"caller,omitempty"`
	LineFD int      `json:"line,omitempty"`
	// Restored is closed once such a container has its own namespaces, which may be after runc has ended.
	Restored <-chan struct{} `json:"-"`
	// Finish has the stand-in exit 0 instead, as its container once did.
	Finish bool `json:"finish,omitempty"`
}

// Tell gives the container's stand-in its order, and returns the container's first process.
func (r *Record) Tell(o Order) (root int, err error) {
	conn, err := net.Dial("unix", r.path(ordersName))
	var failure string
	if err == nil {
		defer func() { _ = conn.Close() }()
		if o.Line != nil {
			o.Caller, o.LineFD = os.Getpid(), int(o.Line.Fd())
		}
		err = errors.Join(json.NewEncoder(conn).Encode(o), json.NewDecoder(conn).Decode(&failure))
	}
	if err != nil {
		return 0, fmt.Errorf("the stand-in of container %s has gone: %w", r.ID, err)
	} else if failure != "" {
		return 0, errors.New(failure)
	} else if o.Restored != nil {
		<-o.Restored
	}
	return r.Root(), nil
}

// startStandIn gives it this process's input and output, or a terminal if the runtime has a socket for one. It becomes
// the runtime's child when this process ends.
func (r *Record) startStandIn(config *specs.Spec, consoleSocket string) error {
	answer, theirs, err := os.Pipe()
	if err != nil {
		return err
	}
	cmd := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{Name, standInVerb, r.Dir()}, Dir: "/", Env: []string{"GOMAXPROCS=1"},
		Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr, ExtraFiles: []*os.File{theirs}, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	if consoleSocket != "" {
		terminal, err := offerTerminal(consoleSocket)
		if err != nil {
			return fmt.Errorf("give the runtime a terminal: %w", err)
		}
		defer func() { _ = terminal.Close() }()
		cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr.Setctty = terminal, terminal, terminal, true
	}
	if err := errors.Join(cmd.Start(), theirs.Close()); err != nil {
		return err
	}
	if said, _ := io.ReadAll(answer); string(said) != ready {
		return fmt.Errorf("the container's stand-in did not start: %s", said)
	}
	if r.Engine == transit.Containerd {
		err = r.showCgroups(config, cmd.Process.Pid)
	}
	if err = errors.Join(err, os.WriteFile(r.PidFile, []byte(strconv.Itoa(cmd.Process.Pid)), 0o600)); err != nil {
		r.killStandIn()
	}
	return err
}

// showCgroups puts a stand-in in its container's cgroups until the runtime starts it. Those that containerd finds it
// in meanwhile are the ones that it reads usage from, and watches for the OOM killer.
func (r *Record) showCgroups(config *specs.Spec, pid int) error {
	path := r.Runtime.CgroupPath(config)
	own, err := cgroup.Of(pid)
	if err != nil || path == "" {
		return err
	}
	// A new cpuset of version 1 takes no process.
	groups := own.At(path).Mounted().Without("cpuset")
	for _, c := range groups {
		if err := os.MkdirAll(c.Dir(), 0o755); err != nil {
			return err
		}
	}
	return groups.Join(pid)
}

func parentOf(pid int) (int, error) {
	stat, err := statOf(pid)
	return stat.PPID, err
}

// follow moves a process to another's cgroups, but for those of some controllers of version 1.
func follow(pid, leader int, except ...string) error {
	from, err := cgroup.Of(pid)
	if err != nil {
		return err
	}
	to, err := cgroup.Of(leader)
	if err != nil || slices.EqualFunc(from, to, func(a, b cgroup.Cgroup) bool { return a.Path == b.Path }) {
		return err
	}
	return to.Without(except...).Join(pid)
}

// standIn is the whole life of one, on its first thread. It returns only if it gets no container.
func standIn(dir string) error {
	debug.SetGCPercent(-1) // it makes little garbage, and a container's limit on processes might deny the collector a thread
	signals := make(chan os.Signal, 16)
	signal.Notify(signals, unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGTERM, unix.SIGUSR1, unix.SIGUSR2, unix.SIGWINCH)
	answer := os.NewFile(readyFD, "ready")
	r, orders, err := takePlace(dir)
	if err != nil {
		fmt.Fprint(answer, err)
		return err
	}
	if _, err := answer.WriteString(ready); errors.Join(err, answer.Close()) != nil { // so no runtime will hear of it
		return err
	}
	go func() {
		for sig := range signals {
			if root := r.Root(); root != 0 {
				_ = unix.Kill(root, sig.(syscall.Signal)) // fails if it has just ended
			} else if sig != unix.SIGWINCH {
				os.Exit(128 + int(sig.(syscall.Signal)))
			}
		}
	}()
	conn, err := orders.Accept()
	if err := errors.Join(err, orders.Close()); err != nil {
		return err
	}
	var failure string
	root, terminal, err := r.obey(conn)
	if err != nil {
		failure = err.Error()
	}
	_ = json.NewEncoder(conn).Encode(failure) // the mover's next process goes by the record
	_, _ = io.Copy(io.Discard, conn)          // which ends with Tell
	if _ = conn.Close(); err != nil || root == 0 {
		return err
	}
	go r.killAtDeadline(root)
	blendIn(root)
	code, err := awaitExit(root)
	if err == nil {
		terminal.drain()
		os.Exit(code)
	}
	return err
}

// takePlace makes this process pass for the container. Runtimes enter a container by its process id, so this thread joins
// the container's network, and takes an empty root lest they write to the machine's.
func takePlace(dir string) (*Record, net.Listener, error) {
	r, err := load(dir)
	if err != nil {
		return nil, nil, err
	}
	config, err := r.Config()
	if err != nil {
		return nil, nil, err
	}
	lock, err := unix.Open(r.path(standInName), unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o600) // open for good
	if err == nil {
		err = unix.FcntlFlock(uintptr(lock), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	}
	if err := errors.Join(err, unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)); err != nil {
		return nil, nil, err
	}
	orders, err := net.ListenUnix("unix", &net.UnixAddr{Name: r.path(ordersName)})
	if err != nil {
		return nil, nil, err
	}
	orders.SetUnlinkOnClose(false)
	if n := runc.Namespace(config, specs.NetworkNamespace); n != nil && n.Path != "" {
		network, err := os.Open(n.Path)
		if err == nil {
			err = errors.Join(unix.Setns(int(network.Fd()), unix.CLONE_NEWNET), network.Close())
		}
		if err != nil {
			return nil, nil, fmt.Errorf("join the container's network: %w", err)
		}
	}
	return r, orders, takeEmptyRoot(dir)
}

// takeEmptyRoot changes only the calling thread. It needs a directory to mount on.
func takeEmptyRoot(dir string) error {
	for _, step := range []func() error{
		func() error { return unix.Unshare(unix.CLONE_FS | unix.CLONE_NEWNS) },
		func() error { return unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "") },
		func() error { return unix.Mount(Name, dir, "tmpfs", unix.MS_RDONLY, "") },
		func() error { return unix.Chdir(dir) },
		func() error { return unix.PivotRoot(".", ".") },
		func() error { return unix.Unmount(".", unix.MNT_DETACH) },
	} {
		if err := step(); err != nil {
			return fmt.Errorf("take an empty root: %w", err)
		}
	}
	return nil
}

// obey carries out the order, and returns the container's first process.
func (r *Record) obey(from io.Reader) (root int, terminal relay, err error) {
	var o Order
	if err := json.NewDecoder(from).Decode(&o); err != nil || o.Finish {
		return 0, nil, err
	}
	var done atomic.Bool
	defer done.Store(true)
	go func() {
		if _, _ = io.Copy(io.Discard, from); o.Caller != 0 && !done.Load() {
			_ = unix.Kill(0, unix.SIGKILL) // with runc and CRIU
		}
	}()
	var other sync.WaitGroup // thread, which has the machine's files
	other.Go(func() {
		var config *specs.Spec
		if config, err = r.Config(); err == nil && config.Process.Terminal {
			terminal, err = r.callRuncWithTerminal(o)
		} else if err == nil {
			err = r.callRunc(o)
		}
		root = r.Root()
	})
	other.Wait()
	return root, terminal, err
}

func (r *Record) callRunc(o Order) error {
	if o.Clocks != "" {
		if err := os.WriteFile(r.path(standbyName), nil, 0o600); err != nil {
			return err
		}
	}
	log := r.path("runc.log")
	cmd := r.Runtime.Detached(log, r.ID, r.Dir(), r.path(rootName), o.Args)
	cmd.Env, cmd.Stdin, cmd.Stdout, cmd.Stderr = o.Env, os.Stdin, os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} // or it could finish after the container was removed
	if o.Network == "" {
		return runc.Explain(r.Runtime.WithClocks(r.ID, o.Clocks, cmd.Run), log) // on one thread, whose end would be that signal
	}
	caller, err := unix.PidfdOpen(o.Caller, 0)
	if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	fd, err := unix.PidfdGetfd(caller, o.LineFD, 0)
	if _ = unix.Close(caller); err != nil {
		return os.NewSyscallError("pidfd_getfd", err)
	}
	line := os.NewFile(uintptr(fd), "line")
	defer func() { _ = line.Close() }()
	cmd.ExtraFiles = runc.WithLine(line)
	return runc.Explain(runc.Restoring(o.Network, cmd.Run), log)
}

// blendIn joins all the namespaces of the container that a thread can, and leaves the runtime's pipes to the container.
// A failure is no reason to end it, and leaves the empty root.
func blendIn(root int) {
	if process, err := unix.PidfdOpen(root, 0); err == nil {
		_ = unix.Setns(process, unix.CLONE_NEWNS|unix.CLONE_NEWNET|unix.CLONE_NEWIPC|unix.CLONE_NEWUTS|unix.CLONE_NEWCGROUP)
		_ = unix.Close(process)
	}
	_, _, _ = os.Stdin.Close(), os.Stdout.Close(), os.Stderr.Close()
}

// awaitExit collects children until the container's first process ends, and returns its exit code.
func awaitExit(root int) (int, error) {
	for {
		var status unix.WaitStatus
		switch pid, err := unix.Wait4(-1, &status, 0, nil); {
		case err != nil && !errors.Is(err, unix.EINTR):
			return 0, os.NewSyscallError("wait4", err)
		case pid == root && status.Signaled():
			return 128 + int(status.Signal()), nil
		case pid == root:
			return status.ExitStatus(), nil
		}
	}
}
