package agent

import (
	"bytes"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

const tcp, udp = 6, 17

// sayOutside sends a TCP segment from the peer to an outside address.
func (r *rig) sayOutside(text string) { r.sendOutside(tcp, text) }

func (r *rig) sendOutside(protocol byte, text string) {
	header := append([]byte{4: wire.OutsideMark, 6: protocol, 7: byte(wire.Outward)}, netip.MustParseAddr("2001:db8::1").AsSlice()...)
	r.hosts[hostC].guests[peer.ID].port.Send(r.now, wire.ToOutside, append(header, text...))
}

// withGateways has the mover and a third task play two gateways. heard tells which got a text.
func withGateways(t *testing.T, whileParked ...wire.Order) (r *rig, heard func(text string) (at addr.Locator, times int)) {
	t.Helper()
	r = newRig(t)
	r.order(hostB, wire.Order{Op: wire.OpStart, Task: third})
	r.inject(router1, hostC, &wire.Hints{Kind: wire.Answer, Hints: []wire.Hint{{Mapping: third, AsOf: 12}}})
	heard = func(text string) (at addr.Locator, times int) {
		for _, m := range []addr.Mapping{mover, third} {
			if n := strings.Count(string(r.hosts[m.Locator].guests[m.ID].state), text); n > 0 {
				at, times = m.Locator, times+n
			}
		}
		return at, times
	}
	r.sayOutside("first")
	if r.run(5 * time.Millisecond); len(sentOutside[*wire.GatewayQuery](r)) != 1 {
		t.Fatal("it did not ask one router")
	}
	port := r.hosts[hostC].guests[peer.ID].port
	if !port.Parked() {
		t.Fatal("the packet that waits is not reported")
	}
	for _, o := range whileParked {
		r.order(hostC, o)
	}
	all := []netip.Prefix{netip.MustParsePrefix("::/0")}
	for range 2 { // a first choice takes two answers
		r.inject(router1, hostC, &wire.Gateways{List: []wire.Gateway{
			{At: hostA, Tasks: []addr.ID{mover.ID}, Prefixes: all}, {At: hostB, Tasks: []addr.ID{third.ID}, Prefixes: all},
		}})
	}
	if r.run(20 * time.Millisecond); port.Parked() {
		t.Fatal("a packet is still reported to wait")
	}
	return r, heard
}

func TestAParkedPacketOutlivesItsTask(t *testing.T) {
	_, heard := withGateways(t, wire.Order{Op: wire.OpStop, Task: addr.Mapping{ID: peer.ID, Version: 30, Epoch: 2}})
	if _, times := heard("first"); times != 1 {
		t.Errorf("it arrived %d times", times)
	}
}

func TestPacketsWaitForTheGatewaysAndLeaveASilentOne(t *testing.T) {
	r, heard := withGateways(t)
	chosen, times := heard("first")
	if times != 1 {
		t.Fatalf("the packet that waited arrived %d times", times)
	}

	// Its echo is so recent that a task's would still be trusted.
	r.watch(func(_, to addr.Locator, _ *wire.Data) bool { return to == chosen })
	r.sayOutside("second")
	r.run(40 * time.Millisecond)
	r.sayOutside("third")
	r.run(time.Millisecond)
	for _, text := range []string{"second", "third"} {
		if at, times := heard(text); at == chosen || times != 1 {
			t.Errorf("the %s packet arrived %d times, at host %d", text, times, at)
		}
	}
	if n := r.hosts[hostC].Stats().Failovers; n != 1 {
		t.Errorf("it counts %d failovers", n)
	}
}

// delayEchoes makes every gateway far away, and loses what goes to the dead one.
func (r *rig) delayEchoes(by time.Duration, dead addr.Locator) {
	r.watch(func(from, to addr.Locator, m *wire.Data) bool {
		if late := *m; to == hostC {
			r.timers.Set(&timer.Timer{Fire: func(time.Time) { r.inject(from, to, &late) }}, r.now.Add(by))
		}
		return to == dead || to == hostC
	})
}

func TestADatagramLeavesOnceThroughSlowGateways(t *testing.T) {
	for _, delay := range []int{40, 70, 300} {
		r, heard := withGateways(t)
		r.delayEchoes(time.Duration(delay)*time.Millisecond, 0)
		const datagrams = 400
		for i := range datagrams {
			r.sendOutside(udp, fmt.Sprint("<", i, ">"))
			r.run(time.Duration(i%40) * time.Millisecond)
		}
		r.run(time.Second)
		for i := range datagrams {
			if _, times := heard(fmt.Sprint("<", i, ">")); times != 1 {
				t.Fatalf("at %d ms, datagram %d left %d times", delay, i, times)
			}
		}
	}
}

func TestADatagramLeavesADeadGateway(t *testing.T) {
	r, heard := withGateways(t)
	dead, _ := heard("first")
	r.delayEchoes(0, dead)
	r.sendOutside(udp, "second")
	r.run(40 * time.Millisecond)
	r.sendOutside(udp, "third")
	r.run(time.Millisecond)
	if _, times := heard("third"); times != 1 {
		t.Errorf("a later datagram left %d times", times)
	}
	r.run(600 * time.Millisecond)
	if _, times := heard("second"); times != 1 {
		t.Errorf("the datagram that found it dead left %d times", times)
	}
}

func TestASlowGatewayIsChosenBeforeADeadOne(t *testing.T) {
	r, heard := withGateways(t)
	dead, _ := heard("first")
	r.delayEchoes(100*time.Millisecond, dead)
	r.sayOutside("second") // which gets both shunned
	r.run(300 * time.Millisecond)
	r.sayOutside("third")
	r.run(time.Millisecond)
	if at, times := heard("third"); at == dead || times != 1 {
		t.Errorf("the packet arrived %d times, at host %d", times, at)
	}
}

func TestADatagramStaysWithASilentGatewayForFourTenthsOfASecond(t *testing.T) {
	r, heard := withGateways(t)
	silent, _ := heard("first")
	r.watch(func(_, to addr.Locator, _ *wire.Data) bool { return to == silent })
	r.sendOutside(udp, "second")
	r.run(399 * time.Millisecond)
	if at, times := heard("second"); times != 0 {
		t.Errorf("it has already left by host %d", at)
	}
}

// stall has the sockets of some hosts keep their datagrams for a time, in order.
func (r *rig) stall(d time.Duration, hosts ...addr.Locator) {
	var queue []func()
	stalled := true
	r.timers.Set(&timer.Timer{Fire: func(time.Time) {
		stalled = false
		for _, read := range queue {
			read()
		}
	}}, r.now.Add(d))
	r.watch(func(from, to addr.Locator, m *wire.Data) bool {
		if !stalled || !slices.Contains(hosts, to) {
			return false
		}
		queued := *m
		queued.Payload = bytes.Clone(m.Payload)
		queue = append(queue, func() { r.inject(from, to, &queued) })
		return true
	})
}

func TestADatagramLeavesOnceThoughItsGatewayStalls(t *testing.T) {
	for d := 100 * time.Millisecond; d < 2*time.Second; d += 7 * time.Millisecond {
		r, heard := withGateways(t)
		stalled, _ := heard("first")
		r.stall(d, stalled)
		for i := range 12 { // more than a host keeps
			r.sendOutside(udp, fmt.Sprint("<", i, ">"))
			r.run(2 * time.Millisecond)
		}
		r.run(3 * time.Second)
		for i := range 12 {
			if _, times := heard(fmt.Sprint("<", i, ">")); times != 1 {
				t.Fatalf("after a stall of %v, datagram %d left %d times", d, i, times)
			}
		}
	}
}

// No other gateway takes them, so none is withdrawn.
func TestDatagramsLeaveInOrderAfterEveryGatewayHasStalled(t *testing.T) {
	r, heard := withGateways(t)
	r.stall(3*time.Second, hostA, hostB)
	const datagrams = 320
	for i := range datagrams {
		r.sendOutside(udp, fmt.Sprint("<", i, ">"))
		r.run(10 * time.Millisecond)
	}
	r.run(time.Second)
	last := map[addr.Locator]int{}
	for i := range datagrams {
		text := fmt.Sprint("<", i, ">")
		at, times := heard(text)
		if times != 1 {
			t.Fatalf("datagram %d left %d times", i, times)
		}
		for _, g := range r.hosts[at].guests {
			place := bytes.Index(g.state, []byte(text))
			if place < last[at] {
				t.Fatalf("datagram %d overtook an earlier one", i)
			}
			last[at] = place
		}
	}
}

// A router answers each retry, and knows no better place.
func TestADatagramLeavesAGatewayThatARouterCannotFind(t *testing.T) {
	r, heard := withGateways(t)
	dead, _ := heard("first")
	r.watch(func(from, to addr.Locator, m *wire.Data) bool {
		if from == hostC && (to == router1 || to == router2) {
			answer := &wire.Hints{Kind: wire.Redirect, Number: m.Number}
			for _, known := range []addr.Mapping{mover, third} {
				if known.ID == m.Dst {
					answer.Hints = []wire.Hint{{Mapping: known, AsOf: 12}}
				}
			}
			r.timers.Set(&timer.Timer{Fire: func(time.Time) { r.inject(to, from, answer) }}, r.now.Add(time.Millisecond))
		}
		return to == dead
	})
	r.sendOutside(udp, "second")
	r.run(800 * time.Millisecond)
	if _, times := heard("second"); times != 1 {
		t.Errorf("the datagram left %d times", times)
	}
}

func TestABurstThatWaitsForTheGatewaysArrivesWholeAndInOrder(t *testing.T) {
	r, heard := withGateways(t)
	chosen, _ := heard("first")
	r.run(3 * time.Second) // after which it asks again, and no router answers
	var sent []string
	for i := range 1500 {
		sent = append(sent, fmt.Sprintf("<%d>", i))
		r.sayOutside(sent[i])
		r.run(100 * time.Microsecond)
	}
	r.run(time.Second)
	var got []string
	for _, g := range r.hosts[chosen].guests {
		got = append(got, regexp.MustCompile(`<\d+>`).FindAllString(string(g.state), -1)...)
	}
	if !slices.Equal(got, sent) {
		t.Errorf("%d of %d arrived, or not in order", len(got), len(sent))
	}
}

func TestADatagramLeavesOnceThoughItsGatewayFallsSilentJustAfter(t *testing.T) {
	r, heard := withGateways(t)
	silent, _ := heard("first")
	r.sendOutside(udp, "second")
	r.run(time.Millisecond)
	r.watch(func(from, to addr.Locator, _ *wire.Data) bool { return from == silent || to == silent })
	r.run(2 * time.Second)
	if _, times := heard("second"); times != 1 {
		t.Errorf("the datagram left %d times", times)
	}
}

// The host hands the datagram on before it knows that the other gateway is silent too.
func TestADatagramLeavesOnceThoughBothGatewaysFail(t *testing.T) {
	const dead = time.Hour
	for _, stalls := range [][2]time.Duration{
		{1600 * time.Millisecond, dead}, {time.Second, time.Second}, {time.Second, 2 * time.Second}, {2 * time.Second, time.Second},
	} {
		r, heard := withGateways(t)
		first, _ := heard("first")
		r.stall(stalls[0], first)
		stallsFirst := r.lose
		r.stall(stalls[1], hostA+hostB-first)
		stallsOther := r.lose
		r.lose = func(from, to addr.Locator, m wire.Message) bool {
			return stallsFirst(from, to, m) || stallsOther(from, to, m)
		}
		r.sendOutside(udp, "second")
		r.run(3 * time.Second)
		if r.hosts[hostC].Stats().Failovers == 0 {
			t.Fatal("the datagram was not handed on, so the test shows nothing")
		}
		if _, times := heard("second"); times != 1 {
			t.Errorf("after stalls of %v, the datagram left %d times", stalls, times)
		}
	}
}

// The echoes of both gateways are on their way at once.
func TestADatagramLeavesOnceThoughItsGatewayWakesAsItIsHandedOn(t *testing.T) {
	for d := 380 * time.Millisecond; d < 620*time.Millisecond; d += 5 * time.Millisecond {
		r, heard := withGateways(t)
		first, _ := heard("first")
		r.stall(d, first)
		stalls := r.lose
		r.delayEchoes(20*time.Millisecond, 0)
		delays := r.lose
		r.lose = func(from, to addr.Locator, m wire.Message) bool { return stalls(from, to, m) || delays(from, to, m) }
		r.sendOutside(udp, "second")
		r.run(time.Second)
		if _, times := heard("second"); times != 1 {
			t.Errorf("after a stall of %v, the datagram left %d times", d, times)
		}
	}
}

func TestAHostThatWithholdsRetriesLeavesASilentGateway(t *testing.T) {
	r, heard := withGateways(t)
	chosen, _ := heard("first")
	r.watch(func(_, to addr.Locator, _ *wire.Data) bool { return to == chosen })
	port := r.hosts[hostC].guests[peer.ID].port
	for step := range addr.Locator(60) { // behind a jammed link, it spends its savings
		from, late := hostA+step%2, uint64(r.now.Add(-time.Second).UnixNano())
		sender := addr.Mapping{ID: 50 + addr.ID(from), Locator: from, Version: 12, Epoch: 1}
		r.inject(from, hostC, &wire.Data{Flags: wire.FlagBare, Dst: peer.ID, Src: sender, Origin: from, Number: late})
		for id := range addr.ID(20) {
			port.Send(r.now, 100+id, nil)
		}
		r.run(50 * time.Millisecond)
	}
	if delay := port.Congestion(r.now, mover.ID); delay < time.Second {
		t.Fatalf("it knows of a delay of only %v, so the test shows nothing", delay)
	}
	for range 10 {
		r.sayOutside("next")
		r.run(100 * time.Millisecond)
	}
	if at, times := heard("next"); at == chosen || times == 0 {
		t.Errorf("within a second, %d packets arrived, at host %d", times, at)
	}
}

func TestAWholeBurstLeavesADeadGateway(t *testing.T) {
	r, heard := withGateways(t)
	dead, _ := heard("first")
	r.delayEchoes(0, dead)
	for i := range 40 {
		r.sendOutside(udp, fmt.Sprint("<", i, ">"))
	}
	r.run(time.Second)
	if _, times := heard("<"); times != 40 {
		t.Errorf("%d datagrams of 40 left", times)
	}
}

// What leaves a dead gateway is sent anew, so it can be dropped with the rest of its task's flood.
func TestAFloodThatIsBeingDroppedLeavesDeadGateways(t *testing.T) {
	r, heard := withGateways(t)
	acme := addr.Mapping{ID: 9, Locator: hostC, Version: 13, Epoch: 1}
	r.order(hostC, wire.Order{Op: wire.OpStart, Task: acme, Tenant: "acme"})
	neighbour := r.hosts[hostC].guests[acme.ID].port
	dead, _ := heard("first")
	for round := range 4 {
		r.delayEchoes(0, dead)
		for i := range 40_000 {
			if i%200 == 0 {
				neighbour.Send(r.now, acme.ID, []byte("?"))
				r.hosts[hostC].guests[peer.ID].port.Send(r.now, peer.ID, []byte(segment("")))
			}
			r.sendOutside(udp, "x")
			r.run(100 * time.Microsecond)
		}
		dead = hostA + hostB - dead
		if n := r.hosts[hostC].Stats().Failovers; n <= uint64(round) {
			t.Fatalf("%d deaths took %d failovers", round+1, n)
		}
	}
}
