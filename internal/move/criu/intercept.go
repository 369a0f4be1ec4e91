package criu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"github.com/checkpoint-restore/go-criu/v8/rpc"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/runtime/runc"
)

// runc takes 25 ms to make its request to CRIU, and 10 more to end. So it starts before the freeze, and its criu is a
// shim. The mover takes runc's socket from that, and has it start the real CRIU on a line of the mover's own.
// The shim is a shell, since runc puts it under the container's limits. SIGUSR1 ends it while CRIU runs on.
// It waits in a subshell, because runc meanwhile notes the shim's input and output as the container's.
const shim = `#!/bin/sh
trap 'exit 0' USR1
(echo $$ $2 >&%[1]d; read _ <&%[1]d) || exit
exec 8<&0
` + limitStack + `
%[2]s %[3]s swrk %[1]d <&8 8<&- &
echo $! >&%[1]d
wait $!
`

// writeShim does so under the name that runc looks for.
func writeShim(dir string) error {
	criu, err := exec.LookPath("criu")
	if err != nil {
		return err
	}
	quoted := "'" + strings.ReplaceAll(criu, "'", `'\''`) + "'"
	// A fork that had the file open for writing would keep it from running.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	return os.WriteFile(dir+"/criu", fmt.Appendf(nil, shim, runc.LineFD, quoted, noSettings), 0o700)
}

// withShim returns the environment in which runc finds the shim in dir.
func withShim(dir string) []string {
	return append(environment(), "PATH="+dir+":"+os.Getenv("PATH"))
}

// An interception is a run of runc that waits for CRIU's answer.
type interception struct {
	request *rpc.CriuReq
	line    *os.File // to the shim, and then to CRIU
	socket  *os.File // to runc
	shim    pidfd
	runc    pidfd
	ended   chan struct{}
	passed  chan *os.File // by CRIU, with a notice
	result  error         // runc's, once it has ended
}

// intercept has run start runc with a line, and waits for its request to dump or restore.
func intercept(ctx context.Context, run func(line *os.File) error) (*interception, error) {
	line, theirs, err := socketPair()
	if err != nil {
		return nil, err
	}
	i := &interception{line: line, ended: make(chan struct{}), passed: make(chan *os.File, 1)}
	go func() {
		defer close(i.ended)
		i.result = errors.Join(run(theirs), theirs.Close())
	}()
	defer context.AfterFunc(ctx, func() { shutDown(line, unix.SHUT_RDWR) })()
	for err = i.listen(); err == nil && i.request.GetType() == rpc.CriuReqType_VERSION; {
		if err = i.passOn(); err == nil {
			err = i.listen()
		}
	}
	if err != nil {
		complaint := i.end() // of runc, which says why it has made no request
		return nil, cmp.Or(complaint, err)
	}
	return i, nil
}

func shutDown(socket *os.File, how int) {
	if raw, err := socket.SyscallConn(); err == nil { // or it has been closed
		_ = raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), how) })
	}
}

// hear reads a line of the shim's.
func (i *interception) hear(numbers ...any) error {
	text := make([]byte, 64)
	n, err := i.line.Read(text)
	if err == nil {
		_, err = fmt.Sscan(string(text[:n]), numbers...)
	}
	return err
}

// listen takes runc's next request.
func (i *interception) listen() (err error) {
	var pid, theirs int
	if err := i.hear(&pid, &theirs); err != nil {
		return fmt.Errorf("runc has not called CRIU: %w", err)
	}
	if i.shim, err = openPidfd(pid); err != nil {
		return err
	}
	fd, err := i.shim.take(theirs)
	if err != nil {
		return err
	}
	i.socket, i.request = os.NewFile(uintptr(fd), "runc"), new(rpc.CriuReq)
	s, err := readStatus(pid)
	if err != nil {
		return err
	}
	i.runc.close()
	if i.runc, err = openPidfd(s.parent); err != nil {
		return err
	}
	return receive(i.socket, i.request)
}

// startCRIU has the shim start it, with all that runc has given the shim.
func (i *interception) startCRIU() (*worker, error) {
	var pid int
	if _, err := i.line.WriteString("\n"); err != nil {
		return nil, err
	} else if err := i.shim.awaitEndOr(i.line); err != nil {
		return nil, err
	} else if err := i.hear(&pid); err != nil {
		return nil, err
	}
	process, err := openPidfd(pid)
	if err != nil {
		return nil, fmt.Errorf("start CRIU: %w", err)
	}
	return &worker{pid: pid, socket: lineTo{i.line, process, i.passed}, wait: func() {
		_ = process.awaitEndOr(nil)
		process.close()
	}}, nil
}

// A lineTo ends with its process, though others have that end open too.
type lineTo struct {
	*os.File
	process pidfd
	// passed gets a descriptor that comes with a message, unless it is nil or full.
	passed chan *os.File
}

func (l lineTo) Read(b []byte) (int, error) {
	if err := l.process.awaitEndOr(l.File); err != nil {
		return 0, err
	}
	if l.passed == nil {
		return l.File.Read(b)
	}
	control := make([]byte, unix.CmsgSpace(4))
	n, controlSize, _, _, err := unix.Recvmsg(int(l.Fd()), b, control, unix.MSG_CMSG_CLOEXEC)
	if errors.Is(err, unix.EINTR) {
		return l.Read(b)
	}
	if err != nil || n == 0 {
		return 0, cmp.Or(os.NewSyscallError("recvmsg", err), io.EOF)
	}
	messages, err := unix.ParseSocketControlMessage(control[:controlSize])
	for i := range messages {
		fds, _ := unix.ParseUnixRights(&messages[i]) // It has none if it is of another kind.
		for _, fd := range fds {
			select {
			case l.passed <- os.NewFile(uintptr(fd), "from CRIU"):
			default: // The file's finalizer closes it.
			}
		}
	}
	return n, err
}

// passOn has CRIU answer a request that needs no notices.
func (i *interception) passOn() error {
	criu, err := i.startCRIU()
	if err != nil {
		return err
	}
	var answer rpc.CriuResp
	if err = send(criu.socket, i.request); err == nil {
		err = receive(criu.socket, &answer)
	}
	if err != nil {
		criu.end()
		return err
	}
	defer i.shim.close()
	criu.wait()
	return errors.Join(send(i.socket, &answer), i.socket.Close())
}

func notice(name string, root int32) *rpc.CriuResp {
	return &rpc.CriuResp{Type: new(rpc.CriuReqType_NOTIFY), Success: new(true), Notify: &rpc.CriuNotify{Script: &name, Pid: &root}}
}

// notify gives runc one of CRIU's notices, and waits until it has acted on it.
func (i *interception) notify(name string, root int32) error {
	if err := send(i.socket, notice(name, root)); err != nil {
		return err
	}
	return receive(i.socket, new(rpc.CriuReq))
}

// succeed tells runc that CRIU has done as it asked. root is the first process of a restore.
func (i *interception) succeed(root int32) error {
	if root != 0 {
		if err := send(i.socket, notice("post-restore", root)); err != nil {
			return err
		}
	}
	if err := send(i.socket, &rpc.CriuResp{Type: i.request.Type, Success: new(true)}); err != nil {
		return err
	}
	return i.shim.signal(unix.SIGUSR1)
}

// silence kills a runc that would otherwise complain in its container's output. It leaves the cgroups empty.
func (i *interception) silence() {
	for _, p := range []pidfd{i.runc, i.shim} {
		if p.signal(unix.SIGKILL) == nil {
			_ = p.awaitEndOr(nil)
		}
	}
}

// end waits for runc, which fails and clears up unless it has been told of success. It may be repeated.
func (i *interception) end() error {
	_ = i.line.Close()
	shutDown(i.socket, unix.SHUT_WR) // it may have yet to reply to a notice
	<-i.ended
	_ = i.socket.Close()
	i.shim.close()
	i.runc.close()
	return i.result
}

// A pidfd names a process that need not be a child.
type pidfd struct {
	pid  int
	file *os.File
}

func openPidfd(pid int) (pidfd, error) {
	fd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return pidfd{}, os.NewSyscallError("pidfd_open", err)
	}
	return pidfd{pid, os.NewFile(uintptr(fd), "process")}, nil
}

func (p pidfd) close() { _ = p.file.Close() }

// take returns a copy of one of its descriptors.
func (p pidfd) take(theirs int) (int, error) {
	fd, err := unix.PidfdGetfd(int(p.file.Fd()), theirs, 0)
	return fd, os.NewSyscallError("pidfd_getfd", err)
}

func (p pidfd) signal(sig unix.Signal) error {
	return os.NewSyscallError("pidfd_send_signal", unix.PidfdSendSignal(int(p.file.Fd()), sig, nil, 0))
}

// awaitEndOr returns nil once a socket, if there is one, can be read, or else io.EOF once the process has ended.
func (p pidfd) awaitEndOr(socket *os.File) (err error) {
	events := []unix.PollFd{{Fd: int32(p.file.Fd()), Events: unix.POLLIN}, {Fd: int32(socket.Fd()), Events: unix.POLLIN}}
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		_, err = unix.Poll(events, -1)
	}
	if err == nil && events[1].Revents == 0 {
		return io.EOF
	}
	return os.NewSyscallError("poll", err)
}
