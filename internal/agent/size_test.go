package agent

import (
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// narrow loses in silence what is too long for an MTU.
func (r *rig) narrow(mtu int) {
	r.watch(func(_, _ addr.Locator, m *wire.Data) bool { return len(m.Payload) > wire.MaxPayload+mtu-wire.LeastMTU })
}

// sendBulk sends the mover packets that are as long as its way takes, and returns the MTU that the last one needed.
func (r *rig) sendBulk(d time.Duration) (mtu int) {
	port := r.hosts[hostC].guests[peer.ID].port
	for ; d > 0; d -= 10 * time.Millisecond {
		room := port.RoomTo(r.now, mover.ID, 64<<10)
		r.say(segment(strings.Repeat("x", room-len(segment("")))))
		r.say(segment("short ones still pass"))
		r.run(10 * time.Millisecond)
		mtu = room - wire.MaxPayload + wire.LeastMTU
	}
	return mtu
}

func TestPacketsAreAsLongAsTheWayIsShownToTake(t *testing.T) {
	for _, c := range []struct{ link, path, want int }{
		{1400, 9000, 1400}, {1450, 9000, 1450}, {1500, 1500, 1500}, {1500, 1450, 1400},
		{9000, 9000, 9000}, {9000, 1500, 1500}, {65536, 65536, 9000}, {0, 9000, 1400},
	} {
		r := newRig(t)
		r.mtu = c.link
		r.narrow(c.path)
		if got := r.sendBulk(2 * time.Second); got != c.want {
			t.Errorf("a link of %d and a path of %d gave %d, want %d", c.link, c.path, got, c.want)
		}
	}
}

func TestPacketsShrinkWithTheirWayAndGrowAgain(t *testing.T) {
	r := newRig(t)
	r.mtu = 9000
	for _, mtu := range []int{9000, 1500, 1400, 9000} {
		r.narrow(mtu)
		if got := r.sendBulk(time.Second); got != mtu {
			t.Errorf("a second after the path became %d, packets need %d", mtu, got)
		}
	}
}

// TCP times out after 0.2, 0.6 and 1.4 s, and its repeat is cut to what the way then takes.
func TestASegmentThatNoLongerFitsHoldsUpNoRepeat(t *testing.T) {
	r := newRig(t)
	r.mtu = 9000
	r.sendBulk(time.Second)
	r.narrow(1400)
	r.say(segmentAt(100_000, strings.Repeat("y", 8000)))
	r.run(1400 * time.Millisecond)
	r.say(segmentAt(100_000, "shorter"))
	if r.run(10 * time.Millisecond); r.heard(mover, "shorter") != 1 {
		t.Error("the repeat has not come")
	}
}

func TestWhatOneHostTakesSaysNothingOfTheNext(t *testing.T) {
	r := newRig(t)
	r.mtu = 9000
	r.sendBulk(time.Second)
	r.hosts[hostC].Learn(r.now, moved())
	if got := r.hosts[hostC].guests[peer.ID].port.RoomTo(r.now, mover.ID, 0); got != wire.MaxPayload {
		t.Errorf("the task's next host is sent payloads of %d bytes", got)
	}
}

func TestATrainArrivesOnceAndInOrderThroughAMove(t *testing.T) {
	r, want := newRig(t), ""
	port := r.hosts[hostC].guests[peer.ID].port
	for i := range 60 {
		if i == 20 {
			r.publish(hostC, 0, begun)
			r.begin()
		}
		for _, text := range []string{"h", "p", "x"} {
			port.SendMore(r.now, mover.ID, []byte(text))
		}
		r.say("0")
		want += "hpx0"
		r.run(latency)
	}
	r.run(time.Second)
	r.expectMover(hostB, want)
}

func TestAPacketThatFollowsAnotherCloselyIsStillChecked(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*wire.Data)
		want   string
	}{
		"the next":         {func(m *wire.Data) { m.Number++ }, "xx"},
		"a copy":           {func(*wire.Data) {}, "x"},
		"another tenant's": {func(m *wire.Data) { m.Number, m.Tenant = m.Number+1, 7 }, "x"},
		"another task's":   {func(m *wire.Data) { m.Number, m.Dst = m.Number+1, 99 }, "x"},
	} {
		r := newRig(t)
		m := &wire.Data{Origin: hostC, Src: peer, Dst: mover.ID, Number: uint64(r.now.UnixNano()), Payload: []byte("x")}
		a := r.hosts[hostA]
		a.Learn(r.now, peer)
		a.Lanes()[0].Handle(r.now, hostC, m)
		c.change(m)
		a.Lanes()[0].Handle(r.now, hostC, m)
		if got := string(a.guests[mover.ID].state); got != c.want {
			t.Errorf("after %s the task has %q, want %q", name, got, c.want)
		}
	}
}
