package services

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/grpchealth"
	"k8s.io/client-go/util/cert"
)

// A substitute answers probes as their pods last did.
type substitute struct {
	*http.Server
	at     netip.AddrPort
	passes atomic.Pointer[map[question]bool]
	// abstains says that it neither passes nor fails an HTTP probe. kubelet discards one whose body is cut short.
	abstains atomic.Bool
}

// A question tells apart the probes of one port. Its subject is an HTTP path or a gRPC service.
type question struct{ host, subject string }

func (s *substitute) fails(q question) bool {
	passes, known := (*cmp.Or(s.passes.Load(), new(map[question]bool)))[q]
	return known && !passes
}

type hostKey struct{}

func newSubstitute() (*substitute, error) {
	chain, key, err := cert.GenerateSelfSignedCertKey("localhost", nil, nil) // kubelet verifies none
	if err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return nil, err
	}
	l, err := net.ListenTCP("tcp6", &net.TCPAddr{IP: net.IPv6loopback})
	if err != nil {
		return nil, err
	}
	mux, protocols := http.NewServeMux(), new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	s := &substitute{
		Server: &http.Server{Handler: mux, Protocols: protocols, ReadTimeout: time.Minute, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0)}, // a TCP probe just hangs up
		at:     l.Addr().(*net.TCPAddr).AddrPort(),
	}
	path, health := grpchealth.NewHandler(s)
	mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
		health.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), hostKey{}, r.Host)))
	})
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if s.abstains.Load() {
			w.Header().Set("Content-Length", "1")
			return
		}
		if s.fails(question{r.Host, strings.TrimPrefix(r.RequestURI, "/")}) {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	go func() { _ = s.Serve(optionalTLS{l, &tls.Config{Certificates: []tls.Certificate{certificate}}}) }() // until Close
	return s, nil
}

// Check implements grpchealth.Checker.
func (s *substitute) Check(ctx context.Context, r *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if s.fails(question{ctx.Value(hostKey{}).(string), r.Service}) {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}

// An optionalTLS listener serves clients with and without TLS, since a detour may not know which a port gets.
type optionalTLS struct {
	net.Listener
	config *tls.Config
}

func (l optionalTLS) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &lazyConn{c, sync.OnceValue(func() net.Conn {
		const handshake = 22 // the type of TLS's first record
		plain := bufferedConn{c, bufio.NewReader(c)}
		if first, err := plain.in.Peek(1); err == nil && first[0] == handshake { // or the read fails too
			return tls.Server(plain, l.config)
		}
		return plain
	})}, nil
}

type bufferedConn struct {
	net.Conn
	in *bufio.Reader
}

func (c bufferedConn) Read(b []byte) (int, error) { return c.in.Read(b) }

// A lazyConn waits for its client's first byte only once it is used.
type lazyConn struct {
	net.Conn
	inner func() net.Conn
}

func (c *lazyConn) Read(b []byte) (int, error)  { return c.inner().Read(b) }
func (c *lazyConn) Write(b []byte) (int, error) { return c.inner().Write(b) }
