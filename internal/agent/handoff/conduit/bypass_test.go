package conduit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent/handoff/transfer"
	"perch.example/perch/transport"
)

// anyPort is the machine's network, with a listener that is already open.
type anyPort struct {
	transport.Network
	listener net.Listener
}

func (p anyPort) Listen(addr.Locator) (net.Listener, error) { return p.listener, nil }

func (p anyPort) Dial(ctx context.Context, to addr.Locator) (net.Conn, error) {
	conn, err := p.Network.Dial(ctx, to)
	if err != nil {
		return nil, err
	}
	return lateReader{conn.(*net.TCPConn)}, nil
}

// A lateReader lets the other end get ahead, so that TLS could read too far.
type lateReader struct{ *net.TCPConn }

func (c lateReader) Read(b []byte) (int, error) {
	time.Sleep(5 * time.Millisecond)
	return c.TCPConn.Read(b)
}

func TestABypassIsABareSocketWithAKeyOfItsOwn(t *testing.T) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	at, err := addr.ParseLocator(listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	e := Listen(Config{Network: anyPort{transport.Or(nil), listener}, Logger: slog.New(slog.DiscardHandler)})
	defer e.Close()
	open := func() []byte {
		in, out := new(transfer.Inlet), new(transfer.Outlet)
		in.Serve(transfer.NewReceiver(nil), false)
		out.Serve(transfer.NewSender(nil), false)
		ticket, target := e.Expect(t.Context(), in)
		source := e.Dial(t.Context(), at, ticket, out)
		var keys [2][]byte
		var ends sync.WaitGroup
		for i, end := range []*transfer.Bypass{source, target} {
			ends.Go(func() {
				var err error
				if keys[i], err = greet(t.Context(), end); err != nil {
					t.Errorf("end %d: %v", i, err)
				}
			})
		}
		ends.Wait()
		if len(keys[0]) != bypassKeySize || !bytes.Equal(keys[0], keys[1]) {
			t.Errorf("the keys are %x", keys)
		}
		return keys[0]
	}
	if bytes.Equal(open(), open()) {
		t.Error("two moves have one key")
	}
}

// greet writes as soon as it has the socket, and fails unless the other end's greeting arrives whole.
func greet(ctx context.Context, end *transfer.Bypass) (key []byte, _ error) {
	const greeting = "perch"
	socket, key, err := end.Connect(ctx)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	conn, err := net.FileConn(socket)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	if err := conn.(*net.TCPConn).SetLinger(-1); err != nil { // A source's socket drops what is unsent.
		return nil, err
	}
	if _, err := io.WriteString(conn, greeting); err != nil {
		return nil, err
	}
	if err := conn.(*net.TCPConn).CloseWrite(); err != nil {
		return nil, err
	}
	if got, err := io.ReadAll(conn); err != nil || string(got) != greeting {
		return nil, errors.Join(fmt.Errorf("it has read %q", got), err)
	}
	return key, nil
}
