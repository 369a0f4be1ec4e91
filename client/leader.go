package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/node/rpc"
)

// The tracker's times, as multiples of its pace. A call is slow after one pace.
const (
	pollPaces    = 4  // a replica holds each poll for this long
	silencePaces = 12 // a leader that nobody names for this long is given up
	lingerPaces  = 20 // the polls outlive a call that got no answer for this long, which is enough for that
	// One replica is polled alone for this long. No election is over sooner after a leader's death, and a pause
	// of a live leader does not have every client shake hands with every replica.
	witnessTime = 3 * schedulerPace / 2
)

var (
	errNoLeader = errors.New("no replica knows of a leader")
	errDeposed  = errors.New("the leader changed")
	errSilent   = errors.New("the leader went silent")
)

var getLeader = method[perchv1.GetLeaderRequest, perchv1.GetLeaderResponse](perchv1.StoreServiceClient.GetLeader)

// A view is the client's belief about who leads. Attempts run under its
// context, so ending the view frees those that wait on a dead leader.
type view struct {
	leader *replica // nil until some replica has named one
	term   uint64
	ctx    context.Context
	end    context.CancelCauseFunc
}

// A tracker keeps the view current. A machine that loses power sends no FIN or
// RST, so while any call is slow the tracker holds a poll open on each replica,
// which answers the moment that it knows of a new leader.
type tracker struct {
	cfg  Config
	pace time.Duration

	mu sync.Mutex
	// Polls start in a random order and staggered, so that most clients ask one replica.
	configured []addr.Locator
	replicas   map[addr.Locator]*replica // nil once closed
	members    []addr.Locator            // as a replica last listed them, in a random order
	listed     string
	view       *view
	led        *view     // the latest view that had a leader
	named      time.Time // when a replica last named the view's leader
	trouble    error     // why the last poll named no leader
	watchers   int
	lingering  *time.Timer        // holds a watch of its own while it is set
	stop       context.CancelFunc // ends the polls; set while there are watchers
	polls      sync.WaitGroup
}

func newTracker(cfg Config) (*tracker, error) {
	t := &tracker{cfg: cfg, pace: schedulerPace, replicas: make(map[addr.Locator]*replica)}
	if cfg.Role == cluster.Host {
		t.pace = min(max(cfg.Patience/pacesInPatience, schedulerPace), hostPace)
	}
	t.configured = shuffled(slices.Clone(cfg.Cluster.Replicas))
	t.view = newView(nil, 0)
	_, err := t.replica(cfg.Cluster.Replicas[0]) // fails now if the role has no certificate
	return t, err
}

func newView(leader *replica, term uint64) *view {
	v := &view{leader: leader, term: term}
	v.ctx, v.end = context.WithCancelCause(context.Background())
	return v
}

func (t *tracker) current() *view {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.view
}

func (t *tracker) replica(at addr.Locator) (*replica, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.replicas == nil {
		return nil, net.ErrClosed
	}
	if r, ok := t.replicas[at]; ok {
		return r, nil
	}
	conn, err := rpc.NewClient(rpc.ClientConfig{Cluster: t.cfg.Cluster, As: t.cfg.Role, To: cluster.Replica, Network: t.cfg.Network, Server: at, From: t.cfg.From})
	if err != nil {
		return nil, err
	}
	r := newReplica(listening{conn, t, at})
	t.replicas[at] = r
	return r, nil
}

// observe takes a replica's word on who leads in a term.
func (t *tracker) observe(leader string, term uint64) {
	at, err := addr.ParseLocator(leader)
	if err != nil {
		t.report(errNoLeader)
		return
	}
	r, err := t.replica(at)
	if err != nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.view.leader == nil || term > t.view.term {
		t.replace(r, term, errDeposed)
		if t.led != nil && term > t.led.term {
			t.led.leader.conn.Reset() // it may be dead, and would swallow a later request
		}
		t.led = t.view
	} else if r == t.view.leader {
		t.named = time.Now()
	}
}

// replace starts a new view. The caller holds mu.
func (t *tracker) replace(leader *replica, term uint64, why error) {
	t.view.end(why)
	t.view, t.named = newView(leader, term), time.Now()
}

func (t *tracker) report(trouble error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	// A replica's own answer explains more than another's silence.
	if t.trouble == nil || errors.Is(trouble, errNoLeader) || rpc.IsMismatch(trouble) {
		t.trouble = trouble
	}
}

// whyNoLeader explains a view without a leader.
func (t *tracker) whyNoLeader() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.trouble == nil {
		return errors.New("no replica has answered")
	}
	return t.trouble
}

// watch keeps the polls running until release is called.
func (t *tracker) watch() (release func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.watchLocked()
}

// linger keeps the polls running for a while. Otherwise calls that are too short to find a leader never would.
func (t *tracker) linger() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lingering != nil && t.lingering.Stop() {
		t.lingering.Reset(lingerPaces * t.pace)
	} else {
		t.lingering = time.AfterFunc(lingerPaces*t.pace, t.watchLocked())
	}
}

func (t *tracker) watchLocked() (release func()) {
	if t.replicas == nil {
		return func() {}
	}
	if t.watchers++; t.watchers == 1 {
		var ctx context.Context
		ctx, t.stop = context.WithCancel(context.Background())
		t.named, t.trouble = time.Now(), nil
		t.polls.Go(func() { t.superviseLeader(ctx) })
		t.polls.Go(func() { t.startPolls(ctx) })
	}
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.watchers--; t.watchers == 0 {
			t.stop()
		}
	}
}

// startPolls adds one replica after another: in its turn, or as soon as the last one fails.
func (t *tracker) startPolls(ctx context.Context) {
	for polled := []addr.Locator(nil); ctx.Err() == nil; {
		at, alone := t.unpolled(polled), t.pace/4
		if len(polled) == 0 {
			if witness := t.witness(); witness != 0 {
				at, alone = witness, max(alone, witnessTime)
			}
		}
		if at == 0 { // until an answer or the cluster's file lists a new member
			if wait.For(ctx, t.pace) && t.current().leader == nil {
				t.relist()
			}
			continue
		}
		polled = append(polled, at)
		r, err := t.replica(at)
		if err != nil || ctx.Err() != nil {
			return
		}
		turn, failed := context.WithCancel(ctx)
		t.polls.Go(func() { t.poll(ctx, r, failed) })
		wait.For(turn, alone)
	}
}

// poll sets no deadline, and drops no connection: a replica that is slow under a
// herd would only get more handshakes. Pings close the connection to a dead one.
func (t *tracker) poll(ctx context.Context, r *replica, failed func()) {
	defer failed()
	retry, hold := newBackoff(t.pace), uint32((pollPaces * t.pace).Milliseconds())
	// Hosts ask now and then instead. An election would wake all their held polls at once, and then bring
	// all their calls to the new leader, which is enough to unseat it.
	host := t.cfg.Role == cluster.Host
	if host {
		hold = 0
	}
	for delay := time.Duration(0); wait.For(ctx, delay); {
		began := time.Now()
		answer, err := getLeader.call(ctx, r, &perchv1.GetLeaderRequest{AfterTerm: t.current().term, WaitMs: hold})
		switch {
		case ctx.Err() != nil:
			return
		case err != nil:
			t.report(err)
			failed()
			delay = retry.next()
		case host:
			t.observe(answer.Leader, answer.Term)
			if delay = retry.next(); answer.Leader != "" {
				delay += 2 * t.pace
			}
		default:
			t.observe(answer.Leader, answer.Term)
			retry = newBackoff(t.pace)
			delay = t.pace/4 - time.Since(began) // never spin on a replica that answers at once
		}
	}
}

// superviseLeader gives up a leader that has no successor to depose it: it died together with the majority, or a
// vouch or a restore has set the terms back.
func (t *tracker) superviseLeader(ctx context.Context) {
	for wait.For(ctx, t.pace) {
		t.mu.Lock()
		if t.view.leader != nil && time.Since(t.named) > silencePaces*t.pace {
			t.replace(nil, 0, errSilent)
		}
		t.mu.Unlock()
	}
}

func (t *tracker) close() {
	t.mu.Lock()
	replicas := t.replicas
	t.replicas = nil
	if t.stop != nil {
		t.stop()
	}
	t.mu.Unlock()
	for _, r := range replicas {
		r.conn.Close()
	}
	t.polls.Wait()
}
