package host_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/host"
	"perch.example/perch/transport"
)

// flakyTCP is a network on which a host's connections to one other go wrong.
type flakyTCP struct {
	transport.Network
	to     addr.Locator
	refuse bool
	// spoil, if set, stands in for each write after a connection's first 2 MiB.
	spoil   func(c net.Conn, p []byte) (int, error)
	spoiled atomic.Int64
}

func (n *flakyTCP) Dial(ctx context.Context, to addr.Locator) (net.Conn, error) {
	if to == n.to && n.refuse {
		return nil, syscall.ECONNREFUSED
	}
	conn, err := n.Network.Dial(ctx, to)
	if err != nil || to != n.to || n.spoil == nil {
		return conn, err
	}
	return &flakyConn{Conn: conn, net: n}, nil
}

type flakyConn struct {
	net.Conn
	net     *flakyTCP
	written atomic.Int64
}

func (c *flakyConn) Write(p []byte) (int, error) {
	if c.written.Add(int64(len(p))) < 2<<20 {
		return c.Conn.Write(p)
	}
	c.net.spoiled.Add(1)
	return c.net.spoil(c.Conn, p)
}

// streamed is a task whose state is whatever a function writes.
type streamed struct {
	host.Base
	write func(io.Writer) error
}

func (*streamed) Message(*host.Stream, []byte)                        {}
func (s *streamed) CheckpointTo(_ context.Context, w io.Writer) error { return s.write(w) }

func streamedKind(write func(io.Writer) error, read func(io.Reader) error) map[string]host.Kind {
	return map[string]host.Kind{"streamed": {
		New: func(*host.Env, []byte) (host.Task, error) { return &streamed{write: write}, nil },
		RestoreFrom: func(_ context.Context, _ *host.Env, state io.Reader) (host.Task, error) {
			return &streamed{write: write}, read(state)
		},
	}}
}

func TestALargeStateArrivesWholeWhateverBecomesOfItsConnection(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for name, network := range map[string]*flakyTCP{
		"sound":      {},
		"refused":    {refuse: true},
		"reset":      {spoil: func(c net.Conn, p []byte) (int, error) { _, _ = c.Write(p[:len(p)/2]); return 0, syscall.ECONNRESET }},
		"black hole": {spoil: func(_ net.Conn, p []byte) (int, error) { return len(p), nil }},
		"garbled":    {spoil: func(c net.Conn, p []byte) (int, error) { p[len(p)/2]++; return c.Write(p) }},
	} {
		var source *host.Agent
		// The state goes on until it has met the fault.
		met := func() bool {
			stats := source.Stats()
			return network.spoiled.Load() > 0 || network.refuse && stats.BulkFailures > 0 || network.spoil == nil && stats.BulkBytes > 0
		}
		const piece = 300_001
		var written, read atomic.Int64
		kinds := streamedKind(func(w io.Writer) (err error) {
			written.Store(0)
			noise := rand.NewChaCha8([32]byte{})
			for more := 20; more > 0 && err == nil; written.Add(1) {
				if _, err = io.CopyN(w, noise, piece); met() {
					more--
				}
			}
			return err
		}, func(r io.Reader) error {
			read.Store(0)
			noise, want, got := rand.NewChaCha8([32]byte{}), make([]byte, piece), make([]byte, piece)
			for ; ; read.Add(1) {
				must(noise.Read(want))
				if _, err := io.ReadFull(r, got); errors.Is(err, io.EOF) {
					return nil
				} else if err != nil || !bytes.Equal(got, want) {
					return errors.Join(err, errors.New("the state has changed"))
				}
			}
		})
		target := c.startHost(host.Config{Kinds: kinds})
		network.Network, network.to = transport.OS, target.Locator()
		source = c.startHost(host.Config{Kinds: kinds, Network: network})
		if err := c.move(c.create("streamed", source), target); err != nil || read.Load() != written.Load() {
			t.Errorf("%s: %d of %d pieces arrived: %v", name, read.Load(), written.Load(), err)
		}
	}
}

// BenchmarkStreamOf1GiB moves a state that costs nothing to make or take. cpu-s/op is for both agents.
func BenchmarkStreamOf1GiB(b *testing.B) {
	const size = 1 << 30
	out, in := make([]byte, 256<<10), make([]byte, 256<<10)
	kinds := streamedKind(func(w io.Writer) (err error) {
		for i := 0; i < size/len(out) && err == nil; i++ {
			_, err = w.Write(out)
		}
		return err
	}, func(r io.Reader) error {
		_, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{r}, in)
		return err
	})
	cpu := func() time.Duration {
		var used syscall.Rusage
		check(syscall.Getrusage(syscall.RUSAGE_SELF, &used))
		return time.Duration(used.Utime.Nano() + used.Stime.Nano())
	}
	for _, by := range []string{"TCP", "UDP"} {
		b.Run(by, func(b *testing.B) {
			c := startCluster()
			defer c.stop()
			target := c.startHost(host.Config{Kinds: kinds})
			source := c.startHost(host.Config{Kinds: kinds, Network: &flakyTCP{Network: transport.OS, to: target.Locator(), refuse: by == "UDP"}})
			b.SetBytes(size)
			before := cpu()
			for b.Loop() {
				check(c.move(c.create("streamed", source), target))
			}
			b.ReportMetric((cpu()-before).Seconds()/float64(b.N), "cpu-s/op")
		})
	}
}
