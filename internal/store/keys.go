package store

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/node/keyfetch"
	"perch.example/perch/internal/node/loop"
	"perch.example/perch/internal/store/rollout"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

const (
	// keyRound is the time between two questions to a node. It also lets datagrams under an old key arrive before that is dropped.
	keyRound = 200 * time.Millisecond
	// keyBatch questions leave each millisecond, so that the answers fit the socket's buffer.
	keyBatch = 64
	// For keyNewcomers after a step begins, the nodes that register are asked too. Later ones ask by themselves.
	keyNewcomers = 15 * time.Second
)

// A keyView is the state of the datagram key, for other goroutines.
type keyView struct {
	state.KeyState
	// restored says that the store has lost history, so that nodes may be ahead of it.
	restored bool
}

func (s *Store) watchKeys() {
	s.keys.Store(new(keyView))
	s.keysChanged = make(chan struct{}, 1)
	s.fetcher = keyfetch.New(keyfetch.Config{
		Cluster: s.cfg.Cluster, Role: cluster.Replica, Network: s.cfg.Network, From: s.cfg.Listen, Replicas: service{s}.liveMembers,
		OwnDir: s.cfg.DataDir, Logger: s.cfg.Logger,
	})
	answered := func(from addr.Locator, step wire.KeyStep) { s.rollout.Answered(time.Now(), from, step) }
	unreadable := func() {
		s.deafness.note(time.Now())
		s.fetcher.Unreadable()
	}
	s.udp.WatchKeys(loop.KeyWatcher{Unreadable: unreadable, Asked: s.fetcher.Asked, Answered: answered})
}

func (s *Store) runKeys() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { s.fetcher.Run(ctx) })
	running.Go(func() { service{s}.tendKeys(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

// publishKeys runs on the log's thread.
func (s *Store) publishKeys() {
	m, last := s.core.Machine, s.keys.Load()
	if now := (keyView{m.Keys(), m.Closed()}); now.Step != last.Step || now.Wanted != last.Wanted || now.restored != last.restored {
		s.keys.Store(new(now))
		s.wakeKeys()
	}
}

func (s *Store) wakeKeys() {
	select {
	case s.keysChanged <- struct{}{}:
	default:
	}
}

func (s *Store) grantFor(keys state.KeyState) (cluster.Grant, error) {
	if keys.Step == 0 {
		return cluster.Grant{}, nil
	}
	issuer, err := s.cfg.Cluster.Issuer()
	if err != nil {
		return cluster.Grant{}, err
	} else if issuer.Sum() != keys.Seed {
		return cluster.Grant{}, errors.New("this replica's replica.pem has another seed than the cluster's")
	}
	note, err := json.Marshal(keys.Recent)
	return issuer.Grant(keys.Step, note), err
}

// learnKeys lets a replica speak to a node that is ahead of its log.
func (s *Store) learnKeys(receipt []byte) {
	issuer, err := s.cfg.Cluster.Issuer()
	if err != nil {
		return
	}
	if step, note, ok := issuer.Open(receipt); ok && step > s.cfg.Cluster.Grant().Step && s.cfg.Cluster.Accept(issuer.Grant(step, note)) == nil {
		s.fetcher.Save()
		s.wakeKeys()
	}
}

// A keyLead is a step that one leader has begun to roll out.
type keyLead struct {
	term uint64
	step wire.KeyStep
}

// keysLed is the last of those, with the revision at which its nodes were listed.
type keysLed struct {
	keyLead
	began  time.Time
	listed uint64
}

// tendKeys keeps the replica's datagram key that of its log, and leads the fleet through each replacement.
func (s service) tendKeys(ctx context.Context) {
	var led keysLed
	for ctx.Err() == nil {
		keys, v := s.keys.Load(), s.view.Load()
		if keys.Wanted == 0 && !keys.restored && s.cfg.Cluster.Grant().Step == 0 {
			select {
			case <-s.keysChanged:
			case <-ctx.Done():
			}
			continue
		}
		s.followKeys(keys.KeyState)
		switch own := s.cfg.Cluster.Grant(); {
		case !v.Leading || own.Step < keys.Step:
		case own.Step > keys.Step:
			if op := s.openReceipt(own.Receipt); op != nil {
				_, _ = s.submitOnce(ctx, 0, op, nil) // it is refused until the store has greeted the fleet
			}
		case s.askKeys(ctx, keyLead{v.Term, keys.Step}, &led) == nil:
			if wait.For(ctx, keyRound) && s.rollout.Over(time.Now()) && !keys.Settled() {
				_, _ = s.submitOnce(ctx, 0, &state.AdvanceKeys{To: keys.Step + 1}, nil) // or the next round does
			}
			continue
		}
		select {
		case <-s.keysChanged:
		case <-time.After(keyRound):
		}
	}
}

func (s service) followKeys(keys state.KeyState) {
	if keys.Step <= s.cfg.Cluster.Grant().Step {
		return
	}
	if g, err := s.grantFor(keys); err == nil && s.cfg.Cluster.Accept(g) == nil {
		s.fetcher.Save()
	} else { // the other replicas may have the seed
		s.fetcher.Asked(&wire.KeyCheck{Leader: true, Step: keys.Step})
	}
}

// openReceipt returns the operation that gives the log what a receipt knows, or nil if that is not the cluster's.
func (s service) openReceipt(receipt []byte) *state.RecallKeys {
	issuer, err := s.cfg.Cluster.Issuer()
	if err != nil {
		return nil
	}
	step, note, ok := issuer.Open(receipt)
	op := &state.RecallKeys{Step: step, Seed: issuer.Sum()}
	if !ok || json.Unmarshal(note, &op.Recent) != nil {
		return nil
	}
	if s.clusterVersion() < version.V8 { // a backup of 0.7 would refuse the whole operation
		for i := range op.Recent {
			op.Recent[i].SharedEndedAt = 0
		}
	}
	return op
}

// heedOvertaken logs the revocations in a receipt that is about to be replaced, if a restore has lost them. That fails
// on a follower, so the node goes on to the leader.
func (s service) heedOvertaken(ctx context.Context, receipt []byte) error {
	op := s.openReceipt(receipt)
	if op == nil {
		return nil
	}
	var lost bool
	err := s.inspect(ctx, func(time.Time) error {
		m := s.core.Machine
		lost = m.Timeline() != 0 && op.Step <= m.Keys().Step && len(m.Forgotten(op.Recent)) > 0
		return nil
	})
	if err != nil || !lost {
		return err
	}
	own, cancel := context.WithCancel(context.Background()) // the write is the store's, and not the caller's
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	o, err := s.submitOnce(own, 0, op, nil)
	if err == nil && o.Status != state.Committed {
		err = connect.NewError(connect.CodeUnavailable, errors.New(o.Detail))
	}
	return err
}

// askKeys names the step to each node that has yet to confirm it.
func (s service) askKeys(ctx context.Context, lead keyLead, led *keysLed) error {
	var behind []addr.Locator
	err := s.inspect(ctx, func(now time.Time) error {
		if revision := s.core.Machine.Revision(); lead != led.keyLead {
			*led = keysLed{lead, now, revision}
			s.rollout.Begin(now, lead.step, s.keyHolders())
		} else if revision != led.listed && now.Sub(led.began) < keyNewcomers {
			led.listed = revision
			s.rollout.Meet(now, s.keyHolders())
		}
		behind = s.rollout.Behind(s.hasLeft)
		return nil
	})
	for some := range slices.Chunk(behind, keyBatch) {
		s.udp.Do(func(time.Time) {
			for _, at := range some {
				s.udp.Send(at, &wire.KeyCheck{Leader: true, Step: lead.step})
			}
		})
		wait.For(ctx, time.Millisecond)
	}
	return err
}

// keyHolders and hasLeft run on the log's thread.
func (s service) keyHolders() (nodes []rollout.Node) {
	for _, at := range s.members() {
		if at != s.cfg.Listen {
			nodes = append(nodes, rollout.Node{At: at, Role: cluster.Replica})
		}
	}
	for _, at := range s.core.Machine.Feed().Routers() {
		nodes = append(nodes, rollout.Node{At: at, Role: cluster.Router})
	}
	for _, h := range s.core.Machine.Hosts() {
		if !h.Off {
			nodes = append(nodes, rollout.Node{At: h.Locator, Role: cluster.Host, Name: h.Name, Incarnation: h.Incarnation})
		}
	}
	return nodes
}

func (s service) hasLeft(n rollout.Node) bool {
	if n.Role == cluster.Host {
		return s.core.Machine.HostAt(n.At) == nil
	}
	return !slices.Contains(s.members(), n.At) && !slices.Contains(s.core.Machine.Feed().Routers(), n.At)
}
