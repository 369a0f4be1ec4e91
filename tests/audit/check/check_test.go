package check

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/tests/audit/record"
)

type events = []record.Event

func ms(n int64) int64 { return int64(time.Hour) + n*int64(time.Millisecond) }

func mapping(id, locator, version uint64, epoch uint32) record.Mapping {
	return record.Mapping{ID: id, Locator: locator, Version: version, Epoch: epoch}
}

func message(seq uint64) record.Message {
	return record.Message{From: 1, To: 2, Epoch: 1, Stream: 7, Seq: seq}
}

func faulted(what, node string, from, to int64) record.Event {
	return record.Event{Kind: record.Faulted, What: what, Node: node, Start: ms(from), At: ms(to)}
}

func routed(at int64, m record.Mapping) record.Event {
	return record.Event{Kind: record.Routed, Node: "a", Task: 1, Epoch: 1, Peer: 2, At: ms(at), Mapping: m}
}

func called(from, to int64, c record.Call) record.Event {
	return record.Event{Kind: record.Called, Node: "scheduler", Start: ms(from), At: ms(to), Call: c}
}

// good is a run that keeps and tries every promise. Task 1, on host a, sends three messages to task 2:
// at 1 s, as task 2 moves from b to c at 10 s, and at 21 s, when the store has no majority.
func good() (es events) {
	created, moved := mapping(2, 'b', 5, 1), mapping(2, 'c', 7, 1)
	for _, c := range []struct {
		at   int64
		what client.EventType
		record.Mapping
	}{
		{1, client.EventHostRegistered, mapping(0, 'a', 1, 0)},
		{2, client.EventHostRegistered, mapping(0, 'b', 2, 0)},
		{3, client.EventHostRegistered, mapping(0, 'c', 3, 0)},
		{110, client.EventTaskCreated, mapping(1, 'a', 4, 1)},
		{210, client.EventTaskCreated, created},
		{10_001, client.EventMoveBegun, mapping(2, 'c', 6, 0)}, // the store gives this event no epoch
		{10_010, client.EventTaskMoved, moved},
		{33_010, client.EventTaskCreated, mapping(3, 'a', 8, 1)},
	} {
		change := record.Change{Type: c.what, Mapping: c.Mapping}
		es = append(es, record.Event{Kind: record.Watched, At: ms(c.at), Change: change}, record.Event{Kind: record.Replayed, At: ms(34_000), Change: change})
	}
	for _, name := range "abc" {
		es = append(es, record.Event{Kind: record.Up, Node: string(name), At: ms(0), Mapping: record.Mapping{Locator: uint64(name)}})
	}
	step := func(kind record.Kind, node string, task addr.ID, step uint64, at int64, m record.Message) record.Event {
		return record.Event{Kind: kind, Node: node, Task: task, Epoch: 1, Step: step, At: ms(at), Message: m, Peer: 3 - task}
	}
	move := record.Call{Op: record.Move, Request: "m", Task: 2, Expect: 5, To: "c", Outcome: client.Committed, MoveID: 6, Result: moved}
	again := move
	again.Repeat = true
	return append(es,
		called(100, 110, record.Call{Op: record.Create, Request: "c1", Task: 1, Outcome: client.Committed, Result: mapping(1, 'a', 4, 1)}),
		called(200, 210, record.Call{Op: record.Create, Request: "c2", Task: 2, Outcome: client.Committed, Result: created}),
		called(10_000, 10_010, move),
		called(11_000, 11_001, record.Call{Op: record.Get, Task: 2, Outcome: client.Committed, Result: moved}),
		called(21_000, 22_000, record.Call{Op: record.Move, Request: "r", Task: 1, Outcome: client.Refused, Reason: client.NoMajority}),
		called(31_000, 31_001, again),
		called(33_000, 33_010, record.Call{Op: record.Create, Request: "c3", Task: 3, Outcome: client.Committed, Result: mapping(3, 'a', 8, 1)}),
		step(record.Resumed, "a", 1, 1, 105, record.Message{}),
		step(record.Sent, "a", 1, 2, 1_000, message(0)),
		step(record.Sent, "a", 1, 3, 10_005, message(1)),
		step(record.Sent, "a", 1, 4, 21_000, message(2)),
		step(record.Resumed, "b", 2, 1, 205, record.Message{}),
		step(record.Got, "b", 2, 2, 1_001, message(0)),
		record.Event{Kind: record.Stopped, Node: "b", Task: 2, Epoch: 1, At: ms(10_004), What: record.Moved},
		step(record.Resumed, "c", 2, 3, 10_006, record.Message{}),
		step(record.Got, "c", 2, 4, 10_007, message(1)),
		step(record.Got, "c", 2, 5, 21_001, message(2)),
		record.Event{Kind: record.Cached, Node: "a", At: ms(1_001), Mapping: created},
		record.Event{Kind: record.Cached, Node: "a", At: ms(10_011), Mapping: moved},
		record.Event{Kind: record.Resolved, Node: "b", Start: ms(15_000), At: ms(15_001), Mapping: moved},
		record.Event{Kind: record.Safe, What: "b", At: ms(10_300)},
		faulted(record.NoMajority, "lab", 20_000, 24_000),
		record.Event{Kind: record.Listed, At: ms(32_000), Mapping: mapping(1, 'a', 4, 1)},
		record.Event{Kind: record.Listed, At: ms(32_000), Mapping: moved},
		record.Event{Kind: record.Finished, Start: ms(30_000), At: ms(35_000)},
	)
}

type edit func(events) events

func add(more ...record.Event) edit { return func(es events) events { return append(es, more...) } }

// change edits the nth event of a kind, from 0.
func change(kind record.Kind, n int, f func(*record.Event)) edit {
	return func(es events) events {
		seen := 0
		for i := range es {
			if es[i].Kind == kind {
				if seen++; seen > n {
					f(&es[i])
					return es
				}
			}
		}
		panic("no such event")
	}
}

func drop(kind record.Kind, n int) edit {
	return change(kind, n, func(e *record.Event) { *e = record.Event{} })
}

func arrives(n int, at int64) edit {
	return change(record.Got, n, func(e *record.Event) { e.At = ms(at) })
}

// replies has task 2, in an epoch, answer a message, and task 1 get the answer.
func replies(seq uint64, epoch uint32, sent, got int64) edit {
	m := record.Message{From: 2, To: 1, Epoch: epoch, Stream: 7, Reply: true, Seq: seq}
	return add(record.Event{Kind: record.Sent, Node: "b", Task: 2, Epoch: epoch, At: ms(sent), Message: m},
		record.Event{Kind: record.Got, Node: "a", Task: 1, Epoch: 1, Step: 5 + seq, Peer: 2, At: ms(got), Message: m})
}

func datagram(m record.Message) edit {
	return add(record.Event{Kind: record.Cast, Message: m}, record.Event{Kind: record.Caught, Node: "c", Task: 2, Epoch: 1, Step: 6, Peer: 1, At: ms(22_000), Message: m})
}

// lostInMidMove ends task 2's move in its loss, after a host has died and before the target ran it.
func lostInMidMove(dead string) []edit {
	return []edit{drop(record.Resumed, 2), drop(record.Got, 1), drop(record.Got, 1), add(faulted(record.Killed, dead, 10_003, 10_008)),
		change(record.Replayed, 6, func(e *record.Event) { e.Change.Type = client.EventTaskLost })}
}

// slowFreeze has host b starved while task 2 is frozen for 2.1 s, of which b's mover takes some.
func slowFreeze(mover int64) []edit {
	return []edit{datagram(message(0)), change(record.Resumed, 2, func(e *record.Event) { e.At = ms(12_104) }), arrives(1, 12_105),
		add(faulted(record.Slowed, "b", 10_000, 12_200), record.Event{Kind: record.Handled, Node: "b", Task: 2, Start: ms(10_006), At: ms(10_006 + mover)})}
}

// safeAfter has host d called safe at 25 s, after some changes from 22 s on. The first begins a move of task 1 to d.
func safeAfter(changes ...record.Change) edit {
	changes = slices.Concat([]record.Change{
		{Type: client.EventHostRegistered, Mapping: mapping(0, 'd', 0, 0)}, {Type: client.EventMoveBegun, Mapping: mapping(1, 'd', 0, 1)},
	}, changes, []record.Change{{Type: client.EventTaskCreated, Mapping: mapping(4, 'a', 0, 1)}})
	es := events{{Kind: record.Up, Node: "d", Mapping: record.Mapping{Locator: 'd'}}, {Kind: record.Safe, What: "d", At: ms(25_000)}}
	for i, c := range changes {
		c.Version = uint64(9 + i)
		es = append(es, record.Event{Kind: record.Replayed, At: ms(34_000), Change: c}, record.Event{Kind: record.Watched, At: ms(22_000), Change: c})
	}
	created := mapping(4, 'a', uint64(8+len(changes)), 1)
	es = append(es, called(26_000, 26_010, record.Call{Op: record.Create, Request: "c4", Task: 4, Outcome: client.Committed, Result: created}))
	return func(all events) events { // the run's own last creation would start the range too early
		return append(slices.DeleteFunc(all, func(e record.Event) bool { return e.Call.Request == "c3" }), es...)
	}
}

func TestAMoveToAHostThatIsOffIsNotOnItsWay(t *testing.T) {
	off := func(host uint64) record.Change {
		return record.Change{Type: client.EventHostOff, Mapping: mapping(0, host, 0, 0)}
	}
	for _, c := range []struct {
		name    string
		want    Verdict
		changes []record.Change
	}{
		{"the move is open", Broken, nil},
		{"its target is off", Held, []record.Change{off('d')}},
		{"another host is off", Broken, []record.Change{off('b')}},
		{"it commits all the same", Broken, []record.Change{off('d'), {Type: client.EventTaskMoved, Mapping: mapping(1, 'd', 0, 1)}}},
	} {
		report := judge(safeAfter(c.changes...))
		if i := slices.IndexFunc(report.Results, func(r Result) bool { return strings.Contains(r.Promise, "drained") }); report.Results[i].Verdict() != c.want {
			t.Errorf("%s: want %v:%v", c.name, c.want, report)
		}
	}
}

func judge(edits ...edit) Report {
	es := good()
	for _, e := range edits {
		es = e(es)
	}
	return Judge(es, 0)
}

func TestGoodRunHolds(t *testing.T) {
	if report := judge(); report.Verdict != Held {
		t.Fatal(report)
	}
}

func TestEachCheckCanFail(t *testing.T) {
	const get, refusal, repeat = 3, 4, 5
	got := func(m record.Message) edit {
		return add(record.Event{Kind: record.Got, Node: "c", Task: 2, Epoch: 1, Step: 6, Peer: 1, At: ms(22_000), Message: m})
	}
	replayed := func(n int, f func(*record.Change)) edit {
		return change(record.Replayed, n, func(e *record.Event) { f(&e.Change) })
	}
	tried, aboutMessages := map[string]bool{}, regexp.MustCompile("in order|end only|its own task|tenants|twice|prefix|old copy")
	for _, c := range []struct {
		name, promise string
		edits         []edit
	}{
		{"duplicate", "in order", []edit{got(message(2))}},
		{"invented", "in order", []edit{got(message(3))}},
		{"gap", "in order", []edit{drop(record.Got, 1)}},
		{"damage", "in order", []edit{change(record.Got, 0, func(e *record.Event) { e.What = record.Damaged })}},
		{"reset", "end only", []edit{add(record.Event{Kind: record.Broken, Task: 1, Peer: 2, At: ms(22_000), Message: message(0)})}},
		{"reset of a stream that was opened while its peer was lost", "end only", append(lostInMidMove("b"), add(
			record.Event{Kind: record.Sent, Task: 1, Epoch: 1, At: ms(10_500), Message: record.Message{From: 1, To: 2, Epoch: 1, Stream: 9}},
			record.Event{Kind: record.Resumed, Task: 2, Epoch: 2, At: ms(11_000)},
			record.Event{Kind: record.Got, Task: 2, Epoch: 2, At: ms(11_100), Message: record.Message{From: 1, To: 2, Epoch: 1, Stream: 9}},
			record.Event{Kind: record.Broken, Task: 1, Peer: 2, At: ms(22_000), Message: record.Message{Stream: 9}}))},
		{"slow", "resume within", []edit{arrives(1, 12_020)}},
		{"old host is no excuse", "resume within", []edit{arrives(1, 12_020), add(faulted(record.PoweredOff, "b", 10_010, 15_000))}},
		{"store is no excuse", "resume within", []edit{arrives(1, 12_020), add(faulted(record.Killed, "replica0", 10_010, 15_000))}},
		{"an excuse ends", "resume within", []edit{arrives(1, 14_100), add(faulted(record.CutOff, "c", 10_000, 12_000))}},
		{"a later fault is no excuse", "resume within", []edit{arrives(1, 14_000), add(faulted(record.CutOff, "c", 12_100, 13_000))}},
		{"no router is no excuse with a current entry", "flows without", []edit{arrives(2, 24_100),
			add(faulted(record.NoRouter, "lab", 20_000, 24_000), routed(10_011, mapping(2, 'c', 7, 1)))}},
		{"no entry is no excuse with a router", "flows without", []edit{arrives(2, 24_100), add(routed(10_011, record.Mapping{}))}},
		{"a source that is cut off excuses only until the commit", "resume within", []edit{arrives(1, 12_020), add(faulted(record.CutOff, "b", 10_005, 15_000))}},
		{"a dead source is no excuse with a majority", "resume within", []edit{arrives(1, 12_020), add(faulted(record.PoweredOff, "b", 10_005, 15_000))}},
		{"nor without one", "resume within", []edit{arrives(1, 12_020), add(faulted(record.PoweredOff, "b", 10_005, 15_000), faulted(record.NoMajority, "lab", 10_000, 15_000)),
			change(record.Watched, 6, func(e *record.Event) { e.At = ms(11_000) }), change(record.Called, 2, func(e *record.Event) { e.At = ms(11_000) })}},
		{"a later death is no excuse", "resume within", []edit{arrives(1, 12_020), add(faulted(record.PoweredOff, "b", 10_005, 15_000)),
			replayed(7, func(c *record.Change) { c.Type, c.ID = client.EventTaskLost, 2 })}},
		{"a pause is not starvation", "resume within", []edit{arrives(1, 12_020), add(faulted(record.Paused, "b", 10_100, 12_000),
			record.Event{Kind: record.Starved, Node: "b", Start: ms(10_090), At: ms(12_001)})}},
		{"last message lost", "flows without", []edit{drop(record.Got, 2)}},
		{"slow with no move", "every other fault", []edit{arrives(0, 3_100)}},
		{"other task", "its own task", []edit{change(record.Got, 2, func(e *record.Event) { e.Message.To = 3 })}},
		{"other sender", "its own task", []edit{change(record.Got, 2, func(e *record.Event) { e.Peer = 3 })}},
		{"datagram twice", "no datagram", []edit{datagram(message(0)), datagram(message(0))}},
		{"datagram damaged", "no datagram", []edit{datagram(message(0)), change(record.Caught, 0, func(e *record.Event) { e.What = record.Damaged })}},
		{"datagram invented", "no datagram", []edit{datagram(message(0)), change(record.Caught, 0, func(e *record.Event) { e.Message.Seq++ })}},
		{"datagram for another", "its own task", []edit{datagram(record.Message{From: 1, To: 3})}},
		{"datagram of an old copy", "old copy", []edit{datagram(record.Message{From: 1, To: 2, Epoch: 2}), datagram(message(0))}},
		{"a starved host is no excuse", "resume within", []edit{arrives(1, 12_020), add(faulted(record.Slowed, "c", 10_000, 12_000),
			record.Event{Kind: record.Starved, Node: "c", Start: ms(10_100), At: ms(10_900)})}},
		{"a starved mover excuses only its freeze", "resume within", []edit{datagram(message(0)), arrives(1, 12_020), add(faulted(record.Slowed, "b", 10_000, 12_000))}},
		{"nor the agents' share of that", "resume within", slowFreeze(50)},
		{"never fenced", "given up stops", []edit{replayed(6, func(c *record.Change) { c.Type = client.EventTaskLost }), add(faulted(record.CutOff, "c", 1_000, 18_000))}},
		{"fenced late", "given up stops", []edit{replayed(6, func(c *record.Change) { c.Type, c.ID, c.Locator = client.EventHostOff, 0, 'b' }),
			add(faulted(record.CutOff, "b", 1_000, 18_000), record.Event{Kind: record.Fenced, Node: "b", At: ms(20_100)})}},
		{"the sender is not told of a loss", "every other fault", append(lostInMidMove("b"),
			add(record.Event{Kind: record.Resumed, Node: "c", Task: 2, Epoch: 2, Step: 1, At: ms(11_000)}))},
		{"safe with an idle task", "drained", []edit{change(record.Safe, 0, func(e *record.Event) { e.What = "c" })}},
		{"opening delivered to two copies", "in order", []edit{add(record.Event{Kind: record.Got, Node: "c", Task: 2, Epoch: 2, Step: 1, Peer: 1, At: ms(25_000), Message: message(0)})}},
		{"two copies", "one place", []edit{add(record.Event{Kind: record.Resumed, Node: "b", Task: 2, Epoch: 1, Step: 3, At: ms(10_500)})}},
		{"old copy heard", "old copy", []edit{change(record.Got, 1, func(e *record.Event) { e.Message.Epoch = 2 })}},
		{"old copy heard, and the new one said the same", "old copy", []edit{replies(0, 2, 1_001, 1_002), replies(1, 1, 10_007, 10_008),
			add(record.Event{Kind: record.Sent, Task: 2, Epoch: 2, At: ms(10_007), Message: record.Message{From: 2, To: 1, Epoch: 2, Stream: 7, Reply: true, Seq: 1}})}},
		{"two copies on one stream", "in order", []edit{replies(0, 1, 1_001, 1_002), replies(1, 2, 10_007, 10_008)}},
		{"slow there and back", "every other fault", []edit{arrives(0, 2_100), replies(0, 1, 2_100, 3_200)}},
		{"sent late", "resume within", []edit{change(record.Sent, 1, func(e *record.Event) { e.Start = ms(7_900) })}},
		{"a dead source and no router excuse nothing after the commit", "resume within", []edit{arrives(1, 12_020),
			add(faulted(record.PoweredOff, "b", 10_005, 15_000), faulted(record.NoRouter, "lab", 10_000, 15_000), routed(10_011, mapping(2, 'c', 7, 1)))}},
		{"lost with a target that it was not released to", "lost only", append(lostInMidMove("c"), drop(record.Stopped, 0))},
		{"opening delivered again to a copy that is not older", "in order", append(lostInMidMove("c"), replies(0, 1, 1_001, 1_002), add(
			record.Event{Kind: record.Got, Node: "c", Task: 2, Epoch: 1, Step: 6, At: ms(25_000), Message: message(0)},
			faulted(record.StatedOff, "c", 24_500, 26_000)))},
		{"opening delivered again", "in order", []edit{add(
			record.Event{Kind: record.Got, Node: "a", Task: 1, Epoch: 1, At: ms(1_002), Message: record.Message{From: 2, To: 1, Stream: 7, Reply: true}},
			record.Event{Kind: record.Got, Node: "b", Task: 2, Epoch: 2, At: ms(25_000), Message: message(0)},
			faulted(record.StatedOff, "b", 24_500, 26_000))}},
		{"a message passes between tenants", "tenants reach", []edit{add(
			record.Event{Kind: record.Knocked}, record.Event{Kind: record.Entered, Task: record.FirstLodger, Peer: record.FirstLodger + 1})}},
		{"late through a gateway that died", "outside", []edit{gateway, fromOutside(14_100), add(faulted(record.Killed, "gateway", 11_000, 15_000))}},
		{"a stranger gets in", "prefix", []edit{gateway, add(record.Event{Kind: record.Caught, Task: 2, Peer: record.Stranger})}},
		{"another task's address", "DNS never", []edit{named, answer(5_000, "db", 3)}},
		{"no answer", "DNS answers", []edit{named, unanswered}},
		{"lost for nothing", "lost only", []edit{replayed(6, func(c *record.Change) { c.Type = client.EventTaskLost })}},
		{"safe too soon", "drained", []edit{change(record.Safe, 0, func(e *record.Event) { e.What = "a" })}},
		{"version goes back", "never go back", []edit{add(record.Event{Kind: record.Cached, Node: "a", At: ms(11_000), Mapping: mapping(2, 'b', 5, 1)})}},
		{"uncommitted", "only committed", []edit{change(record.Cached, 1, func(e *record.Event) { e.Mapping.Version = 6 })}},
		{"stale router", "router", []edit{change(record.Resolved, 0, func(e *record.Event) { e.Mapping = mapping(2, 'b', 5, 1) })}},
		{"history rewritten", "stays committed", []edit{replayed(6, func(c *record.Change) { c.Locator = 'a' })}},
		{"table rolled back", "stays committed", []edit{change(record.Listed, 1, func(e *record.Event) { e.Mapping = mapping(2, 'b', 5, 1) })}},
		{"task missing", "stays committed", []edit{drop(record.Listed, 0)}},
		{"watch skips", "no gap", []edit{drop(record.Watched, 5)}},
		{"identifier reused", "no gap", []edit{replayed(7, func(c *record.Change) { c.ID = 1 })}},
		{"refused move happened", "refused never", []edit{drop(record.Called, repeat), change(record.Called, 2, func(e *record.Event) { e.Call.Outcome = client.Refused })}},
		{"aborted move happened", "refused never", []edit{change(record.Called, 2, func(e *record.Event) { e.Call.Outcome = client.Aborted })}},
		{"one move for two requests", "refused never", []edit{change(record.Called, repeat, func(e *record.Event) { e.Call.Request = "other" })}},
		{"answer changed", "one answer", []edit{change(record.Called, repeat, func(e *record.Event) { e.Call.Outcome = client.Refused })}},
		{"stale read", "linearizable", []edit{change(record.Called, get, func(e *record.Event) { e.Call.Result = mapping(2, 'b', 5, 1) })}},
		{"wrong version accepted", "linearizable", []edit{change(record.Called, 2, func(e *record.Event) { e.Call.Expect = 4 })}},
		{"commit by a minority", "moves are refused", []edit{add(faulted(record.NoMajority, "lab", 9_000, 10_500))}},
		{"moves hang", "moves are refused", []edit{change(record.Called, refusal, func(e *record.Event) { e.Call.Outcome = client.Unknown })}},
		{"crash", "recovers", []edit{add(record.Event{Kind: record.Trouble, What: "router0 ended by itself"})}},
		{"unfinished", "recovers", []edit{drop(record.Finished, 0)}},
	} {
		report := judge(c.edits...)
		i := slices.IndexFunc(report.Results, func(r Result) bool { return strings.Contains(r.Promise, c.promise) })
		if report.Verdict != Broken || report.Results[i].Verdict() != Broken {
			t.Errorf("%s: %q did not fail:%v", c.name, report.Results[i].Promise, report)
		}
		tried[report.Results[i].Promise] = true
		if aboutMessages.MatchString(report.Results[i].Promise) {
			starved := judge(append(c.edits, add(record.Event{Kind: record.Starved, Node: "scheduler", Start: ms(1), At: ms(29_000)}))...)
			if starved.Verdict != Broken || starved.Results[i].Verdict() != Broken {
				t.Errorf("%s: a starved machine hides it:%v", c.name, starved)
			}
		}
	}
	for _, p := range promises {
		if !tried[p.name] {
			t.Errorf("nothing shows that %q can fail", p.name)
		}
	}
}

func TestAReleasedTaskMayBeLostWithEitherHost(t *testing.T) {
	for _, dead := range []string{"b", "c"} {
		report := judge(lostInMidMove(dead)...)
		if i := slices.IndexFunc(report.Results, func(r Result) bool { return strings.Contains(r.Promise, "lost only") }); report.Results[i].Verdict() != Held {
			t.Errorf("%s died:%v", dead, report)
		}
	}
}

func TestVerdicts(t *testing.T) {
	starved := func(from, to int64) edit {
		return add(record.Event{Kind: record.Starved, Node: "a", Start: ms(from), At: ms(to)})
	}
	for _, c := range []struct {
		name  string
		want  Verdict
		edits []edit
	}{
		{"the task's host was cut off", Held, []edit{arrives(1, 13_900), add(faulted(record.CutOff, "c", 10_000, 12_000))}},
		{"no entry and no router", Held, []edit{arrives(2, 24_100), add(faulted(record.NoRouter, "lab", 20_000, 24_000), routed(20_500, record.Mapping{}))}},
		{"an old entry and no router", Held, []edit{arrives(2, 24_100), add(faulted(record.NoRouter, "lab", 20_000, 24_000), routed(1_001, mapping(2, 'b', 5, 1)))}},
		{"a starved mover took the time", Held, slowFreeze(2_000)},
		{"late while starved", Inconclusive, []edit{arrives(1, 12_020), starved(10_100, 10_500)}},
		{"late, and starved at another time", Broken, []edit{arrives(1, 12_020), starved(5_000, 5_900)}},
		{"lost while starved", Broken, []edit{drop(record.Got, 2), starved(21_000, 23_000)}},
		{"in time, but badly starved", Inconclusive, []edit{starved(5_000, 6_000)}},
		{"a promise was not tried", Inconclusive, []edit{drop(record.Resolved, 0)}},
	} {
		if report := judge(c.edits...); report.Verdict != c.want {
			t.Errorf("%s: want %v:%v", c.name, c.want, report)
		}
	}
}

// Its stream was opened before it had a namespace, which counts as an earlier death.
func TestOnlyALiveKernelMayHaveAcknowledgedAMessage(t *testing.T) {
	for lastStep, broken := range map[int64]bool{10_002: false, 9_000: true} {
		report := judge(append(lostInMidMove("b"), change(record.Sent, 0, func(e *record.Event) { e.At = ms(200) }), add(
			record.Event{Kind: record.Cast, Node: "b", Task: 2, Epoch: 1, Step: 3, At: ms(lastStep)},
			record.Event{Kind: record.Resumed, Node: "c", Task: 2, Epoch: 2, Step: 1, At: ms(11_000)}))...)
		if i := slices.IndexFunc(report.Results, func(r Result) bool { return strings.Contains(r.Promise, "every other fault") }); (report.Results[i].Verdict() == Broken) != broken {
			t.Errorf("with the last step at %d ms, broken should be %v:%v", lastStep, broken, report)
		}
	}
}

// The stream was opened before task 2 had a namespace, and the copy that had it ran on.
func TestAnEarlierDeathExcusesNoMessageToALiveCopy(t *testing.T) {
	edits := []edit{change(record.Sent, 0, func(e *record.Event) { e.At = ms(200) }), drop(record.Got, 2), datagram(message(0))}
	diesLater := []edit{add(faulted(record.Killed, "c", 28_000, 28_005)), change(record.Replayed, 7, func(e *record.Event) {
		e.Change.Type, e.Change.ID = client.EventTaskLost, 2
	})}
	for _, more := range [][]edit{nil, diesLater} {
		report := judge(slices.Concat(edits, more)...)
		if !strings.Contains(report.String(), "never arrived") {
			t.Errorf("a lost message is excused:%v", report)
		}
	}
}

func TestOnlyADeletedTaskSharesATombstone(t *testing.T) {
	deleted := func(id, version uint64) record.Event {
		return record.Event{Kind: record.Replayed, Change: record.Change{Type: client.EventTaskDeleted, Mapping: mapping(id, 0, version, 2)}}
	}
	for m, want := range map[record.Mapping]Verdict{
		mapping(2, 0, 10, 2): Held, mapping(1, 0, 10, 2): Broken, mapping(3, 0, 9, 2): Broken, mapping(2, 'c', 10, 2): Broken, mapping(2, 0, 11, 2): Broken,
	} {
		if report := judge(add(deleted(2, 9), deleted(3, 10), record.Event{Kind: record.Cached, Node: "b", Mapping: m})); result(report, "only committed").Verdict() != want {
			t.Errorf("%+v: want %v:%v", m, want, report)
		}
	}
}

// Task 2 has a namespace from 200 ms, and listens from 205. Its kernel rightly refuses a dial in between.
func TestAConnectionDatesFromItsDial(t *testing.T) {
	m := record.Message{From: 1, To: 2, Epoch: 1, Stream: 9}
	for dialed, want := range map[int64]Verdict{204: Held, 206: Broken} {
		report := judge(datagram(message(0)), add(
			record.Event{Kind: record.Sent, Task: 1, Epoch: 1, At: ms(207), Message: m},
			record.Event{Kind: record.Broken, Task: 1, Peer: 2, Start: ms(dialed), At: ms(208), Message: m}))
		if report.Verdict != want {
			t.Errorf("dialed at %d ms: want %v:%v", dialed, want, report)
		}
	}
}

// Under CRIU a copy that never ran leaves no trace, so only the move says that the task depended on its target.
func TestAProgramsStreamsEndWithTheTargetThatItWasReleasedTo(t *testing.T) {
	for dead, want := range map[string]Verdict{"c": Held, "d": Broken} {
		report := judge(append(lostInMidMove(dead), change(record.Up, 2, func(e *record.Event) { e.What = record.Opaque }),
			add(record.Event{Kind: record.Broken, Task: 1, Peer: 2, At: ms(12_000), Message: message(0)}))...)
		if result(report, "end only").Verdict() != want {
			t.Errorf("%s died: want %v:%v", dead, want, report)
		}
	}
}
