package mover

import (
	"context"
	"errors"
	"net"
	"os"

	"perch.example/perch/internal/base/unixmsg"
	"perch.example/perch/internal/move/bypass"
)

// These notes carry the calls of a [bypass.Agent], which only the built-in mover makes. The agent sends a connect back with the
// socket and its key, and an allow with the limit.
const connectNote, countNote, allowNote = "connect", "count", "allow"

// serveBypass is the agent's side. It answers no call that fails, since a mover goes on without a connection, and an allowance fails
// only with the step.
func serveBypass(ctx context.Context, conn *net.UnixConn, state *statePipe, n note) {
	agent := bypass.AgentOf(ctx)
	if agent == nil {
		return
	}
	switch n.Note {
	case countNote:
		agent.Count(n.Bytes, n.Arrived)
	case allowNote:
		go func() {
			state.drain()
			if limit, err := agent.Allow(ctx); err == nil {
				_ = unixmsg.Send(conn, note{Note: allowNote, Bytes: limit}) // or else the step has ended
			}
		}()
	case connectNote:
		go func() {
			if socket, key, err := agent.Connect(ctx); err == nil {
				_ = unixmsg.Send(conn, note{Note: connectNote, Key: key}, socket) // or else the step has ended
				_ = socket.Close()
			}
		}()
	}
}

// A bypassCaller implements [bypass.Agent] for a resident mover's step.
type bypassCaller struct {
	caller      *caller
	connections chan connection
	limits      chan uint64
}

type connection struct {
	socket *os.File
	key    []byte
}

func newBypassCaller(c *caller) *bypassCaller {
	return &bypassCaller{caller: c, connections: make(chan connection), limits: make(chan uint64, 1)}
}

func (b *bypassCaller) Connect(ctx context.Context) (socket *os.File, key []byte, err error) {
	b.caller.say(note{Note: connectNote})
	select {
	case c := <-b.connections:
		if c.socket == nil {
			return nil, nil, errors.New("the mover has run out of descriptors")
		}
		return c.socket, c.key, nil
	case <-ctx.Done():
		return nil, nil, context.Cause(ctx)
	}
}

// connected takes the agent's answer. It closes a socket that nobody waits for, once the step ends.
func (b *bypassCaller) connected(step context.Context, socket *os.File, key []byte) {
	select {
	case b.connections <- connection{socket, key}:
	case <-step.Done():
		_ = socket.Close()
	}
}

func (b *bypassCaller) Count(sent, arrived uint64) {
	b.caller.say(note{Note: countNote, Bytes: sent, Arrived: arrived})
}

func (b *bypassCaller) Allow(ctx context.Context) (limit uint64, err error) {
	b.caller.say(note{Note: allowNote})
	select {
	case limit := <-b.limits:
		return limit, nil
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}

// allowed takes the agent's answer.
func (b *bypassCaller) allowed(limit uint64) {
	select {
	case b.limits <- limit:
	default: // Nobody has waited for the last.
	}
}
