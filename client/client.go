// Package client calls the store from Go. It finds the leader, follows it when
// it changes, and retries each write under one request id, so that the write
// takes effect at most once.
//
// A write that returns nil has committed. Otherwise [OutcomeOf] tells one that
// will never happen from one that still may.
package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/transport"
)

// Forever is the Patience that retries until the call's context ends.
const Forever = time.Duration(math.MaxInt64)

const (
	defaultPatience = 3 * time.Second
	// A scheduler has few clients, and every move waits on their failover.
	schedulerPace = 100 * time.Millisecond
	// Hosts start in herds, so they retry slowly, and are slow to take a busy leader for a dead one.
	hostPace = 2 * time.Second
	// A host's call that will not wait so long goes faster, so that it hears of an election in time.
	pacesInPatience = 15
)

// Config configures a Client.
type Config struct {
	Cluster *cluster.Cluster
	// Role is the certificate to present. The default is cluster.Scheduler.
	Role cluster.Role
	// From, if set, has the IP address that calls come from. The role cluster.Host
	// may act only on the hosts that listen at that address, and on their tasks.
	From addr.Locator
	// Network opens connections. The default is the operating system's.
	Network transport.Network
	// Patience is how long a call keeps retrying while it reaches no leader with
	// a majority. It does not limit a call that a leader is working on. The
	// default is 3 s, which outlasts an election.
	Patience time.Duration
}

// A Client is safe for concurrent use. It connects on first use, and sends nothing but HTTP/2 pings between calls,
// unless the last one got no answer: then it looks for the leader for a little longer.
type Client struct {
	patience time.Duration
	leaders  *tracker
	date     atomic.Pointer[date]
	term     atomic.Uint64

	closed context.Context
	close  context.CancelFunc
}

// New returns a client, without connecting yet.
func New(cfg Config) (*Client, error) {
	if cfg.Cluster == nil || len(cfg.Cluster.Replicas) == 0 {
		return nil, errors.New("client: Config.Cluster names no replicas")
	}
	if cfg.Patience < 0 {
		return nil, errors.New("client: Config.Patience is negative")
	}
	cfg.Role, cfg.Patience = cmp.Or(cfg.Role, cluster.Scheduler), cmp.Or(cfg.Patience, defaultPatience)
	leaders, err := newTracker(cfg)
	if err != nil {
		return nil, err
	}
	c := &Client{patience: cfg.Patience, leaders: leaders}
	c.closed, c.close = context.WithCancel(context.Background())
	return c, nil
}

// Close ends every call and drops the connections.
func (c *Client) Close() {
	c.close()
	c.leaders.close()
}
