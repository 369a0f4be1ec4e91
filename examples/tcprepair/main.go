// Tcprepair is an echo server that takes its established TCP connections to another machine, and the move
// program that carries it. It shows the least that a runtime must do. On each machine:
//
//	perch host --namespaces --move-program tcprepair ...
//
// and on one of them:
//
//	perch run -- tcprepair serve
//
// To restore a server it calls `perch run`, so the agents need perch on their PATH and PERCH_CLUSTER set.
package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// control is an abstract socket, which belongs to the server's namespace and so to one copy of it.
const control = "@tcprepair"

const done = "ok\n"

func main() {
	err := errors.New("usage: tcprepair serve|checkpoint|restore|resume|discard")
	if len(os.Args) == 2 {
		switch verb := os.Args[1]; verb {
		case "serve":
			err = serve(nil)
		case "serve-restored":
			err = serve(os.Stdin)
		case "checkpoint", "resume":
			err = tell(verb)
		case "restore":
			err = restore()
		case "discard":
			err = nil // `perch run` stops a program whose device has been removed
		}
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "tcprepair:", err)
		os.Exit(1)
	}
}

// tell passes a verb to the server, and prints what follows its "ok".
func tell(verb string) error {
	namespace, err := os.Open(os.Getenv("PERCH_NETNS"))
	if err != nil {
		return err
	}
	runtime.LockOSThread()
	if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err != nil {
		return err
	}
	conn, err := net.Dial("unix", control)
	if err != nil {
		return err
	}
	if _, err := fmt.Fprintln(conn, verb); err != nil {
		return err
	}
	reply := bufio.NewReader(conn)
	if err := expectDone(reply); err != nil {
		return err
	}
	_, err = io.Copy(os.Stdout, reply)
	return err
}

func expectDone(r *bufio.Reader) error {
	if line, _ := r.ReadString('\n'); line != done {
		return fmt.Errorf("the server said %q", line)
	}
	return nil
}

// restore starts a server from the checkpoint on standard input, and leaves it running.
func restore() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	// The agent waits for this program's own input and output to close, so the server gets others.
	server := exec.Command("perch", "run", "--address", os.Getenv("PERCH_ADDRESS"), "--", self, "serve-restored")
	server.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	input, err := server.StdinPipe()
	if err != nil {
		return err
	}
	output, err := server.StdoutPipe()
	if err != nil {
		return err
	}
	server.Stderr = server.Stdout
	if err := server.Start(); err != nil {
		return err
	}
	_, err = io.Copy(input, os.Stdin)
	return errors.Join(err, input.Close(), expectDone(bufio.NewReader(output)))
}
