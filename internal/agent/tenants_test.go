package agent

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

func (g *rigGuest) Rest(time.Time) { g.rests++ }

// withTenants adds a task of acme beside the peer, and a gateway for all tenants.
func withTenants(t *testing.T) (r *rig, gateway, task *rigGuest) {
	r = newRig(t)
	acme := addr.Mapping{ID: 9, Locator: hostC, Version: 13, Epoch: 1}
	r.order(hostC, wire.Order{Op: wire.OpStart, Task: acme, Tenant: "acme"})
	r.order(hostB, wire.Order{Op: wire.OpStart, Task: third, Kind: []byte(wire.GatewayKind)})
	r.hosts[hostB].Routes().Gateways.Announce(r.now, []addr.ID{third.ID}, []netip.Prefix{netip.MustParsePrefix("::/0")}, wire.NewServed(true, nil))
	for _, host := range []addr.Locator{hostB, hostC} {
		r.inject(router1, host, &wire.Hints{Kind: wire.Answer, Hints: []wire.Hint{{Mapping: third, AsOf: 13}, {Mapping: acme, AsOf: 13}}})
	}
	return r, r.hosts[hostB].guests[third.ID], r.hosts[hostC].guests[acme.ID]
}

func datagramOutside(way wire.Way) []byte {
	return slices.Concat([]byte{4: wire.OutsideMark, 6: udp, 7: byte(way)}, netip.MustParseAddr("2001:db8::1").AsSlice(), []byte("<>"))
}

func TestAGatewaySendsAWholeFirstBurstAsItsTasksTenant(t *testing.T) {
	r, gateway, task := withTenants(t)
	for range 40 {
		gateway.port.Send(r.now, task.port.ID(), datagramOutside(wire.Inward))
	}
	if r.run(time.Second); bytes.Count(task.state, []byte("<>")) != 40 {
		t.Errorf("%d datagrams of 40 arrived", bytes.Count(task.state, []byte("<>")))
	}
}

func TestAGatewayHoldsBackAFloodOnlyForAnotherTenant(t *testing.T) {
	for _, crowded := range []bool{false, true} {
		r, gateway, task := withTenants(t)
		r.inject(router1, hostA, &wire.Hints{Kind: wire.Answer, Hints: []wire.Hint{{Mapping: third, AsOf: 13}}})
		for i := range 12_000 {
			if crowded && i%1000 == 7 {
				r.hosts[hostA].guests[mover.ID].port.Send(r.now, gateway.port.ID(), datagramOutside(wire.Outward))
			}
			task.port.Send(r.now, gateway.port.ID(), datagramOutside(wire.Outward))
			r.run(50 * time.Microsecond)
		}
		if task.rests > 0 != crowded {
			t.Errorf("with another tenant %v, it had %d rests", crowded, task.rests)
		}
	}
}

func TestAFloodIsHeldBackWithoutItsTasksTCP(t *testing.T) {
	r, gateway, task := withTenants(t)
	for i := range 40_000 {
		if i%200 == 0 {
			r.say("?")
			task.port.Send(r.now, task.port.ID(), []byte{4: tcp, 30: 0})
		}
		task.port.Send(r.now, gateway.port.ID(), datagramOutside(wire.Outward))
		r.run(50 * time.Microsecond)
	}
	if passed := bytes.Count(gateway.state, []byte("<>")); task.rests > 0 || passed > 39_000 {
		t.Errorf("its device had %d rests, and %d datagrams passed", task.rests, passed)
	}
}

func TestAFloodOfFragmentsLosesWholeDatagrams(t *testing.T) {
	for _, senders := range []int{1, 4} {
		t.Run(fmt.Sprint(senders, " at once"), func(t *testing.T) { floodWithFragments(t, senders) })
	}
}

func floodWithFragments(t *testing.T, senders int) {
	const datagrams, fragments = 1000, 30 // in 2 s
	r, gateway, task := withTenants(t)
	for n := range (datagrams + senders) * fragments {
		if n%fragments == 0 {
			r.say("?")
		}
		sender := n % senders
		sent := n/senders - sender*fragments/senders // each is a part of a datagram behind the last
		if i := sent/fragments*senders + sender; sent >= 0 && i < datagrams {
			payload := append(datagramOutside(wire.Outward)[:wire.OutsideHeader], udp, 0, byte(sent%fragments), 1, byte(i>>8), byte(i), 0, 0)
			payload[6] = 44
			task.port.Send(r.now, gateway.port.ID(), fmt.Append(payload, "<", i, ">"))
		}
		if n%fragments == fragments-1 {
			r.run(2 * time.Millisecond)
		}
	}
	arrived := map[int]int{}
	for i := range datagrams {
		arrived[bytes.Count(gateway.state, fmt.Append(nil, "<", i, ">"))]++
	}
	if passed := arrived[fragments] * fragments; task.rests > 0 || len(arrived) != 2 || passed < 10_000 || passed > 15_000 {
		t.Errorf("its device had %d rests, and datagrams arrived with so many fragments: %v", task.rests, arrived)
	}
}

func TestAGatewayRepairsManyOutsidersSegmentsAfterAnOutage(t *testing.T) {
	const segments = 1200
	r, gateway, task := withTenants(t)
	segment := slices.Concat(datagramOutside(wire.Inward), []byte{10: 5 << 4, 30: 0})
	segment[6] = tcp
	gateway.port.Send(r.now, task.port.ID(), segment)
	r.run(time.Second)
	r.watch(func(_, to addr.Locator, _ *wire.Data) bool { return to == hostC })
	for range segments - 1 {
		gateway.port.Send(r.now, task.port.ID(), segment)
	}
	r.run(5 * time.Second)
	r.watch(func(_, _ addr.Locator, _ *wire.Data) bool { return false })
	if r.run(5 * time.Second); bytes.Count(task.state, []byte("<>")) < segments {
		t.Errorf("%d segments of %d arrived", bytes.Count(task.state, []byte("<>")), segments)
	}
}
