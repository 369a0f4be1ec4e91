package path

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

var start = time.Unix(2e9, 0)

func newSlot(now time.Time, cfg Config) *slot {
	cfg.Lanes = []wire.Sender{nil}
	return New(now, cfg).Attach(addr.Mapping{ID: 1, Epoch: 1}).(*slot)
}

func (t *slot) admits(now time.Time, from addr.ID, epoch uint32, n tick) bool {
	return t.admit(t.find(from, t.lane.path.clock.meet(now, n)), epoch, n)
}

// Senders' clocks are anywhere, the task moves, its agent restarts, and it forgets peers.
func TestNoPacketIsAdmittedTwice(t *testing.T) {
	type packet struct {
		from  addr.ID
		epoch uint32
		n     tick
	}
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		cfg := Config{Marks: new([Marks]uint64)}
		now := start
		task, admitted, all := newSlot(now, cfg), map[packet]bool{}, []packet(nil)
		offer := func(p packet) {
			if task.admits(now, p.from, p.epoch, p.n) {
				if admitted[p] {
					t.Fatalf("%+v was admitted twice", p)
				}
				admitted[p] = true
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"run": func(t *rapid.T) {
				senders, n := rapid.IntRange(1, 200).Draw(t, "senders"), tick(now.UnixNano()+random.Int64N(4e9)-2e9)
				stride := tick(rapid.SampledFrom([]int{1, 100, 1e7}).Draw(t, "stride"))
				for i := range tick(200) {
					all = append(all, packet{addr.ID(random.IntN(senders)), 1 + random.Uint32N(50)/49, n + i*stride})
					offer(all[len(all)-1])
				}
			},
			"wait": func(t *rapid.T) { now = now.Add(time.Duration(rapid.Int64Range(0, 1e10).Draw(t, "ns"))) },
			"move": func(t *rapid.T) {
				carried := task.Frozen(now)
				now, cfg.Marks = start.Add(time.Duration(rapid.Int64Range(-1e12, 1e12).Draw(t, "skew"))), new([Marks]uint64)
				task = newSlot(now, cfg)
				if err := task.Restored(now, carried); err != nil {
					t.Fatal(err)
				}
			},
			"restart": func(*rapid.T) { task = newSlot(now, cfg) },
			"": func(*rapid.T) {
				for range min(len(all), 100) {
					offer(all[random.IntN(len(all))])
				}
			},
		})
	})
}

func TestASendersNewLifeErasesNoRecordOfItsOldOne(t *testing.T) {
	task, n := newSlot(start, Config{}), tick(start.UnixNano())
	task.admits(start, 2, 1, n)
	task.admits(start, 2, 2, n-1000)
	task.forget(func(*peer) bool { return true })
	if task.admits(start, 2, 1, n) {
		t.Error("a packet was admitted twice")
	}
}

func TestOvertakenPacketsAreAdmitted(t *testing.T) {
	for name, stride := range map[string]tick{"busy": 1, "slow": ticks(10 * time.Millisecond)} {
		count := maxBlocks - 1
		if stride == 1 {
			count *= blockSize
		}
		var w window
		for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(count) {
			if !w.admit(1e18 + tick(i)*stride) {
				t.Fatalf("%s: packet %d was refused", name, i)
			}
		}
	}
}

func TestAPacketThatALeapOfItsSendersClockOvertookIsAdmitted(t *testing.T) {
	var w window
	for _, n := range []tick{1e18, 1e18 + ticks(time.Hour), 1e18 + 1} {
		if !w.admit(n) {
			t.Errorf("%d was refused", n)
		}
	}
}

func TestPeersAreBounded(t *testing.T) {
	task := newSlot(start, Config{})
	for id := range addr.ID(2 * maxPeers) {
		task.admits(start, id, 1, tick(start.UnixNano()))
	}
	if n := task.peers.byID.Len(); n > maxPeers {
		t.Errorf("the task has %d peers", n)
	}
	later := start.Add(forgetAfter + time.Second)
	task.admits(later, 7, 1, tick(later.UnixNano()))
	if carried := task.Frozen(later); len(carried) > 2000 {
		t.Errorf("quiet peers take %d bytes of a move", len(carried))
	}
}

func TestPeersWhoseClocksAreBehindLoseNothing(t *testing.T) {
	cfg, n := Config{Marks: new([Marks]uint64)}, tick(start.UnixNano())
	task, behind := newSlot(start, cfg), n-ticks(time.Hour)
	task.admits(start, 2, 1, n)
	task.admits(start, 2, 1, n+ticks(time.Minute))
	if !task.admits(start, 2, 2, behind) {
		t.Error("a peer's new life was refused")
	}
	task = newSlot(start, cfg)
	if !task.admits(start, 3, 1, behind) || !task.admits(start, 2, 2, behind+1) {
		t.Error("a new packet was refused after the agent restarted")
	}
}

func TestDamagedMarksShutOutNoPeer(t *testing.T) {
	cfg := Config{Marks: new([Marks]uint64)}
	for i := range cfg.Marks {
		cfg.Marks[i] = math.MaxUint64
	}
	if !newSlot(start, cfg).admits(start, 2, 1, tick(start.UnixNano())+1) {
		t.Error("a new packet was refused")
	}
}

func FuzzRestored(f *testing.F) {
	task := newSlot(start, Config{})
	task.admits(start, 2, 1, tick(start.UnixNano()))
	f.Add(task.Frozen(start))
	f.Fuzz(func(t *testing.T, carried []byte) {
		task := newSlot(start, Config{})
		if task.Restored(start, carried) != nil {
			return
		}
		n := tick(start.UnixNano())
		task.admits(start, 2, 1, n)
		if task.admits(start, 2, 1, n) {
			t.Error("a packet was admitted twice")
		}
	})
}
