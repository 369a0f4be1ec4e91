package criu

import (
	"errors"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A gate stops CRIU where it reads some file. It is a named pipe that stands for that.
type gate struct {
	path      string
	content   []byte
	abandoned atomic.Bool
}

func newGate(path string, content []byte) (*gate, error) {
	return &gate{path: path, content: content}, os.NewSyscallError("mkfifo", unix.Mkfifo(path, 0o600))
}

// await calls f when CRIU is at the gate.
func (g *gate) await(f func(open func() error) error) error {
	pipe, err := os.OpenFile(g.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer func() { _ = pipe.Close() }()
	if g.abandoned.Load() {
		return errUnknownOrder
	}
	return f(func() error {
		_, err := pipe.Write(g.content)
		return errors.Join(err, pipe.Close())
	})
}

var errUnknownOrder = errors.New("this version of CRIU works in an unknown order")

// abandon ends the awaits that CRIU has not, and then calls wait.
func abandon(gates []*gate, wait func() error) error {
	for _, g := range gates {
		g.abandoned.Store(true)
		reader, _ := os.OpenFile(g.path, os.O_RDONLY|unix.O_NONBLOCK, 0) // or the await has failed too
		defer func() { _ = reader.Close() }()
	}
	return wait()
}
