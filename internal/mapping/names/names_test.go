package names

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
)

var someNames = []string{"a", "b", "aa", "aba", "a.b", "b.b", "c.a.b", "web-1.prod", "web-12.prod", "prod", strings.Repeat("x", 63)}

func wantModel(t *rapid.T, x *Index, model map[addr.ID]string) {
	if got := maps.Collect(x.All()); !maps.Equal(got, model) || x.Len() != len(model) {
		t.Fatalf("has %d, %v, want %v", x.Len(), got, model)
	}
	for _, name := range someNames {
		var holder addr.ID
		parent := false
		for id, other := range model {
			if parent = parent || strings.HasSuffix(other, "."+name); other == name {
				holder = id
			}
		}
		if x.Find(name) != holder || x.IsParent(name) != parent || holder != 0 && x.Of(holder) != name {
			t.Fatalf("%q finds %v and is a parent: %v, in %v", name, x.Find(name), x.IsParent(name), model)
		}
	}
}

func TestAnIndexEqualsAMapAndItsClonesStay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		x, model := new(Index), map[addr.ID]string{}
		clone, cloned := x.Clone(), maps.Clone(model)
		for range rapid.IntRange(1, 60).Draw(t, "steps") {
			id := rapid.SampledFrom([]addr.ID{1, 2, 3, 4, 5, 63, 64, 65, 1 << 24, 1 << 47}).Draw(t, "task")
			name := rapid.SampledFrom(slices.Concat(someNames, []string{"", "", ""})).Draw(t, "name")
			x.Set(id, name)
			model[id] = ""
			maps.DeleteFunc(model, func(_ addr.ID, other string) bool { return other == name || other == "" })
			if name != "" {
				model[id] = name
			}
			wantModel(t, x, model)
			wantModel(t, clone, cloned)
			switch rapid.IntRange(0, 15).Draw(t, "then") {
			case 0:
				clone, cloned = x.Clone(), maps.Clone(model)
			case 1:
				encoded := x.Append(nil)
				r := packed.NewReader(encoded)
				again := Decode(r)
				if r.Finish() != nil || again.Digest() != x.Digest() || again.Bytes() != x.Bytes() {
					t.Fatalf("%v decodes as %v (%v)", model, maps.Collect(again.All()), r.Err())
				}
				x = again
			}
		}
	})
}

func TestALargeIndexDecodes(t *testing.T) {
	const n = 100_000
	x := new(Index)
	for i := 1; i <= n; i++ {
		x.Set(addr.ID(i), podName(i))
	}
	x = Decode(packed.NewReader(x.Append(nil)))
	for i := 1; i <= n; i++ {
		if x.Find(podName(i)) != addr.ID(i) {
			t.Fatalf("%s finds %v", podName(i), x.Find(podName(i)))
		}
		x.Set(addr.ID(i), "")
	}
	if x.Digest() != 0 || x.Bytes() != 0 || x.IsParent("team-0001") {
		t.Fatal("something is left of the names")
	}
}

func FuzzDecode(f *testing.F) {
	x := new(Index)
	for i, name := range someNames {
		x.Set(addr.ID(1+i*20), name)
	}
	f.Add(x.Append(nil))
	f.Add([]byte{2, 0, 0, 0, 1, 'a', 0, 1, 0, 0}) // one name twice
	f.Fuzz(func(t *testing.T, b []byte) {
		r := packed.NewReader(b)
		if x := Decode(r); r.Finish() == nil {
			for id, name := range x.All() {
				if addr.CheckName(name) != nil || x.Find(name) != id || x.Of(id) != name {
					t.Fatalf("%v is named %q, which finds %v", id, name, x.Find(name))
				}
			}
		}
	})
}

const fleet = 2_000_000

// podName has 27 bytes, as a Kubernetes pod's might.
func podName(i int) string {
	return fmt.Sprintf("app-%04d-%08x.team-%04d", i/500, uint32(i)*2654435761, i/5000)
}

func BenchmarkFleet(b *testing.B) {
	heap := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc)
	}
	x, before := new(Index), heap()
	for i := 1; i <= fleet; i++ {
		x.Set(addr.ID(i), podName(i))
	}
	memory, encoded := heap()-before, x.Append(nil)
	sought := make([]string, 1<<18)
	for i := range sought {
		sought[i] = podName(1 + i*7)
	}
	for _, test := range []struct {
		name string
		do   func(i int)
	}{
		{"find", func(i int) { x.Find(sought[i%len(sought)]) }},
		{"rename", func(i int) { x.Set(addr.ID(1+i*7919%fleet), sought[i%len(sought)]) }},
		{"clone", func(int) { x.Clone() }},
		{"encode", func(int) { x.Append(nil) }},
		{"decode", func(int) { Decode(packed.NewReader(encoded)) }},
	} {
		b.Run(test.name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				test.do(i)
			}
			b.ReportMetric(memory/fleet, "heap-B/name")
			b.ReportMetric(float64(len(encoded))/fleet, "stored-B/name")
		})
	}
}
