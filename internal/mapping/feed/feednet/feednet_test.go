package feednet

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
)

// A fixture is a source, its server and a client of it.
type fixture struct {
	*Server
	client *Client

	mu    sync.Mutex
	state *feed.State
	log   *feed.Log
}

func newFixture(t *testing.T, logSize int, limits Limits) *fixture {
	f := &fixture{state: feed.NewState(), log: feed.NewLog(logSize, 0)}
	f.Server = NewServer(f, limits)
	mux := http.NewServeMux()
	mux.Handle(f.Handler())
	server := httptest.NewUnstartedServer(mux)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	t.Cleanup(f.Close)
	f.client = NewClient(server.Client(), server.URL)
	return f
}

func (f *fixture) Changes(dst []feed.Change, after addr.Revision, limit int) ([]feed.Change, addr.Revision, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	changes, ok := f.log.Read(dst, after, limit)
	return changes, f.log.Last(), ok
}

func (*fixture) StoreID() wire.StoreID { return 0 }

func (f *fixture) Snapshot() *feed.State {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.state.Clone()
}

func (f *fixture) create(t *testing.T, n int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for range n {
		c := feed.Change{Revision: f.state.Revision() + 1, Kind: feed.TaskCreated, ID: f.state.Table().Last() + 1, Locator: 1 << 46, Epoch: 1}
		if err := f.state.Apply(c); err != nil {
			t.Error(err)
		}
		f.log.Append(c)
	}
	f.Notify()
}

var errEnough = errors.New("enough")

func TestFollowerGetsEveryChangeOnce(t *testing.T) {
	const backlog, live = 2*changesPerMessage + 5, 200
	f := newFixture(t, feed.DefaultLogSize, Limits{})
	f.create(t, backlog)
	state := feed.NewState()
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for range live {
			f.create(t, 1)
		}
	})
	err := f.client.Follow(t.Context(), 0, func(b feed.Batch) error {
		for _, c := range b.Changes {
			if err := state.Apply(c); err != nil {
				return err
			}
		}
		if b.Head < state.Revision() {
			t.Errorf("head %d is behind revision %d", b.Head, state.Revision())
		}
		if state.Revision() == backlog+live {
			return errEnough
		}
		return nil
	})
	if !errors.Is(err, errEnough) || state.Digest() != f.Snapshot().Digest() {
		t.Fatalf("stopped at revision %d: %v", state.Revision(), err)
	}
}

func TestHeartbeatsTellAFollowerThatIsAhead(t *testing.T) {
	f := newFixture(t, 8, Limits{})
	f.create(t, 2)
	f.SetCatchingUp(true)
	beats := 0
	err := f.client.Follow(t.Context(), 7, func(b feed.Batch) error {
		if len(b.Changes) != 0 || b.Head != 2 || !b.CatchingUp {
			t.Errorf("got %+v", b)
		}
		if beats++; beats == 3 {
			return errEnough
		}
		return nil
	})
	if !errors.Is(err, errEnough) {
		t.Fatal(err)
	}
}

func TestFollowerTooFarBehindTakesASnapshot(t *testing.T) {
	f := newFixture(t, 8, Limits{})
	f.create(t, 60_000)
	if err := f.client.Follow(t.Context(), 0, func(feed.Batch) error { return errEnough }); !errors.Is(err, feed.ErrBehind) {
		t.Fatal(err)
	}
	parts := 0
	state, err := f.client.Snapshot(t.Context(), func() { parts++ })
	if err != nil || state.Digest() != f.Snapshot().Digest() || parts < 2 {
		t.Fatalf("after %d parts: %v", parts, err)
	}
}

func TestFollowersAreLimitedAndEndedByClose(t *testing.T) {
	f := newFixture(t, 8, Limits{Followers: 1})
	err := f.client.Follow(t.Context(), 0, func(feed.Batch) error {
		if f.Stats().Refused > 0 {
			return nil
		}
		err := f.client.Follow(t.Context(), 0, func(feed.Batch) error { return errEnough })
		if connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Errorf("a second follower: %v", err)
			return errEnough
		}
		f.Close()
		return nil
	})
	if err == nil || errors.Is(err, errEnough) {
		t.Fatalf("the first follower: %v", err)
	}
	if _, err := f.client.Snapshot(t.Context(), func() {}); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Fatalf("a snapshot after Close: %v", err)
	}
}

func TestReaderThatStopsLosesItsPlace(t *testing.T) {
	f := newFixture(t, 8, Limits{Snapshots: 1, SendTimeout: 50 * time.Millisecond})
	f.create(t, 700_000) // more than HTTP/2's window
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := f.client.Snapshot(ctx, func() {
		for f.Stats().Slow == 0 && ctx.Err() == nil {
			time.Sleep(5 * time.Millisecond)
		}
	})
	if stats := f.Stats(); err == nil || stats.Slow != 1 || stats.Snapshots != 0 {
		t.Fatalf("%+v: %v", stats, err)
	}
}
