package loop

import (
	"crypto/rand"
	"encoding/binary"
	"runtime"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

func TestAMailboxKeepsOrderWithinItsBound(t *testing.T) {
	var b mailbox
	posted := uint32(0)
	for ; ; posted++ {
		p := parcels.Get().(*parcel)
		p.letters = binary.BigEndian.AppendUint32(p.letters, posted)
		p.letters = append(p.letters, make([]byte, 996)...)
		ok, first := b.post(p)
		if first != (posted == 0) {
			t.Fatalf("parcel %d: first is %v", posted, first)
		}
		if !ok {
			break
		}
	}
	if size, memory := int(posted)*1000, len(b.parcels)*parcelSize; size < mailboxSize*3/4 || memory > mailboxSize {
		t.Errorf("a full mailbox has %d bytes in %d of memory", size, memory)
	}
	next := uint32(0)
	for more := true; more; {
		var taken []*parcel
		taken, more = b.take(nil)
		turn := 0
		for _, p := range taken {
			for at := 0; at < len(p.letters); at, next, turn = at+1000, next+1, turn+1000 {
				if n := binary.BigEndian.Uint32(p.letters[at:]); n != next {
					t.Fatalf("letter %d came in place of %d", n, next)
				}
			}
		}
		if turn == 0 || turn > turnSize {
			t.Fatalf("a turn took %d bytes", turn)
		}
	}
	if next != posted || !b.empty() {
		t.Errorf("%d letters of %d came out", next, posted)
	}
}

func TestRepliesKeepTheirOrderAsWorkersComeAndGo(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	from, to := newHost(t, nil, 1), newHost(t, nil, wire.Buckets)
	to.Do(func(time.Time) {
		to.work = 20 * time.Microsecond
		to.reply = func(lane *Lane, m *wire.Data) { lane.Send(from.at, m) }
	})
	sent := 0
	for range 3 {
		most := 0
		eventually(t, "three workers share the load", func() bool {
			for ; sent*64-int(from.arrived.Load()) < 2000; sent++ {
				from.Do(func(time.Time) {
					for task := range addr.ID(64) {
						from.Send(to.at, numbered(task, 1, sent))
					}
				})
			}
			most = max(most, to.staffed())
			return most >= 3
		})
		eventually(t, "every reply arrives", func() bool { return int(from.arrived.Load()) == sent*64 })
		eventually(t, "one worker is left", func() bool { return to.staffed() == 1 })
	}
}

func TestPacketsKeepTheirOrderAsACourierComesAndGoes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	from, to := newHost(t, nil, 1), newHost(t, nil, 1)
	replies := 0
	to.Do(func(time.Time) {
		to.reply = func(lane *Lane, m *wire.Data) {
			switch w := lane.holder; replies % 200 {
			case 0:
				w.hireCourier()
			case 150:
				w.dismissCourier()
			}
			replies++
			lane.Send(from.at, m)
		}
	})
	const packets = 2100 // the last leave the courier for Close to dismiss
	for n := range packets {
		eventually(t, "there is room", func() bool { return n-int(from.arrived.Load()) < 50 })
		from.Do(func(time.Time) { from.Send(to.at, numbered(7, 0, n)) })
	}
	eventually(t, "every reply arrives", func() bool { return from.arrived.Load() == packets })
	if err := to.Close(); err != nil || spareCores.taken.Load() != 0 {
		t.Errorf("closing gave %v, and left %d cores taken", err, spareCores.taken.Load())
	}
	if to.driver.(*polled).first.courier.stats.PacketsOut == 0 {
		t.Error("the courier sent nothing")
	}
}

func TestAWorkerThatLosesTimeGetsHelpOnlyIfACoreIsIdle(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	for _, idle := range []bool{false, true} {
		from, to := newHost(t, nil, 1), newHost(t, nil, 1)
		helped := make(chan bool, 1)
		to.Do(func(time.Time) {
			to.reply = func(lane *Lane, _ *wire.Data) {
				w := lane.holder
				w.devices, w.cpu.away, w.driver.hasSpareCore = true, 0.4, func(time.Time) bool { return idle }
				w.seekHelp([]laneShare{{lanes: 1, load: 1}}, 2*worthACourier)
				helped <- w.hasCourier()
			}
		})
		from.Do(func(time.Time) { from.Send(to.at, numbered(7, 0, 0)) })
		if got := <-helped; got != idle {
			t.Errorf("with an idle core: %v, it got help: %v", idle, got)
		}
	}
}

func TestABatchAfterOneThatCloseCutShortIsHarmless(t *testing.T) {
	h := newHost(t, nil, 1)
	sealer, err := wire.NewSealer(h.at, keys, rand.Reader)
	if err != nil || h.Close() != nil {
		t.Fatal(err)
	}
	for n := range 2 {
		var box wire.Outbox
		box.Send(h.at, numbered(1, 1, n))
		box.Send(h.at, numbered(2, 1, n))
		box.Flush(sealer, func(_ wire.Channel, datagram []byte) { h.driver.(*polled).first.receive([][]byte{datagram}, false) })
	}
	if n := h.arrived.Load(); n != 0 {
		t.Errorf("%d packets were delivered after Close", n)
	}
}
