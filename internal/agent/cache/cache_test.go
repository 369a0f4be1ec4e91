package cache

import (
	"testing"
	"unsafe"

	"pgregory.net/rapid"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

func hint(id addr.ID, version, asOf addr.Revision) wire.Hint {
	return wire.Hint{Mapping: addr.Mapping{ID: id, Locator: addr.Locator(version), Version: version, Epoch: 1}, AsOf: asOf}
}

// Every true hint of a history is replayed in any order, with duplicates, into a cache that is too small.
func TestVersionsNeverGoBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var hints []wire.Hint
		current := map[addr.ID]addr.Revision{}
		ids := rapid.Custom(func(t *rapid.T) addr.ID { return addr.ID(rapid.IntRange(1, 40).Draw(t, "id")) })
		for i, id := range rapid.SliceOfN(ids, 1, 200).Draw(t, "moves") {
			revision := addr.Revision(i + 1)
			current[id] = revision
			other := ids.Draw(t, "other")
			hints = append(hints, hint(id, revision, revision), hint(other, current[other], revision))
		}
		limit := rapid.IntRange(1, 30).Draw(t, "limit")
		c, highest := New(limit, 0), map[addr.ID]addr.Revision{}
		for _, h := range rapid.SliceOfN(rapid.SampledFrom(hints), 100, 500).Draw(t, "arrivals") {
			if c.Learn(h) {
				if h.Version < highest[h.ID] {
					t.Fatalf("%v went from version %d to %d", h.ID, highest[h.ID], h.Version)
				}
				highest[h.ID] = h.Version
			}
			found := 0
			for id, version := range highest {
				if e := c.Peek(id); e != nil && e.Version == version {
					found++
				} else if e != nil || version > c.Floor() {
					t.Fatalf("%v at version %d is now %v, with floor %d", id, version, e, c.Floor())
				}
			}
			if found != c.Len() || found > limit {
				t.Fatalf("found %d entries of %d, limit %d", found, c.Len(), limit)
			}
		}
	})
}

func TestCurrentHintsInstallAfterEviction(t *testing.T) {
	c := New(1, 0)
	c.Learn(hint(1, 9, 9))
	c.Learn(hint(2, 3, 9))
	if c.Learn(hint(1, 7, 8)) {
		t.Error("a hint from before the forgotten version was installed")
	}
	if !c.Learn(hint(3, 2, 9)) {
		t.Error("an old mapping that still held at the floor was refused")
	}
}

func TestOnlyACurrentHintClearsDoubt(t *testing.T) {
	c := New(0, 0)
	c.Learn(hint(1, 5, 5))
	c.Peek(1).Doubt()
	if c.Learn(hint(1, 4, 4)); !c.Peek(1).Doubted() {
		t.Error("an older version cleared the doubt")
	}
	if c.Learn(hint(1, 5, 6)); c.Peek(1).Doubted() {
		t.Error("a confirmation left the doubt")
	}
}

func TestEntriesInUseOutlastAScan(t *testing.T) {
	c := New(100, 0)
	for id := addr.ID(1); id < 10000; id++ {
		c.Learn(hint(id, 1, 1))
		if c.Use(1) == nil {
			t.Fatalf("the busy entry was evicted by %v", id)
		}
	}
}

func TestFiveThousandEntriesTake256KiB(t *testing.T) {
	c := New(0, 0)
	for id := range addr.ID(5000) {
		c.Learn(hint(id+1, 1, 1))
	}
	if size := uintptr(len(c.slots)) * unsafe.Sizeof(Entry{}); c.Len() != 5000 || size > 256<<10 {
		t.Errorf("%d entries take %d bytes", c.Len(), size)
	}
}

func BenchmarkUse(b *testing.B) {
	c := New(0, 0)
	for i := range uint64(5000) {
		c.Learn(hint(addr.ID(addr.Mix(1, i)), 1, 1))
	}
	for i := uint64(0); b.Loop(); i++ {
		if c.Use(addr.ID(addr.Mix(1, i%5000))) == nil {
			b.Fatal("miss")
		}
	}
}

func BenchmarkLearnWhenFull(b *testing.B) {
	c := New(6144, 0)
	for id := addr.ID(1); b.Loop(); id++ {
		c.Learn(hint(id, 1, 1))
	}
}
