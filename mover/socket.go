package mover

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/unixmsg"
	"perch.example/perch/internal/base/wait"
)

// ErrUnreachable says that a resident mover is not running, or stopped before it answered.
var ErrUnreachable = errors.New("the mover does not answer")

const (
	// grace is how long a cancelled step has to finish or undo its work.
	grace = 25 * time.Second
	// maxComplaint bounds the text of a step's failure.
	maxComplaint = 1024
)

// protocol is the version of the exchange. A mover of the first ignores what the second adds, and names none.
const protocol = 2

// Each step is a connection to a SOCK_SEQPACKET socket, with one request and one reply in JSON. The agent cancels by
// shutting down its side.
type request struct {
	Protocol int  `json:"protocol"`
	Step     step `json:"step"`
	Task
	Needs []byte `json:"needs,omitempty"`
	// Notes says that the agent takes them before the reply.
	Notes bool `json:"notes,omitempty"`
	// Descriptors names those that come with the request, in order. The state's pipe is first.
	Descriptors []string `json:"descriptors,omitempty"`
}

const stateDescriptor, namespaceDescriptor = "state", "namespace"

func (r request) send(conn *net.UnixConn, state *os.File) error {
	r.Protocol, r.Notes = protocol, true
	if state != nil {
		r.Descriptors = append(r.Descriptors, stateDescriptor)
	}
	if r.NetNS != nil {
		r.Descriptors = append(r.Descriptors, namespaceDescriptor)
	}
	return unixmsg.Send(conn, r, state, r.NetNS)
}

type reply struct {
	Protocol  int    `json:"protocol,omitempty"`
	Error     string `json:"error,omitempty"`
	Untouched bool   `json:"untouched,omitempty"`
	Fallback  bool   `json:"fallback,omitempty"`
}

func (r reply) err(s step) error {
	if s.isCheck() && r.Protocol < protocol {
		return ErrUnchecked
	} else if r.Error == "" {
		return nil
	}
	err := fmt.Errorf("the mover said %q", r.Error)
	if r.Fallback {
		return Fallback(errors.New(r.Error))
	}
	if r.Untouched {
		return Untouched(err)
	}
	return err
}

// Socket returns the resident mover that listens at a path. It need not be running yet.
func Socket(path string) Mover {
	return socket{func(ctx context.Context, s step, t Task, in io.Reader, out io.Writer) error {
		if err := callSocket(ctx, path, request{Step: s, Task: t}, in, out); err != nil {
			return fmt.Errorf("%s: %w", s, err)
		}
		return nil
	}, path}
}

type socket struct {
	stepper
	path string
}

func (s socket) Check(ctx context.Context, t Task) (Report, error) {
	return s.askReport(ctx, request{Step: check, Task: t})
}

func (s socket) CheckTarget(ctx context.Context, t Task, needs []byte) ([]Obstacle, error) {
	report, err := s.askReport(ctx, request{Step: checkTarget, Task: t, Needs: needs})
	return report.Obstacles, err
}

func (s socket) askReport(ctx context.Context, r request) (Report, error) {
	var text bytes.Buffer
	if err := callSocket(ctx, s.path, r, nil, &text); err != nil {
		return Report{}, fmt.Errorf("%s: %w", r.Step, err)
	}
	return parseReport(text.Bytes())
}

func (s step) isCheck() bool { return s == check || s == checkTarget }

func (r request) run(ctx context.Context, m Mover, state *os.File) error {
	if r.Step.isCheck() {
		return r.writeReport(ctx, m, state)
	}
	return r.Step.call(ctx, m, r.Task, state, state)
}

func dial(ctx context.Context, path string) (*net.UnixConn, error) {
	for {
		conn, err := net.DialUnix("unixpacket", nil, &net.UnixAddr{Name: path})
		if !errors.Is(err, unix.EAGAIN) || !wait.For(ctx, time.Millisecond) { // its queue is full
			return conn, err
		}
	}
}

func callSocket(ctx context.Context, path string, r request, in io.Reader, out io.Writer) error {
	conn, err := dial(ctx, path)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	defer func() { _ = conn.Close() }()
	tell := func(error) {
		_ = conn.CloseWrite()
		_ = conn.SetDeadline(time.Now().Add(grace))
	}
	state, err := newStatePipe(in, out, tell)
	if err != nil {
		return err
	}
	var answer reply
	if err = r.send(conn, state.file()); err == nil {
		_ = state.file().Close()
		defer context.AfterFunc(ctx, func() { tell(nil) })()
		answer, err = awaitReply(ctx, conn, state)
	}
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrUnreachable, err)
	} else {
		err = answer.err(r.Step)
	}
	if err = cmp.Or(state.finish(), err); err != nil {
		return errors.Join(context.Cause(ctx), err)
	}
	return nil
}

// Listen makes the socket for [Serve], in the place of a dead mover's.
func Listen(path string) (*net.UnixListener, error) {
	at := &net.UnixAddr{Net: "unixpacket", Name: path}
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		if conn, err := net.DialUnix(at.Net, nil, at); err == nil {
			_ = conn.Close()
		} else if errors.Is(err, unix.ECONNREFUSED) {
			_ = os.Remove(path) // or else listening fails
		}
	}
	return net.ListenUnix(at.Net, at)
}

// Serve answers agents that run as this process's user, until ctx ends. It then closes l, cancels the steps that
// are running, and waits for them.
func Serve(ctx context.Context, l *net.UnixListener, m Mover) {
	s := &server{mover: m, latest: map[copyName]chan struct{}{}}
	defer context.AfterFunc(ctx, func() { _ = l.Close() })()
	var running sync.WaitGroup
	defer running.Wait()
	for {
		conn, err := l.AcceptUnix()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(10 * time.Millisecond) // out of descriptors
			continue
		}
		running.Go(func() { s.answer(ctx, conn) })
	}
}

type copyName struct {
	dir string
	id  addr.ID
}

type server struct {
	mover  Mover
	mu     sync.Mutex
	latest map[copyName]chan struct{} // closed when the task's latest step has ended
}

// turn waits for the task's earlier steps.
func (s *server) turn(t Task) (end func()) {
	name, ended := copyName{t.Dir, t.ID}, make(chan struct{})
	s.mu.Lock()
	before := s.latest[name]
	s.latest[name] = ended
	s.mu.Unlock()
	if before != nil {
		<-before
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if close(ended); s.latest[name] == ended {
			delete(s.latest, name)
		}
	}
}

// answer leaves failures of the connection to the agent, who sees it close.
func (s *server) answer(ctx context.Context, conn *net.UnixConn) {
	defer func() { _ = conn.Close() }()
	defer context.AfterFunc(ctx, func() { _ = conn.SetReadDeadline(time.Unix(1, 0)) })()
	var r request
	files, err := unixmsg.Receive(conn, &r)
	if err != nil {
		return
	}
	state := files.At(0)
	if r.Protocol >= protocol { // or else the agent has only a path to give
		r.Task = r.In(files.At(slices.Index(r.Descriptors, namespaceDescriptor)))
	}
	ctx, cancel := hearCaller(ctx, conn, r.Notes)
	defer cancel()
	end := s.turn(r.Task)
	// A dead agent's request may be read after its successor's, and must not then begin.
	if len(files) < len(r.Descriptors) {
		err = errors.New("the mover has run out of descriptors")
	} else if err = checkCaller(conn); err == nil {
		err = r.run(ctx, s.mover, state)
	} else if errors.Is(err, context.Canceled) && r.Step == check {
		// A check changes nothing, and no step need follow it. A mover that was started for it would otherwise wait for ever.
		cancel()
		_, _ = Check(ctx, s.mover, r.Task) // Nobody wants the answer.
	}
	end()
	files.Close()
	answer := reply{Protocol: protocol, Untouched: errors.Is(err, ErrUntouched), Fallback: errors.Is(err, ErrFallback)}
	if err != nil {
		answer.Error = fmt.Sprintf("%.*s", maxComplaint, cmp.Or(err.Error(), "failed"))
	}
	_ = unixmsg.Send(conn, answer)
}

// checkCaller fails if the caller is another user, or no longer wants its step.
func checkCaller(conn *net.UnixConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var refusal error
	err = raw.Control(func(fd uintptr) {
		events := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
		for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
			_, err = unix.Poll(events, 0)
		}
		switch caller, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED); {
		case err != nil:
			refusal = err
		case int(caller.Uid) != os.Geteuid():
			refusal = errors.New("the agent and the mover must run as one user")
		case events[0].Revents != 0:
			refusal = context.Canceled
		}
	})
	return cmp.Or(err, refusal)
}
