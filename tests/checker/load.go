package main

// The clients. Every attempt of every call is written to the record, with what came back.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"perch.example/perch/addr"
	pb "perch.example/perch/api/perchv1"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
)

var (
	background   = context.Background()
	keys         *cluster.Cluster
	admin, sched *client.Client
	stubs        sync.Map
	hint         atomic.Value
	highest      atomic.Uint64 // the highest identifier seen
	ids          atomic.Int64
	open         sync.WaitGroup // writes and drains that have yet to end
	replays      = make(chan proto.Message, 4096)
)

func leader() string        { s, _ := hint.Load().(string); return s }
func text(id uint64) string { return addr.ID(id).String() }
func js(m proto.Message) json.RawMessage {
	if m == nil || !m.ProtoReflect().IsValid() {
		return json.RawMessage("null")
	}
	return must(protojson.Marshal(m))
}

func stub(at string) pb.StoreServiceClient {
	if s, ok := stubs.Load(at); ok {
		return s.(pb.StoreServiceClient)
	}
	t := &http.Transport{TLSClientConfig: must(keys.ClientTLS(cluster.Scheduler, cluster.Replica)), ForceAttemptHTTP2: true, MaxConnsPerHost: 2,
		DialContext: (&net.Dialer{Timeout: time.Second}).DialContext, TLSHandshakeTimeout: time.Second,
		HTTP2: &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: 4 * time.Second}}
	s, _ := stubs.LoadOrStore(at, pb.NewStoreServiceClient(&http.Client{Transport: t}, "https://"+at, connect.WithGRPC()))
	return s.(pb.StoreServiceClient)
}

// somewhere is mostly the leader, and sometimes any replica, so that deposed leaders are asked too.
func somewhere() string {
	if l := leader(); l != "" && rand.IntN(6) != 0 {
		return l
	}
	all := current()
	return all[rand.IntN(len(all))].at()
}

func explain(m M, at string, err error) {
	if err == nil {
		return
	}
	m["err"], m["code"], m["wire"] = err.Error(), connect.CodeOf(err).String(), connect.IsWireError(err)
	if e, ok := errors.AsType[*connect.Error](err); ok {
		for _, d := range e.Details() {
			if v, _ := d.Value(); v != nil {
				if nl, ok := v.(*pb.NotLeader); ok {
					m["notLeader"] = true
					hint.Store(nl.Leader)
				}
			}
		}
	}
	if m["notLeader"] == nil && at == leader() && rand.IntN(4) == 0 {
		hint.Store("")
	}
}

func un[Q, R any](ctx context.Context, f func(context.Context, *connect.Request[Q]) (*connect.Response[R], error), q *Q) (proto.Message, error) {
	r, err := f(ctx, connect.NewRequest(q))
	if err != nil {
		return nil, err
	}
	return any(r.Msg).(proto.Message), nil
}

func method(q proto.Message) string {
	return strings.TrimSuffix(string(q.ProtoReflect().Descriptor().Name()), "Request")
}

// attempt sends one request once, and records it.
func attempt(q proto.Message, limit time.Duration) (proto.Message, M) {
	res, m := send(q, limit)
	put("call", m)
	return res, m
}

func send(q proto.Message, limit time.Duration) (proto.Message, M) {
	at := somewhere()
	res, m, err := sendTo(at, q, limit)
	if _, write := res.(outcome); write {
		hint.Store(at)
	}
	explain(m, at, err)
	return res, m
}

func sendTo(at string, q proto.Message, limit time.Duration) (res proto.Message, m M, err error) {
	s := stub(at)
	ctx, cancel := context.WithCancel(background)
	defer cancel()
	defer time.AfterFunc(limit, cancel).Stop()
	m = M{"m": method(q), "via": "raw", "at": at, "req": js(q), "t0": now()}
	switch q := q.(type) {
	case *pb.MoveRequest:
		res, err = un(ctx, s.Move, q)
	case *pb.CreateTasksRequest:
		res, err = un(ctx, s.CreateTasks, q)
	case *pb.DeleteTasksRequest:
		res, err = un(ctx, s.DeleteTasks, q)
	case *pb.RestartTaskRequest:
		res, err = un(ctx, s.RestartTask, q)
	case *pb.RestartTasksRequest:
		res, err = un(ctx, s.RestartTasks, q)
	case *pb.CancelMoveRequest:
		res, err = un(ctx, s.CancelMove, q)
	case *pb.NameTaskRequest:
		res, err = un(ctx, s.NameTask, q)
	case *pb.BeginTermRequest:
		res, err = un(ctx, s.BeginTerm, q)
	case *pb.DrainRequest:
		res, err = un(ctx, s.StartDrain, q)
	case *pb.GetDrainRequest:
		res, err = un(ctx, s.GetDrain, q)
	case *pb.ListDrainsRequest:
		res, err = un(ctx, s.ListDrains, q)
	case *pb.UpdateDrainRequest:
		res, err = un(ctx, s.UpdateDrain, q)
	case *pb.CancelDrainRequest:
		res, err = un(ctx, s.CancelDrain, q)
	case *pb.CordonRequest:
		res, err = un(ctx, s.Cordon, q)
	case *pb.UncordonRequest:
		res, err = un(ctx, s.Uncordon, q)
	case *pb.SwitchOffRequest:
		res, err = un(ctx, s.SwitchOff, q)
	case *pb.RetireHostsRequest:
		res, err = un(ctx, s.RetireHosts, q)
	case *pb.GetTaskRequest:
		res, err = un(ctx, s.GetTask, q)
	case *pb.ListTasksRequest:
		res, err = un(ctx, s.ListTasks, q)
	case *pb.ListHostsRequest:
		res, err = un(ctx, s.ListHosts, q)
	case *pb.TaskHistoryRequest:
		res, err = un(ctx, s.TaskHistory, q)
	case *pb.StatusRequest:
		res, err = un(ctx, s.Status, q)
	}
	m["t"], m["res"] = now(), js(res)
	return res, m, err
}

type outcome interface{ GetResult() *pb.Result }

func final(res proto.Message) bool {
	o, ok := res.(outcome)
	if !ok || o.GetResult() == nil {
		return false
	}
	r := o.GetResult()
	if r.Reason == pb.Reason_REASON_FORGOTTEN { // it is from before a restore, and asking again will not help
		dateIDs()
		return true
	}
	return r.Outcome != pb.Outcome_OUTCOME_UNKNOWN && r.Reason != pb.Reason_REASON_NO_MAJORITY && r.Reason != pb.Reason_REASON_OVERLOADED
}

// settle sends a write until it has an outcome, with short timeouts and racing copies.
func settle(q proto.Message) proto.Message {
	for {
		limit := 2 * time.Second
		if rand.IntN(10) == 0 {
			limit = time.Duration(rand.IntN(8000)) * time.Microsecond
		}
		if rand.IntN(15) == 0 && *exact { // a store that forgets ids would obey a late copy
			open.Go(func() { attempt(q, 2*time.Second) })
		}
		if res, _ := attempt(q, limit); final(res) {
			if rand.IntN(6) == 0 && *exact {
				select {
				case replays <- q:
				default:
				}
			}
			return res
		}
		time.Sleep(time.Duration(5+rand.IntN(60)) * time.Millisecond)
	}
}

func setID(q proto.Message, id string) {
	switch q := q.(type) {
	case *pb.MoveRequest:
		q.RequestId = id
	case *pb.CreateTasksRequest:
		q.RequestId = id
	case *pb.DeleteTasksRequest:
		q.RequestId = id
	case *pb.RestartTaskRequest:
		q.RequestId = id
	}
}

func taskOf(t client.Task) *pb.Task {
	if t.ID == 0 {
		return nil
	}
	out := &pb.Task{Address: t.ID.String(), Host: t.Host, Version: uint64(t.Version), Epoch: t.Epoch, Kind: t.Kind,
		State: pb.TaskState(pb.TaskState_value["TASK_STATE_"+strings.ToUpper(string(t.State))])}
	if t.Locator != 0 {
		out.Locator = t.Locator.String()
	}
	return out
}

func resultOf(err error) *pb.Result {
	r := &pb.Result{Outcome: pb.Outcome(pb.Outcome_value["OUTCOME_"+strings.ToUpper(string(client.OutcomeOf(err)))]),
		Reason: pb.Reason(pb.Reason_value["REASON_"+strings.ToUpper(string(client.ReasonOf(err)))])}
	if err != nil {
		r.Detail = err.Error()
	}
	return r
}

// write carries out a task write by one of the ways that there are. It returns nil if it was given up as refused.
func write(q proto.Message) proto.Message {
	open.Add(1)
	defer open.Done()
	way := rand.IntN(4)
	if way > 0 {
		setID(q, newID())
	}
	if way == 3 { // a refusal for want of a majority, or a NotLeader, is believed and never asked about again
		res, m := attempt(q, 2*time.Second)
		if o, ok := res.(outcome); final(res) {
			return res
		} else if m["notLeader"] != nil || ok && o.GetResult().Outcome == pb.Outcome_OUTCOME_REFUSED {
			return nil
		}
	}
	if way >= 2 {
		return settle(q)
	}
	ctx, cancel := context.WithTimeout(background, map[bool]time.Duration{true: time.Duration(rand.IntN(6000)) * time.Microsecond, false: 20 * time.Second}[rand.IntN(10) == 0])
	defer cancel()
	m := M{"m": method(q), "via": "go", "t0": now()}
	var res proto.Message
	var err error
	switch q := q.(type) {
	case *pb.MoveRequest:
		var r client.Moved
		r, err = sched.Move(ctx, client.MoveRequest{RequestID: q.RequestId, ID: must(addr.ParseID(q.Address)), ExpectedVersion: addr.Revision(q.ExpectedVersion), To: q.To, ExcludeRacks: q.ExcludeRacks})
		res = &pb.MoveResponse{Result: resultOf(err), MoveId: uint64(r.MoveID), Task: taskOf(r.Task), From: r.From, To: r.To}
	case *pb.CreateTasksRequest:
		r := client.CreateRequest{RequestID: q.RequestId}
		for _, g := range q.Groups {
			r.Groups = append(r.Groups, client.TaskGroup{Kind: g.Kind, Args: g.Args, Count: int(g.GetCount()), Host: g.Host, Rack: g.Rack})
		}
		var c client.Created
		c, err = sched.CreateTasks(ctx, r)
		out := &pb.CreateTasksResponse{Result: resultOf(err), FirstId: uint64(c.First), FirstVersion: uint64(c.FirstVersion), Count: uint32(c.Count)}
		for t := range c.Tasks() {
			out.Tasks = append(out.Tasks, taskOf(t))
		}
		res = out
	case *pb.DeleteTasksRequest:
		r := client.DeleteRequest{RequestID: q.RequestId}
		for _, t := range q.Tasks {
			r.Tasks = append(r.Tasks, client.TaskRef{ID: must(addr.ParseID(t.Address)), Version: addr.Revision(t.ExpectedVersion)})
		}
		for _, id := range q.Ids {
			r.IDs = append(r.IDs, addr.ID(id))
		}
		var n int
		n, err = sched.DeleteTasks(ctx, r)
		res = &pb.DeleteTasksResponse{Result: resultOf(err), Count: uint32(n)}
	case *pb.RestartTaskRequest:
		var t client.Task
		t, err = sched.RestartTask(ctx, client.RestartRequest{RequestID: q.RequestId, ID: must(addr.ParseID(q.Address)), ExpectedVersion: addr.Revision(q.ExpectedVersion), Host: q.Host, Args: q.Args})
		res = &pb.RestartTaskResponse{Result: resultOf(err), Task: taskOf(t)}
	}
	m["t"], m["res"], m["own"] = now(), js(res), way == 1
	if e, ok := errors.AsType[*client.Error](err); ok && way == 0 {
		setID(q, e.RequestID)
	} else if way == 0 {
		setID(q, "auto-"+newID())
	}
	m["req"] = js(q)
	put("call", m)
	if out := client.OutcomeOf(err); out == client.Unknown || way == 1 && out != client.Refused {
		return settle(q)
	}
	return res
}

func hot(d dice) uint64 {
	if h := highest.Load(); d.one(5) && h > uint64(*core) && *exact { // otherwise some are containers and programs
		return h + 1 - uint64(min(zipf(30), int(h)))
	}
	return uint64(min(zipf(*core+echoes), *core+echoes))
}

func get(id uint64) *pb.Task {
	res, _ := attempt(&pb.GetTaskRequest{Address: text(id)}, time.Second)
	r, _ := res.(*pb.GetTaskResponse)
	return r.GetTask()
}

func taskArgs(d dice, kind string) []byte {
	s := saved{Core: *core, Echoes: echoes, Slow: kind == "v"}
	if h := highest.Load(); h > uint64(*core+echoes) && *exact {
		s.Extra = []uint64{h, h + 1}
	}
	return must(json.Marshal(M{"Core": s.Core, "Echoes": s.Echoes, "Slow": s.Slow, "Extra": s.Extra}))
}

func someMove(d dice) *pb.MoveRequest {
	id := hot(d)
	q := &pb.MoveRequest{Address: text(id)}
	if d.one(2) {
		q.To = pick(d, hosts).name
	} else if d.one(3) {
		q.ExcludeRacks = []string{pick(d, hosts).rack}
	}
	if d.one(3) {
		q.ExpectedVersion = get(id).GetVersion()
	}
	return q
}

func mover(d dice) {
	for ; !calm.Load(); d.nap(0, 2**pace) {
		q := someMove(d)
		if d.one(10) {
			cancel := &pb.CancelMoveRequest{RequestId: newID(), Address: q.Address}
			delay := time.Duration(d.IntN(5000)) * time.Microsecond
			open.Go(func() { time.Sleep(delay); settle(cancel) })
		}
		for write(q); d.one(3); { // and on again at once
			write(&pb.MoveRequest{Address: q.Address})
		}
	}
}

func someCreate(d dice) *pb.CreateTasksRequest {
	q := new(pb.CreateTasksRequest)
	for range 1 + d.IntN(3) {
		g := &pb.TaskGroup{Kind: pick(d, []string{"w", "v", "echo"}), Count: new(uint32(1 + d.IntN(2)))}
		if g.Args = taskArgs(d, g.Kind); d.one(4) {
			g.Host = pick(d, hosts).name
		} else if d.one(4) {
			g.Rack = pick(d, hosts).rack
		}
		q.Groups = append(q.Groups, g)
	}
	return q
}

func noteCreated(res proto.Message) (all []uint64) {
	r, _ := res.(*pb.CreateTasksResponse)
	for i := range uint64(r.GetCount()) {
		all = append(all, r.FirstId+i)
		highest.Store(max(highest.Load(), r.FirstId+i))
	}
	return all
}

func churner(d dice) {
	var mine []uint64
	for ; !calm.Load(); d.nap(50, 400) {
		if len(mine) < 12 {
			mine = append(mine, noteCreated(write(someCreate(d)))...)
			continue
		}
		d.Shuffle(len(mine), func(i, j int) { mine[i], mine[j] = mine[j], mine[i] })
		q, n := new(pb.DeleteTasksRequest), 1+d.IntN(4)
		for _, id := range mine[:n] {
			if d.one(2) {
				q.Ids = append(q.Ids, id)
			} else {
				q.Tasks = append(q.Tasks, &pb.TaskRef{Address: text(id), ExpectedVersion: get(id).GetVersion()})
			}
		}
		if d.one(10) {
			q.Ids = append(q.Ids, 1<<40)
		}
		if r, _ := write(q).(*pb.DeleteTasksResponse); r.GetCount() > 0 {
			mine = mine[n:]
		}
	}
}

// batcher sends moves, creations and deletions by Batch, and crowds the Go client so that it batches too.
func batcher(d dice) {
	var mine []uint64
	for ; !calm.Load(); d.nap(300, 1500) {
		var all []proto.Message
		for range 5 + d.IntN(60) {
			all = append(all, &pb.MoveRequest{Address: text(1 + uint64(d.IntN(*core)))})
		}
		for _, id := range mine {
			all = append(all, &pb.DeleteTasksRequest{Ids: []uint64{id}})
		}
		all, mine = append(all, someCreate(d)), nil
		batch := d.one(2)
		if batch {
			q := new(pb.BatchRequest)
			for _, w := range all {
				switch setID(w, newID()); w := w.(type) {
				case *pb.MoveRequest:
					q.Writes = append(q.Writes, &pb.BatchWrite{Request: &pb.BatchWrite_Move{Move: w}})
				case *pb.CreateTasksRequest:
					q.Writes = append(q.Writes, &pb.BatchWrite{Request: &pb.BatchWrite_Create{Create: w}})
				case *pb.DeleteTasksRequest:
					q.Writes = append(q.Writes, &pb.BatchWrite{Request: &pb.BatchWrite_Delete{Delete: w}})
				}
			}
			ctx, cancel := context.WithTimeout(background, time.Second)
			at, t0, answered := somewhere(), now(), map[uint32]bool{}
			if s, err := stub(at).Batch(ctx, connect.NewRequest(q)); err == nil {
				for s.Receive() {
					for _, a := range s.Msg().Answers {
						var res proto.Message
						if a.GetMove() != nil {
							res = a.GetMove()
						} else if a.GetCreate() != nil {
							res = a.GetCreate()
						} else if a.GetDelete() != nil {
							res = a.GetDelete()
						}
						if answered[a.Index] {
							put("problem", M{"id": "S11", "what": "a write in a batch was answered twice"})
						}
						answered[a.Index] = true
						put("call", M{"m": method(all[a.Index]), "via": "batch", "at": at, "t0": t0, "req": js(all[a.Index]), "res": js(res), "notLeader": a.GetError().GetNotLeader() != nil})
					}
				}
				_ = s.Close()
			}
			for i, w := range all {
				if !answered[uint32(i)] {
					put("call", M{"m": method(w), "via": "batch", "at": at, "t0": t0, "req": js(w), "res": nil})
				}
			}
			cancel()
		}
		var wg sync.WaitGroup
		for _, w := range all {
			wg.Go(func() {
				open.Add(1)
				defer open.Done()
				if res := map[bool]func(proto.Message) proto.Message{true: settle, false: write}[batch](w); method(w) == "CreateTasks" {
					mine = noteCreated(res)
				}
			})
		}
		wg.Wait()
	}
}

func restartLost(d dice) (lost int) {
	res, _ := attempt(&pb.ListTasksRequest{State: pb.TaskState_TASK_STATE_LOST}, time.Second)
	r, _ := res.(*pb.ListTasksResponse)
	tasks := slices.DeleteFunc(r.GetTasks(), func(t *pb.Task) bool { return t.Kind == "netns" || t.Kind == "program" || t.Kind == "unknown" })
	if len(tasks) > 1 && d.one(3) {
		q := &pb.RestartTasksRequest{RequestId: newID()}
		for _, t := range tasks {
			q.Tasks = append(q.Tasks, &pb.TaskRestart{Address: t.Address, ExpectedVersion: t.Version, Args: taskArgs(d, t.Kind)})
		}
		settle(q)
		return len(tasks)
	}
	var wg sync.WaitGroup
	for _, t := range tasks {
		q := &pb.RestartTaskRequest{Address: t.Address, Args: taskArgs(d, t.Kind)}
		if d.one(2) {
			q.ExpectedVersion = t.Version
		}
		if d.one(4) {
			q.Host = pick(d, hosts).name
		}
		wg.Go(func() { write(q) })
	}
	wg.Wait()
	return len(tasks)
}

func restarter(d dice) {
	for ; !calm.Load(); d.nap(100, 900) {
		if restartLost(d); d.one(4) {
			write(&pb.RestartTaskRequest{Address: text(hot(d)), Args: taskArgs(d, "w")})
		}
	}
}

func replayer(d dice) {
	var old []proto.Message
	for ; !calm.Load(); d.nap(5, 40) {
		for len(replays) > 0 {
			old = append(old, <-replays)
		}
		if len(old) == 0 {
			continue
		}
		q := pick(d, old)
		if d.one(10) { // the same id on another request
			q = &pb.MoveRequest{RequestId: q.(interface{ GetRequestId() string }).GetRequestId(), Address: text(1), ExcludeRacks: []string{"conflict"}}
		}
		attempt(q, time.Second)
	}
}

// ballast fills the log with large requests that are refused, so that replicas take snapshots and start from them.
func ballast(d dice) {
	racks := slices.Repeat([]string{strings.Repeat("x", 250)}, 1000)
	for ; !calm.Load(); d.nap(100, 200) {
		ctx, cancel := context.WithTimeout(background, time.Second)
		_, _ = sched.Move(ctx, client.MoveRequest{ID: 1 << 40, ExcludeRacks: racks})
		cancel()
	}
}

func reader(d dice) {
	for ; !calm.Load(); d.nap(0, 30) {
		switch d.IntN(12) {
		case 0, 1:
			q := &pb.ListTasksRequest{PageSize: uint32(pick(d, []int{0, 0, 7, 40})), Compact: d.one(3), Columns: d.one(3)}
			if d.one(3) {
				q.Host = pick(d, hosts).name
			}
			if d.one(4) {
				q.Rack = pick(d, hosts).rack
			}
			if d.one(4) {
				q.Kind = pick(d, []string{"w", "v", "echo"})
			}
			if d.one(3) {
				q.State = pb.TaskState(1 + d.IntN(3))
			}
			for range 4 {
				res, _ := attempt(q, time.Second)
				r, _ := res.(*pb.ListTasksResponse)
				if q.PageToken = r.GetNextPageToken(); q.PageToken == "" {
					break
				}
			}
		case 2:
			q := new(pb.ListHostsRequest)
			if d.one(4) {
				q.Rack = pick(d, hosts).rack
			}
			attempt(q, time.Second)
		case 3:
			attempt(&pb.TaskHistoryRequest{Address: text(10 + uint64(d.IntN(int(highest.Load()))))}, time.Second)
		case 4:
			attempt(&pb.StatusRequest{}, time.Second)
		case 5:
			t0, id := now(), hot(d)
			if t, err := sched.GetTask(background, addr.ID(id)); err == nil {
				put("goget", M{"t0": t0, "task": js(taskOf(t))})
			}
		default:
			get(hot(d) + uint64(d.IntN(2)))
		}
	}
}

func switchOff(d dice, n *node) {
	q := &pb.SwitchOffRequest{RequestId: newID(), Host: n.name}
	if res, _ := attempt(&pb.ListHostsRequest{Name: n.name}, time.Second); res != nil && len(res.(*pb.ListHostsResponse).Hosts) == 1 {
		q.ExpectedIncarnation = res.(*pb.ListHostsResponse).Hosts[0].Incarnation
		if d.one(5) && *exact {
			settle(&pb.SwitchOffRequest{RequestId: newID(), Host: n.name, ExpectedIncarnation: q.ExpectedIncarnation + 1})
		}
	}
	if *exact {
		settle(q)
		return
	}
	within(3*time.Second, func() bool { // the census may be waiting for this host
		res, _ := attempt(q, time.Second)
		return final(res)
	})
}

// follow runs a drain to its end, hanging up now and then, and then reads it once more from its start.
func follow(q *pb.DrainRequest, follower string, planned func(), safe func(string)) {
	q = proto.CloneOf(q)
	for done := false; !done; time.Sleep(20 * time.Millisecond) {
		at := somewhere()
		ctx, cancel := context.WithCancel(background)
		timer := time.AfterFunc(time.Duration(20+rand.IntN(2000))*time.Millisecond, cancel)
		m := M{"follower": follower, "req": js(q), "t0": now(), "at": at}
		var events []M
		s, err := stub(at).Drain(ctx, connect.NewRequest(q))
		for err == nil && s.Receive() {
			for _, e := range s.Msg().Events {
				events = append(events, M{"t": now(), "e": js(e)})
				if q.AfterSequence = max(q.AfterSequence, e.Sequence); e.GetPlan() != nil {
					planned()
				} else if e.GetHostSafe() != nil {
					safe(e.GetHostSafe().Host)
				} else if e.GetDone() != nil {
					done = final(e.GetDone())
				}
			}
		}
		if err == nil {
			err = s.Err()
			_ = s.Close()
		}
		timer.Stop()
		cancel()
		m["events"] = events
		explain(m, at, err)
		put("drain", m)
	}
	planned()
}

func followInGo(q *pb.DrainRequest) {
	var events []string
	var plan []client.Step
	for _, s := range q.Plan {
		plan = append(plan, client.Step{ID: must(addr.ParseID(s.Address)), To: s.To, Order: int(s.Order), Group: s.Group})
	}
	limits := map[string]int{}
	for group, n := range q.GroupLimits {
		limits[group] = int(n)
	}
	var mode client.DrainMode
	if q.Mode == pb.DrainMode_DRAIN_MODE_PLANNED {
		mode = client.MovePlanned
	}
	t0 := now()
	got, err := patient.Drain(background, client.DrainRequest{RequestID: q.RequestId, Rack: q.Rack, Hosts: q.Hosts, Targets: q.Targets, ExcludeRacks: q.ExcludeRacks,
		Plan: client.Plan{Steps: plan, GroupLimits: limits}, Over: time.Duration(q.OverMs) * time.Millisecond, Parallel: int(q.Parallel), Paused: q.Paused, Mode: mode}, func(e client.DrainEvent) {
		switch e := e.(type) {
		case client.MoveStarted:
			events = append(events, fmt.Sprint("moveStarted ", e.ID, " ", uint64(e.MoveID)))
		case client.MoveEnded:
			events = append(events, fmt.Sprint("moveEnded ", e.ID, " ", uint64(e.MoveID)))
		case client.HostEmptied:
			events = append(events, "hostEmptied "+e.Host)
		case client.HostSafe:
			events = append(events, "hostSafe "+e.Host)
		case client.HostWithdrawn:
			events = append(events, "hostWithdrawn "+e.Host)
		case client.HostJoined:
			events = append(events, "hostJoined "+e.Host)
		case client.TaskUnmovable:
			events = append(events, "taskUnmovable "+e.Host)
		}
	})
	put("godrain", M{"id": q.RequestId, "t0": t0, "events": events, "moved": got.Moved, "lost": got.Lost, "result": js(resultOf(err))})
}

var (
	patient  *client.Client
	draining sync.WaitGroup
	busy     = make(chan struct{}, 2) // racks under maintenance
)

// keeper alone cordons, uncordons, drains and retires the hosts of one rack, so their order is known.
func keeper(d dice, rack string) {
	mine := slices.DeleteFunc(slices.Clone(hosts), func(n *node) bool { return n.rack != rack })
	some := func() (string, []string) {
		if d.one(2) {
			return rack, nil
		}
		return "", slices.Compact([]string{pick(d, mine).name, pick(d, mine).name})
	}
	for d.nap(0, 4000); !calm.Load(); d.nap(500, 4000) {
		busy <- struct{}{}
		if r, names := some(); d.one(5) {
			settle(&pb.CordonRequest{RequestId: newID(), Rack: r, Hosts: names})
			d.nap(100, 1500)
		} else {
			q := &pb.DrainRequest{RequestId: newID(), Rack: r, Hosts: names, Parallel: uint32(pick(d, []int{0, 0, 1, 2, 5})), OverMs: uint64(pick(d, []int{0, 0, 500, 3000}))}
			if d.one(4) {
				q.Targets = []string{pick(d, hosts[:10]).name, pick(d, hosts[:10]).name, pick(d, hosts[:10]).name}
			} else if d.one(4) {
				q.ExcludeRacks = []string{pick(d, hosts).rack}
			}
			steered := r != "" && d.one(2)
			if steered || r != "" && d.one(2) {
				addPlan(d, q)
			}
			if q.Paused = steered && d.one(2); steered && d.one(4) {
				q.Mode = pb.DrainMode_DRAIN_MODE_PLANNED
			}
			planned, ended, safe := make(chan struct{}), make(chan struct{}), make(chan string, 64)
			draining.Go(func() {
				follow(q, "first", sync.OnceFunc(func() { close(planned) }), func(h string) { safe <- h })
				close(ended)
				time.Sleep(time.Duration(rand.IntN(3000)) * time.Millisecond)
				follow(q, "again", func() {}, func(string) {})
			})
			<-planned
			draining.Go(func() { followInGo(q) })
			if steered {
				steer(d, q)
			}
			patience := time.After(time.Duration(pick(d, []int{100, 1000, 15000, 15000, 15000})) * time.Millisecond)
			for waiting := true; waiting; {
				select {
				case h := <-safe:
					maintain(d, mine[slices.IndexFunc(mine, func(n *node) bool { return n.name == h })])
				case <-ended:
					waiting = len(safe) > 0
				case <-patience:
					waiting = calm.Load() // at the end a drain has to finish by itself
					patience = time.After(100 * time.Millisecond)
					if !waiting || lastCall.Load() {
						attempt(&pb.ListHostsRequest{}, time.Second)
						put("stuck", M{"id": q.RequestId, "last": waiting})
						waiting = false
					}
				}
			}
		}
		settle(&pb.UncordonRequest{RequestId: newID(), Rack: rack})
		<-busy
	}
}

var lastCall atomic.Bool

// addPlan puts some of a rack's tasks in a group, and names a target for a few.
func addPlan(d dice, q *pb.DrainRequest) {
	res, _ := attempt(&pb.ListTasksRequest{Rack: q.Rack}, time.Second)
	r, _ := res.(*pb.ListTasksResponse)
	q.GroupLimits = map[string]uint32{"group": uint32(1 + d.IntN(2)), "other": 3}
	for _, t := range r.GetTasks() {
		q.Plan = append(q.Plan, someStep(d, q, t, []string{"", "group"}))
	}
}

func someStep(d dice, q *pb.DrainRequest, t *pb.Task, groups []string) *pb.PlanStep {
	step := &pb.PlanStep{Address: t.Address, Order: uint32(d.IntN(3)), Group: pick(d, groups)}
	if to := pick(d, hosts[:4]); d.one(8) && to.rack != q.Rack && q.Targets == nil && q.ExcludeRacks == nil {
		step.To = to.name
	}
	return step
}

// maintain does what an operator does on the word "safe".
func maintain(d dice, n *node) {
	attempt(&pb.ListTasksRequest{Host: n.name}, time.Second)
	if d.one(2) && n.TryLock() {
		end := fault("safe-off", n)
		n.stop(syscall.SIGKILL)
		if d.one(2) {
			switchOff(d, n)
		}
		if d.one(3) && n != hosts[slices.IndexFunc(hosts, func(o *node) bool { return o.rack == n.rack })] {
			settle(&pb.RetireHostsRequest{RequestId: newID(), Hosts: []string{n.name}})
		}
		n.start()
		end()
		n.Unlock()
	}
	if d.one(3) {
		settle(&pb.UncordonRequest{RequestId: newID(), Hosts: []string{n.name}})
	}
}

var watched sync.Map // how far each watcher is

// watcher follows the store from revision 0, by itself or through the Go client.
func watcher(name string, only []uint64) {
	var after uint64
	for ; ; time.Sleep(20 * time.Millisecond) {
		if name == "go" {
			for e, err := range patient.Watch(background, client.WatchRequest{After: new(addr.Revision(0))}) {
				if err != nil {
					put("watch", M{"w": name, "err": err.Error(), "code": string(client.ReasonOf(err))})
					return
				}
				out := &pb.WatchEvent{Revision: uint64(e.Revision), Type: pb.EventType(pb.EventType_value["EVENT_TYPE_"+strings.ToUpper(string(e.Type))]), Epoch: e.Epoch}
				if e.ID != 0 {
					out.Address = e.ID.String()
				}
				if e.Locator != 0 {
					out.Locator = e.Locator.String()
				}
				put("watch", M{"w": name, "res": js(&pb.WatchResponse{Events: []*pb.WatchEvent{out}, Revision: out.Revision})})
				watched.Store(name, out.Revision)
			}
		}
		q, at := &pb.WatchRequest{AfterRevision: new(after)}, somewhere()
		for _, id := range only {
			q.Addresses = append(q.Addresses, text(id))
		}
		ctx, cancel := context.WithCancel(background)
		timer := time.AfterFunc(time.Duration(100+rand.IntN(700))*time.Millisecond, cancel)
		s, err := stub(at).Watch(ctx, connect.NewRequest(q))
		for err == nil && s.Receive() {
			put("watch", M{"w": name, "res": js(s.Msg()), "only": only, "at": at})
			after = s.Msg().Revision
			watched.Store(name, after)
		}
		if err == nil {
			err = s.Err()
			_ = s.Close()
		}
		timer.Stop()
		cancel()
		m := M{"w": name, "at": at}
		if explain(m, at, err); connect.CodeOf(err) == connect.CodeOutOfRange {
			put("watch", m)
			if res, _ := attempt(&pb.ListTasksRequest{PageSize: 10000}, time.Second); res != nil && !*exact {
				after = res.(*pb.ListTasksResponse).Revision
			}
		}
	}
}
