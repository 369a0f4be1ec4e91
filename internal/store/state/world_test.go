package state

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

// A world is a machine with shorthands for tests. Host i is "h<i>", in rack "r<i/2>".
type world struct {
	*Machine
	t        failer
	requests int
	layouts  version.Number // of its entries, if not the latest
	amending bool           // as a leader does
}

const kind = "k"

func newWorld(t failer, hosts int) *world {
	w := &world{Machine: New(0), t: t}
	for i := range hosts {
		w.register(i)
	}
	return w
}

func name(i int) string          { return fmt.Sprint("h", i) }
func locator(i int) addr.Locator { return addr.Locator(0x0a000000+i)<<16 | 7400 }

func (w *world) host(i int) *Host { return w.HostNamed(name(i)) }

func entry(t failer, elapsed time.Duration, key Key, op Op, names ...string) []byte {
	t.Helper()
	return entryIn(t, version.Latest, elapsed, key, op, names...)
}

func entryIn(t failer, v version.Number, elapsed time.Duration, key Key, op Op, names ...string) []byte {
	t.Helper()
	cmd, err := Origin{}.Command(key, op, names...)
	if err != nil {
		t.Fatalf("%T: %v", op, err)
	}
	return cmd.AppendTo(NewBatchAt(v, time.Unix(0, 0), elapsed))
}

func (w *world) as(key Key, op Op, names ...string) Outcome {
	w.t.Helper()
	if w.amending {
		cmd, _ := Origin{}.Command(key, op, names...)
		return w.Apply(0, w.Amend(cmd).AppendTo(NewBatch(0))).([]Outcome)[0]
	}
	return w.Apply(0, entryIn(w.t, cmp.Or(w.layouts, version.Latest), 0, key, op, names...)).([]Outcome)[0]
}

func (w *world) lastKey() Key { return KeyOf(fmt.Sprint(w.requests)) }

func (w *world) do(op Op, names ...string) Outcome {
	w.t.Helper()
	w.requests++
	return w.as(w.lastKey(), op, names...)
}

func (w *world) must(op Op, want Status) Outcome {
	w.t.Helper()
	o := w.do(op)
	if o.Status != want {
		w.t.Fatalf("%T%+v ended as %+v, want status %d", op, op, o, want)
	}
	return o
}

func (w *world) register(i int) {
	w.t.Helper()
	var previous uint64
	if h := w.host(i); h != nil {
		previous = h.Incarnation
	}
	w.must(&RegisterHost{Previous: previous, Name: name(i), Rack: fmt.Sprint("r", i/2), Locator: locator(i), Kinds: []string{kind}}, Committed)
}

func (w *world) createOn(host, n int) addr.ID {
	w.t.Helper()
	return w.must(&Create{Groups: []Group{{Kind: kind, Count: uint32(n), Host: name(host)}}}, Committed).Task.ID
}

func (w *world) begin(task addr.ID, to int) addr.Revision {
	w.t.Helper()
	return w.must(&Begin{Task: Ref{ID: task}, To: name(to)}, Open).Move
}

// say gives the word of a host's present incarnation, which has applied all its orders.
func (w *world) say(host int, move addr.Revision, s wire.MoveState) {
	h := w.host(host)
	w.as(Key{}, &MoveReport{Move: move, Host: h.ID, Incarnation: h.Incarnation, State: s, Applied: h.LastOrder()})
}

func (w *world) task(id addr.ID) addr.Mapping {
	t, _ := w.Feed().Table().Get(id)
	return t
}

func (w *world) orders(host int) (all []wire.Order) {
	h := w.host(host)
	for o := range h.OrdersAfter(h.Acked) {
		all = append(all, o)
	}
	return all
}

func snapshot(t failer, m *Machine) []byte {
	var b bytes.Buffer
	if err := m.Snapshot()(&b); err != nil {
		t.Fatalf("snapshot: %v", err)
	}
	return b.Bytes()
}

func restore(t failer, b []byte) *Machine {
	m := New(0)
	install, err := m.Restore(bytes.NewReader(b))
	if err != nil {
		t.Fatalf("restore: %v", err)
	}
	install()
	return m
}
