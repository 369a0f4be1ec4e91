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
	f := start(t, cluster.Replica, func(l *limits) { l.queue = time.Millisecond })
	<-f.server.hosts.due // a turn that never ends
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
	f := start(t, cluster.Replica, func(l *limits) { l.queue = time.Minute })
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
	hosts := newTurnstile(turnsApart, time.Minute, new(atomic.Uint64))
	for range 10_000 {
		handshake, done := context.WithCancel(t.Context())
		if _, err := hosts.enter(handshake); err != nil {
			t.Fatal(err)
		}
		done()
	}
}

func TestHostsGetTheSameShareOfAnyMachine(t *testing.T) {
	const span = 10 * time.Second
	for _, cores := range []int{1, 3, 8} {
		for _, took := range []time.Duration{200 * time.Microsecond, 3 * time.Millisecond} {
			hosts, start := turnstile{cores: cores}, time.Unix(1e9, 0)
			var due time.Time // long unused, which must earn no burst
			var spent time.Duration
			for now := start; now.Sub(start) < span; now, spent = now.Add(took), spent+took {
				if due.After(now) {
					now = due.Add(time.Millisecond) // sleeps run over
				}
				due = hosts.next(due, now, took)
			}
			if want := span * time.Duration(cores) / turnsApart; (spent - want).Abs() > want/100 {
				t.Errorf("turns of %v on %d cores took %v of %v, want %v", took, cores, spent, span, want)
			}
		}
	}
}
