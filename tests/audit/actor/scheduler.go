package actor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
	"perch.example/perch/tests/audit/record"
)

const (
	// The cluster is new, so the probes are tasks 1 to probeCount.
	probeCount = 24
	// settle is how long the store gets to start, and to answer everything once the faults are over.
	settle = 30 * time.Second
)

type scheduler struct {
	answers atomic.Uint64 // that the store must remember
	client  *client.Client
	admin   *client.Client
	out     *record.Writer
	seed    uint64
	hosts   []client.Host
	kind    string // of the probes
	args    map[addr.ID][]byte
	// nameServers are the routers' DNS addresses.
	nameServers []string
	churned     atomic.Uint64
	// asking ends after the load does, so that unknown outcomes can still be asked for again.
	asking context.Context
	calls  sync.WaitGroup

	mu      sync.Mutex
	repeats []func() // requests to send again after the last fault
}

// Scheduler waits for some hosts, and then creates, moves, drains, reads and deletes tasks until ctx ends.
// It then reads the store's whole history back.
func Scheduler(ctx context.Context, c *cluster.Cluster, hosts int, seed uint64, moveEvery time.Duration, nameServers []string, out *record.Writer) error {
	api, err := client.New(client.Config{Cluster: c, Patience: time.Second})
	if err != nil {
		return err
	}
	defer api.Close()
	admin, err := client.New(client.Config{Cluster: c, Role: cluster.Admin, Patience: time.Second})
	if err != nil {
		return err
	}
	defer admin.Close()
	asking, stop := context.WithCancel(context.Background())
	defer stop()
	s := &scheduler{client: api, admin: admin, out: out, seed: seed, asking: asking, nameServers: nameServers, args: map[addr.ID][]byte{}}
	watching, stopWatching := context.WithCancel(asking)
	defer stopWatching()
	go s.watch(watching, record.Watched, ^addr.Revision(0))
	if err := s.populate(ctx, hosts); err != nil {
		return err
	}
	s.every(ctx, 1, moveEvery, s.move)
	s.every(ctx, 4, 250*time.Millisecond, s.moveInVain)
	s.every(ctx, 2, 50*time.Millisecond, s.read)
	s.every(ctx, 3, 300*time.Millisecond, s.churn)
	s.every(ctx, 5, 400*time.Millisecond, s.rename)
	if len(nameServers) > 0 {
		s.every(ctx, 6, 25*time.Millisecond, s.lookUp)
	}
	s.calls.Go(func() { s.drain(ctx) })
	s.calls.Go(func() { s.peerByTurns(ctx) })
	s.calls.Go(func() { s.restartLost(ctx) })
	s.calls.Go(func() { s.survey(ctx, c.Replicas) })
	<-ctx.Done()
	end := record.Now()
	defer time.AfterFunc(settle, stop).Stop()
	s.calls.Wait()
	if asking.Err() != nil {
		return errors.New("some calls never ended")
	}
	return s.readBack(end)
}

func (s *scheduler) populate(ctx context.Context, hosts int) (err error) {
	for len(s.hosts) < hosts {
		if !sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("only %d of %d hosts registered", len(s.hosts), hosts)
		}
		s.hosts, _ = collect(s.client.ListHosts(ctx, client.HostFilter{}))
	}
	if err := s.peerWithDefault(); err != nil {
		return err
	}
	s.kind = probeKind
	if slices.Contains(s.hosts[0].Kinds, host.NamespaceKind) {
		s.kind = host.NamespaceKind
	}
	r := rand.New(rand.NewPCG(s.seed, 0))
	for id := addr.ID(1); id <= probeCount; id++ {
		if s.kind == probeKind {
			if s.args[id], err = json.Marshal(probeState{Flows: append(streamFlows(id, r), knockFlows(id)...)}); err != nil {
				return err
			}
		}
		for s.create(client.TaskGroup{Kind: s.kind, Name: probeName(id), Args: s.args[id], Tenant: record.TenantOf(id)}).Outcome != client.Committed {
			if !sleep(ctx, 100*time.Millisecond) {
				return errors.New("could not create the probes")
			}
		}
	}
	return nil
}

// every starts f at each tick without waiting for the last, so that a hung call does not lighten the load.
func (s *scheduler) every(ctx context.Context, stream uint64, period time.Duration, f func(*rand.Rand)) {
	r, open := rand.New(rand.NewPCG(s.seed, stream)), make(chan struct{}, 128)
	s.calls.Go(func() {
		for sleep(ctx, period) {
			own := rand.New(rand.NewPCG(r.Uint64(), 0))
			select {
			case open <- struct{}{}:
				s.calls.Go(func() { f(own); <-open })
			default:
			}
		}
	})
}

// write makes one request until its outcome is known, and records every try. The first try has the
// given request id, or the client's own if that is empty.
func (s *scheduler) write(call record.Call, do func(context.Context, *record.Call) error) record.Call {
	return s.writeSince(0, call, do)
}

// writeSince is write for a request whose first try began at first, unless that is zero.
func (s *scheduler) writeSince(first int64, call record.Call, do func(context.Context, *record.Call) error) record.Call {
	for {
		ctx, cancel := context.WithTimeout(s.asking, 3*time.Second)
		start, try := record.Now(), call
		err := do(ctx, &try)
		cancel()
		try.Outcome, try.Reason = client.OutcomeOf(err), client.ReasonOf(err)
		if failure := new(client.Error); errors.As(err, &failure) {
			try.Request = failure.RequestID
		}
		s.out.Write(record.Event{Kind: record.Called, Start: start, First: first, Call: try})
		call.Request, call.Repeat, first = try.Request, true, cmp.Or(first, start)
		if try.Outcome != client.Unknown {
			// One in eight of the answers that the store must remember are asked for again at the end.
			if !forgettable(try.Reason) && call.Request != "" && s.answers.Add(1)%8 == 0 {
				s.mu.Lock()
				s.repeats = append(s.repeats, func() { s.writeSince(first, call, do) })
				s.mu.Unlock()
			}
			return try
		}
		if !sleep(s.asking, 300*time.Millisecond) {
			s.out.Troublef("the outcome of %s %s was never known: %v", call.Op, call.Request, err)
			return try
		}
	}
}

// forgettable reports whether a refusal was made before the request reached the log. Its id is then still unused.
func forgettable(r client.Reason) bool {
	return r == client.NoMajority || r == client.Overloaded || r == client.Interrupted
}

// move moves a probe, and often again at once.
func (s *scheduler) move(r *rand.Rand) {
	id := addr.ID(1 + r.IntN(probeCount))
	var expect uint64
	for range 3 {
		call := record.Call{Op: record.Move, Task: uint64(id), Expect: expect, To: s.hosts[r.IntN(len(s.hosts))].Name}
		if r.IntN(2) == 0 {
			call.Request = client.NewRequestID()
		}
		call = s.write(call, func(ctx context.Context, c *record.Call) error {
			moved, err := s.client.Move(ctx, client.MoveRequest{RequestID: c.Request, ID: id, To: c.To, ExpectedVersion: addr.Revision(c.Expect)})
			c.MoveID, c.Result = uint64(moved.MoveID), record.MappingOf(moved.Task.Mapping)
			return err
		})
		if call.Outcome != client.Committed || r.IntN(2) == 0 {
			return
		}
		if expect == 0 || r.IntN(2) == 0 { // otherwise a version that is now stale
			expect = call.Result.Version
		}
	}
}

// moveInVain expects a version that no task has, under no request id. So every outage has moves that must be refused.
func (s *scheduler) moveInVain(r *rand.Rand) {
	s.write(record.Call{Op: record.Move, Task: uint64(1 + r.IntN(probeCount)), Expect: 1}, func(ctx context.Context, c *record.Call) error {
		moved, err := s.client.Move(ctx, client.MoveRequest{RequestID: c.Request, ID: addr.ID(c.Task), ExpectedVersion: 1})
		c.MoveID, c.Result = uint64(moved.MoveID), record.MappingOf(moved.Task.Mapping)
		return err
	})
}

func (s *scheduler) read(r *rand.Rand) {
	ctx, cancel := context.WithTimeout(s.asking, 3*time.Second)
	defer cancel()
	id, start := addr.ID(1+r.IntN(probeCount)), record.Now()
	task, err := s.client.GetTask(ctx, id)
	s.out.Write(record.Event{Kind: record.Called, Start: start, Call: record.Call{
		Op: record.Get, Task: uint64(id), Outcome: client.OutcomeOf(err), Reason: client.ReasonOf(err), Result: record.MappingOf(task.Mapping),
	}})
}

func (s *scheduler) create(group client.TaskGroup) record.Call {
	return s.write(record.Call{Op: record.Create, Name: group.Name, Request: client.NewRequestID()}, func(ctx context.Context, c *record.Call) error {
		created, err := s.client.CreateTasks(ctx, client.CreateRequest{RequestID: c.Request, Groups: []client.TaskGroup{group}})
		for task := range created.Tasks() {
			c.Task, c.Result = uint64(task.ID), record.MappingOf(task.Mapping)
		}
		return err
	})
}

// churn creates a task and deletes it, which would show an identifier being issued twice.
func (s *scheduler) churn(*rand.Rand) {
	kind := host.EchoKind
	if s.kind == host.NamespaceKind { // only those outlive an agent
		kind = s.kind
	}
	if created := s.create(client.TaskGroup{Kind: kind, Name: briefName(s.churned.Add(1))}); created.Outcome == client.Committed {
		s.write(record.Call{Op: record.Delete, Task: created.Task}, func(ctx context.Context, c *record.Call) error {
			_, err := s.client.DeleteTasks(ctx, client.DeleteRequest{RequestID: c.Request, IDs: []addr.ID{addr.ID(c.Task)}})
			return err
		})
	}
}

func (s *scheduler) restartLost(ctx context.Context) {
	for sleep(ctx, 200*time.Millisecond) {
		lost, _ := collect(s.client.ListTasks(ctx, client.TaskFilter{Kind: s.kind, State: client.TaskLost}))
		for _, task := range lost {
			if task.ID > probeCount {
				continue
			}
			call := record.Call{Op: record.Restart, Task: uint64(task.ID), Expect: uint64(task.Version)}
			s.write(call, func(ctx context.Context, c *record.Call) error {
				restarted, err := s.client.RestartTask(ctx, client.RestartRequest{RequestID: c.Request, ID: task.ID, ExpectedVersion: task.Version, Args: s.args[task.ID]})
				c.Result = record.MappingOf(restarted.Mapping)
				return err
			})
		}
	}
}

// drain empties one rack after another, slowly, so that most faults strike in mid-drain.
func (s *scheduler) drain(ctx context.Context) {
	var racks []string
	for _, h := range s.hosts {
		racks = append(racks, h.Rack)
	}
	slices.Sort(racks)
	racks = slices.Compact(racks)
	for i := 0; ctx.Err() == nil; i++ {
		request := client.DrainRequest{RequestID: client.NewRequestID(), Rack: racks[i%len(racks)], Over: 3 * time.Second}
		start, stopListing := record.Now(), s.listSafe(request.Rack)
		err := s.insist("drain", func() error {
			_, err := s.client.Drain(s.asking, request, func(e client.DrainEvent) {
				switch e := e.(type) {
				case client.MoveEnded:
					s.out.Write(record.Event{Kind: record.Called, Start: start, Call: record.Call{
						Op: record.Drain, Request: request.RequestID, Task: uint64(e.ID), Outcome: e.Outcome, Reason: e.Reason,
						MoveID: uint64(e.MoveID), Result: record.MappingOf(e.Mapping),
					}})
				case client.HostEmptied:
					s.out.Write(record.Event{Kind: record.Emptied, What: e.Host})
				case client.HostSafe:
					s.out.Write(record.Event{Kind: record.Safe, What: e.Host})
				}
			})
			return err
		})
		if outcome := client.OutcomeOf(err); outcome == client.Aborted {
			s.out.Troublef("a drain that nobody cancelled: %v", err)
		}
		sleep(ctx, 500*time.Millisecond)
		stopListing()
		for _, h := range s.hosts {
			if h.Rack == request.Rack {
				s.out.Write(record.Event{Kind: record.Uncordoned, What: h.Name})
			}
		}
		uncordon := client.CordonRequest{RequestID: client.NewRequestID(), Rack: request.Rack}
		_ = s.insist("uncordon", func() error { return s.client.Uncordon(s.asking, uncordon) })
	}
}

// listSafe records when the list of hosts first calls each of a rack's safe, which is the other way to be told.
func (s *scheduler) listSafe(rack string) (stop func()) {
	ctx, cancel := context.WithCancel(s.asking)
	var listing sync.WaitGroup
	listing.Go(func() {
		for told := map[string]bool{}; sleep(ctx, 50*time.Millisecond); {
			hosts, _ := collect(s.client.ListHosts(ctx, client.HostFilter{Rack: rack}))
			for _, h := range hosts {
				if h.Safe && !told[h.Name] {
					told[h.Name] = true
					s.out.Write(record.Event{Kind: record.Safe, What: h.Name})
				}
			}
		}
	})
	return func() { cancel(); listing.Wait() }
}

// insist repeats a call until it has an outcome that is final.
func (s *scheduler) insist(what string, call func() error) error {
	for {
		err := call()
		if client.OutcomeOf(err) != client.Unknown && !forgettable(client.ReasonOf(err)) {
			return err
		}
		if !sleep(s.asking, 100*time.Millisecond) {
			s.out.Troublef("%s never ended: %v", what, err)
			return err
		}
	}
}

// survey records who leads, and whether every replica votes.
func (s *scheduler) survey(ctx context.Context, replicas []addr.Locator) {
	for sleep(ctx, 100*time.Millisecond) {
		start, voters := record.Now(), 0
		for _, replica := range replicas {
			ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
			status, _ := s.client.Status(ctx, replica)
			cancel()
			if len(status.Diverged) > 0 {
				s.out.Troublef("replicas %v have diverged", status.Diverged)
			}
			switch status.Replica.Role {
			case client.Leader:
				s.out.Write(record.Event{Kind: record.Leads, What: replica.String()})
				voters++
			case client.Follower:
				if status.Replica.WaitingFor == "" { // one that is still taking its seat back already follows
					voters++
				}
			default:
			}
		}
		if voters == len(replicas) {
			s.out.Write(record.Event{Kind: record.Whole, Start: start})
		}
	}
}

// watch records every change from the first to the given one.
func (s *scheduler) watch(ctx context.Context, kind record.Kind, last addr.Revision) {
	for after := addr.Revision(0); sleep(ctx, 20*time.Millisecond); {
		from := after
		for e, err := range s.client.Watch(ctx, client.WatchRequest{After: &from}) {
			if client.ReasonOf(err) == client.OutOfRange {
				s.out.Troublef("the store has no change after revision %d: %v", after, err)
				return
			} else if err != nil {
				break
			}
			s.out.Write(record.Event{Kind: kind, Name: e.Name, Change: record.Change{Type: e.Type, Mapping: record.Mapping{
				ID: uint64(e.ID), Locator: uint64(e.Locator), Version: uint64(e.Revision), Epoch: e.Epoch,
			}}})
			if after = e.Revision; after >= last {
				return
			}
		}
	}
}

// readBack repeats old requests, and records the table and the history as the store now has them.
func (s *scheduler) readBack(end int64) error {
	for _, repeat := range slices.Clone(s.repeats) {
		repeat()
	}
	var table []addr.Mapping
	if err := s.insist("listing", func() (err error) {
		table, err = collect(s.client.ListMappings(s.asking, client.TaskFilter{}))
		return err
	}); err != nil {
		return err
	}
	for _, m := range table {
		s.out.Write(record.Event{Kind: record.Listed, Mapping: record.MappingOf(m)})
	}
	// Streams get their 2 s and more. Then one last write marks the end of the history.
	time.Sleep(time.Until(time.Unix(0, end).Add(3 * time.Second)))
	last := s.create(client.TaskGroup{Kind: host.EchoKind})
	if last.Outcome != client.Committed {
		return fmt.Errorf("the last write was %s (%s)", last.Outcome, last.Reason)
	}
	s.watch(s.asking, record.Replayed, addr.Revision(last.Result.Version))
	if err := s.asking.Err(); err != nil {
		return fmt.Errorf("reading the history back: %w", err)
	}
	s.out.Write(record.Event{Kind: record.Finished, Start: end})
	return nil
}

func collect[T any](all func(func(T, error) bool)) (list []T, err error) {
	for v, err := range all {
		if err != nil {
			return nil, err
		}
		list = append(list, v)
	}
	return list, nil
}
