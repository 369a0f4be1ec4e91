package store_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/store/backup"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/testkit/fixture"
	"perch.example/perch/internal/wire"
)

// everyOperation is a history that uses each operation, and leaves something in each part of the state.
func everyOperation() (entries [][]byte) {
	const base = 1_800_000_000_000_000
	kinds, drain, refused := []string{"k"}, state.KeyOf("drain"), state.KeyOf("refused")
	findings := census.Findings{Clock: base, Rules: census.LatestRules, Hosts: map[addr.Locator]*census.Host{1: {
		Highest: census.Highest{Revision: 9, ID: 1, Epoch: 1}, Name: "a", Rack: "r", Kinds: kinds, Incarnation: 9,
		Copies: []census.Copy{{ID: 1, Version: 9, Epoch: 1, Kind: "k", Stage: census.Running}},
	}}}
	m := state.New(0)
	do := func(key state.Key, op state.Op) state.Outcome {
		entry := m.Amend(must(state.NewCommand(key, op))).AppendTo(state.NewBatch(time.Second))
		entries = append(entries, entry)
		o := m.Apply(0, entry).([]state.Outcome)[0]
		if o.Status == state.Refused && key != refused {
			panic(fmt.Sprintf("%T: %+v", op, o))
		}
		return o
	}
	lead := func(op state.Op) state.Outcome { return do(state.Key{}, op) }
	ask := func(op state.Op) state.Outcome { return do(state.KeyOf(fmt.Sprint(len(entries))), op) }
	lead(&state.Doubt{Seen: 9})
	lead(&state.BeginCensus{Base: base})
	lead(&state.StageFindings{Base: base, Bytes: string(findings.Append(nil))})
	lead(&state.Reconcile{Base: base, Pieces: 1})
	b := ask(&state.RegisterHost{Name: "b", Rack: "r", Locator: 2, Kinds: kinds}).Incarnation
	ask(&state.RegisterHost{Name: "c", Rack: "s", Locator: 3, Kinds: kinds})
	ask(&state.RegisterHost{Name: "d", Rack: "s", Locator: 4, Kinds: kinds})
	ask(&state.SetRouter{Locator: 9})
	first := ask(&state.Create{Groups: []state.Group{{Kind: "k", Args: "args", Count: 4, Host: "a"}}}).Task.ID
	ask(&state.Delete{Tasks: []state.Ref{{ID: first}}})
	lead(&state.MoveReport{Move: ask(&state.Begin{Task: state.Ref{ID: first + 1}, To: "b"}).Move, Host: 2, Incarnation: b, State: wire.Running})
	lead(&state.Failed{Host: 1, Incarnation: 9, Task: first + 2, Epoch: 1})
	ask(&state.Restart{Task: state.Ref{ID: first + 2}, Host: "b"})
	lead(&state.Progress{Host: 2, Incarnation: b, Applied: 1})
	ask(&state.SwitchOff{Host: "d"})
	ask(&state.Retire{Selection: state.Selection{Hosts: []string{"d"}}})
	ask(&state.Cordon{Selection: state.Selection{Hosts: []string{"c"}}})
	do(drain, &state.StartDrain{Selection: state.Selection{Hosts: []string{"a", "c"}}})
	lead(&state.Safe{Drain: drain, Host: 3})
	lead(&state.Evict{Drain: drain, Task: first + 3})
	do(refused, &state.SwitchOff{Host: "d"}) // an amended command, since the host is retired
	return entries
}

func expectEveryOperation(t *testing.T, m *state.Machine, firstEdition bool) {
	t.Helper()
	var got strings.Builder
	for task := range m.Feed().Table().From(1) {
		fmt.Fprintf(&got, "%d@%d v%d e%d %s; ", uint64(task.ID), task.Locator, task.Version%1000, task.Epoch, m.Kind(task.ID))
	}
	n, drain := m.Counts(), m.Drain(state.KeyOf("drain"))
	fmt.Fprint(&got, n.Hosts, n.CordonedHosts, n.Moves, len(m.Feed().Routers()), drain.Sequence(), m.HostNamed("b").LastOrder())
	want := "1@1 v0 e1 k; 6250000000002@2 v11 e1 k; 6250000000003@2 v13 e100000000 k; 6250000000004@1 v8 e1 k; 3 2 1 1 3 4"
	if firstEdition { // whose identifiers did not follow the clock
		want = "1@1 v0 e1 k; 16778242@2 v11 e1 k; 16778243@2 v13 e100000000 k; 16778244@1 v8 e1 k; 3 2 1 1 3 4"
	}
	if got.String() != want {
		t.Errorf("the state is\n%s, want\n%s", &got, want)
	}
}

// A loneReplica runs a log of one on the test's own thread.
type loneReplica struct {
	*replica.Core
	machine *state.Machine
	now     time.Time
	jobs    []func()
}

const loneAddress addr.Locator = 0xc0000201_1ce8

func (*loneReplica) Send(addr.Locator, []byte) {}

func (r *loneReplica) Go(work func(), done func(time.Time)) {
	r.jobs = append(r.jobs, func() { work(); done(r.now) })
}

func (r *loneReplica) until(t *testing.T, ok func() bool) {
	for range 10_000 {
		for ; len(r.jobs) > 0; r.jobs = r.jobs[1:] {
			r.jobs[0]()
		}
		if ok() {
			return
		}
		r.now = r.now.Add(time.Millisecond)
		r.Tick(r.now)
	}
	t.Fatalf("the replica is stuck: %+v", r.Status())
}

func startLone(dir string, seed uint64) *loneReplica {
	r := &loneReplica{machine: state.New(0), now: time.Unix(1.8e9, 0)}
	r.Core = must(replica.NewCore(r.now, replica.CoreConfig{
		Self: loneAddress, Machine: r.machine, Boot: "boot", Rand: rand.New(rand.NewPCG(1, seed)),
		Data: vfs.Dir(filepath.Join(dir, "data")), Runtime: vfs.Dir(filepath.Join(dir, "run")),
	}, r))
	return r
}

func openLone(t *testing.T, dir string) *loneReplica {
	r := startLone(dir, uint64(len(t.Name())))
	r.until(t, func() bool { return r.State().Leading })
	return r
}

func (r *loneReplica) close(t *testing.T) {
	r.Close(r.now)
	r.until(t, func() bool { return true })
}

func TestReplicaDirectoriesOfEveryReleaseOpen(t *testing.T) {
	fixture.Check(t, "replica", func(t *testing.T, dir string) {
		check(t, replica.Init(replica.InitConfig{Members: []addr.Locator{loneAddress}, Data: vfs.Dir(filepath.Join(dir, "data"))}))
		r := openLone(t, dir)
		for _, entry := range everyOperation() {
			done := false
			r.Propose(r.now, entry, func(_ time.Time, _ any, err error) { check(t, err); done = true })
			r.until(t, func() bool { return done })
		}
		r.close(t)
	}, func(t *testing.T, dir string) {
		r := openLone(t, dir)
		defer r.close(t)
		if expectEveryOperation(t, r.machine, strings.HasSuffix(t.Name(), "/replica-1")); r.Status().Eras != 0 {
			t.Error("the mark did not prove the log")
		}
	})
}

func backupOf(t testing.TB, entries [][]byte) []byte {
	m := state.New(0)
	for _, entry := range entries {
		m.Apply(0, entry)
	}
	var file bytes.Buffer
	check(t, backup.Take("abc", time.Unix(1.8e9, 0), m)(&file))
	return file.Bytes()
}

func TestBackupsOfEveryReleaseOpen(t *testing.T) {
	fixture.CheckFile(t, "backup", func(t *testing.T) []byte { return backupOf(t, everyOperation()) }, func(t *testing.T, file []byte) {
		b, err := backup.Read(file)
		check(t, err)
		if expectEveryOperation(t, b.Machine, strings.HasSuffix(t.Name(), "/backup-1")); b.Cluster != "abc" || b.Taken.Unix() != 1.8e9 {
			t.Errorf("the backup is of %q at %v", b.Cluster, b.Taken)
		}
	})
}

// FuzzBackup mends the checksum, which no fuzzer would get through.
func FuzzBackup(f *testing.F) {
	file := backupOf(f, everyOperation()[4:]) // without the census, which skips 16 million identifiers
	f.Add(file[:len(file)-sha256.Size])
	f.Add([]byte("perchbackup\x01\x01a\x01\x01perchstore"))
	f.Fuzz(func(t *testing.T, body []byte) {
		if _, err := backup.Read(body); err == nil {
			t.Fatal("read a file without its checksum")
		}
		sum := sha256.Sum256(body)
		if b, err := backup.Read(append(body[:len(body):len(body)], sum[:]...)); err == nil && b.Machine == nil {
			t.Fatal("read a backup of nothing")
		}
	})
}

func TestEveryUpgradeOfOneStateGivesItTheSameID(t *testing.T) {
	file := must(os.ReadFile(filepath.Join("testdata", "formats", "backup-1", "backup")))
	upgrade := func(entries ...[]byte) wire.StoreID {
		m := must(backup.Read(file)).Machine
		for _, entry := range entries {
			m.Apply(0, entry)
		}
		return m.StoreID()
	}
	oldEntry := []byte{1, 1} // an empty one of edition 1, which only moves the clock
	id, again, other := upgrade(state.NewBatch(time.Second)), upgrade(state.NewBatch(2*time.Second)), upgrade(oldEntry, state.NewBatch(time.Second))
	if id != again || id == other || !id.Upgraded() || !other.Upgraded() {
		t.Errorf("one state gets %d and %d, and another %d", id, again, other)
	}
}
