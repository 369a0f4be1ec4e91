package machine

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/rpc"
	"os"
	"path/filepath"
	"sync"
	"time"

	"perch.example/perch/harness/bench/layout"
)

const (
	workerName = "worker.bench.perch"

	handshakeTimeout = 5 * time.Second
	maxHandshakes    = 64
	// queueTimeout lets a run start while the last one is still being cleared away.
	queueTimeout = 30 * time.Second
)

// WriteKey makes the secret that a coordinator and its workers share. It never replaces a file.
func WriteKey(path string) error {
	public, private, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		DNSNames:    []string{workerName},
		NotBefore:   time.Now().Add(-24 * time.Hour),
		NotAfter:    time.Now().AddDate(10, 0, 0),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		return err
	}
	key, err := x509.MarshalPKCS8PrivateKey(private)
	if err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(pem.Encode(f, &pem.Block{Type: "CERTIFICATE", Bytes: cert}),
		pem.Encode(f, &pem.Block{Type: "PRIVATE KEY", Bytes: key}), f.Close())
}

// LoadKey reads a file from WriteKey. Each end of a connection accepts only a holder of the same key.
func LoadKey(path string) (*tls.Config, error) {
	cert, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, fmt.Errorf("read the workers' key: %w", err)
	}
	pool := x509.NewCertPool()
	pool.AddCert(cert.Leaf)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{cert}, ServerName: workerName,
		RootCAs: pool, ClientCAs: pool, ClientAuth: tls.RequireAndVerifyClientCert,
	}, nil
}

// A Worker runs a coordinator's nodes on this machine, one run at a time. It starts only this program,
// and only as a replica, a router or hosts, besides what its Guest starts.
type Worker struct {
	Key   *tls.Config
	Ports layout.Ports
	// Keep, unless empty, gets a directory of logs and disks for each run.
	Keep   string
	Logger *slog.Logger
	// Guest, unless nil, makes one for each run, which keeps its logs in a directory unless that is empty.
	Guest func(ports layout.Ports, keep string) Guest
}

// Serve accepts coordinators until ctx ends, and returns once nothing of their runs is left.
func (w *Worker) Serve(ctx context.Context, l net.Listener) error {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = l.Close() })
	waiting, turn := make(chan struct{}, maxHandshakes), make(chan struct{}, 1)
	for {
		raw, err := l.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		select {
		case waiting <- struct{}{}:
			sessions.Go(func() {
				defer func() { <-waiting }()
				if err := w.session(ctx, tls.Server(raw, w.Key), turn); err != nil {
					w.Logger.Warn("connection ended", "from", raw.RemoteAddr(), "error", err)
				}
			})
		default:
			_ = raw.Close()
		}
	}
}

func (w *Worker) session(ctx context.Context, conn *tls.Conn, turn chan struct{}) error {
	hangUp := func() { _ = conn.NetConn().Close() }
	defer hangUp()
	defer context.AfterFunc(ctx, hangUp)()
	handshake, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := conn.HandshakeContext(handshake); err != nil {
		return err
	}
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-time.After(queueTimeout):
		return errors.New("another run is in progress")
	case <-ctx.Done():
		return nil
	}
	m := &Machine{ports: w.Ports}
	if w.Keep != "" {
		m.keep = filepath.Join(w.Keep, time.Now().UTC().Format("20060102-150405.000"))
	}
	if w.Guest != nil {
		m.guest = w.Guest(m.ports, m.keep)
	}
	w.Logger.Info("run started", "coordinator", conn.RemoteAddr())
	defer w.Logger.Info("run ended")
	return serve(conn, m)
}

// Dial connects to a worker.
func Dial(ctx context.Context, address string, key *tls.Config) (*Client, error) {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: handshakeTimeout}, Config: key}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("worker %s: %w", address, err)
	}
	c := &Client{Name: address, From: conn.LocalAddr().(*net.TCPAddr).AddrPort().Addr().Unmap(), rpc: rpc.NewClient(conn)}
	var g Greeting
	if err = c.Call(ctx, "Hello", None{}, &g); err != nil {
		err = fmt.Errorf("%w (is it busy with another run?)", err)
	} else if g.Version != protocolVersion {
		err = fmt.Errorf("worker %s speaks version %d, and this program %d", address, g.Version, protocolVersion)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	c.Ports, c.Cores = g.Ports, g.Cores
	return c, nil
}
