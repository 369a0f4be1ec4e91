// Package conduit carries large states between agents by TLS over TCP, off their loops.
//
// A connection serves one move. It rests on the datagram key, and on no authority: the target sends its source a sealed
// ticket, which has the public key that it will show and a secret that the source must quote. The same ticket opens the
// move's bypass, which is a second connection that the agents give to their movers.
package conduit

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent/handoff/transfer"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/transport"
)

const (
	// Datagrams carry a stream of under worth bytes in about the time that a connection takes to open.
	worth = 1 << 20

	openPatience = 3 * time.Second
	redialAfter  = time.Second
	warnEvery    = time.Minute
	// maxStrangers bounds the connections that have yet to quote a secret.
	maxStrangers = 256
)

type secret [16]byte

// Config describes one agent's end.
type Config struct {
	Self    addr.Locator
	Network transport.Network
	// Enter runs a function on the agent's loop, or reports false if that has stopped.
	Enter  func(func(now time.Time)) bool
	Logger *slog.Logger
}

// An Endpoint implements transfer.Conduits.
type Endpoint struct {
	cfg      Config
	life     context.Context
	end      context.CancelFunc
	listener net.Listener // nil if the port is taken
	identity func() tls.Certificate

	sent, failures atomic.Uint64

	mu       sync.Mutex
	expected map[secret]func(*line) // what takes a caller that quotes each, and closes its line
	warned   time.Time
}

// An arrival is a move whose source may connect.
type arrival struct {
	ctx     context.Context
	inlet   *transfer.Inlet
	hangUp  context.CancelFunc // ends its latest connection; under Endpoint.mu
	serving sync.Mutex
}

// Listen returns an endpoint, which must be closed. If it cannot have its port, it warns and only dials.
func Listen(cfg Config) *Endpoint {
	e := &Endpoint{cfg: cfg, identity: sync.OnceValue(newIdentity), expected: map[secret]func(*line){}}
	e.life, e.end = context.WithCancel(context.Background())
	if listener, err := cfg.Network.Listen(cfg.Self); err != nil {
		cfg.Logger.Warn("cannot listen for TCP, so large states will arrive more slowly, by UDP", "error", err)
	} else {
		e.listener = listener
		go e.accept()
	}
	return e
}

func newIdentity() tls.Certificate {
	public, private, _ := ed25519.GenerateKey(nil) // the system's randomness does not fail
	template := new(x509.Certificate)
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		panic("conduit: " + err.Error())
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}
}

// Close frees the port, and ends every connection. It may be repeated.
func (e *Endpoint) Close() error {
	if e.end(); e.listener == nil {
		return nil
	}
	if err := e.listener.Close(); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

// Stats returns the bytes of state that it has sent, and how many of its connections could not be opened.
func (e *Endpoint) Stats() (sent, failures uint64) { return e.sent.Load(), e.failures.Load() }

// Worth implements transfer.Conduits.
func (*Endpoint) Worth() uint64 { return worth }

// Expect implements transfer.Conduits.
func (e *Endpoint) Expect(ctx context.Context, in *transfer.Inlet) ([]byte, *transfer.Bypass) {
	if e.listener == nil {
		return nil, nil
	}
	var s secret
	_, _ = rand.Read(s[:]) // which never fails
	a := &arrival{ctx: ctx, inlet: in, hangUp: func() {}}
	bypass, takeBypass := e.expectBypass(ctx)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.expected[s] = func(l *line) { e.serve(l, a) }
	e.expected[s.forBypass()] = takeBypass
	context.AfterFunc(ctx, func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.expected, s)
		delete(e.expected, s.forBypass())
	})
	return slices.Concat(s[:], []byte(e.identity().PrivateKey.(ed25519.PrivateKey).Public().(ed25519.PublicKey))), bypass
}

func (e *Endpoint) accept() {
	strangers := make(chan struct{}, maxStrangers)
	for e.life.Err() == nil {
		conn, err := e.listener.Accept()
		if err != nil {
			wait.For(e.life, 10*time.Millisecond) // closed, or out of descriptors
			continue
		}
		strangers <- struct{}{}
		go func() {
			l := &line{Conn: conn}
			take := e.greet(l)
			<-strangers
			if take == nil {
				l.close()
				return
			}
			take(l)
		}()
	}
}

// greet returns what takes a caller, or nil if that knows no move's secret.
func (e *Endpoint) greet(l *line) func(*line) {
	l.secure = tls.Server(l, &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{e.identity()}, SessionTicketsDisabled: true})
	ctx, cancel := context.WithTimeout(e.life, openPatience)
	defer cancel()
	defer context.AfterFunc(ctx, l.close)()
	var s secret
	if _, err := io.ReadFull(l.secure, s[:]); err != nil {
		return nil
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.expected[s]
}

// during returns a context that also ends with the endpoint.
func (e *Endpoint) during(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(e.life, cancel)
	return ctx, func() { stop(); cancel() }
}

// serve takes the place of the move's earlier connection, whose end may not have been heard.
func (e *Endpoint) serve(l *line, a *arrival) {
	defer l.close()
	ctx, cancel := e.during(a.ctx)
	defer cancel()
	e.mu.Lock()
	a.hangUp()
	a.hangUp = cancel
	e.mu.Unlock()
	a.serving.Lock()
	defer a.serving.Unlock()
	_ = l.receive(ctx, a.inlet, e.cfg.Enter) // the source sees it end
}

// Dial implements transfer.Conduits.
func (e *Endpoint) Dial(ctx context.Context, to addr.Locator, ticket []byte, out *transfer.Outlet) *transfer.Bypass {
	if len(ticket) != len(secret{})+ed25519.PublicKeySize {
		return nil
	}
	s, key := secret(ticket), ed25519.PublicKey(slices.Clone(ticket[len(secret{}):]))
	go func() {
		ctx, cancel := e.during(ctx)
		defer cancel()
		for again := true; again; again = wait.For(ctx, redialAfter) {
			if l, err := e.open(ctx, to, s, key); err == nil {
				_ = l.send(ctx, out, &e.sent) // datagrams take over
			} else if ctx.Err() == nil {
				e.warn(to, err)
			}
		}
	}()
	return &transfer.Bypass{
		Connect: func(ctx context.Context) (*os.File, []byte, error) { return e.dialBypass(ctx, to, s, key) },
		Sent:    &e.sent,
	}
}

func (e *Endpoint) open(ctx context.Context, to addr.Locator, s secret, key ed25519.PublicKey) (*line, error) {
	ctx, cancel := context.WithTimeout(ctx, openPatience)
	defer cancel()
	conn, err := e.cfg.Network.Dial(transport.WithSource(ctx, e.cfg.Self), to)
	if err != nil {
		return nil, err
	}
	l := &line{Conn: conn}
	l.secure = tls.Client(l, &tls.Config{
		MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.X25519}, DynamicRecordSizingDisabled: true,
		InsecureSkipVerify: true, // the key is checked instead of a chain
		VerifyConnection: func(state tls.ConnectionState) error {
			if !key.Equal(state.PeerCertificates[0].PublicKey) {
				return errors.New("another than the move's target answers")
			}
			return nil
		},
	})
	if err = l.secure.HandshakeContext(ctx); err == nil {
		_, err = l.secure.Write(s[:])
	}
	if err != nil {
		l.close()
	}
	return l, err
}

func (e *Endpoint) warn(to addr.Locator, err error) {
	e.failures.Add(1)
	e.mu.Lock()
	due := time.Since(e.warned) >= warnEvery
	if due {
		e.warned = time.Now()
	}
	e.mu.Unlock()
	if due {
		e.cfg.Logger.Warn("large states go more slowly, by UDP; let hosts reach each other's port by TCP too", "target", to, "error", err)
	}
}
