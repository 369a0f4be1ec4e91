package judge

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
)

const (
	ms  = time.Millisecond
	sec = time.Second
)

// In oneStream task 0 on host 0 sends to task 1 on host 1, about every 10 ms.
const oneStream = `
name: test
duration: 20s
fleet: {hosts: 4, hosts_per_rack: 1, tasks: 4, store_replicas: 3, routers: 2}
traffic:
  streams:
    - {name: g, count: 1, from: "rack:0", to: "rack:1", rate: 100, size: 100`

// world writes the history of a cluster that works, for a test to bend. Moves and faults come first, then traffic.
type world struct {
	testing.TB
	plan     *scenario.Plan
	run      history.Run
	records  map[scenario.Node][]history.Record
	places   map[int][]placement
	revision addr.Revision
}

type placement struct {
	since    time.Duration
	host     int
	arrivals uint64
}

// newWorld takes more keys for the stream's group, and more lines for the file.
func newWorld(tb testing.TB, groupKeys, lines string) *world {
	return worldOf(tb, oneStream+groupKeys+"}\n"+lines)
}

func worldOf(tb testing.TB, file string) *world {
	tb.Helper()
	s, err := scenario.Parse([]byte(file))
	if err != nil {
		tb.Fatal(err)
	}
	w := &world{TB: tb, plan: scenario.NewPlan(s), records: map[scenario.Node][]history.Record{}, places: map[int][]placement{}, revision: 10}
	w.run.Start, w.run.End, w.run.Table = at(0), at(s.Duration+5*sec), []addr.Mapping{}
	for host := range s.Fleet.Hosts {
		w.run.Hosts = append(w.run.Hosts, addr.Locator(host+1))
		w.add(host, -2*sec, history.Record{Kind: history.Booted})
	}
	for task := range s.Fleet.Tasks {
		w.run.Tasks = append(w.run.Tasks, id(task))
		w.run.Table = append(w.run.Table, addr.Mapping{ID: id(task), Locator: w.run.Hosts[s.Fleet.HostOf(task)], Version: 1, Epoch: 1})
		w.places[task] = []placement{{-sec, s.Fleet.HostOf(task), 0}}
		w.add(s.Fleet.HostOf(task), -sec, history.Record{Kind: history.Resumed, Task: id(task)})
	}
	return w
}

func at(d time.Duration) history.Time { return history.Time(time.Hour + d) }
func id(task int) addr.ID             { return addr.ID(task + 1) }

func nodes(role scenario.Role, indexes ...int) (list []scenario.Node) {
	for _, i := range indexes {
		list = append(list, scenario.Node{Role: role, Index: i})
	}
	return list
}

func hosts(indexes ...int) []scenario.Node    { return nodes(scenario.Host, indexes...) }
func routers(indexes ...int) []scenario.Node  { return nodes(scenario.Router, indexes...) }
func replicas(indexes ...int) []scenario.Node { return nodes(scenario.Replica, indexes...) }

func (w *world) add(host int, when time.Duration, r history.Record) {
	r.At = at(when)
	w.records[hostNode(host)] = append(w.records[hostNode(host)], r)
}

func (w *world) mark(host int, when time.Duration, kind history.Kind, task int, value uint64) {
	w.add(host, when, history.Record{Kind: kind, Task: id(task), Value: value})
}

func (w *world) place(task int, when time.Duration) (p placement) {
	for _, candidate := range w.places[task] {
		if candidate.since <= when {
			p = candidate
		}
	}
	return p
}

// ask records a move that has no effect on its task.
func (w *world) ask(task, to int, asked, answered time.Duration, outcome history.Outcome) *history.Move {
	w.revision += 2
	w.run.Moves = append(w.run.Moves, history.Move{
		Task: id(task), From: w.place(task, asked).host, To: to, Asked: at(asked), Answered: at(answered), Outcome: outcome, ID: w.revision,
	})
	return &w.run.Moves[len(w.run.Moves)-1]
}

// commit records an answer of committed, which two replicas saved 1 ms before. The task comes first in the table.
func (w *world) commit(task, to int, asked, answered time.Duration) *history.Move {
	m := w.ask(task, to, asked, answered, history.Committed)
	m.Mapping = addr.Mapping{ID: m.Task, Locator: addr.Locator(to + 1), Version: m.ID + 1, Epoch: 1}
	for _, replica := range replicas(0, 1) {
		w.records[replica] = append(w.records[replica], history.Record{At: at(answered - ms), Kind: history.Saved, Value: uint64(m.ID)})
	}
	w.run.Table = slices.Insert(slices.DeleteFunc(w.run.Table, func(o addr.Mapping) bool { return o.ID == m.Task }), 0, m.Mapping)
	return m
}

// move freezes the task 1 ms after the start, runs it again 2 ms plus the freeze later, and answers 7 ms after that.
func (w *world) move(task, to int, asked, freeze time.Duration) *history.Move {
	from := w.place(task, asked)
	w.mark(from.host, asked+ms, history.Suspended, task, from.arrivals)
	w.mark(from.host, asked+ms, history.Frozen, task, uint64(freeze))
	w.mark(to, asked+freeze+2*ms, history.Restored, task, from.arrivals+1)
	w.mark(to, asked+freeze+3*ms, history.Resumed, task, from.arrivals+1)
	w.mark(from.host, asked+freeze+9*ms, history.Stopped, task, from.arrivals)
	w.places[task] = append(w.places[task], placement{asked + freeze + 3*ms, to, from.arrivals + 1})
	return w.commit(task, to, asked, asked+freeze+10*ms)
}

// fault records a fault; one that ends at 0 never heals.
func (w *world) fault(kind history.FaultKind, on, from []scenario.Node, start, end time.Duration) {
	f := history.Fault{Kind: kind, Nodes: on, From: from, Start: at(start)}
	if end != 0 {
		f.Healed = at(end)
	}
	w.run.Faults = append(w.run.Faults, f)
}

// never is an echo that does not come.
const never = time.Duration(-1)

func prompt(due time.Duration) time.Duration { return due + ms }

// held answers promptly, except that the messages due in a span wait for its end.
func held(from, until time.Duration) func(time.Duration) time.Duration {
	return func(due time.Duration) time.Duration {
		if due >= from && due < until {
			return until + ms
		}
		return prompt(due)
	}
}

func silentFrom(from time.Duration) func(time.Duration) time.Duration {
	return func(due time.Duration) time.Duration {
		if due >= from {
			return never
		}
		return prompt(due)
	}
}

// traffic plays the whole schedule. echo gives the time of each message's echo; both hosts hold entries of version.
func (w *world) traffic(version uint64, echo func(due time.Duration) time.Duration) {
	for index := range w.plan.Slots() {
		slot := w.plan.Slot(index)
		for m, more := w.plan.Next(slot, scenario.Message{}); more; m, more = w.plan.Next(slot, m) {
			step := func(kind history.Kind, task int, when time.Duration) {
				w.add(w.place(task, when).host, when, history.Record{Kind: kind, Task: id(task), Slot: uint32(index), Seq: m.Seq, Value: version})
			}
			if back := echo(m.At); back != never {
				step(history.Sent, slot.Sender, m.At)
				step(history.Delivered, w.plan.Receiver(slot, w.plan.Generation(slot, m.At)), back-ms/2)
				step(history.Echoed, slot.Sender, back)
			}
		}
	}
}

// current is the version of an entry that no move outdates.
const current = 1000

// due returns the times of the first stream's messages in a span.
func (w *world) due(from, until time.Duration) (times []time.Duration) {
	slot := w.plan.Slot(0)
	for m, more := w.plan.Next(slot, scenario.Message{}); more; m, more = w.plan.Next(slot, m) {
		if m.At >= from && m.At < until {
			times = append(times, m.At)
		}
	}
	return times
}

// record returns the first record of a kind and sequence number, to be changed.
func (w *world) record(node scenario.Node, kind history.Kind, seq uint32) *history.Record {
	w.Helper()
	i := slices.IndexFunc(w.records[node], func(r history.Record) bool { return r.Kind == kind && r.Seq == seq })
	if i < 0 {
		w.Fatalf("%v has no record of kind %d for message %d", node, kind, seq)
	}
	return &w.records[node][i]
}

func (w *world) history() *history.Run {
	run := w.run
	for node, records := range w.records {
		slices.SortStableFunc(records, func(a, b history.Record) int { return cmp.Compare(a.At, b.At) })
		run.Journals = append(run.Journals, history.Journal{Node: node, Records: records})
	}
	slices.SortFunc(run.Journals, func(a, b history.Journal) int { return cmp.Compare(a.Node.String(), b.Node.String()) })
	return &run
}

func (w *world) judge() *Report {
	w.Helper()
	r, err := Judge(w.plan, w.history())
	if err != nil {
		w.Fatal(err)
	}
	return r
}

// expect judges the world and demands exactly these violations.
func (w *world) expect(want Violations) *Report {
	w.Helper()
	r := w.judge()
	if r.Violations != want || r.OK != (want == Violations{}) || r.OK != (len(r.Examples) == 0) {
		w.Errorf("ok = %v with violations\n%+v, want\n%+v\nexamples: %q", r.OK, r.Violations, want, r.Examples)
	}
	return r
}
