package machine

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/rpc"
	"runtime"

	"perch.example/perch/harness/bench/layout"
)

// A Client is a coordinator's connection to one machine. Closing it ends the machine's share of the run.
type Client struct {
	// Name is the worker's address, or empty for this machine.
	Name  string
	Ports layout.Ports
	Cores int
	// From is the address from which this machine reaches the worker.
	From netip.Addr

	rpc   *rpc.Client
	ended <-chan error // nil for a worker
}

// Local returns a machine in this process. Unless keep is empty, its logs and disks stay there.
func Local(keep string) *Client {
	ours, theirs := net.Pipe()
	ended := make(chan error, 1)
	go func() { ended <- serve(theirs, &Machine{keep: keep}) }()
	return &Client{Cores: runtime.GOMAXPROCS(0), rpc: rpc.NewClient(ours), ended: ended}
}

// serve runs m until conn ends, and returns once nothing of the run is left.
func serve(conn net.Conn, m *Machine) error {
	m.ctx, m.stop = context.WithCancelCause(context.Background())
	server := rpc.NewServer()
	if err := server.Register(m); err != nil {
		return errors.Join(err, conn.Close())
	}
	// ServeConn waits for the calls in progress, and those wait for processes that only close will end.
	connected, hangUp := context.WithCancel(context.Background())
	go func() {
		defer hangUp()
		server.ServeConn(watchedConn{conn, hangUp})
	}()
	<-connected.Done()
	err := m.close()
	_ = conn.Close() // the other end has gone
	return err
}

type watchedConn struct {
	net.Conn
	hangUp func()
}

func (c watchedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err != nil {
		c.hangUp()
	}
	return n, err
}

// Call calls a method of Machine. A nil reply is discarded. If ctx ends first, reply must not be read.
func (c *Client) Call(ctx context.Context, method string, args, reply any) error {
	if reply == nil {
		reply = new(None)
	}
	select {
	case call := <-c.rpc.Go("Machine."+method, args, reply, nil).Done:
		if call.Error != nil && c.Name != "" {
			return fmt.Errorf("worker %s: %w", c.Name, call.Error)
		}
		return call.Error
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Close hangs up. For this machine it returns once no process or temporary file is left.
func (c *Client) Close() error {
	_ = c.rpc.Close() // an error means that the connection had ended
	if c.ended == nil {
		return nil
	}
	return <-c.ended
}
