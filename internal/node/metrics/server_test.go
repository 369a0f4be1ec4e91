package metrics

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"perch.example/perch/internal/node/histogram"
)

// A stuckNode answers once it is freed.
type stuckNode struct {
	freed chan struct{}
	asked atomic.Int32
}

func (n *stuckNode) Ready() error {
	n.asked.Add(1)
	<-n.freed
	return nil
}

func (n *stuckNode) Report(s Sink) {
	var h histogram.Histogram
	for _, d := range []time.Duration{time.Millisecond, time.Millisecond + 1, time.Hour} {
		h.Observe(d)
	}
	s.Histogram("wait", "Waits.", h)
}

func serve(t *testing.T, patience time.Duration, n Node) (expect func(path string, code int, parts ...string)) {
	s, err := Serve(Config{Listen: "127.0.0.1:0", Role: "host", Logger: slog.New(slog.DiscardHandler), stuckAfter: patience})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	s.Show(n)
	return func(path string, code int, parts ...string) {
		t.Helper()
		res, err := http.Get("http://" + s.Addr().String() + path)
		if err != nil {
			t.Fatal(err)
		}
		defer res.Body.Close()
		body, _ := io.ReadAll(res.Body)
		for _, part := range parts {
			if res.StatusCode != code || !strings.Contains(string(body), part) {
				t.Errorf("%s: want %d and %q, got %d:\n%s", path, code, part, res.StatusCode, body)
			}
		}
	}
}

func TestAStuckNodeIsNotAliveAndStillShowsItsProcess(t *testing.T) {
	n := &stuckNode{freed: make(chan struct{})}
	defer close(n.freed)
	expect := serve(t, 10*time.Millisecond, n)
	expect("/livez", http.StatusServiceUnavailable, "does not answer")
	expect("/readyz", http.StatusServiceUnavailable, "does not answer")
	expect("/metrics", http.StatusOK, `perch_ready{role="host"} 0`, "go_goroutines")
	if asked := n.asked.Load(); asked > 1 {
		t.Errorf("%d goroutines wait for the node", asked)
	}
}

func TestBucketsAreCumulativeAndIncludeTheirBound(t *testing.T) {
	n := &stuckNode{freed: make(chan struct{})}
	close(n.freed)
	serve(t, time.Minute, n)("/metrics", http.StatusOK, `{le="0.0005"} 0`, `{le="0.001"} 1`, `{le="0.0025"} 2`, `{le="30"} 2`, "perch_wait_seconds_count 3")
}

func TestIdleConnectionsKeepNoHealthCheckOut(t *testing.T) {
	s, err := Serve(Config{Listen: "127.0.0.1:0", Role: "host", Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for range 2 * maxConnections {
		conn, err := net.Dial("tcp", s.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if _, err := io.WriteString(conn, "GET /livez HTTP/1.1\r\nHost: node\r\n\r\n"); err != nil {
			t.Fatal(err)
		}
		_ = conn.SetDeadline(time.Now().Add(idleTimeout / 2))
		if _, err := conn.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
	}
}
