package state

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/wire"
)

// checkInvariants works out every index the slow way.
func checkInvariants(t failer, m *Machine) {
	t.Helper()
	on, want := make(map[*Host][]addr.ID), Counts{Hosts: len(m.hosts), Moves: len(m.feed.Moves())}
	for task := range m.feed.Table().From(1) {
		want.Tasks++
		switch s, h, mv := m.Describe(task); {
		case s == TaskLost:
			want.LostTasks++
		case mv != nil && mv.SourceGone:
		case h == nil || h.Off || h.Locator != task.Locator:
			t.Fatalf("task %+v is on no host", task)
		default:
			on[h] = append(on[h], task.ID)
		}
	}
	for id, name := range m.feed.Names().All() {
		if _, _, ok := m.existing(Ref{ID: id}); !ok || m.feed.Names().Find(name) != id {
			t.Fatalf("%q names %v, and finds %v", name, id, m.feed.Names().Find(name))
		}
	}
	for _, h := range m.hosts {
		copied := *h // TasksOn tidies, which would hide a fault in when that happens
		if got := m.TasksOn(&copied); !slices.Equal(got, on[h]) || h.count != len(got) {
			t.Fatalf("%s has %d tasks %v, want %v", h.Name, h.count, got, on[h])
		}
		if h.Off == (m.byLocator[h.Locator] == h) || !h.Off && !slices.Contains(m.feed.Hosts(), h.Locator) {
			t.Fatalf("%s is indexed wrongly", h.Name)
		}
		if h.Off {
			want.OffHosts++
		} else if h.Cordoned {
			want.CordonedHosts++
		}
		if h.Cordoned != (len(h.Cordons) > 0) || h.Safe && (!h.Cordoned || len(on[h])+h.incoming+h.outgoing > 0) {
			t.Fatalf("%s is safe: %v, with cordons %v and load %d", h.Name, h.Safe, h.Cordons, h.load())
		}
		for _, d := range h.drains {
			if empty := h.load()+h.outgoing == 0; !h.Cordoned || empty != (*d.stage(h.ID) == Empty) {
				t.Fatalf("%s is at stage %d with load %d", h.Name, *d.stage(h.ID), h.load())
			}
		}
	}
	for _, d := range m.drains {
		if !d.Ended {
			want.Drains++
		}
		checkDrain(t, m, d)
	}
	for task, group := range m.spreadGroupOf {
		if _, _, ok := m.existing(Ref{ID: task}); !ok || !slices.Contains(m.spreadGroups[group], task) {
			t.Fatalf("%v is in the spread group %q, which has %v", task, group, m.spreadGroups[group])
		}
	}
	if out := slices.DeleteFunc(slices.Clone(m.hosts), (*Host).inService); len(out) != m.HostsOut() {
		t.Fatalf("%d hosts are out of service, and the count is %d", len(out), m.HostsOut())
	}
	if m.Counts() != want {
		t.Fatalf("counts %+v, want %+v", m.Counts(), want)
	}
	for key := range m.pools {
		var best *Host
		for _, h := range m.hosts {
			if h.active() && h.runs(key.kind) && (key.rack == "" || key.rack == h.Rack) && (best == nil || h.rank() < best.rank()) {
				best = h
			}
		}
		if got := m.choose(wish{kind: key.kind, rack: key.rack}); got != best {
			t.Fatalf("pool %v chooses %+v, want %+v", key, got, best)
		}
	}
}

// checkDrain holds whatever a caller could be told of a drain to the present.
func checkDrain(t failer, m *Machine, d *Drain) {
	t.Helper()
	safe := func(h *Host) bool { return h.Retired || h.Cordoned && h.load() == 0 }
	for _, e := range m.AsOfNow(d.Events) {
		if e.Type == HostSafe && !safe(m.Host(e.From)) {
			t.Fatalf("an event calls %+v safe", m.Host(e.From))
		}
	}
	moving := make(map[string]uint32)
	for _, h := range m.hosts {
		if m.DrainOutcome(d).Status == Committed && d.has(h) && !safe(h) {
			t.Fatalf("a drain of %+v has succeeded", h)
		}
	}
	for _, mv := range m.moves {
		if !d.Ended && slices.Contains(m.Host(mv.From).drains, d) {
			moving[d.Task(mv.Task.ID).Group]++
		}
	}
	for _, g := range d.Limits {
		if !d.Ended && len(d.moving[g.Name]) != int(moving[g.Name]) {
			t.Fatalf("group %s has %d moves open, and counts %d", g.Name, moving[g.Name], len(d.moving[g.Name]))
		}
	}
}

// randomDrainOp is the part of randomEntry that steers drains, cordons and moves.
func randomDrainOp(intN func(int) int, drain *Drain, task addr.ID, host, rack string) Op {
	one := func(all ...string) string { return all[intN(len(all))] }
	plan := Plan{Groups: []GroupLimit{{"g", uint32(intN(3))}}}
	for id := max(task, 4) - 3; id < task; id++ {
		plan.Steps = append(plan.Steps, Step{Task: id, To: one("", "", host), Group: one("", "g")})
	}
	switch intN(14) {
	case 0:
		return &StartDrain{Selection: Selection{Rack: rack}, Plan: plan, Mode: DrainMode(intN(3)), Reason: one("", "x"), MaxStall: time.Duration(task % 2)}
	case 1:
		return &StartDrain{Selection: Selection{Rack: rack}}
	case 2, 3:
		return &UpdateDrain{ID: drain.ID(), Plan: plan, Unplan: []addr.ID{task}, Resume: intN(2) == 0, Parallel: new(uint32(intN(2)))}
	case 4:
		return &CancelDrain{ID: drain.ID(), Uncordon: intN(2) == 0}
	case 5:
		return &Cancel{Task: task}
	case 6:
		return &Cordon{Selection: Selection{Rack: rack}, Undo: intN(4) > 0, Reason: one("", "x")}
	case 7:
		return &SwitchOff{More: Selection{Rack: rack}, IfEmpty: intN(4) > 0}
	case 8:
		return &BeginTerm{Holder: host}
	case 9:
		return &SetHostBudget{Hosts: uint32(intN(4))}
	case 10, 11:
		return &AdmitDrain{Drain: drain.Key()}
	case 12:
		return &SetSpreadGroup{Tasks: []Ref{{ID: task}, {ID: max(task-1, 1)}}, Name: one("", "db", "web")}
	}
	return &SetPlacement{Explicit: intN(8) == 0}
}

// randomEntry returns a command that is likely to make sense in m's state. intN(n) is in [0, n).
func randomEntry(t failer, m *Machine, intN func(int) int) []byte {
	const hosts = 6
	kinds := []string{"a", "b"}
	maybe := func(s string) string { return []string{"", "", s}[intN(3)] }
	host, rack := name(intN(hosts)), fmt.Sprint("r", intN(3))
	task := Ref{ID: addr.ID(1 + intN(int(m.feed.Table().Last())+1))}
	h := m.HostNamed(host)
	if h == nil {
		h = new(Host)
	}
	d := new(Drain)
	if all := m.Drains(); len(all) > 0 {
		d = all[len(all)-1-intN(min(len(all), 3))]
	}
	drain := d.Key()
	key := KeyOf(fmt.Sprint(intN(2000)))
	var op Op
	var byName []string
	taskName := []string{"web", "db", "db.prod", "a.db.prod", "cache"}[intN(5)]
	switch n := intN(31); {
	case n == 0 || h.ID == 0:
		op = &RegisterHost{Name: host, Rack: rack, Locator: locator(intN(2 * hosts)), Kinds: kinds[:1+intN(2)], Previous: h.Incarnation}
	case n == 27:
		op = &Create{[]Group{{Kind: "a", Count: 1, Name: taskName}, {Kind: "a", Count: 2}}}
	case n == 28 || n == 29:
		op = &SetName{Task: task, Name: []string{"", taskName, taskName}[intN(3)], Take: intN(2) == 0}
	case n == 30:
		byName, op = []string{taskName}, []Op{
			new(Begin), new(Cancel), new(Restart), new(SetName), &Delete{[]Ref{task, {}}}, &RestartMany{[]Restart{{}, {Task: task}}},
			&UpdateDrain{ID: d.ID(), Plan: Plan{Steps: []Step{{}, {Task: task.ID}}}},
		}[intN(7)]
	case n >= 24:
		op = randomDrainOp(intN, d, task.ID, host, rack)
	case n == 1:
		op = &SwitchOff{Host: host}
	case n == 2:
		op = &Cordon{Selection: Selection{Rack: maybe(rack), Hosts: []string{host}}, Undo: intN(4) > 0}
	case n == 3:
		op = &SetRouter{Locator: locator(2*hosts - 1 + intN(2)), Remove: intN(2) == 0}
	case n < 7:
		op = &Create{[]Group{{Kind: kinds[intN(2)], Count: uint32(1 + intN(5)), Host: maybe(host), SpreadGroup: maybe("db")}, {Kind: "a", Args: "x", Count: 1, Rack: maybe(rack)}}}
	case n == 7:
		op = &Delete{[]Ref{task, task}}
	case n == 8:
		op = &Restart{Task: task, Host: maybe(host)}
	case n < 12:
		op = &Begin{Task: task, To: maybe(host), ExcludeRacks: []string{rack}[:intN(2)]}
	case n == 12:
		op = &StartDrain{Selection: Selection{Hosts: []string{host, name(intN(hosts))}}, Targets: []string{name(intN(hosts))}[:intN(2)]}
	case n < 16:
		key, op = Key{}, &Evict{Drain: drain, Task: task.ID}
	case n == 16:
		key, op = Key{}, &Safe{Drain: drain, Host: h.ID}
	case n == 17:
		key, op = Key{}, &Failed{Host: h.ID, Incarnation: h.Incarnation, Task: task.ID, Epoch: 1}
	case n < 20 || len(h.moves) == 0:
		key, op = Key{}, &Progress{Host: h.ID, Incarnation: h.Incarnation, Applied: h.Acked + uint64(intN(6)), Suspect: intN(4) == 0}
	default:
		key, op = Key{}, &MoveReport{Move: h.moves[intN(len(h.moves))].ID, Host: h.ID, Incarnation: h.Incarnation, State: wire.MoveState(1 + intN(5)), Cause: Cause(intN(int(TaskFailed) + 1)), Applied: h.LastOrder()}
	}
	return entry(t, time.Duration(intN(20))*time.Second, key, op, byName...)
}

// A replica that keeps restoring snapshots must stay equal to one that never does, and a snapshot
// must hold the state at its start however late it is written.
func TestRestoredReplicasStayEqual(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rng := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		steady, restored := New(0), New(0)
		write, want := steady.Snapshot(), snapshot(t, steady)
		versions := make(map[addr.ID]addr.Mapping)
		for step := range rapid.IntRange(1, 600).Draw(t, "steps") {
			b := randomEntry(t, steady, rng.IntN)
			if x, y := steady.Apply(0, b), restored.Apply(0, b); !reflect.DeepEqual(x, y) || steady.Digest() != restored.Digest() {
				t.Fatalf("step %d: outcomes %+v and %+v, digests %x and %x", step, x, y, steady.Digest(), restored.Digest())
			}
			checkInvariants(t, steady)
			for task := range steady.feed.Table().From(1) {
				if old := versions[task.ID]; task != old && (task.Version <= old.Version || task.Epoch < old.Epoch) {
					t.Fatalf("%+v followed %+v", task, old)
				}
				versions[task.ID] = task
			}
			if rng.IntN(20) == 0 {
				var late bytes.Buffer
				if err := write(&late); err != nil || !bytes.Equal(late.Bytes(), want) {
					t.Fatalf("a snapshot changed while it waited (%v)", err)
				}
				write, want = steady.Snapshot(), snapshot(t, steady)
				if !bytes.Equal(want, snapshot(t, restored)) {
					t.Fatalf("equal digests, different snapshots")
				}
				restored = restore(t, want)
				checkInvariants(t, restored)
			}
		}
	})
}

func randomMachine(t failer, seed uint64, steps int) *Machine {
	m, rng := New(0), rand.New(rand.NewPCG(seed, 0))
	for range steps {
		m.Apply(0, randomEntry(t, m, rng.IntN))
	}
	return m
}

func TestListAgreesWithAScan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := randomMachine(t, rapid.Uint64().Draw(t, "seed"), 150)
		f := Filter{
			Host: rapid.SampledFrom([]string{"", "", "h1", "x"}).Draw(t, "host"), Rack: rapid.SampledFrom([]string{"", "r1"}).Draw(t, "rack"),
			Kind: rapid.SampledFrom([]string{"", "b"}).Draw(t, "kind"), State: TaskState(rapid.IntRange(0, 4).Draw(t, "state")),
		}
		var got, want []addr.Mapping
		for task := range m.feed.Table().From(1) {
			if m.matches(f, task) {
				want = append(want, task)
			}
		}
		for next, limit := addr.ID(1), rapid.IntRange(1, 9).Draw(t, "limit"); next != 0; {
			next = m.List(f, next, limit, func(task addr.Mapping) { got = append(got, task) })
		}
		if !slices.Equal(got, want) {
			t.Fatalf("listed %v, want %v", got, want)
		}
	})
}

func TestRecentChangesSurviveASnapshot(t *testing.T) {
	m := randomMachine(t, 1, 60)
	want, _ := m.Log().Read(nil, 0, recentChanges)
	got, ok := restore(t, snapshot(t, m)).Log().Read(nil, 0, recentChanges)
	if !ok || len(want) == 0 || !slices.Equal(got, want) {
		t.Fatalf("%d changes of %d came back", len(got), len(want))
	}
}

func TestDamagedSnapshotsAreRejected(t *testing.T) {
	good := snapshot(t, randomMachine(t, 1, 60))
	for i := range good {
		bad := slices.Clone(good)
		bad[i] ^= 0x10
		for _, b := range [][]byte{bad, good[:i]} {
			if _, err := New(0).Restore(bytes.NewReader(b)); err == nil {
				t.Fatalf("accepted damage at byte %d", i)
			}
		}
	}
}

func FuzzApply(f *testing.F) {
	base, rng := randomMachine(f, 2, 120), rand.New(rand.NewPCG(2, 2))
	start := snapshot(f, base)
	for range 80 {
		f.Add(randomEntry(f, base, rng.IntN))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		m := restore(t, start)
		if read, _ := decodeBatch(b); slices.ContainsFunc(read.commands, func(c decoded) bool { return c.op.check() != nil }) {
			return // no leader proposes it
		}
		if _, bad := m.Apply(0, b).(error); bad && m.Digest() != base.Digest() {
			t.Fatal("a rejected entry changed the state")
		}
		checkInvariants(t, m)
		if restore(t, snapshot(t, m)).Digest() != m.Digest() {
			t.Fatal("the digest does not survive a snapshot")
		}
	})
}

// The fuzzer's bytes get a valid checksum, so that they reach the decoder.
func FuzzRestore(f *testing.F) {
	for seed := range uint64(4) {
		b := snapshot(f, randomMachine(f, seed, 25*int(seed)))
		f.Add(b[:len(b)-crc32.Size])
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		m := New(0)
		install, err := m.Restore(bytes.NewReader(packed.AppendChecksum(slices.Clone(b))))
		if err != nil {
			return
		}
		install()
		if restore(t, snapshot(t, m)).Digest() != m.Digest() {
			t.Fatal("the digest does not survive a snapshot")
		}
	})
}

// However a pool is searched, spreading must leave the loads that placing one task at a time would.
func TestSpreadingEqualsPlacingSingly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		loads := rapid.SliceOfN(rapid.IntRange(1, 6), 1, 100).Draw(t, "loads")
		w := newWorld(t, len(loads))
		for i, load := range loads {
			w.createOn(i, load)
		}
		n := rapid.IntRange(1, 300).Draw(t, "tasks")
		w.must(&Create{[]Group{{Kind: kind, Count: uint32(n)}}}, Committed)
		for range n {
			loads[slices.Index(loads, slices.Min(loads))]++
		}
		got := make([]int, len(loads))
		for i := range got {
			got[i] = w.host(i).Tasks()
		}
		if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(loads))) {
			t.Fatalf("loads %v, want %v", got, loads)
		}
		checkInvariants(t, w.Machine)
	})
}
