package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"perch.example/perch/mover"
)

// control is an abstract socket, which belongs to the server's namespace and so to one copy of it.
const control = "@tcprepair"

const done = "ok"

// carrier is the mover. It passes each step to the task's server, and so has no state to lose in a restart.
type carrier struct{}

func (carrier) PrepareCheckpoint(context.Context, mover.Task, io.Writer) error { return nil }

func (carrier) Checkpoint(_ context.Context, t mover.Task, state io.Writer) error {
	return tell(t, "checkpoint", nil, state)
}

func (carrier) PrepareRestore(_ context.Context, t mover.Task, _ io.Reader) error {
	_, err := standBy(t)
	return err
}

func (carrier) Restore(_ context.Context, t mover.Task, state io.Reader) error {
	return tell(t, "restore", state, io.Discard)
}

func (carrier) Resume(_ context.Context, t mover.Task) error {
	return tell(t, "resume", nil, io.Discard)
}

// Discard ends a server that was never used. `perch run` stops any other, since its device has been removed.
func (carrier) Discard(_ context.Context, t mover.Task) error {
	if t.Untouched && t.Namespace != "" {
		return tell(t, "exit", nil, io.Discard)
	}
	return nil
}

// tell gives the server a verb and its input, and copies what follows its "ok".
func tell(t mover.Task, verb string, in io.Reader, out io.Writer) error {
	var conn *net.UnixConn
	if err := mover.Enter(t.Namespace, func() (err error) {
		conn, err = net.DialUnix("unix", nil, &net.UnixAddr{Name: control})
		return err
	}); err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	_, err := fmt.Fprintln(conn, verb)
	if err == nil && in != nil {
		_, err = io.Copy(conn, in)
	}
	if err := errors.Join(err, conn.CloseWrite()); err != nil {
		return err
	}
	reply := bufio.NewReader(conn)
	if _, err := expectDone(reply); err != nil {
		return err
	}
	_, err = io.Copy(out, reply)
	return err
}

// expectDone returns the rest of the line.
func expectDone(r *bufio.Reader) (string, error) {
	line, _ := r.ReadString('\n')
	rest, ok := strings.CutPrefix(line, done)
	if !ok {
		return "", fmt.Errorf("the server said %q", line)
	}
	return strings.TrimSpace(rest), nil
}

// standBy starts a server that waits for its state, unless there is one, and returns its namespace.
func standBy(t mover.Task) (namespace string, err error) {
	self, err := os.Executable()
	if err != nil || t.Namespace != "" {
		return t.Namespace, err
	}
	// It outlives the step, so it gets a session, an input and an output of its own.
	server := exec.Command("perch", "run", "--user", "root", "--namespace-dir", t.Dir, "--address", t.ID.String(), "--", self, "standby")
	server.Env = append(os.Environ(), "PERCH_TOKEN="+t.Token) // so that it ends with the move, however late it attaches
	server.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	output, err := server.StdoutPipe()
	if err != nil {
		return "", err
	}
	server.Stderr = server.Stdout
	if err := server.Start(); err != nil {
		return "", err
	}
	defer func() { go func() { _ = server.Wait() }() }()
	return expectDone(bufio.NewReader(output))
}
