package state

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// newRacks has each host in the rack that rackOf gives.
func newRacks(t failer, hosts int, rackOf func(i int) string) *world {
	w := newWorld(t, 0)
	for i := range hosts {
		w.must(&RegisterHost{Name: name(i), Rack: rackOf(i), Locator: locator(i), Kinds: []string{kind}}, Committed)
	}
	return w
}

func racksOf(size int) func(int) string { return func(i int) string { return fmt.Sprint("r", i/size) } }

// Replicas of 0.7 search for each task, and stored entries must give what they gave then.
func TestAShortlistChoosesAsASearchDoes(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		hosts, racks, rackless := 1+r.IntN(80), 1+r.IntN(30), r.IntN(3)
		w := newRacks(t, hosts, func(int) string {
			if r.IntN(10) < rackless {
				return ""
			}
			return fmt.Sprint("r", r.IntN(racks))
		})
		for i := range hosts {
			w.createOn(i, 1+r.IntN(5))
			if r.IntN(20) == 0 {
				w.must(&Create{[]Group{{Kind: kind, Count: uint32(1 + r.IntN(2)), Host: name(i), SpreadGroup: "db"}}}, Committed)
			}
		}
		for _, h := range w.hosts {
			w.edit(h, func() { h.Suspect = r.IntN(5) == 0 })
		}
		g, count := Group{Kind: kind, SpreadGroup: "db"}, 1+r.IntN(1+r.IntN(2*hosts))
		if r.IntN(4) == 0 {
			g.Rack = w.host(0).Rack
		}
		c := w.crowdOf("db", 0, w.beingEmptied)
		c.shunsSuspects = r.IntN(2) == 0
		list := w.shortlistFor(c, kind, g.Rack, count)
		searched := c
		searched.hasEveryRack = false
		for i := range count {
			h := list.best()
			if want := w.searchApart(searched, kind, g.Rack); h != want || w.searchApart(c, kind, g.Rack) != want {
				t.Fatalf("seed %d: task %d goes to %s, and not to %s", seed, i, h.Name, want.Name)
			}
			c.add(h)
			w.create(h, g, 1)
		}
	}
}

func TestARequestMayNotGoToAndFroBetweenLargeSpreadGroups(t *testing.T) {
	const groups, size = 10, 1000
	w := newRacks(t, 100, racksOf(10))
	var together, mixed Create
	for i := range groups * size {
		together.Groups = append(together.Groups, Group{Kind: kind, Count: 1, SpreadGroup: fmt.Sprint("g", i/size)})
		mixed.Groups = append(mixed.Groups, Group{Kind: kind, Count: 1, SpreadGroup: fmt.Sprint("g", i%groups)})
	}
	w.must(&mixed, Refused)
	if o := w.must(&together, Committed); o.Count != groups*size {
		t.Errorf("it has created %d tasks", o.Count)
	}
}

// BenchmarkSpreadGroups times the largest request, on the largest fleet.
func BenchmarkSpreadGroups(b *testing.B) {
	for _, rackSize := range []int{1, 40, 10_000} {
		for _, size := range []int{3, 14, 100, 1000} {
			b.Run(fmt.Sprintf("racks of %d/groups of %d", rackSize, size), func(b *testing.B) {
				var op Create
				for i := range MaxBulk / size {
					op.Groups = append(op.Groups, Group{Kind: kind, Count: uint32(size), SpreadGroup: fmt.Sprint("g", i)})
				}
				for b.Loop() {
					b.StopTimer()
					w := newRacks(b, 40_000, racksOf(rackSize))
					b.StartTimer()
					w.must(&op, Committed)
				}
			})
		}
	}
}
