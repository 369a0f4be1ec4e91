//go:build amd64

package standby

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"syscall"

	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

// This file has movers that are processes of their own, and so can be killed. They hold a copy that must not run by its
// cgroup's freezer, as package criu does.

// moverVariable gives the test's program the part of a mover.
const moverVariable = "STANDBY_TEST_MOVER"

// An order starts a mover's part in a move, and comes with its end of the link. Each later step has an empty one.
type order struct {
	PID               int
	Cgroup, Namespace string
	// Ends says that the move is over, and that no step follows.
	Ends bool
}

// A report answers each order. A mover that has failed takes no further step.
type report struct {
	PID       int
	Failure   string
	IsRefusal bool
}

// A line passes messages, each of which may have a descriptor.
type line struct{ *net.UnixConn }

func (l line) put(message any, files ...*os.File) error {
	var rights []byte
	for _, file := range files {
		rights = unix.UnixRights(descriptorOf(file))
	}
	_, _, err := l.WriteMsgUnix(must(json.Marshal(message)), rights, nil)
	return err
}

func (l line) get(message any) (*os.File, error) {
	text, rights := make([]byte, 64<<10), make([]byte, unix.CmsgSpace(4))
	size, rightsSize, _, _, err := l.ReadMsgUnix(text, rights)
	if err != nil {
		return nil, err
	}
	var file *os.File
	for _, m := range must(unix.ParseSocketControlMessage(rights[:rightsSize])) {
		file = os.NewFile(uintptr(must(unix.ParseUnixRights(&m))[0]), "link")
	}
	return file, json.Unmarshal(text[:size], message)
}

func lineOf(file *os.File) line {
	defer file.Close()
	return line{must(net.FileConn(file)).(*net.UnixConn)}
}

func filePair(kind int) (a, b *os.File) {
	ends := must(unix.Socketpair(unix.AF_UNIX, kind|unix.SOCK_CLOEXEC, 0))
	return os.NewFile(uintptr(ends[0]), "pair"), os.NewFile(uintptr(ends[1]), "pair")
}

// A moverProcess is the test's end of one.
type moverProcess struct {
	line
	*exec.Cmd
}

func startMover(part string) *moverProcess {
	ours, theirs := filePair(unix.SOCK_SEQPACKET)
	defer theirs.Close()
	m := &moverProcess{lineOf(ours), exec.Command("/proc/self/exe")}
	m.Env, m.Stderr, m.ExtraFiles = []string{moverVariable + "=" + part}, os.Stderr, []*os.File{theirs}
	check(m.Start())
	return m
}

func (m *moverProcess) end() error {
	m.Close()
	_ = m.Process.Kill() // It may have been killed already.
	return m.Wait()
}

// serveAsMover returns once the test has gone.
func serveAsMover(part string) {
	test, engine := lineOf(os.NewFile(3, "test")), must(Open())
	for test.put(report{}) == nil { // That says that it is ready.
		var o order
		link, err := test.get(&o)
		if err != nil {
			return
		}
		var r report
		if part == "source" {
			err = sendAsMover(engine, test, o, link)
		} else {
			r.PID, err = receiveAsMover(engine, o, link)
		}
		link.Close()
		if err != nil {
			_, r.IsRefusal = errors.AsType[*Refusal](err)
			r.Failure = err.Error()
		}
		_ = test.put(r) // The next put fails too.
	}
}

func setFreezer(cgroup, state string) error {
	return os.WriteFile(cgroup+"/cgroup.freeze", []byte(state), 0)
}

// sendAsMover reports after its rounds, its stop and its freeze.
func sendAsMover(engine *Engine, test line, o order, link io.Writer) error {
	hold := func() error { return setFreezer(o.Cgroup, "1") }
	source, err := engine.NewSource(o.PID, link, SourceOptions{Contained: true, BeforeRepair: hold})
	if err != nil {
		return err
	}
	defer source.Close()
	for _, step := range []func() error{
		func() error { return source.Converge(context.Background()) },
		source.Stop,
		func() error { return errors.Join(source.Freeze(), hold()) },
	} {
		if err := step(); err != nil {
			return err
		}
		check(test.put(report{}))
		var next order
		if _, err := test.get(&next); err != nil || next.Ends {
			return err
		}
	}
	return errors.New("the move has no further step")
}

// receiveAsMover leaves a standby that only its cgroup holds.
func receiveAsMover(engine *Engine, o order, link io.Reader) (int, error) {
	for ended := 1; ended > 0; { // The earlier copies are its children.
		ended, _ = unix.Wait4(-1, nil, unix.WNOHANG, nil)
	}
	cgroup, namespace := must(os.Open(o.Cgroup)), must(netns.GetFromPath(o.Namespace))
	defer cgroup.Close()
	defer namespace.Close()
	launching := task{runtime: inCgroup(cgroup)}
	standby, err := engine.Receive(link, TargetOptions{Launch: launching.launcher(namespace)})
	if err != nil {
		return 0, err
	}
	check(setFreezer(o.Cgroup, "1"))
	return standby.PID(), standby.Release()
}

func inCgroup(cgroup *os.File) func(*syscall.ProcAttr) {
	return func(how *syscall.ProcAttr) { how.Sys.UseCgroupFD, how.Sys.CgroupFD = true, int(cgroup.Fd()) }
}
