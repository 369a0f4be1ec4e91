package table

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"pgregory.net/rapid"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
)

// A model is a table beside the plainest thing that could do its job.
type model struct {
	*Table
	mappings []addr.Mapping // of identifier i+1
	deleted  []bool
	version  addr.Revision
}

func (m *model) clone() *model {
	return &model{m.Clone(), slices.Clone(m.mappings), slices.Clone(m.deleted), m.version}
}

func (m *model) create(t rapid.TB, n int) {
	for range n {
		m.version++
		next := addr.Mapping{ID: m.Last() + 1, Locator: addr.Locator(m.version%97 + 1), Version: m.version, Epoch: 1}
		if err := m.Put(next); err != nil {
			t.Fatal(err)
		}
		m.mappings, m.deleted = append(m.mappings, next), append(m.deleted, false)
	}
}

// change moves or deletes task i+1, which must fail if and only if it has been deleted.
func (m *model) change(t rapid.TB, i int, remove bool) {
	m.version++
	next := m.mappings[i]
	next.Version = m.version
	var err error
	if remove {
		next.Locator, next.Epoch = 0, next.Epoch+1
		err = m.Delete(next.ID, next.Version, next.Epoch)
	} else {
		next.Locator = addr.Locator(m.version % 89) // zero now and then, for a lost task
		err = m.Put(next)
	}
	if m.deleted[i] != errors.Is(err, ErrDeleted) || !m.deleted[i] && err != nil {
		t.Fatalf("change %v: %v", next, err)
	}
	if err == nil {
		m.mappings[i], m.deleted[i] = next, remove
	}
}

func (m *model) check(t rapid.TB) {
	var present []addr.Mapping
	for i, want := range m.mappings {
		got, status := m.Get(want.ID)
		if !m.deleted[i] {
			present = append(present, want)
			if got != want || status != Present {
				t.Fatalf("got %v (%d), want %v", got, status, want)
			}
		} else if status != Deleted || got.Locator != 0 || got.Version < want.Version || got.Version > m.version || got.Epoch < want.Epoch {
			t.Fatalf("got %v (%d) after the deletion %v", got, status, want)
		}
	}
	for _, id := range []addr.ID{0, m.Last() + 1, ^addr.ID(0)} {
		if got, status := m.Get(id); status != Unissued || got != (addr.Mapping{ID: id}) {
			t.Fatalf("unissued %d gave %v (%d)", id, got, status)
		}
	}
	if m.Len() != len(present) || !slices.Equal(slices.Collect(m.From(0)), present) {
		t.Fatalf("the table lists other tasks than the %d that exist", len(present))
	}
	if half := len(present) / 2; half > 0 && !slices.Equal(slices.Collect(m.From(present[half].ID)), present[half:]) {
		t.Fatalf("listing from %v differs", present[half].ID)
	}
}

func decode(b []byte, newest addr.Revision) (*Table, error) {
	r := packed.NewReader(b)
	table := Decode(r, newest)
	return table, r.Finish()
}

func TestAgreesWithModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{Table: new(Table)}
		m.create(t, 1)
		var clones []*model
		run := func(remove bool) func(*rapid.T) {
			return func(t *rapid.T) {
				first, step := rapid.IntRange(0, len(m.mappings)-1).Draw(t, "first"), rapid.IntRange(1, 3).Draw(t, "step")
				for i := first; i < min(len(m.mappings), first+900); i += step {
					m.change(t, i, remove)
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"create": func(t *rapid.T) {
				m.create(t, rapid.SampledFrom([]int{1, 300, chunkSize - 1}).Draw(t, "n"))
			},
			"move":   run(false),
			"delete": run(true),
			"clone": func(t *rapid.T) {
				other := m.clone()
				if rapid.Bool().Draw(t, "carry on with the clone") {
					m, other = other, m
				}
				clones = append(clones, other)
			},
			"reload": func(t *rapid.T) {
				loaded, err := decode(m.Append(nil), m.version)
				if err != nil || loaded.Digest() != m.Digest() {
					t.Fatalf("digest %x became %x: %v", m.Digest(), loaded.Digest(), err)
				}
				m.Table = loaded
			},
		})
		for _, m := range append(clones, m) {
			m.check(t)
		}
	})
}

func TestRefusalsChangeNothing(t *testing.T) {
	m := &model{Table: new(Table)}
	m.create(t, 3)
	m.change(t, 2, true)
	before := m.Append(nil)
	for i, c := range []struct{ got, want error }{
		{m.Put(addr.Mapping{ID: 0, Version: 9}), ErrNotDense},
		{m.Put(addr.Mapping{ID: 5, Version: 9}), ErrNotDense},
		{m.Put(addr.Mapping{ID: 4}), ErrOlder},
		{m.Put(addr.Mapping{ID: 2, Version: 2}), ErrOlder},
		{m.Put(addr.Mapping{ID: 3, Version: 9}), ErrDeleted},
		{m.Delete(4, 9, 1), ErrNotDense},
		{m.Delete(2, 1, 1), ErrOlder},
	} {
		if !errors.Is(c.got, c.want) {
			t.Errorf("case %d: got %v, want %v", i, c.got, c.want)
		}
	}
	if !bytes.Equal(m.Append(nil), before) {
		t.Error("the table changed")
	}
}

func TestDigestSeesEveryField(t *testing.T) {
	seen := make(map[uint64]bool)
	for _, m := range []addr.Mapping{
		{ID: 1, Locator: 1, Version: 1, Epoch: 1},
		{ID: 1, Locator: 2, Version: 1, Epoch: 1},
		{ID: 1, Locator: 1, Version: 2, Epoch: 1},
		{ID: 1, Locator: 1, Version: 1, Epoch: 2},
	} {
		var table Table
		if err := table.Put(m); err != nil || seen[table.Digest()] {
			t.Errorf("%v repeats a digest: %v", m, err)
		}
		seen[table.Digest()] = true
	}
}

func TestChurnDoesNotGrowMemory(t *testing.T) {
	if size := unsafe.Sizeof(entry{}); size != 24 {
		t.Errorf("an entry takes %d bytes", size)
	}
	const live = 2000
	m := &model{Table: new(Table)}
	m.create(t, live)
	for i := range 50 * chunkSize {
		m.create(t, 1)
		m.change(t, i, true)
	}
	entries := 0
	for _, c := range m.chunks {
		entries += cap(c.entries)
	}
	if entries > 2*live+chunkSize {
		t.Errorf("%d tasks take the room of %d", live, entries)
	}
	m.check(t)
}

func FuzzDecode(f *testing.F) {
	m := &model{Table: new(Table)}
	f.Add(m.Append(nil))
	m.create(f, 3)
	f.Add(m.Append(nil))
	m.create(f, chunkSize)
	for i := 2; i < chunkSize; i++ {
		m.change(f, i, true)
	}
	f.Add(m.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		const newest = 1 << 20
		table, err := decode(b, newest)
		if err != nil {
			return
		}
		// Whatever is accepted can be written to, saved and loaded.
		for id := addr.ID(1); id <= min(table.Last(), 3*chunkSize); id += 2 {
			_, status := table.Get(id)
			if err := table.Delete(id, newest+1, 1); (err == nil) != (status == Present) {
				t.Fatalf("delete %d with status %d: %v", id, status, err)
			}
		}
		if err := table.Put(addr.Mapping{ID: table.Last() + 1, Version: newest + 1}); err != nil {
			t.Fatal(err)
		}
		again, err := decode(table.Append(nil), newest+1)
		if err != nil || again.Digest() != table.Digest() || again.Len() != table.Len() {
			t.Fatalf("the table does not survive a reload: %v", err)
		}
	})
}

func BenchmarkGetScattered(b *testing.B) {
	const tasks = 2_000_000
	m := &model{Table: new(Table)}
	m.create(b, tasks)
	random := rand.New(rand.NewPCG(1, 2))
	for b.Loop() {
		m.Get(addr.ID(random.Uint64N(tasks) + 1))
	}
}
