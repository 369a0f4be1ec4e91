package mesh

import (
	"bytes"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/testkit/testnet"
	"perch.example/perch/transport"
)

// severable is a network whose present connections can be made to lose all they send.
type severable struct {
	transport.Network
	generation atomic.Int64
	closed     atomic.Bool                   // to new connections
	jam        atomic.Pointer[chan struct{}] // if set, large writes wait for it
}

type severableConn struct {
	net.Conn
	network    *severable
	generation int64
}

func (n *severable) Dial(ctx context.Context, to addr.Locator) (net.Conn, error) {
	if n.closed.Load() {
		return nil, syscall.ECONNREFUSED
	}
	conn, err := n.Network.Dial(ctx, to)
	return severableConn{conn, n, n.generation.Load()}, err
}

func (c severableConn) Write(p []byte) (int, error) {
	if jam := c.network.jam.Load(); jam != nil && len(p) > 8<<10 {
		<-*jam
	}
	if c.generation != c.network.generation.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c severableConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || c.generation == c.network.generation.Load() {
			return n, err
		}
	}
}

type end struct {
	*Mesh
	network    *severable
	received   chan []byte
	undialable atomic.Bool
}

const testLimit = 1 << 20

func newPair(t *testing.T) (a, b *end) {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	at := testnet.Locators(2)
	c, err := cluster.Generate(at)
	check(err)
	config, err := c.ClientTLS(cluster.Replica, cluster.Replica)
	check(err)
	start := func(self addr.Locator) *end {
		e := &end{network: &severable{Network: transport.OS}, received: make(chan []byte, 1<<14)}
		e.Mesh = New(Config{Self: self, Network: e.network, TLS: func() (*tls.Config, error) { return config, nil }, MaxMessage: testLimit, Logger: slog.New(slog.DiscardHandler),
			Bulk:     func(message []byte) bool { return len(message) > 100 },
			Dialable: func(_ addr.Locator, dialable bool) { e.undialable.Store(!dialable) },
			Receive:  func(_ addr.Locator, message []byte) { e.received <- message }})
		server, err := rpc.Serve(rpc.ServerConfig{Cluster: c, Role: cluster.Replica, Listen: self, Handler: e})
		check(err)
		t.Cleanup(func() { e.Close(); _ = server.Close() })
		return e
	}
	return start(at[0]), start(at[1])
}

// deliver sends a message until it arrives.
func deliver(t *testing.T, from, to *end, message []byte) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		from.Send(to.cfg.Self, message)
		for quiet := false; !quiet; {
			select {
			case got := <-to.received:
				if len(got) > testLimit {
					t.Fatalf("received %d bytes", len(got))
				}
				if bytes.Equal(got, message) {
					return
				}
			case <-time.After(50 * time.Millisecond):
				quiet = true
			}
		}
	}
	t.Fatal("the message never arrived")
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	a, b := newPair(t)
	deliver(t, a, b, []byte("before"))
	a.network.generation.Add(1)
	deliver(t, a, b, []byte("after"))
}

func TestASmallMessagePassesABulkOne(t *testing.T) {
	t.Parallel()
	a, b := newPair(t)
	deliver(t, a, b, make([]byte, 200))
	jam := make(chan struct{})
	defer close(jam)
	a.network.jam.Store(&jam)
	a.Send(b.cfg.Self, make([]byte, testLimit))
	deliver(t, a, b, []byte("heartbeat"))
}

func TestAReplicaThatTakesNoNewConnectionsIsNoticed(t *testing.T) {
	t.Parallel()
	a, b := newPair(t)
	for _, closed := range []bool{true, false} {
		deliver(t, a, b, []byte("on the connection that is open"))
		a.network.closed.Store(closed)
		for deadline := time.Now().Add(time.Minute); a.undialable.Load() != closed; time.Sleep(10 * time.Millisecond) {
			if a.Send(b.cfg.Self, []byte("heartbeat")); time.Now().After(deadline) {
				t.Fatalf("with the port closed %t, nothing was noticed", closed)
			}
		}
	}
}

func TestSizeLimit(t *testing.T) {
	t.Parallel()
	a, b := newPair(t)
	deliver(t, a, b, make([]byte, testLimit))
	a.Send(b.cfg.Self, make([]byte, testLimit+1))
	deliver(t, a, b, make([]byte, 200))
}

func TestQueueIsBounded(t *testing.T) {
	t.Parallel()
	a, b := newPair(t)
	b.Close()
	message := make([]byte, testLimit)
	for range 10000 {
		a.Send(b.cfg.Self, message)
	}
	if s := a.Stats(); s.DroppedQueueFull == 0 {
		t.Fatalf("nothing was dropped: %+v", s)
	}
}

func FuzzReadMessage(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 7})
	f.Fuzz(func(t *testing.T, b []byte) {
		if message, err := readMessage(bytes.NewReader(b), 100); err == nil && (len(message) > 100 || !bytes.HasPrefix(b[4:], message)) {
			t.Fatalf("read %x from %x", message, b)
		}
	})
}
