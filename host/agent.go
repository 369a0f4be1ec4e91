// Package host embeds a Perch host agent in a program.
package host

import (
	"context"
	"errors"
	"log/slog"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/transport"
)

// Config describes one host.
type Config struct {
	Cluster      *cluster.Cluster
	Name, Rack   string
	Listen       addr.Locator
	Network      transport.Network // nil is the operating system's
	RuntimeDir   string
	CacheEntries int             // 0 is the default
	Kinds        map[string]Kind // "echo" is built in
	Observer     Observer        // optional
	Logger       *slog.Logger
}

// An Observer watches the cache. It is called on the agent's loop.
type Observer interface {
	Installed(m addr.Mapping)
}

// Stats counts what an agent has done.
type Stats struct {
	Tasks, CacheEntries                      int
	PacketsIn, PacketsOut, BytesIn, BytesOut uint64
	DataPackets, ViaRouter                   uint64 // sent by this host's tasks
	ControlBytesIn, ControlBytesOut          uint64
	Drops                                    map[string]uint64
	Streams                                  StreamStats
}

// An Agent is a running host.
type Agent struct{}

var errPending = errors.New("host: the agent core has not landed")

// Start registers a host with the store and runs it until Close.
func Start(ctx context.Context, cfg Config) (*Agent, error) { return nil, errPending }

func (a *Agent) Locator() addr.Locator                            { return 0 }
func (a *Agent) Resolve(ctx context.Context, ids []addr.ID) error { return errPending }
func (a *Agent) Lookup(id addr.ID) (addr.Mapping, bool)           { return addr.Mapping{}, false }
func (a *Agent) Stats() Stats                                     { return Stats{} }
func (a *Agent) Done() <-chan struct{}                            { return nil }
func (a *Agent) Err() error                                       { return nil }
func (a *Agent) Close() error                                     { return nil }

// Dial opens a stream to peer for an ordinary, blocking program.
func (a *Agent) Dial(ctx context.Context, peer addr.ID) (*Conn, error) { return nil, errPending }

// A Conn is a stream with blocking calls.
type Conn struct{}

func (c *Conn) Send(ctx context.Context, msg []byte) error  { return errPending }
func (c *Conn) Receive(ctx context.Context) ([]byte, error) { return nil, errPending } // io.EOF at the end
func (c *Conn) CloseSend() error                            { return errPending }
func (c *Conn) Close() error                                { return errPending }

// Do runs f on the agent's loop, which does nothing else meanwhile.
func (a *Agent) Do(f func()) error { return errPending }
