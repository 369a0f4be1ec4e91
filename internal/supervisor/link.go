package supervisor

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/criu"
	"perch.example/perch/internal/move/part/files"
	"perch.example/perch/mover"
)

// linkTimeout bounds a call that should be quick, so that a supervisor which has been paused aborts its task's move. It is
// less than the agent gives Resume.
const linkTimeout = 20 * time.Second

var errSupervisorSilent = errors.New("the task's supervisor does not answer")

// A link is a connection to a task's supervisor. service.go describes the calls.
type link struct {
	client *rpc.Client
	// process is the supervisor's pidfd, and root is its root directory.
	process, root *os.File
}

// dialLink fails with an error for which absent holds if the task has no such supervisor.
func dialLink(t mover.Task) (*link, error) {
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: linkPath(t)})
	if err != nil {
		return nil, err
	}
	fds, err := awaitGreeting(conn)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%w: %w", errSupervisorSilent, err), conn.Close())
	}
	return &link{client: rpc.NewClient(conn), process: os.NewFile(uintptr(fds[0]), "supervisor"), root: os.NewFile(uintptr(fds[1]), "root")}, nil
}

func awaitGreeting(conn *net.UnixConn) (fds []int, err error) {
	const count = 2
	if err := conn.SetReadDeadline(time.Now().Add(linkTimeout)); err != nil {
		return nil, err
	}
	control := make([]byte, unix.CmsgSpace(4*count))
	_, size, _, _, err := conn.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return nil, err
	}
	if messages, _ := unix.ParseSocketControlMessage(control[:size]); len(messages) > 0 { // the kernel wrote them
		fds, _ = unix.ParseUnixRights(&messages[0])
	}
	if len(fds) != count {
		for _, fd := range fds {
			_ = unix.Close(fd)
		}
		return nil, errors.New("its greeting lacks a descriptor")
	}
	return fds, conn.SetReadDeadline(time.Time{})
}

func (l *link) close() { _, _, _ = l.client.Close(), l.process.Close(), l.root.Close() }

// call gives up when timeout fires, which a nil one never does.
func call[Result any](l *link, name string, argument any, timeout <-chan time.Time) (Result, error) {
	var zero Result
	result := new(Result) // which a call that has been given up may still fill
	select {
	case done := <-l.client.Go(serviceName+"."+name, argument, result, nil).Done:
		if _, said := errors.AsType[rpc.ServerError](done.Error); done.Error != nil && !said {
			return zero, fmt.Errorf("%w: %w", errSupervisorSilent, done.Error)
		}
		return *result, done.Error
	case <-timeout:
		return zero, errSupervisorSilent
	}
}

// ask makes a quick call that has a result.
func ask[Result any](l *link, name string, argument any) (Result, error) {
	return call[Result](l, name, argument, time.After(linkTimeout))
}

// tell makes a quick call that has no result. It does nothing for a task that has no supervisor.
func (l *link) tell(name string, argument any) error {
	if l == nil {
		return nil
	}
	_, err := ask[none](l, name, argument)
	return err
}

// await makes a call that may take any time. It does nothing for a task that has no supervisor.
func (l *link) await(name string) error {
	if l == nil {
		return nil
	}
	_, err := call[none](l, name, none{}, nil)
	return err
}

// enter moves the calling thread into all the namespaces of a program's supervisor, for good. The thread's children begin there.
func (l *link) enter() error {
	const all = unix.CLONE_NEWPID | unix.CLONE_NEWNS | unix.CLONE_NEWNET | unix.CLONE_NEWIPC | unix.CLONE_NEWUTS | unix.CLONE_NEWCGROUP
	if err := unix.Unshare(unix.CLONE_FS); err != nil {
		return os.NewSyscallError("unshare", err)
	}
	if err := unix.Setns(int(l.process.Fd()), all); err != nil {
		return os.NewSyscallError("setns", err)
	}
	if err := unix.Fchdir(int(l.root.Fd())); err != nil {
		return os.NewSyscallError("fchdir", err)
	}
	return os.NewSyscallError("chroot", unix.Chroot("."))
}

// Parentage implements criu.Parent.
func (l *link) Parentage() (criu.Parentage, error) {
	return ask[criu.Parentage](l, "Parentage", none{})
}

// SetRoot implements criu.Parent.
func (l *link) SetRoot(pid int) error { return l.tell("SetRoot", pid) }

// StartRestorer implements criu.Parent.
func (l *link) StartRestorer(cmd *exec.Cmd, inputMode uint32) (pid int, err error) {
	if cmd.Err != nil {
		return 0, cmd.Err
	}
	defer runtime.KeepAlive(cmd)
	r := requestFor(cmd)
	r.InputMode = inputMode
	return ask[int](l, "StartRestorer", r)
}

// RunRuntime implements criu.Parent.
func (l *link) RunRuntime(cmd *exec.Cmd, purpose criu.RuntimeCall) error {
	if cmd.Err != nil {
		return cmd.Err
	}
	defer runtime.KeepAlive(cmd)
	r := requestFor(cmd)
	r.Runtime = purpose
	_, err := call[none](l, "RunRuntime", r, nil)
	return err
}

func requestFor(cmd *exec.Cmd) StartRequest {
	r := StartRequest{Path: cmd.Path, Args: cmd.Args, Env: cmd.Env}
	for _, file := range cmd.ExtraFiles {
		r.Files = append(r.Files, int(file.Fd())) // which is -1 for nil
	}
	return r
}

// Identity implements files.RecorderLink.
func (l *link) Identity() (files.RecorderIdentity, error) {
	return ask[files.RecorderIdentity](l, "RecorderIdentity", none{})
}

// Export implements files.RecorderLink.
func (l *link) Export(to io.Writer) error {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return os.NewSyscallError("pipe", err)
	}
	from := os.NewFile(uintptr(ends[0]), "record")
	defer func() { _ = from.Close() }()
	copied := make(chan error, 1)
	go func() {
		_, err := io.Copy(to, from)
		copied <- err
	}()
	err := l.tell("ExportUses", ends[1])
	_ = unix.Close(ends[1])
	if err != nil { // so the supervisor may never close its end
		_ = from.Close()
	}
	uncopied := <-copied
	return cmp.Or(err, uncopied)
}

// Import implements files.RecorderLink.
func (l *link) Import(record files.UseRecord) error { return l.tell("ImportUses", record) }
