package conduit

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent/handoff/transfer"
	"perch.example/perch/transport"
)

// pipes is a network with one listener.
type pipes struct {
	transport.Network
	net.Listener
	calls chan net.Conn
}

func (p pipes) Listen(addr.Locator) (net.Listener, error) { return p, nil }
func (p pipes) Close() error                              { close(p.calls); return nil }

func (p pipes) Accept() (net.Conn, error) {
	if conn, ok := <-p.calls; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) Dial(context.Context, addr.Locator) (net.Conn, error) {
	ours, theirs := net.Pipe()
	p.calls <- theirs
	return ours, nil
}

func TestOnlyAMovesTicketOpensItsConduit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := Listen(Config{Network: pipes{calls: make(chan net.Conn)}, Logger: slog.New(slog.DiscardHandler)})
		defer e.Close()
		in := new(transfer.Inlet)
		in.Serve(transfer.NewReceiver(nil), false)
		move, end := context.WithCancel(t.Context())
		defer end()
		ticket, _ := e.Expect(move, in)
		s, key := secret(ticket), ed25519.PublicKey(ticket[len(secret{}):])
		opens := func(s secret) bool {
			if _, err := e.open(t.Context(), 0, s, key); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
			return in.IsOpen()
		}
		other, _, _ := ed25519.GenerateKey(nil)
		if _, err := e.open(t.Context(), 0, s, other); err == nil || !strings.Contains(err.Error(), "another than") {
			t.Errorf("a target with another key gave %v", err)
		}
		if opens(secret{}) || !opens(s) {
			t.Error("the wrong secret is taken, or the right one refused")
		}
		end()
		if synctest.Wait(); opens(s) {
			t.Error("the secret outlasts its move")
		}
	})
}
