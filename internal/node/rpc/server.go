// Package rpc carries the control connections: HTTP/2 over mutual TLS on a
// transport.Network. It owns their limits and timeouts, and which role may call
// which procedure.
package rpc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/version"
	"perch.example/perch/transport"
)

const (
	maxStreams       = 8192 // calls open at once on one connection
	maxHeaderBytes   = 16 << 10
	handshakeTimeout = 10 * time.Second
	idleTimeout      = 5 * time.Minute
	writeTimeout     = 30 * time.Second // for a peer that stops reading
	// A connection whose peer died silently is closed after pingAfter + pingTimeout.
	pingAfter   = 5 * time.Second
	pingTimeout = 5 * time.Second
)

func http2Config() *http.HTTP2Config {
	return &http.HTTP2Config{
		MaxConcurrentStreams: maxStreams,
		SendPingTimeout:      pingAfter,
		PingTimeout:          pingTimeout,
		WriteByteTimeout:     writeTimeout,
	}
}

// HandlerOptions returns the options for every connect handler.
func HandlerOptions() connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(MaxRequestBytes),
		connect.WithCompression("gzip", nil, nil), // costs more latency than it saves
		connect.WithCodec(codec{"proto", proto.MarshalOptions{}.MarshalAppend, proto.Unmarshal}),
		// protojson rejects unknown fields, which connect's codec ignores. Here a misspelt
		// "expectedVersion" would turn a guarded write into an unguarded one.
		connect.WithCodec(codec{"json", protojson.MarshalOptions{}.MarshalAppend, protojson.Unmarshal}),
		connect.WithCodec(codec{"json; charset=utf-8", protojson.MarshalOptions{}.MarshalAppend, protojson.Unmarshal}),
	)
}

// ServerConfig configures Serve.
type ServerConfig struct {
	Cluster *cluster.Cluster
	Role    cluster.Role      // Replica or Router
	Network transport.Network // nil means transport.OS
	Listen  addr.Locator
	// Handler sees only the calls that the peer's role allows; see rolesFor.
	Handler http.Handler
	Logger  *slog.Logger // nil discards
	// ClusterVersion, if set, gives the earliest release whose nodes may join.
	ClusterVersion func() version.Number
	// Admit, if set, may refuse a call that the peer's role allows, as that of a revoked machine.
	Admit func(context.Context) error
}

// Stats counts a server's work. Bytes are as on the wire, with TLS.
type Stats struct {
	Connections uint64 // accepted so far
	Requests    uint64
	Denied      uint64 // requests that the peer's role does not allow
	TurnedAway  uint64 // requests and connections that were too large, too slow or too many
	BytesIn     uint64
	BytesOut    uint64
}

// A Server serves control connections until it is closed.
type Server struct {
	http     *http.Server
	handler  http.Handler
	gate     *gate
	hosts    turnstile
	cancel   context.CancelFunc
	unfollow func()
	done     chan struct{}

	clusterVersion func() version.Number
	admit          func(context.Context) error

	connections, requests, denied, bytesIn, bytesOut atomic.Uint64

	mu   sync.Mutex
	open map[*meteredConn]*share // nil once closed; a share is nil until the first request
}

// Serve listens and serves in the background. It speaks HTTP/2, and HTTP/1.1
// for simple JSON clients.
func Serve(cfg ServerConfig) (*Server, error) { return serve(cfg, defaultLimits) }

func serve(cfg ServerConfig, limits limits) (*Server, error) {
	if _, err := cfg.Cluster.ServerTLS(cfg.Role); err != nil {
		return nil, err
	}
	listener, err := transport.Or(cfg.Network).Listen(cfg.Listen)
	if err != nil {
		return nil, err
	}
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	ctx, cancel := context.WithCancel(context.Background())
	s := &Server{handler: cfg.Handler, cancel: cancel, done: make(chan struct{}), open: make(map[*meteredConn]*share)}
	s.gate, s.clusterVersion, s.admit = newGate(limits), cfg.ClusterVersion, cfg.Admit
	s.http = &http.Server{
		Handler:           http.HandlerFunc(s.serveHTTP),
		HTTP2:             http2Config(),
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ConnState:         s.countConnection,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ErrorLog:          log.New(&handshakeLog{logger: cfg.Logger}, "", 0),
	}
	s.hosts = newTurnstile(limits.cores, limits.queue, &s.gate.turnedAway)
	tlsConfig := s.hosts.guard(followCertificates(cfg.Cluster, cfg.Role))
	s.unfollow = cfg.Cluster.OnReload(func() { s.dropDistrusted(cfg.Cluster) })
	go func() {
		defer close(s.done)
		err := s.http.Serve(tls.NewListener(meteredListener{listener, s}, tlsConfig))
		if !errors.Is(err, http.ErrServerClosed) {
			cfg.Logger.Error("stopped accepting control connections", "error", err)
		}
	}()
	return s, nil
}

// A client would take a refusal of GetLeader for an outage. The other two check for themselves, by what the request holds.
var passesAdmit = map[string]bool{
	perchv1.StoreServiceGetLeaderProcedure: true, perchv1.StoreServiceJoinProcedure: true, perchv1.StoreServiceFetchKeysProcedure: true,
}

func (s *Server) serveHTTP(w http.ResponseWriter, r *http.Request) {
	s.requests.Add(1)
	if !allow(w, r, rolesFor(r.URL.Path)) {
		s.denied.Add(1)
		return
	}
	r = scoped(r)
	if s.admit != nil && !passesAdmit[r.URL.Path] {
		if err := s.admit(r.Context()); err != nil {
			s.denied.Add(1)
			_ = connect.NewErrorWriter().Write(w, r, err)
			return
		}
	}
	if !s.compatible(w, r) {
		s.gate.turnedAway.Add(1)
		return
	}
	if _, public := access[r.URL.Path]; public {
		s.gate.serve(w, r, s.handler)
		return
	}
	s.handler.ServeHTTP(w, r)
}

// countConnection charges a connection to its role's share at its first request, and closes it if that is used up.
func (s *Server) countConnection(conn net.Conn, state http.ConnState) {
	if state != http.StateActive {
		return
	}
	secured := conn.(*tls.Conn)
	metered := secured.NetConn().(*meteredConn)
	if metered.counted.Swap(true) {
		return
	}
	peer := secured.ConnectionState()
	share := s.gate.shares[classOf(cluster.PeerRole(&peer))]
	s.mu.Lock()
	_, open := s.open[metered]
	if open {
		s.open[metered] = share
	}
	full := open && share.connected.Add(1) > s.gate.fit(share.connections)
	s.mu.Unlock()
	if full {
		s.gate.turnedAway.Add(1)
		_ = metered.Close()
	}
}

// Stats returns the counters.
func (s *Server) Stats() Stats {
	return Stats{
		Connections: s.connections.Load(),
		Requests:    s.requests.Load(),
		Denied:      s.denied.Load(),
		TurnedAway:  s.gate.turnedAway.Load(),
		BytesIn:     s.bytesIn.Load(),
		BytesOut:    s.bytesOut.Load(),
	}
}

// Close closes the listener and every connection, and cancels the contexts of
// running handlers. It does not wait for those handlers.
func (s *Server) Close() error {
	s.unfollow()
	s.mu.Lock()
	open := s.open
	s.open = nil
	s.mu.Unlock()
	// Closing below TLS first keeps its farewell from blocking on a dead peer.
	for conn := range open {
		_ = conn.Conn.Close()
	}
	s.cancel()
	err := s.http.Close()
	<-s.done
	return err
}

type meteredListener struct {
	net.Listener
	server *Server
}

func (l meteredListener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	s := l.server
	s.connections.Add(1)
	conn := &meteredConn{Conn: raw, server: s}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil || int64(len(s.open)) >= s.gate.fit(int64(s.gate.connections)) {
		s.gate.turnedAway.Add(1)
		_ = raw.Close()
	} else {
		s.open[conn] = nil
	}
	return conn, nil
}

type meteredConn struct {
	net.Conn
	server      *Server
	counted     atomic.Bool
	authority   atomic.Pointer[x509.Certificate] // that issued the peer's certificate
	beforeWrite atomic.Pointer[func()]           // called once
}

func (c *meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.server.bytesIn.Add(uint64(n))
	return n, err
}

func (c *meteredConn) Write(p []byte) (int, error) {
	if f := c.beforeWrite.Swap(nil); f != nil {
		(*f)()
	}
	n, err := c.Conn.Write(p)
	c.server.bytesOut.Add(uint64(n))
	return n, err
}

func (c *meteredConn) Close() error {
	c.server.mu.Lock()
	if share := c.server.open[c]; share != nil {
		share.connected.Add(-1)
	}
	delete(c.server.open, c)
	c.server.mu.Unlock()
	return c.Conn.Close()
}
