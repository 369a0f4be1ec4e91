// Package agentsock is the socket by which a machine's processes call one of its agents: the messages, and both ends.
package agentsock

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/unixmsg"
	"perch.example/perch/internal/net/netns"
)

const (
	// callPatience bounds one exchange, so that a paused process holds nobody up for long.
	callPatience = 5 * time.Second
	maxCalls     = 64
)

// An Op is what a caller wants of an agent.
type Op string

const (
	// OpHello asks for the host's name, and whether it has a task.
	OpHello Op = "hello"
	// OpConnect says that a task's attachment has changed.
	OpConnect Op = "connect"
	// OpDetach says that an attachment is about to be removed.
	OpDetach Op = "detach"
	// OpLend asks for the device of a task that is frozen for a move to the caller.
	OpLend Op = "lend"
	// OpReturn says that the caller has kept a task whose device it had lent.
	OpReturn Op = "return"
	// OpKeep says that a frozen task's program has been signalled, which its checkpoint does not show.
	OpKeep Op = "keep"
	// OpRelease says that a runtime is taking down the container with Token, so that its task's deletion needs no discard.
	// An empty Token takes that back.
	OpRelease Op = "release"
)

// A Request is one call to an agent.
type Request struct {
	Op   Op           `json:"op"`
	ID   addr.ID      `json:"address,omitzero"`
	From addr.Locator `json:"from,omitzero"` // the caller, in a move
	Offer
}

// An Offer names an attachment, and may come with its new device. To close that and open it again would wait twice
// for RCU, while holding a lock that the whole machine's networking shares.
type Offer struct {
	Token  string   `json:"token,omitempty"`
	Device *os.File `json:"-"`
}

// DeviceOf returns nil unless the offer has an attachment's device.
func (o Offer) DeviceOf(a netns.Attachment) *os.File {
	if o.Token != a.Token {
		return nil
	}
	return o.Device
}

// A Reply answers a Request.
type Reply struct {
	Host string `json:"host"`
	// HasTask says that the task runs on the host, or is coming.
	HasTask bool `json:"hasTask,omitempty"`
	// Epoch is then that copy's.
	Epoch uint32 `json:"epoch,omitempty"`
	// Tenant is its tenant, with the default one spelt out. An agent of release 0.5 names none.
	Tenant string `json:"tenant,omitempty"`
	// Moving is the token of that copy while a mover has it.
	Moving string `json:"moving,omitempty"`
	// Awaited says that a move is bringing it from another machine, and has no namespace for it yet.
	Awaited bool `json:"awaited,omitempty"`
	// Parked says that packets which the task has sent wait for a gateway.
	Parked bool `json:"parked,omitempty"`
	// Attachment is the one whose device the agent has open for the task, if any.
	Attachment *netns.Attachment `json:"attachment,omitempty"`
	Error      string            `json:"error,omitempty"`
	// Device answers OpLend. Whoever is given the Reply must close it.
	Device *os.File `json:"-"`
}

// Listens reports whether an agent is running in a directory.
func Listens(dir string) (bool, error) {
	err := atSocket(dir, func(at *net.UnixAddr) error {
		conn, err := net.DialUnix(at.Net, nil, at)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ECONNREFUSED) {
		return false, nil
	}
	return err == nil, err
}

// atSocket gives f the address of an agent's socket, by a path that is short enough whatever the directory.
func atSocket(dir string, f func(*net.UnixAddr) error) error {
	opened, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer func() { _ = opened.Close() }()
	return f(&net.UnixAddr{Net: "unixpacket", Name: fmt.Sprintf("/proc/self/fd/%d/socket", opened.Fd())})
}

// Call asks the agent in a directory.
func Call(dir string, request Request) (reply Reply, err error) {
	err = atSocket(dir, func(at *net.UnixAddr) error {
		conn, err := net.DialUnix(at.Net, nil, at)
		if err != nil {
			return err
		}
		defer func() { _ = conn.Close() }()
		if err := errors.Join(conn.SetDeadline(time.Now().Add(callPatience)), unixmsg.Send(conn, request, request.Device)); err != nil {
			return err
		}
		if reply.Device, err = unixmsg.ReceiveOne(conn, &reply); err == nil && reply.Error != "" {
			return errors.New(reply.Error)
		}
		return err
	})
	return reply, err
}

// A Server answers the calls to one agent.
type Server struct {
	listener *net.UnixListener
	running  sync.WaitGroup
	path     string
	file     os.FileInfo
}

// Serve answers calls with handle, until Close. It takes a socket that is in the way for a dead agent's.
func Serve(dir string, handle func(Request) Reply) (*Server, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	s := &Server{path: filepath.Join(dir, "socket")}
	err := atSocket(dir, func(at *net.UnixAddr) (err error) {
		if err := os.Remove(at.Name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		s.listener, err = net.ListenUnix(at.Net, at)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("listen in %s: %w", dir, err)
	}
	s.file, _ = os.Stat(s.path)        // or else it is not Reachable
	s.listener.SetUnlinkOnClose(false) // its path has ceased to mean anything
	s.running.Go(func() {
		slots := make(chan struct{}, maxCalls)
		for {
			conn, err := s.listener.AcceptUnix()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil {
				time.Sleep(10 * time.Millisecond) // out of descriptors
				continue
			}
			slots <- struct{}{}
			s.running.Go(func() {
				answer(conn, handle)
				<-slots
			})
		}
	})
	return s, nil
}

// answer leaves failures to the caller, who sees the connection close.
func answer(conn *net.UnixConn, handle func(Request) Reply) {
	defer func() { _ = conn.Close() }()
	_ = conn.SetDeadline(time.Now().Add(callPatience))
	var request Request
	offered, err := unixmsg.ReceiveOne(conn, &request)
	if request.Device = offered; err == nil {
		reply := handle(request)
		_ = offered.Close()
		_ = unixmsg.Send(conn, reply, reply.Device)
		_ = reply.Device.Close()
	}
}

// Reachable reports whether the server's socket is still where callers look.
func (s *Server) Reachable() bool {
	now, err := os.Stat(s.path)
	return err == nil && os.SameFile(now, s.file)
}

// Close stops the server, and waits for the calls in progress.
func (s *Server) Close() error {
	defer s.running.Wait()
	return s.listener.Close()
}
