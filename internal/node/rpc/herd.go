package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"perch.example/perch/internal/base/wait"
)

// hostProtocol is offered by hosts beside HTTP/2, and is never chosen. It tells a server who is calling
// before the handshake has cost anything. It proves nothing, and earns only a place in a queue.
const hostProtocol = "perch-host-2"

// queued is sent to a host at once, ahead of TLS. The kernel of a frozen replica accepts connections too, and
// without it a host could not tell that from a queue. No TLS record starts with this byte.
const queued = 0

const (
	// Answering a hello is about a third of all that a host costs. One core in turnsApart is spent on that, so
	// hosts get about a third of the processor.
	turnsApart = 9
	// longestTurn is the most that a turn is charged, since a process may be paused in one.
	longestTurn = 10 * time.Millisecond
	// turnSlack is how much unused time is made up for, since sleeps are coarser than turns.
	turnSlack = 5 * time.Millisecond
	// longestQueue leaves a host time to finish within dialTimeout, so no handshake is made for one that has gone.
	longestQueue = 4 * time.Second
)

var errHerd = errors.New("too many hosts are connecting")

// A turnstile keeps hosts, which start in herds, to a share of the processor. A bound on handshakes at once
// would not: any number keeps every core busy, and the log's messages then wait behind them.
//
// A turn is the server's work between reading a hello and writing its answer, so it never waits for a host.
// Turns are spaced by how long they take, so a slower or busier machine admits fewer. Other roles do not wait.
type turnstile struct {
	due        chan time.Time // when the next turn may begin; empty during a turn
	cores      int
	patience   time.Duration
	turnedAway *atomic.Uint64
}

func newTurnstile(cores int, patience time.Duration, turnedAway *atomic.Uint64) turnstile {
	t := turnstile{make(chan time.Time, 1), cores, patience, turnedAway}
	t.due <- time.Time{}
	return t
}

// guard makes the handshakes of config wait their turn. The config must choose its settings for each client.
func (t turnstile) guard(config *tls.Config) *tls.Config {
	choose := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, hostProtocol) {
			if _, err := hello.Conn.Write([]byte{queued}); err != nil {
				return nil, err
			}
			leave, err := t.enter(hello.Context())
			if err != nil {
				return nil, err
			}
			hello.Conn.(*meteredConn).beforeWrite.Store(&leave)
		}
		return choose(hello)
	}
	return config
}

// enter waits for a turn, which lasts until leave is called or the handshake's context ends.
func (t turnstile) enter(handshake context.Context) (leave func(), err error) {
	// Hosts that came together are turned away apart, or they would come back together.
	waiting, stop := context.WithTimeout(handshake, t.patience-rand.N(t.patience/2))
	defer stop()
	select {
	case due := <-t.due:
		wait.For(handshake, time.Until(due))
		began := time.Now()
		leave = sync.OnceFunc(func() { t.due <- t.next(due, began, time.Since(began)) })
		context.AfterFunc(handshake, leave)
		return leave, nil
	case <-waiting.Done():
		t.turnedAway.Add(1)
		return nil, errHerd
	}
}

// next returns when the turn after this one is due.
func (t turnstile) next(due, began time.Time, took time.Duration) time.Time {
	if earliest := began.Add(-turnSlack); due.Before(earliest) {
		due = earliest
	}
	return due.Add(min(took, longestTurn) * turnsApart / time.Duration(t.cores))
}

// A queuingConn is a host's side of a connection, which takes the byte queued off its start.
type queuingConn struct {
	net.Conn
	heard func() bool // called at the first byte; nil afterwards
}

func (c *queuingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n == 0 || c.heard == nil {
		return n, err
	}
	c.heard()
	c.heard = nil
	if p[0] != queued {
		return n, err
	}
	if n == 1 && err == nil {
		return c.Conn.Read(p)
	}
	return copy(p, p[1:n]), err
}
