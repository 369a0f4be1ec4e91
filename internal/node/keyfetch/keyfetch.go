// Package keyfetch keeps a node's datagram key, and its machine's own certificate, up to date with the store.
//
// Datagrams only ever prompt it. A revoked machine can forge them for a while, so the answer comes over TLS.
package keyfetch

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

const (
	callTimeout = 5 * time.Second
	// hedgeAfter is how long one replica has before the next is asked too, so that a dead one does not hold up a step.
	hedgeAfter = 500 * time.Millisecond
	rest       = 100 * time.Millisecond
	// Anyone can send a datagram that no key opens. While those bring no news, the wait between fetches doubles up to longestRest.
	longestRest = 30 * time.Second
	checkEvery  = time.Hour
)

// Config describes the node.
type Config struct {
	Cluster  *cluster.Cluster
	Role     cluster.Role
	Network  transport.Network // nil is the machine's
	From     addr.Locator      // optional
	Replicas func() []addr.Locator
	Logger   *slog.Logger // nil discards
}

// A Fetcher's Unreadable and Asked make a loop.KeyWatcher.
type Fetcher struct {
	cfg   Config
	wake  chan struct{}
	heard atomic.Uint32 // the step that the leader last named, until it is fetched
	// deafUntil is when unreadable datagrams count again, as time since began.
	deafUntil atomic.Int64
	began     time.Time
}

// New returns a fetcher, which does nothing until Run or Fetch.
func New(cfg Config) *Fetcher {
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	return &Fetcher{cfg: cfg, wake: make(chan struct{}, 1), began: time.Now()}
}

func (f *Fetcher) prompt() {
	select {
	case f.wake <- struct{}{}:
	default:
	}
}

// Unreadable says that a datagram came under a key that the node lacks.
func (f *Fetcher) Unreadable() {
	if until := f.deafUntil.Load(); time.Since(f.began) >= time.Duration(until) && f.deafUntil.CompareAndSwap(until, int64(time.Since(f.began)+longestRest)) {
		f.prompt()
	}
}

// Asked says that the node was asked for its keys: by the leader, which names its step, or by an operator.
func (f *Fetcher) Asked(question *wire.KeyCheck) {
	if question.Leader && question.Step != f.cfg.Cluster.Grant().Step {
		f.heard.Store(uint32(question.Step))
		f.prompt()
	} else if !question.Leader && f.renewalDue() { // the replicas may have the new authority by now
		f.prompt()
	}
}

func (f *Fetcher) renewalDue() bool {
	return f.cfg.Role == cluster.Host && f.cfg.Cluster.RenewalDue(time.Now())
}

// Run fetches whenever it is prompted or the certificate is due, until ctx ends.
func (f *Fetcher) Run(ctx context.Context) {
	var complained time.Time
	check := time.NewTimer(0)
	for deaf := rest; ; {
		select {
		case <-ctx.Done():
			return
		case <-check.C:
			if check.Reset(checkEvery/2 + rand.N(checkEvery)); !f.renewalDue() {
				continue
			}
		case <-f.wake:
		}
		before := f.cfg.Cluster.Grant().Step
		err := f.Fetch(ctx, wire.KeyStep(f.heard.Swap(0)))
		if deaf = min(2*deaf, longestRest); f.cfg.Cluster.Grant().Step != before {
			deaf = rest
		}
		f.deafUntil.Store(int64(time.Since(f.began) + deaf))
		if err != nil && ctx.Err() == nil && time.Since(complained) > time.Minute {
			complained = time.Now()
			f.cfg.Logger.Warn("cannot fetch keys from the store", "error", err)
		}
		wait.For(ctx, rest)
	}
}

// Fetch asks replicas until one has reached a step, and the node's own. So each replica of a store that has lost history
// is shown the node's receipt.
func (f *Fetcher) Fetch(ctx context.Context, least wire.KeyStep) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	own, replicas := f.cfg.Cluster.Grant(), f.cfg.Replicas()
	request := &perchv1.FetchKeysRequest{Receipt: own.Receipt, Renew: f.renewalDue()}
	type result struct {
		*perchv1.FetchKeysResponse
		err error
	}
	results, order := make(chan result, len(replicas)), rand.Perm(len(replicas))
	var failures []error
	for len(failures) < len(replicas) {
		if len(order) > 0 {
			go func(at addr.Locator) {
				answer, err := f.ask(ctx, at, request, max(least, own.Step))
				results <- result{answer, err}
			}(replicas[order[0]])
			order = order[1:]
		}
		select {
		case <-time.After(hedgeAfter << (len(replicas) - len(order) - 1)):
		case r := <-results:
			if r.err == nil {
				return f.accept(r.FetchKeysResponse)
			}
			failures = append(failures, r.err)
		}
	}
	return errors.Join(failures...)
}

func (f *Fetcher) ask(ctx context.Context, at addr.Locator, request *perchv1.FetchKeysRequest, least wire.KeyStep) (*perchv1.FetchKeysResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	conn, err := rpc.NewClient(rpc.ClientConfig{Cluster: f.cfg.Cluster, As: f.cfg.Role, To: cluster.Replica, Network: f.cfg.Network, From: f.cfg.From, Server: at})
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	answer, err := perchv1.NewStoreServiceClient(conn, conn.URL(), rpc.ClientOptions()).FetchKeys(ctx, connect.NewRequest(request))
	switch {
	case connect.CodeOf(err) == connect.CodeUnimplemented && least == 0: // in mid-upgrade nobody has been revoked
		return new(perchv1.FetchKeysResponse), nil
	case err != nil:
		return nil, err
	case wire.KeyStep(answer.Msg.Step) < least:
		return nil, fmt.Errorf("replica %v is behind", at)
	}
	return answer.Msg, nil
}

// accept puts an answer in force. What cannot be saved still works until the node restarts.
func (f *Fetcher) accept(answer *perchv1.FetchKeysResponse) error {
	c := f.cfg.Cluster
	if err := c.Accept(cluster.Grant{Step: wire.KeyStep(answer.Step), Secrets: answer.Secrets, Receipt: answer.Receipt}); err != nil {
		return err
	}
	if len(answer.Chain) > 0 {
		if err := c.AcceptRenewal(answer.Chain); err != nil {
			f.cfg.Logger.Error("cannot keep the machine's renewed certificate", "error", err)
		}
	}
	if answer.Step > 0 && f.cfg.Role != cluster.Admin { // an operator's directory gets copied to machines
		f.Save()
	}
	return nil
}

// Save writes the grant that is in force to the cluster directory, and logs a failure.
func (f *Fetcher) Save() {
	if err := f.cfg.Cluster.SaveGrant(); err != nil {
		f.cfg.Logger.Error("cannot save the new datagram key, so this node will need the store when it restarts", "error", err)
	}
}
