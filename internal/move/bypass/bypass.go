// Package bypass carries a preface straight from one mover to the other. Through the agents each byte crosses six threads and
// two pipes, and is sealed at the packet path's priority. journal/bypass.md has the measurements.
//
//  1. A [Writer] cuts the stream into frames, each with its offset, and writes those to the step's pipe.
//  2. Each mover asks its [Agent] for a connection. The agents open one as they do a conduit, and give the movers its socket and
//     a key that serves nothing else.
//  3. The Writer then seals its frames, and sends them by that socket. It sends only as much as its agent allows, which is
//     how caps and holds reach it. It keeps each frame until the [Reader]'s receipt says that it has arrived.
//  4. If the socket breaks or stalls, the Writer repeats the frames that it has kept through the pipe, and goes on there. It returns
//     to the socket if that recovers. So no move waits for a connection, or fails with one.
//
// The Reader takes each frame from whichever way has brought it. The stream ends with the pipe.
package bypass

import (
	"context"
	"net"
	"os"
)

// An Agent is a host's part in a bypass. Its methods may be called from any goroutine, and fail once ctx ends.
type Agent interface {
	// Connect waits for the move's connection, which may never come. It is called once. The caller closes the socket.
	Connect(ctx context.Context) (socket *os.File, key []byte, err error)
	// Count says how many bytes the source has sent by the socket, and how many of those have arrived. A call may overtake another.
	Count(sent, arrived uint64)
	// Allow passes on all that is in the pipe. It then waits until the source may send more than it has last counted, and returns
	// how many bytes it may have sent in all. Calls may not overlap.
	Allow(ctx context.Context) (limit uint64, err error)
}

type agentKey struct{}

// WithAgent returns the context for a step whose stream may take a bypass.
func WithAgent(ctx context.Context, a Agent) context.Context {
	return context.WithValue(ctx, agentKey{}, a)
}

// AgentOf returns a step's agent, or nil if it has none that offers a bypass.
func AgentOf(ctx context.Context) Agent {
	a, _ := ctx.Value(agentKey{}).(Agent)
	return a
}

// connect waits for the move's connection, and returns nil if there is none. The agent reports why.
func connect(ctx context.Context, a Agent) (net.Conn, *sealer) {
	if a == nil {
		return nil, nil
	}
	socket, key, err := a.Connect(ctx)
	if err != nil {
		return nil, nil
	}
	defer func() { _ = socket.Close() }()
	s, err := newSealer(key)
	if err != nil {
		return nil, nil
	}
	conn, err := net.FileConn(socket)
	if err != nil {
		return nil, nil
	}
	return conn, s
}

// A bell wakes one goroutine.
type bell chan struct{}

func newBell() bell { return make(bell, 1) }

func (b bell) ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// wait reports false if ctx has ended instead.
func (b bell) wait(ctx context.Context) bool {
	select {
	case <-b:
		return true
	case <-ctx.Done():
		return false
	}
}
