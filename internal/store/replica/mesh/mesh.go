// Package mesh carries messages between replicas, over two TLS connections for each direction, so that
// a heartbeat never waits behind a bulk message. It owns dialing, and noticing that a connection has died in silence.
//
// A connection starts as an HTTP/1.1 upgrade on the replica's control port. Then the
// dialer sends messages, each after its length in four bytes, and the other end
// sends a byte now and then to show that it is there. An empty message only keeps the connection open.
package mesh

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/transport"
)

// Path is where a Mesh must be served.
const Path = "/perch.replica/mesh"

const (
	protocol   = "perch-mesh/2"
	fromHeader = "Perch-From"
	runHeader  = "Perch-Run" // differs each time a replica starts

	pulseEvery = 250 * time.Millisecond
	// A connection is dialed again when it has had no pulse for pulseTimeout. TCP
	// alone would take minutes, and would back off for long after a partition.
	pulseTimeout = time.Second
	// A link with nothing to send is closed, as is a connection on which nothing arrives.
	idleTimeout = 10 * time.Second
	bufferSize  = 64 << 10
)

// Config configures New.
type Config struct {
	Self       addr.Locator
	Network    transport.Network
	TLS        func() (*tls.Config, error) // asked at each dial
	MaxMessage int
	// Bulk picks the messages that go on the second connection. Each connection keeps its own order.
	Bulk func(message []byte) bool
	// Receive is called on each connection's goroutine, and may keep the message.
	// It may block, but not once Close has been called.
	Receive func(from addr.Locator, message []byte)
	// Dialable, if set, is told now and then whether a replica that is connected takes new connections too. It may
	// block as Receive may.
	Dialable func(to addr.Locator, dialable bool)
	Logger   *slog.Logger
}

// Stats counts messages' bytes, without TLS. Those that arrive are also counted by the server.
type Stats struct {
	BytesOut, BytesIn uint64
	DroppedQueueFull  uint64
}

// A Mesh is one replica's connections. It is an http.Handler for those that others dial.
type Mesh struct {
	cfg    Config
	run    string
	ctx    context.Context
	cancel context.CancelFunc
	wg     sync.WaitGroup

	bytesOut, bytesIn, queueFull atomic.Uint64

	mu    sync.Mutex      // also guards the links' fields
	links map[route]*link // nil once closed
}

// New returns a Mesh, which dials when it has something to send.
func New(cfg Config) *Mesh {
	m := &Mesh{cfg: cfg, run: rand.Text(), links: map[route]*link{}}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	return m
}

// Stats returns the counters.
func (m *Mesh) Stats() Stats {
	return Stats{m.bytesOut.Load(), m.bytesIn.Load(), m.queueFull.Load()}
}

// Close closes every connection and waits for their goroutines.
func (m *Mesh) Close() {
	m.mu.Lock()
	m.links = nil
	m.mu.Unlock()
	m.cancel()
	m.wg.Wait()
}

// ServeHTTP receives from one replica until its connection ends.
func (m *Mesh) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	from, err := addr.ParseLocator(r.Header.Get(fromHeader))
	if err != nil || r.Header.Get("Upgrade") != protocol {
		http.Error(w, "this replica speaks "+protocol, http.StatusUpgradeRequired)
		return
	}
	if !m.greeted(from, r.Header.Get(runHeader)) {
		http.Error(w, "this replica is closing", http.StatusServiceUnavailable)
		return
	}
	defer m.wg.Done()
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, protocol+" needs HTTP/1.1", http.StatusHTTPVersionNotSupported)
		return
	}
	ctx, cancel := context.WithCancel(m.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { hangUp(conn) })
	_ = conn.SetDeadline(time.Time{}) // fails only on a closed connection
	if _, err := fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: %s\r\n\r\n",
		protocol, runHeader, m.run); err != nil {
		return
	}
	arriving := &countingReader{Reader: buffered}
	m.wg.Go(func() {
		defer cancel()
		pulse(ctx, conn, &arriving.reads)
	})
	in := bufio.NewReaderSize(arriving, bufferSize)
	for {
		message, err := readMessage(in, m.cfg.MaxMessage)
		if err != nil {
			m.cfg.Logger.Debug("connection from a replica ended", "from", from, "error", err)
			return
		}
		if len(message) > 0 {
			m.bytesIn.Add(uint64(len(message)))
			m.cfg.Receive(from, message)
		}
	}
}

// A countingReader shows progress within a message, which may take long on a slow link.
type countingReader struct {
	io.Reader
	reads atomic.Uint64
}

func (r *countingReader) Read(p []byte) (int, error) {
	r.reads.Add(1)
	return r.Reader.Read(p)
}

// greeted admits a connection. If its sender has restarted, or was out of reach,
// the links to it are dialed again at once.
func (m *Mesh) greeted(from addr.Locator, run string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.links == nil {
		return false
	}
	for _, r := range routesTo(from) {
		if l := m.links[r]; l != nil && l.run != run {
			l.run = run
			l.redial()
		}
	}
	m.wg.Add(1)
	return true
}

// pulse writes to a connection until it fails or nothing more arrives.
func pulse(ctx context.Context, conn net.Conn, reads *atomic.Uint64) {
	ticker := time.NewTicker(pulseEvery)
	defer ticker.Stop()
	var seen uint64
	for idle := time.Duration(0); idle < idleTimeout; idle += pulseEvery {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if _, err := conn.Write([]byte{0}); err != nil {
			return
		}
		if n := reads.Load(); n != seen {
			seen, idle = n, 0
		}
	}
}

func readMessage(in io.Reader, limit int) ([]byte, error) {
	var length [4]byte
	if _, err := io.ReadFull(in, length[:]); err != nil {
		return nil, err
	}
	n := int64(binary.BigEndian.Uint32(length[:]))
	if n > int64(limit) {
		return nil, fmt.Errorf("a message of %d bytes is over the limit of %d", n, limit)
	}
	message := make([]byte, n)
	_, err := io.ReadFull(in, message)
	return message, err
}

// hangUp closes below TLS, whose farewell could block on a dead peer.
func hangUp(conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	_ = conn.Close()
}
