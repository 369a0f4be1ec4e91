package conduit

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"io"
	"os"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent/handoff/transfer"
	"perch.example/perch/internal/base/wait"
)

// A bypass opens as a conduit does, but its source quotes another secret, and each agent then gives its mover the bare socket, with a
// key that the session exports. TLS reads ahead, so no mover may write until the other agent has left it. The target says so with
// one last byte by TLS, and the source with one outside it.

const (
	bypassLabel   = "EXPORTER-perch-bypass"
	bypassKeySize = 32
)

// forBypass returns the secret that opens the move's bypass.
func (s secret) forBypass() secret {
	sum := sha256.Sum256(append([]byte(bypassLabel), s[:]...))
	return secret(sum[:])
}

// A bareLine is a connection that has left TLS.
type bareLine struct {
	socket *os.File
	key    []byte
}

var errNoDescriptor = errors.New("the network's connections have no descriptors")

// strip returns the line's socket, and closes the line.
func (l *line) strip() (bareLine, error) {
	defer func() { _ = l.Close() }()
	conn, has := l.Conn.(interface{ File() (*os.File, error) })
	if !has {
		return bareLine{}, errNoDescriptor
	}
	state := l.secure.ConnectionState()
	key, err := state.ExportKeyingMaterial(bypassLabel, nil, bypassKeySize)
	if err != nil {
		return bareLine{}, err
	}
	socket, err := conn.File()
	return bareLine{socket, key}, err
}

// expectBypass returns the target's end, and what takes the source's call.
func (e *Endpoint) expectBypass(move context.Context) (*transfer.Bypass, func(*line)) {
	lines := make(chan bareLine)
	connect := func(ctx context.Context) (*os.File, []byte, error) {
		select {
		case bare := <-lines:
			return bare.socket, bare.key, nil
		case <-ctx.Done():
			return nil, nil, context.Cause(ctx)
		}
	}
	return &transfer.Bypass{Connect: connect}, func(l *line) {
		ctx, cancel := e.during(move)
		defer cancel()
		if err := l.leaveTLS(ctx, l.answerBypass); err != nil {
			return
		}
		bare, err := l.strip()
		if err != nil {
			return
		}
		select {
		case lines <- bare:
		case <-ctx.Done():
			_ = bare.socket.Close()
		}
	}
}

// dialBypass tries until it has one. It reports no failure to connect, since the move's conduit meets the same.
func (e *Endpoint) dialBypass(ctx context.Context, to addr.Locator, s secret, key ed25519.PublicKey) (*os.File, []byte, error) {
	ctx, cancel := e.during(ctx)
	defer cancel()
	for again := true; again; again = wait.For(ctx, redialAfter) {
		l, err := e.open(ctx, to, s.forBypass(), key)
		if err != nil {
			continue
		}
		if err := l.leaveTLS(ctx, l.confirmBypass); err != nil {
			continue
		}
		l.tuneSender()
		l.setUrgent(false)
		l.dropUnsentAtClose()
		bare, err := l.strip()
		return bare.socket, bare.key, err
	}
	return nil, nil, context.Cause(ctx)
}

// leaveTLS runs one end's last exchange, and closes the line if that fails.
func (l *line) leaveTLS(ctx context.Context, exchange func() error) error {
	ctx, cancel := context.WithTimeout(ctx, openPatience)
	defer cancel()
	stop := context.AfterFunc(ctx, l.close)
	if err := exchange(); err != nil {
		return err
	}
	if !stop() {
		return context.Cause(ctx)
	}
	return nil
}

func (l *line) answerBypass() error {
	if _, err := l.secure.Write([]byte{0}); err != nil {
		return err
	}
	_, err := io.ReadFull(l.Conn, make([]byte, 1))
	return err
}

func (l *line) confirmBypass() error {
	if _, err := io.ReadFull(l.secure, make([]byte, 1)); err != nil {
		return err
	}
	_, err := l.Conn.Write([]byte{0})
	return err
}
