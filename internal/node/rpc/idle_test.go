package rpc

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
	"perch.example/perch/transport"
)

// pipes is a network in memory with one listener, so that five minutes take no time.
type pipes struct {
	transport.Network
	conns  chan net.Conn
	closed chan struct{}
}

func (p pipes) Listen(addr.Locator) (net.Listener, error) { return p, nil }
func (p pipes) Addr() net.Addr                            { return new(net.TCPAddr) }
func (p pipes) Close() error                              { close(p.closed); return nil }

func (p pipes) Dial(context.Context, addr.Locator) (net.Conn, error) {
	near, far := net.Pipe()
	p.conns <- far
	return near, nil
}

func (p pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

// afterOneCall runs f in a bubble, with a client that has just made a call.
func afterOneCall(t *testing.T, f func(t *testing.T, conn *Client, call func() error)) {
	synctest.Test(t, func(t *testing.T) {
		at, network := must(addr.ParseLocator("127.0.0.1:7400")), pipes{conns: make(chan net.Conn), closed: make(chan struct{})}
		keys := must(cluster.Generate([]addr.Locator{at}))
		_, handler := perchv1.NewStoreServiceHandler(new(service), HandlerOptions())
		server := must(Serve(ServerConfig{Cluster: keys, Role: cluster.Replica, Network: network, Listen: at, Handler: handler}))
		defer server.Close()
		conn := must(NewClient(ClientConfig{Cluster: keys, As: cluster.Admin, To: cluster.Replica, Network: network, Server: at}))
		defer conn.Close()
		api := perchv1.NewStoreServiceClient(conn, conn.URL(), ClientOptions())
		call := func() error { return move(t.Context(), api, "", 0) }
		must(0, call())
		f(t, conn, call)
	})
}

// After idleTimeout the server sends GOAWAY, and closes a second later. ClientConn.Err is nil until then.
func TestACallJustAfterTheIdleTimeoutDialsAgain(t *testing.T) {
	for _, idle := range []time.Duration{hangUpAfter + time.Second/2, idleTimeout - time.Second/2, idleTimeout + time.Second/2, idleTimeout + 2*time.Second} {
		afterOneCall(t, func(t *testing.T, _ *Client, call func() error) {
			time.Sleep(idle)
			if err := call(); err != nil {
				t.Errorf("after %v, a call to a server that is up fails: %v", idle, err)
			}
		})
	}
}

func TestAnIdleClientHangsUpBeforeTheServer(t *testing.T) {
	afterOneCall(t, func(t *testing.T, conn *Client, _ func() error) {
		if time.Sleep(idleTimeout - time.Second); conn.Connected() {
			t.Error("a call could cross the server's GOAWAY")
		}
	})
}
