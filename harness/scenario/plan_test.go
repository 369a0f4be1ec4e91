package scenario

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// near allows five standard deviations of a count.
func near(got int, want float64) bool { return math.Abs(float64(got)-want) <= 5*math.Sqrt(want)+1 }

func TestTasksAreSpreadEvenly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := Fleet{Hosts: rapid.IntRange(1, 50).Draw(t, "hosts"), Tasks: rapid.IntRange(1, 300).Draw(t, "tasks")}
		for task := range f.Tasks {
			first, end := f.HostTasks(f.HostOf(task))
			if extra := end - first - f.Tasks/f.Hosts; task < first || task >= end || extra < 0 || extra > 1 {
				t.Fatalf("task %d is on host %d, which has %d to %d", task, f.HostOf(task), first, end)
			}
		}
	})
}

func TestShuffleIsAPermutation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newShuffle(rapid.IntRange(1, 600).Draw(t, "n"), rapid.Uint64().Draw(t, "key"))
		for i := range s.n {
			if to := s.forward(i); to >= s.n || s.backward(to) != i {
				t.Fatalf("%d goes to %d, and back to %d", i, to, s.backward(to))
			}
		}
	})
}

func TestZipfDrawsByWeight(t *testing.T) {
	const n, draws = 20, 100_000
	for _, s := range []float64{0, 0.5, 1, 1.1, 3} {
		z, total := zipf{n, s}, 0.0
		for rank := range n {
			total += math.Pow(float64(rank+1), -s)
		}
		var counts [n]int
		for i := range uint64(draws) {
			counts[z.draw(i)]++
		}
		for rank, got := range counts {
			if want := draws * math.Pow(float64(rank+1), -s) / total; !near(got, want) {
				t.Errorf("s = %v: rank %d drawn %d times, want %.0f", s, rank, got, want)
			}
		}
	}
}

// Drawing until k differ is the definition that the shortcut must match.
func TestDistinctMatchesDrawingWithoutReplacement(t *testing.T) {
	const k, rounds = 20, 3000
	z, rng := zipf{1000, 1}, rand.New(rand.NewPCG(1, 2))
	horizon := z.horizon(k)
	var got, want [11]int // by the rank's power of two
	for range rounds {
		ranks := z.distinct(k, horizon, rng)
		for _, rank := range ranks {
			got[int(math.Log2(float64(rank+1)))]++
		}
		if slices.Sort(ranks); len(slices.Compact(ranks)) != k {
			t.Fatal("a rank was drawn twice")
		}
		for seen := map[int]bool{}; len(seen) < k; {
			if rank := z.draw(rng.Uint64()); !seen[rank] {
				seen[rank] = true
				want[int(math.Log2(float64(rank+1)))]++
			}
		}
	}
	for i := range got {
		if !near(got[i], float64(want[i])) {
			t.Errorf("counts by power of two: %v, want %v", got, want)
		}
	}
}

func TestScheduleIsPoissonWithinActiveSpans(t *testing.T) {
	p := NewPlan(mustParse(t, everyKey))
	const slots = 200
	var early, late, gaps, longGaps int
	for i := range slots {
		slot, last := p.Slot(i), Message{}
		for m, more := p.Next(slot, last); more; m, more = p.Next(slot, m) {
			switch {
			case m.Seq != last.Seq+1 || m.At < last.At || m.At >= p.Duration:
				t.Fatalf("%+v follows %+v", m, last)
			case m.At < 3*time.Second:
				early++
			case m.At < 20*time.Second:
				t.Fatalf("%+v is due while its group is silent", m)
			default:
				late++
			}
			if gaps++; m.At-last.At > 50*time.Millisecond {
				longGaps++
			}
			if size := p.Size(slot.Index, m.Seq); size < 64 || size > 8000 {
				t.Fatalf("a message of %d bytes", size)
			}
			last = m
		}
	}
	if !near(early, slots*20*3) || !near(late, slots*20*10) || !near(longGaps, float64(gaps)/math.E) {
		t.Errorf("%d early and %d late messages, %d after a gap longer than the mean", early, late, longGaps)
	}
}

func TestStreamsKeepToTheirSelectors(t *testing.T) {
	p := NewPlan(mustParse(t, everyKey))
	used, drawn := p.Used(), map[int]int{}
	for i := range p.Slots() {
		slot := p.Slot(i)
		receiver := p.Receiver(slot, i%15)
		if p.Rank(slot.Sender) >= 9 || p.Fleet.RackOf(p.Fleet.HostOf(receiver)) != 1 || receiver == slot.Sender || !used[receiver] || !used[slot.Sender] {
			t.Fatalf("slot %+v sends to %d", slot, receiver)
		}
		drawn[receiver]++
	}
	// Ranked again within the rack, its most popular task has the share 1/H(3000).
	hottest := slices.MinFunc(p.Tasks(TaskSelector{TasksInRack, 1}), func(a, b int) int { return p.Rank(a) - p.Rank(b) })
	if want := 4000 / (math.Log(3000) + 0.577); !near(drawn[hottest], want) {
		t.Errorf("the rack's hottest task has %d streams, want %.0f", drawn[hottest], want)
	}
}

func TestTheSeedDecidesEverything(t *testing.T) {
	draws := func(seed int64) []int {
		s := mustParse(t, everyKey)
		s.Seed = seed
		p := NewPlan(s)
		first, _ := p.Next(p.Slot(0), Message{})
		return []int{p.Slot(0).Sender, p.Receiver(p.Slot(0), 0), int(first.At), p.Peers(3)[100], int(p.Freeze(1, 1))}
	}
	a, b := draws(1), draws(2)
	for i := range a {
		if a[i] == b[i] || a[i] != draws(1)[i] {
			t.Errorf("draw %d: %v with one seed, %v with another", i, a, b)
		}
	}
}

func TestNodes(t *testing.T) {
	p := NewPlan(mustParse(t, everyKey))
	const leader = 3
	for text, want := range map[string]struct {
		count      int
		role       Role
		has, lacks int
	}{
		"rack:1": {60, Host, 119, 120}, "host:0": {1, Host, 0, 1}, "hosts:all": {240, Host, 239, 240},
		"router:2": {1, Router, 2, 0}, "routers:all": {4, Router, 3, 4}, "routers:random:4": {4, Router, 0, 4},
		"store:leader": {1, Replica, leader, 0}, "store:followers:4": {4, Replica, 4, leader},
		"store:majority": {3, Replica, leader, 5}, "store:all": {5, Replica, 4, 5},
	} {
		sel, err := parseNodeSelector(text, p.Fleet)
		if err != nil || sel.String() != text {
			t.Fatalf("%s reads as %v, %v", text, sel, err)
		}
		got := slices.Compact(p.Nodes(sel, leader, p.Rand("test", 0)))
		if len(got) != want.count || !slices.Contains(got, Node{want.role, want.has}) || slices.Contains(got, Node{want.role, want.lacks}) {
			t.Errorf("%s selects %v", text, got)
		}
	}
}
