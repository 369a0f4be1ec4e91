package wrapper

import (
	"errors"
	"io"
	"net"
	"os"
	"os/signal"
	"time"

	"github.com/containerd/console"
	gorunc "github.com/containerd/go-runc"
	"golang.org/x/sys/unix"
	"golang.org/x/term"
)

// A runtime wants a container's terminal as it creates it, and runc makes that only with the container. So the runtime
// gets one of the stand-in's, which later relays between the two.

// drainPatience is how long a terminal's last output may take. A process outside the container could keep it open for good.
const drainPatience = 5 * time.Second

// offerTerminal sends the master of a new terminal to a runtime's socket, and returns its other end.
func offerTerminal(socket string) (*os.File, error) {
	master, path, err := console.NewPty()
	if err != nil {
		return nil, err
	}
	defer func() { _ = master.Close() }()
	if _, err := term.MakeRaw(int(master.Fd())); err != nil { // since the container's own does the editing
		return nil, err
	}
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: socket})
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close() }()
	ours, err := os.OpenFile(path, os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		return nil, err
	} else if _, _, err := conn.WriteMsgUnix([]byte(master.Name()), unix.UnixRights(int(master.Fd())), nil); err != nil {
		return nil, errors.Join(err, ours.Close())
	}
	return ours, nil
}

// consoleName is the socket at which a stand-in waits for the master of its container's terminal.
const consoleName = "console"

// GiveTerminal passes that master to a stand-in, in the place of a runc that has ended before CRIU made it. If it is nil, the
// stand-in stops waiting.
func (r *Record) GiveTerminal(master *os.File) error {
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: r.path(consoleName)})
	if err != nil {
		return err
	}
	if master != nil {
		_, _, err = conn.WriteMsgUnix([]byte("ptmx"), unix.UnixRights(int(master.Fd())), nil)
	}
	return errors.Join(err, conn.Close())
}

// A relay joins a stand-in's terminal to its container's. It is closed at the end of the output, and nil without a terminal.
type relay chan struct{}

// callRuncWithTerminal is callRunc for a container that has one.
func (r *Record) callRuncWithTerminal(o Order) (relay, error) {
	outer, err := os.OpenFile("/dev/tty", os.O_RDWR, 0) // open for good
	if err != nil {
		return nil, err
	}
	socket, err := gorunc.NewConsoleSocket(r.path(consoleName))
	if err != nil {
		return nil, err
	}
	defer func() { _ = socket.Close() }()
	o.Args = append(o.Args, "--console-socket", socket.Path())
	if err := r.callRunc(o); err != nil {
		return nil, err
	}
	if isRestore := o.Network != ""; isRestore {
		_, _ = socket.ReceiveMaster() // This is runc's connection, which brings nothing. See GiveTerminal.
	}
	inner, err := socket.ReceiveMaster()
	if err != nil {
		return nil, err
	}
	resized, ended := make(chan os.Signal, 1), make(relay)
	resize := func() {
		raw, _ := outer.SyscallConn() // it is open
		_ = raw.Control(func(fd uintptr) {
			if width, height, err := term.GetSize(int(fd)); err == nil && width+height > 0 { // or it has hung up, or nobody has attached
				_ = inner.Resize(console.WinSize{Width: uint16(width), Height: uint16(height)})
			}
		})
	}
	signal.Notify(resized, unix.SIGWINCH)
	resize()
	go func() {
		for range resized {
			resize()
		}
	}()
	go func() { _, _ = io.Copy(inner, outer) }()
	go func() {
		defer close(ended)
		_, _ = io.Copy(outer, inner) // a terminal ends with an error
	}()
	return ended, nil
}

func (r relay) drain() {
	if r != nil {
		select {
		case <-r:
		case <-time.After(drainPatience):
		}
	}
}
