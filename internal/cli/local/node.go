package local

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
)

// stopGrace is how long a node has between SIGTERM and SIGKILL.
const stopGrace = 5 * time.Second

// A Node is one process of a local cluster.
type Node struct {
	Name    string
	Role    cluster.Role
	Rack    string // of a host
	Locator addr.Locator
	Command []string // starts it again
	Log     string

	exited func(error) // told of an exit that Stop or Kill did not ask for

	mu  sync.Mutex
	run *run // the latest; nil before Start
}

type run struct {
	process  *os.Process
	done     chan struct{}
	expected bool // guarded by Node.mu
}

// Start starts the node, which must not be running.
func (n *Node) Start() error {
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()
	cmd := exec.Command(n.Command[0], n.Command[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	// Its own group keeps the terminal's Ctrl-C from it, so that nodes stop in order.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	r, started := &run{done: make(chan struct{})}, make(chan error)
	go func() {
		// Pdeathsig comes when the starting thread ends, so no other goroutine may get that thread and end it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := cmd.Start(); err != nil {
			started <- fmt.Errorf("start %s: %w", n.Name, err)
			return
		}
		defer close(r.done)
		n.mu.Lock()
		r.process, n.run = cmd.Process, r
		n.mu.Unlock()
		started <- nil
		_ = cmd.Wait()
		n.mu.Lock()
		expected := r.expected
		n.mu.Unlock()
		if !expected {
			n.exited(fmt.Errorf("%s ended (%v); the last line of %s is: %s", n.Name, cmd.ProcessState, n.Log, lastLine(n.Log)))
		}
	}()
	return <-started
}

// PID returns the id of the node's latest process.
func (n *Node) PID() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.run.process.Pid
}

// Signal sends the node a signal.
func (n *Node) Signal(signal os.Signal) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.run.process.Signal(signal)
}

// Stop ends the node in good order if it can, and waits until it has gone.
func (n *Node) Stop() { n.end(syscall.SIGTERM) }

// Kill ends the node at once, and waits until it has gone.
func (n *Node) Kill() { n.end(syscall.SIGKILL) }

func (n *Node) end(signal os.Signal) {
	n.mu.Lock()
	r := n.run
	if r != nil {
		r.expected = true
	}
	n.mu.Unlock()
	if r == nil {
		return
	}
	// These fail only if the process has gone already.
	_ = r.process.Signal(signal)
	_ = r.process.Signal(syscall.SIGCONT) // a paused process would not see SIGTERM
	defer time.AfterFunc(stopGrace, func() { _ = r.process.Kill() }).Stop()
	<-r.done
}

func lastLine(path string) []byte {
	text, _ := os.ReadFile(path)
	text = bytes.TrimSpace(text)
	return text[bytes.LastIndexByte(text, '\n')+1:]
}
