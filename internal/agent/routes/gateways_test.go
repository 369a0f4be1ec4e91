package routes

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// askedRouters records where each message went.
type askedRouters []addr.Locator

func (a *askedRouters) Send(to addr.Locator, _ wire.Message) { *a = append(*a, to) }

func gatewayOf(at addr.Locator, prefix string) wire.Gateway {
	return wire.Gateway{At: at, Tasks: []addr.ID{addr.ID(at) * 10, addr.ID(at)*10 + 1}, Prefixes: []netip.Prefix{netip.MustParsePrefix(prefix)}}
}

func TestALostGatewayMovesOnlyItsOwnFlows(t *testing.T) {
	now, asked, random := time.Unix(1e9, 0), new(askedRouters), rand.New(rand.NewPCG(1, 0))
	table := New(now, Config{Routers: []addr.Locator{8, 9}})
	g, to := &table.Gateways, netip.MustParseAddr("2001:db8::1")
	table.Receive(now, 8, &wire.Gateways{More: true, List: []wire.Gateway{gatewayOf(1, "2001:db8::/32"), gatewayOf(2, "2001:db8::/32")}})
	table.Receive(now, 8, &wire.Gateways{List: []wire.Gateway{gatewayOf(3, "2001:db8::/32"), gatewayOf(4, "::/0"), gatewayOf(5, "2001:db9::/32")}})
	before, shares := map[addr.ID]addr.ID{}, map[addr.ID]int{}
	for range 6000 {
		from := addr.ID(random.Uint32())
		before[from], _ = g.Choose(now, asked, from, 0, to)
		shares[before[from]]++
	}
	for task, n := range shares {
		if task/10 > 3 || n < 800 || n > 1200 {
			t.Errorf("task %d has %d flows of 6000", task, n)
		}
	}
	g.Shun(now, 21)
	for from, was := range before {
		if is, _ := g.Choose(now, asked, from, 0, to); is/10 == 2 || is/10 > 3 || was/10 != 2 && is != was {
			t.Fatalf("a flow went from %d to %d", was, is)
		}
	}
	g.Shun(now, 10)
	g.Shun(now, 30)
	for range goneAfter {
		if is, _ := g.Choose(now, asked, 1, 0, to); is/10 > 3 {
			t.Errorf("while routers may still hear the longer prefix, a flow goes to %d", is)
		}
		table.Receive(now, 8, &wire.Gateways{List: []wire.Gateway{gatewayOf(4, "::/0")}})
	}
	if is, _ := g.Choose(now, asked, 1, 0, to); is/10 != 4 {
		t.Errorf("with only the shorter prefix left, a flow goes to %d", is)
	}
	table.Receive(now, 8, &wire.Gateways{List: []wire.Gateway{gatewayOf(3, "2001:db8::/32"), gatewayOf(4, "::/0")}})
	if is, _ := g.Choose(now.Add(shunFor), asked, 1, 0, to); is/10 > 3 {
		t.Errorf("later it goes to %d", is)
	}
}

func TestGatewaysAreAskedForOnlyInUseAndOutlastTheRouters(t *testing.T) {
	now, asked := time.Unix(1e9, 0), new(askedRouters)
	table := New(now, Config{Routers: []addr.Locator{8, 9}})
	expect := func(after time.Duration, gateway addr.ID, final bool, queries int) {
		t.Helper()
		now = now.Add(after)
		task, sure := table.Gateways.Choose(now, asked, 1, 0, netip.MustParseAddr("2001:db8::1"))
		if task/10 != gateway || sure != final || len(*asked) != queries || !table.Deadline().IsZero() {
			t.Fatalf("it chose %d, final %v, after %d queries, with the deadline %v", task, sure, len(*asked), table.Deadline())
		}
	}
	expect(0, 0, false, 1)
	expect(askEvery/2, 0, false, 1)
	if expect(askEvery/2, 0, false, 2); (*asked)[0] == (*asked)[1] {
		t.Error("it asked a silent router again")
	}
	table.Receive(now, 8, &wire.Gateways{})
	expect(0, 0, false, 3)
	table.Receive(now, 9, &wire.Gateways{})
	expect(0, 0, true, 3)
	expect(searchEvery, 0, true, 4)
	table.Receive(now, 9, &wire.Gateways{List: []wire.Gateway{gatewayOf(1, "::/0")}})
	expect(refreshEvery/2, 1, true, 4)
	expect(refreshEvery/2, 1, true, 5)
	table.Receive(now, 8, &wire.Gateways{}) // one router's word is not enough
	expect(0, 1, true, 5)
	expect(time.Hour, 1, false, 6)
	expect(searchEvery, 1, true, 7)
	table.Receive(now, 8, &wire.Gateways{})
	expect(0, 0, false, 8)
	table.Receive(now, 9, &wire.Gateways{})
	expect(0, 0, true, 8)
}

// "No route" fails a connect, so a router that is new, or is cut off from a gateway, must not cause it.
func TestARouterThatMissesAGatewayRefusesNothing(t *testing.T) {
	to, other := netip.MustParseAddr("2001:db8::1"), gatewayOf(2, "2001:db9::/32")
	for seed := range uint64(200) {
		now, asked, random := time.Unix(1e9, 0), new(askedRouters), rand.New(rand.NewPCG(seed, 0))
		routers := []addr.Locator{7, 8, 9}[random.IntN(2):]
		table, deaf, others := New(now, Config{Routers: routers}), routers[random.IntN(len(routers))], random.IntN(2)
		for range 50 {
			now = now.Add(time.Duration(random.Int64N(int64(time.Millisecond << random.IntN(16)))))
			task, final := table.Gateways.Choose(now, asked, 1, 0, to)
			if final && task == 0 {
				t.Fatalf("seed %d: there is said to be no gateway", seed)
			}
			for _, router := range *asked {
				list := []wire.Gateway{other}[:others]
				if router != deaf {
					list = append(list, gatewayOf(1, "2001:db8::/32"))
				}
				table.Receive(now, router, &wire.Gateways{List: list})
			}
			*asked = nil
		}
	}
}

func TestAPrefixStaysWithItsSoleGateway(t *testing.T) {
	now, asked, to := time.Unix(1e9, 0), new(askedRouters), netip.MustParseAddr("2001:db8:1::2")
	table := New(now, Config{Routers: []addr.Locator{8, 9}})
	g, both := &table.Gateways, []wire.Gateway{gatewayOf(1, "2001:db8:1::/48"), gatewayOf(2, "2001:db8::/32")}
	expect := func(when string) {
		t.Helper()
		if task, _ := g.Choose(now, asked, 1, 0, to); task/10 != 1 {
			t.Errorf("%s, a flow goes to %d", when, task)
		}
	}
	table.Receive(now, 8, &wire.Gateways{List: both})
	g.Shun(now, 10)
	expect("while it is paused")
	g.Echoed(10)
	expect("once it is back")
	now = now.Add(time.Hour)
	table.Receive(now, 9, &wire.Gateways{List: both[1:]})
	expect("after a router has left it out")
}

func TestARouterThatMissesAGatewayNeverPicksAShorterPrefix(t *testing.T) {
	to, both := netip.MustParseAddr("2001:db8:1::2"), []wire.Gateway{gatewayOf(2, "2001:db8::/32"), gatewayOf(1, "2001:db8:1::/48")}
	for _, routers := range [][]addr.Locator{{8, 9}, {7, 8, 9}} {
		for _, deaf := range routers {
			now, asked := time.Unix(1e9, 0), new(askedRouters)
			table := New(now, Config{Routers: routers})
			for i := range 1000 {
				now = now.Add(10 * time.Millisecond)
				if task, final := table.Gateways.Choose(now, asked, 1, 0, to); final && task/10 != 1 || !final && i >= 2 {
					t.Fatalf("with router %d of %v deaf, choice %d is %d, final %v", deaf, routers, i, task, final)
				}
				for _, router := range *asked {
					list := both
					if router == deaf {
						list = both[:1]
					}
					table.Receive(now, router, &wire.Gateways{List: list})
				}
				*asked = nil
			}
		}
	}
}

// Only one router hears the gateway of the longer prefix, and another may be dead. The deaf ones answer first.
func TestOneRouterThatHearsAGatewayIsEnough(t *testing.T) {
	to, both := netip.MustParseAddr("2001:db8:1::2"), []wire.Gateway{gatewayOf(2, "2001:db8::/32"), gatewayOf(1, "2001:db8:1::/48")}
	for seed := range uint64(200) {
		now, asked, random := time.Unix(1e9, 0), new(askedRouters), rand.New(rand.NewPCG(seed, 0))
		routers := []addr.Locator{3, 4, 5, 6, 7, 8, 9}[random.IntN(5):]
		order := random.Perm(len(routers))
		hearing, dead := routers[order[0]], routers[order[1]]*addr.Locator(random.IntN(2))
		table, lists := New(now, Config{Routers: routers}), both[random.IntN(2):]
		choose := func() (task addr.ID, final bool) {
			now = now.Add(time.Millisecond)
			return table.Gateways.Choose(now, asked, 1, 0, to)
		}
		// exchange sends packets for 150 ms and until every query has had its turn, and returns where the last went.
		exchange := func(alive bool) (last addr.ID) {
			for i := 0; i < 150 || len(*asked) > 0 && i < 1000; i++ {
				task, final := choose()
				if last = task; !final {
					last = 1
				} else if alive && task/10 != 1 {
					t.Fatalf("seed %d: of the routers %v, %d hears the gateway, but the choice is %d", seed, routers, hearing, task)
				}
				if i := slices.IndexFunc(*asked, func(r addr.Locator) bool { return r != hearing }); len(*asked) > 0 {
					router, list := (*asked)[max(i, 0)], lists
					if *asked = slices.Delete(*asked, max(i, 0), max(i, 0)+1); router != hearing || !alive {
						list = lists[:len(lists)-1]
					}
					if router != dead {
						table.Receive(now, router, &wire.Gateways{List: list})
					}
				}
			}
			return last
		}
		for range 30 {
			now = now.Add(time.Duration(random.Int64N(int64(time.Millisecond << random.IntN(16)))))
			if task := exchange(true); task/10 != 1 {
				t.Fatalf("seed %d: packets still wait", seed)
			}
		}
		var task addr.ID
		for range 10 {
			task = exchange(false)
		}
		if len(lists) == 2 && task/10 != 2 {
			t.Fatalf("seed %d: 1.5 s after the last router ceased to hear the gateway, the choice is %d", seed, task)
		}
	}
}

func TestAnIdleHostLearnsOfANewGatewayBeforeItChooses(t *testing.T) {
	to, both := netip.MustParseAddr("2001:db8:1::2"), []wire.Gateway{gatewayOf(2, "2001:db8::/32"), gatewayOf(1, "2001:db8:1::/48")}
	for _, routers := range [][]addr.Locator{{9}, {8, 9}, {7, 8, 9}} {
		now, asked := time.Unix(1e9, 0), new(askedRouters)
		table := New(now, Config{Routers: routers})
		// choose gives the routers a round trip of 1 ms, unless list is nil.
		choose := func(list []wire.Gateway, within time.Duration) addr.ID {
			for end := now.Add(within); !now.After(end); *asked = nil {
				if task, final := table.Gateways.Choose(now, asked, 1, 0, to); final {
					return task / 10
				}
				now = now.Add(time.Millisecond)
				for _, router := range *asked {
					if list != nil {
						table.Receive(now, router, &wire.Gateways{List: list})
					}
				}
			}
			return 0
		}
		for i, step := range []struct {
			idle, within time.Duration
			list         []wire.Gateway
			want         addr.ID
		}{{0, askEvery, both[:1], 2}, {time.Hour, searchEvery, nil, 2}, {idleAfter, askEvery, both, 1}} {
			if now = now.Add(step.idle); choose(step.list, step.within) != step.want {
				t.Errorf("with the routers %v, choice %d is not gateway %d", routers, i, step.want)
			}
		}
	}
}

func TestAWakingHostSoonAsksEachRouterAfterAnOutage(t *testing.T) {
	to := netip.MustParseAddr("2001:db8:1::2")
	now, asked := time.Unix(1e9, 0), new(askedRouters)
	table := New(now, Config{Routers: []addr.Locator{8, 9}})
	table.Receive(now, 8, &wire.Gateways{List: []wire.Gateway{gatewayOf(2, "2001:db8::/32")}})
	for range 5000 { // nobody answers
		now = now.Add(time.Millisecond)
		table.Gateways.Choose(now, asked, 1, 0, to)
	}
	now, *asked = now.Add(8*time.Second), nil
	for final := false; !final; now = now.Add(time.Millisecond) {
		_, final = table.Gateways.Choose(now, asked, 1, 0, to)
	}
	if !slices.Contains(*asked, 8) || !slices.Contains(*asked, 9) {
		t.Fatalf("it trusts its old list after asking only %v", *asked)
	}
}
