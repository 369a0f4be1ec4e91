// Package keyfetch keeps a node's datagram key, and its machine's own certificate, up to date with the store.
//
// Datagrams only ever prompt it. A revoked machine can forge them for a while, so the answer comes over TLS.
package keyfetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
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
	// unansweredRest follows a fetch that reached no replica, and so cost the store nothing.
	unansweredRest = 500 * time.Millisecond
	// A node that still accepts two keys asks again after unsettledRest or more, since the leader may not know of it.
	unsettledRest = 5 * time.Second
	checkEvery    = time.Hour
)

var (
	errBehind     = errors.New("it is behind")
	errUnanswered = errors.New("no replica answers")
)

// Config describes the node.
type Config struct {
	Cluster  *cluster.Cluster
	Role     cluster.Role
	Network  transport.Network // nil is the machine's
	From     addr.Locator      // optional
	Replicas func() []addr.Locator
	// OwnDir, if set, keeps the datagram key when the cluster directory cannot.
	OwnDir string
	Logger *slog.Logger // nil discards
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

// New puts the key in OwnDir in force, and returns a fetcher, which calls nobody until Run or Fetch.
func New(cfg Config) *Fetcher {
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	if cfg.OwnDir != "" {
		_ = cfg.Cluster.AcceptGrantIn(cfg.OwnDir) // or the store gives it again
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

func (f *Fetcher) step() wire.KeyStep { return f.cfg.Cluster.Grant().Step }

func (f *Fetcher) unsettled() bool { return f.step().Oldest() != f.step().Newest() }

// Run fetches whenever it is prompted, a key is half replaced or the certificate is due, until ctx ends.
func (f *Fetcher) Run(ctx context.Context) {
	var complained time.Time
	check := time.NewTimer(0)
	for deaf := rest; ; {
		select {
		case <-ctx.Done():
			return
		case <-check.C:
			if check.Reset(checkEvery/2 + rand.N(checkEvery)); !f.renewalDue() && !f.unsettled() {
				continue
			}
		case <-f.wake:
		}
		before, heard := f.step(), wire.KeyStep(f.heard.Swap(0))
		least := heard
		if !f.renewalDue() { // a replica with no news may only be behind the others
			least = max(heard, before+1)
		}
		err := f.Fetch(ctx, least)
		switch {
		case f.step() != before:
			deaf = rest
		case errors.Is(err, errUnanswered):
			deaf = unansweredRest
		default:
			deaf = min(2*deaf, longestRest)
		}
		if f.deafUntil.Store(int64(time.Since(f.began) + deaf)); f.unsettled() {
			check.Reset(max(deaf, unsettledRest) + rand.N(unsettledRest))
		}
		noNews := errors.Is(err, errBehind) && heard <= f.step()
		if err != nil && !noNews && ctx.Err() == nil && time.Since(complained) > time.Minute {
			complained = time.Now()
			f.cfg.Logger.Warn("cannot fetch keys from the store", "error", err)
		}
		wait.For(ctx, rest)
	}
}

// replicas adds those that cluster.yaml has gained, since a node that lacks a store's key can learn of it in no other way.
func (f *Fetcher) replicas() []addr.Locator {
	listed, _ := f.cfg.Cluster.NewlyListed() // a file that is being copied is read again at the next fetch
	all := slices.Concat(f.cfg.Replicas(), listed)
	slices.Sort(all)
	return slices.Compact(all)
}

// Fetch asks replicas until one has reached a step, and the node's own. So each replica of a store that has lost history
// is shown the node's receipt. It takes any lesser step on the way, since a revoked machine may have named that one.
func (f *Fetcher) Fetch(ctx context.Context, least wire.KeyStep) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if f.cfg.Role == cluster.Host {
		if err := f.cfg.Cluster.AdoptOwn(); err != nil {
			f.cfg.Logger.Warn("cannot take up the machine's own certificate", "error", err)
		}
	}
	own, replicas := f.cfg.Cluster.Grant(), f.replicas()
	request := &perchv1.FetchKeysRequest{Receipt: own.Receipt, Renew: f.renewalDue()}
	type result struct {
		*perchv1.FetchKeysResponse
		from addr.Locator
		err  error
	}
	results, order := make(chan result, len(replicas)), rand.Perm(len(replicas))
	var failures []error
	silence := errUnanswered
	for len(failures) < len(replicas) {
		if len(order) > 0 {
			go func(at addr.Locator) {
				answer, err := f.ask(ctx, at, request)
				results <- result{answer, at, err}
			}(replicas[order[0]])
			order = order[1:]
		}
		select {
		case <-time.After(hedgeAfter << (len(replicas) - len(order) - 1)):
		case r := <-results:
			if r.err == nil || connect.IsWireError(r.err) {
				silence = nil
			}
			if step := wire.KeyStep(r.GetStep()); r.err == nil && step >= own.Step {
				if err := f.accept(r.FetchKeysResponse); err != nil || step >= least {
					return err
				}
			}
			failures = append(failures, cmp.Or(r.err, fmt.Errorf("replica %v: %w", r.from, errBehind)))
		}
	}
	return errors.Join(append(failures, silence)...)
}

func (f *Fetcher) ask(ctx context.Context, at addr.Locator, request *perchv1.FetchKeysRequest) (*perchv1.FetchKeysResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	conn, err := rpc.NewClient(rpc.ClientConfig{Cluster: f.cfg.Cluster, As: f.cfg.Role, To: cluster.Replica, Network: f.cfg.Network, From: f.cfg.From, Server: at})
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	answer, err := perchv1.NewStoreServiceClient(conn, conn.URL(), rpc.ClientOptions()).FetchKeys(ctx, connect.NewRequest(request))
	switch {
	case connect.CodeOf(err) == connect.CodeUnimplemented: // in mid-upgrade nobody has been revoked
		return new(perchv1.FetchKeysResponse), nil
	case err != nil:
		return nil, err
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

// Save writes the grant that is in force to the cluster directory or else to OwnDir, and logs a failure.
func (f *Fetcher) Save() {
	err := f.cfg.Cluster.SaveGrant()
	if err != nil && f.cfg.OwnDir != "" {
		err = f.cfg.Cluster.SaveGrantIn(f.cfg.OwnDir)
	}
	if err != nil {
		f.cfg.Logger.Error("cannot save the new datagram key, so this node will need the store when it restarts", "error", err)
	}
}
