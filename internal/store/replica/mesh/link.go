package mesh

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/transport"
)

const (
	// A message is dropped if this much is already waiting for its link.
	maxQueueBytes = 32 << 20
	dialTimeout   = time.Second
	redialAfter   = 50 * time.Millisecond
	// A replica is not dialable once probeFailures handshakes in a row have failed. They have long enough for a
	// replica that is merely busy.
	probeEvery    = 2 * time.Second
	probeTimeout  = 3 * time.Second
	probeFailures = 2
)

var (
	errRedial = errors.New("the replica has started again")
	errIdle   = errors.New("there is nothing to send")
)

// A route is one of the two connections to a replica.
type route struct {
	to   addr.Locator
	bulk bool
}

func routesTo(to addr.Locator) [2]route { return [2]route{{to, false}, {to, true}} }

// A link sends on one route.
type link struct {
	route
	wake chan struct{}

	queue  [][]byte
	bytes  int
	used   time.Time               // either route
	run    string                  // the peer's, as last heard
	cancel context.CancelCauseFunc // ends the present attempt
}

func (l *link) redial() {
	if l.cancel != nil {
		l.cancel(errRedial)
	}
}

// Send queues a message, which must not be changed afterwards. It never blocks.
func (m *Mesh) Send(to addr.Locator, message []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.links == nil {
		return
	}
	now := time.Now()
	for _, r := range routesTo(to) { // both stay open, so that no commit waits for a dial
		if m.links[r] == nil {
			l := &link{route: r, wake: make(chan struct{}, 1)}
			m.links[r] = l
			m.wg.Go(func() { m.maintain(l) })
		}
		m.links[r].used = now
	}
	l := m.links[route{to, m.cfg.Bulk(message)}]
	if l.bytes >= maxQueueBytes {
		m.queueFull.Add(1)
		return
	}
	l.queue, l.bytes = append(l.queue, message), l.bytes+len(message)
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// take empties the queue, and gives it spare to use next.
func (m *Mesh) take(l *link, spare [][]byte) [][]byte {
	clear(spare)
	m.mu.Lock()
	defer m.mu.Unlock()
	queue := l.queue
	l.queue, l.bytes = spare[:0], 0
	return queue
}

func (m *Mesh) inUse(l *link) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Since(l.used) < idleTimeout
}

// maintain keeps a link connected for as long as it is used.
func (m *Mesh) maintain(l *link) {
	for warned := false; ; {
		ctx, cancel := context.WithCancelCause(m.ctx)
		m.mu.Lock()
		l.cancel = cancel
		unused := m.links == nil || len(l.queue) == 0 && time.Since(l.used) >= idleTimeout
		if unused {
			delete(m.links, l.route)
		}
		m.mu.Unlock()
		if unused {
			cancel(nil)
			return
		}
		err := m.connect(ctx, l)
		m.cfg.Logger.Debug("connection to a replica ended", "to", l.to, "error", err)
		invalid, ok := errors.AsType[x509.CertificateInvalidError](err)
		expired := ok && invalid.Reason == x509.Expired
		if expired && !warned && !l.bulk {
			m.cfg.Logger.Error("by this machine's clock a replica's certificate is out of date; check the clock, or renew the keys", "replica", l.to, "error", err)
		}
		warned = expired
		select {
		case <-ctx.Done():
		case <-time.After(redialAfter):
		}
		cancel(nil)
		// What waited for a dead peer would only mislead the one that comes back.
		m.take(l, nil) // Raft sends again what still matters
	}
}

// connect dials, and sends until the connection fails.
func (m *Mesh) connect(ctx context.Context, l *link) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := time.AfterFunc(dialTimeout, func() { cancel(errors.New("no answer")) })
	defer timeout.Stop()
	tlsConfig, err := m.cfg.TLS()
	if err != nil {
		return err
	}
	raw, err := m.cfg.Network.Dial(transport.WithSource(ctx, m.cfg.Self), l.to)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { hangUp(raw) })
	conn := tls.Client(raw, tlsConfig)
	pulses := bufio.NewReader(conn)
	if err := m.upgrade(conn, pulses, l); err != nil {
		return err
	}
	m.wg.Go(func() {
		defer timeout.Stop()
		for {
			timeout.Reset(pulseTimeout)
			if _, err := pulses.ReadByte(); err != nil {
				cancel(err)
				return
			}
		}
	})
	if !l.bulk && m.cfg.Dialable != nil {
		m.wg.Go(func() { m.probe(ctx, l.to) })
	}
	out := bufio.NewWriterSize(conn, bufferSize)
	keepOpen := time.NewTicker(idleTimeout / 4)
	defer keepOpen.Stop()
	var batch [][]byte
	for {
		batch = m.take(l, batch)
		for _, message := range batch {
			// The writer keeps its first error for Flush.
			_, _ = out.Write(binary.BigEndian.AppendUint32(out.AvailableBuffer(), uint32(len(message))))
			_, _ = out.Write(message)
			m.bytesOut.Add(uint64(len(message)))
		}
		if err := out.Flush(); err != nil {
			return err
		}
		select {
		case <-l.wake:
		case <-keepOpen.C:
			if !m.inUse(l) {
				return errIdle
			}
			_, _ = out.Write(make([]byte, 4))
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// probe finds out what a new caller would meet. An open connection with small messages outlasts a closed firewall or
// a path that drops large packets.
func (m *Mesh) probe(ctx context.Context, to addr.Locator) {
	for failures := 0; ; {
		m.cfg.Dialable(to, failures < probeFailures)
		if !wait.For(ctx, probeEvery) {
			return
		}
		if failures++; m.handshake(ctx, to) == nil {
			failures = 0
		}
	}
}

func (m *Mesh) handshake(ctx context.Context, to addr.Locator) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	tlsConfig, err := m.cfg.TLS()
	if err != nil {
		return err
	}
	raw, err := m.cfg.Network.Dial(transport.WithSource(ctx, m.cfg.Self), to)
	if err != nil {
		return err
	}
	defer hangUp(raw)
	return tls.Client(raw, tlsConfig).HandshakeContext(ctx)
}

func (m *Mesh) upgrade(conn net.Conn, in *bufio.Reader, l *link) error {
	if _, err := fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %v\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: %v\r\n%s: %s\r\n\r\n",
		Path, l.to, protocol, fromHeader, m.cfg.Self, runHeader, m.run); err != nil {
		return err
	}
	response, err := http.ReadResponse(in, nil)
	if err != nil {
		return err
	}
	_ = response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		return fmt.Errorf("upgrade to %s: %s", protocol, response.Status)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	l.run = response.Header.Get(runHeader)
	return nil
}
