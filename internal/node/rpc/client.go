package rpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/transport"
)

const (
	dialTimeout = 5 * time.Second
	// reachTimeout is the part of that which a host waits for a sign of life, since it tries one replica at a time.
	// It allows for a lost packet.
	reachTimeout = 2 * time.Second
	// hangUpAfter ends an idle connection before the server does, whose farewell could cross a call and leave it in doubt.
	hangUpAfter = idleTimeout - 30*time.Second
)

// ClientConfig configures NewClient.
type ClientConfig struct {
	Cluster *cluster.Cluster
	As      cluster.Role      // the role to present
	To      cluster.Role      // the role that the server must prove
	Network transport.Network // nil means transport.OS
	Server  addr.Locator
	From    addr.Locator // whose IP address to dial from; optional
	// Single makes a client for one call at a time, whose caller watches for silence. It speaks HTTP/1.1, in
	// which each message of a stream is written and read in place. HTTP/2 passes it through three goroutines.
	Single bool
}

// A Client keeps at most one connection to one server, opened on first use and
// again after it breaks. It is a connect.HTTPClient, used as in
//
//	perchv1.NewStoreServiceClient(c, c.URL(), rpc.ClientOptions())
type Client struct {
	server   addr.Locator
	from     addr.Locator
	network  transport.Network
	tls      func() (*tls.Config, error) // asked at each dial, since certificates are replaced
	keyProof func() string
	isNode   bool
	single   bool
	reach    time.Duration
	closed   context.Context
	close    context.CancelFunc
	dialing  chan struct{} // held while dialing, so that a burst of calls shares one connection

	mu   sync.Mutex
	conn *http.ClientConn
	raw  net.Conn // beneath conn
}

// A DialError says that no connection was made, so the request was not sent.
type DialError struct {
	Server addr.Locator
	Err    error
}

func (e *DialError) Error() string { return fmt.Sprintf("connect to %v: %v", e.Server, e.Err) }
func (e *DialError) Unwrap() error { return e.Err }

// ClientOptions returns the options for every connect client.
func ClientOptions() connect.ClientOption {
	return connect.WithAcceptCompression("gzip", nil, nil)
}

// NewClient returns a client, without connecting yet.
func NewClient(cfg ClientConfig) (*Client, error) {
	c := &Client{server: cfg.Server, from: cfg.From, network: transport.Or(cfg.Network), isNode: sendsDatagrams(cfg.As), single: cfg.Single, dialing: make(chan struct{}, 1)}
	if c.reach = dialTimeout; cfg.As == cluster.Host {
		c.reach = reachTimeout
	}
	c.keyProof = func() string { return cfg.Cluster.KeyProof(cfg.As) }
	c.tls = func() (*tls.Config, error) {
		config, err := cfg.Cluster.ClientTLS(cfg.As, cfg.To)
		if err == nil && cfg.Single {
			config.NextProtos = []string{"http/1.1"}
		} else if err == nil && cfg.As == cluster.Host {
			config.NextProtos = []string{"h2", hostProtocol}
		}
		return config, err
	}
	if _, err := c.tls(); err != nil {
		return nil, err
	}
	c.closed, c.close = context.WithCancel(context.Background())
	return c, nil
}

// URL returns the server's base URL.
func (c *Client) URL() string { return "https://" + c.server.String() }

// Connect opens the connection if there is none. It lets a caller give the
// connection and the request separate deadlines.
func (c *Client) Connect(ctx context.Context) error {
	if _, err := c.connect(ctx); err != nil {
		return &DialError{c.server, err}
	}
	return nil
}

// Connected reports whether the connection is open.
func (c *Client) Connected() bool { return c.usable() != nil }

// Do sends a request once. It never retries.
func (c *Client) Do(req *http.Request) (*http.Response, error) {
	conn, err := c.connect(req.Context())
	if err != nil {
		if req.Body != nil {
			_ = req.Body.Close()
		}
		return nil, &DialError{c.server, err}
	}
	if c.isNode {
		introduce(req.Header)
	}
	if proof := c.keyProof(); proof != "" {
		req.Header.Set(keyProofHeader, proof)
	}
	return conn.RoundTrip(req)
}

// Reset drops the connection, failing the calls on it. A caller that suspects
// the server has died silently need not wait for pings to find out.
func (c *Client) Reset() {
	c.mu.Lock()
	conn, raw := c.conn, c.raw
	c.conn, c.raw = nil, nil
	c.mu.Unlock()
	if conn != nil {
		_ = raw.Close() // first, so that TLS's farewell cannot block on a dead peer
		_ = conn.Close()
	}
}

// Close fails all calls, present and future, and drops the connection.
func (c *Client) Close() {
	c.close()
	c.dialing <- struct{}{}
	c.Reset()
	<-c.dialing
}

func (c *Client) usable() *http.ClientConn {
	c.mu.Lock()
	defer c.mu.Unlock()
	// After a GOAWAY, Err stays nil until the server closes, but a connection without calls has room for none.
	if c.conn == nil || c.conn.Err() != nil || c.conn.InFlight() == 0 && c.conn.Available() == 0 {
		return nil
	}
	return c.conn
}

func (c *Client) connect(ctx context.Context) (*http.ClientConn, error) {
	if conn := c.usable(); conn != nil {
		return conn, nil
	}
	select {
	case c.dialing <- struct{}{}:
		defer func() { <-c.dialing }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if c.closed.Err() != nil {
		return nil, net.ErrClosed
	}
	if conn := c.usable(); conn != nil {
		return conn, nil
	}
	c.Reset()
	return c.dial(ctx)
}

func (c *Client) dial(ctx context.Context) (*http.ClientConn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	defer context.AfterFunc(c.closed, cancel)()
	tlsConfig, err := c.tls()
	if err != nil {
		return nil, err
	}
	reach, reached := context.WithTimeout(ctx, c.reach)
	defer reached()
	raw, err := c.network.Dial(transport.WithSource(reach, c.from), c.server)
	if err != nil {
		return nil, err
	}
	beneath := raw
	if slices.Contains(tlsConfig.NextProtos, hostProtocol) {
		heard := context.AfterFunc(reach, func() { _ = raw.SetReadDeadline(time.Unix(1, 0)) })
		defer heard()
		beneath = &queuingConn{raw, heard}
	}
	t := &http.Transport{
		DialContext:        func(context.Context, string, string) (net.Conn, error) { return beneath, nil },
		TLSClientConfig:    tlsConfig,
		Protocols:          new(http.Protocols),
		HTTP2:              http2Config(),
		IdleConnTimeout:    hangUpAfter,
		DisableCompression: true,
	}
	t.Protocols.SetHTTP1(c.single)
	t.Protocols.SetHTTP2(!c.single)
	conn, err := t.NewClientConn(ctx, "https", c.server.String())
	if err != nil {
		_ = raw.Close()
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.conn, c.raw = conn, raw
	return conn, nil
}
