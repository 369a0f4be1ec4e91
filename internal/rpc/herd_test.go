package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"perch.example/perch/cluster"
)

func TestOnlyHostsWaitForAHandshake(t *testing.T) {
	f := start(t, cluster.Replica, func(l *limits) { l.handshakes, l.queue = 0, time.Millisecond })
	_, host := f.connect(f.cluster, cluster.Host)
	if _, unsent := errors.AsType[*DialError](host.Connect(t.Context())); !unsent || f.server.Stats().TurnedAway != 1 {
		t.Errorf("a host was not turned away from a server with no turns: %+v", f.server.Stats())
	}
	for _, role := range []cluster.Role{cluster.Scheduler, cluster.Router, cluster.Replica, cluster.Admin} {
		if _, conn := f.connect(f.cluster, role); conn.Connect(t.Context()) != nil {
			t.Errorf("a %s could not connect", role)
		}
	}
}

func TestAHerdPassesOneTurnEvenIfAHostStallsInIt(t *testing.T) {
	f := start(t, cluster.Replica, func(l *limits) { l.handshakes, l.queue = 1, time.Minute })
	stalled, over := make(chan struct{}), make(chan struct{})
	var all sync.WaitGroup
	_, slow := f.connect(f.cluster, cluster.Host)
	config := must(slow.tls())
	config.VerifyConnection = func(tls.ConnectionState) error { close(stalled); <-over; return errors.New("gone") }
	slow.tls = func() (*tls.Config, error) { return config, nil }
	go func() { _ = slow.Connect(t.Context()) }()
	<-stalled
	defer close(over)
	for range 20 {
		_, host := f.connect(f.cluster, cluster.Host)
		all.Go(func() {
			if err := host.Connect(t.Context()); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
}

func TestATurnEndsWithItsHandshake(t *testing.T) {
	hosts := turnstile{make(chan struct{}, 1), time.Minute, new(atomic.Uint64)}
	for range 10_000 { // the test would time out if each took longestTurn
		handshake, done := context.WithCancel(t.Context())
		if err := hosts.enter(handshake); err != nil {
			t.Fatal(err)
		}
		done()
	}
}
