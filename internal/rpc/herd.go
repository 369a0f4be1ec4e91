package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"sync/atomic"
	"time"
)

// hostProtocol is offered by hosts beside HTTP/2, and is never chosen. It tells a server who is calling
// before the handshake has cost anything. It proves nothing, and earns only a place in a queue.
const hostProtocol = "perch-host"

const (
	handshakesPerCore = 16
	// longestTurn keeps hosts that stall in mid-handshake from holding up the rest.
	longestTurn = 500 * time.Millisecond
	// longestQueue leaves a host time to finish within dialTimeout, so no handshake is made for one that has gone.
	longestQueue = 3 * time.Second
)

var errHerd = errors.New("too many hosts are connecting")

// A turnstile lets a few hosts shake hands at a time. Hosts start in herds, and thousands of runnable
// handshakes would keep a leader's heartbeats from the processor. Other roles do not wait.
type turnstile struct {
	turns      chan struct{}
	patience   time.Duration
	turnedAway *atomic.Uint64
}

// guard makes the handshakes of config wait their turn. The config must choose its settings for each client.
func (t turnstile) guard(config *tls.Config) *tls.Config {
	choose := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, hostProtocol) {
			if err := t.enter(hello.Context()); err != nil {
				return nil, err
			}
		}
		return choose(hello)
	}
	return config
}

// enter waits for a turn, which lasts until the handshake's context ends.
func (t turnstile) enter(handshake context.Context) error {
	waiting, stop := context.WithTimeout(handshake, t.patience)
	defer stop()
	select {
	case t.turns <- struct{}{}:
	case <-waiting.Done():
		t.turnedAway.Add(1)
		return errHerd
	}
	turn, end := context.WithTimeout(handshake, longestTurn)
	context.AfterFunc(turn, func() { end(); <-t.turns })
	return nil
}
