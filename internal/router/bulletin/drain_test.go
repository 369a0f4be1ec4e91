package bulletin

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
)

// evict is advance for a drain's move.
func (f *fleet) evict(id addr.ID) {
	if _, open := f.state.Move(id); open {
		f.advance(id)
		return
	}
	f.apply(feed.Change{Kind: feed.MoveBegun, ID: id, Locator: firstHost, Epoch: feed.DrainMark})
	f.news = append(f.news, f.state.Revision())
}

// subscribeAll does not wait for invitations.
func (f *fleet) subscribeAll(cached func(host int) []addr.ID) {
	for r := range f.publishers[0].all() {
		r.ticket, f.hosts[r.host].receipt.Ticket = 1, 1
		f.subscribe(r.host, wire.Complete, cached(int(r.host-firstHost))...)
	}
	f.run(minLap)
}

func TestProgressIsTrueOfBothClasses(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFleet(t, 1, rapid.IntRange(1, 150).Draw(t, "hosts"))
		cached := func(host int) []addr.ID { return []addr.ID{addr.ID(host%4 + 1), addr.ID(host%5 + 1)} }
		f.subscribeAll(cached)
		const single = 1 // the task that no drain moves
		owed, of := map[addr.Locator][]addr.Revision{}, map[addr.Revision]addr.ID{}
		for range 8 {
			id := addr.ID(rapid.IntRange(1, 5).Draw(t, "task"))
			for range rapid.SampledFrom([]int{1, 2, 7, 300, maxOwed + 1}).Draw(t, "burst") {
				if id == single {
					f.advance(id)
				} else {
					f.evict(id)
				}
				of[f.state.Revision()] = id
				for h := range len(f.hosts) {
					if host := firstHost + addr.Locator(h); slices.Contains(cached(h), id) {
						owed[host] = append(owed[host], f.state.Revision())
					}
				}
			}
			f.run(time.Duration(rapid.IntRange(0, 8).Draw(t, "ms")) * tick)
			sent := f.publishers[0].Progress()
			for host, in := range f.hosts {
				for _, lacks := range owed[host][len(in.got):] {
					if lacks <= sent.Announced || lacks <= sent.Prompt && of[lacks] == single {
						t.Fatalf("%v lacks revision %d, of task %d, at %+v", host, lacks, of[lacks], sent)
					}
				}
			}
		}
		f.run(6 * minLap)
		for r := range f.publishers[0].all() {
			if in := f.hosts[r.host]; !slices.Equal(in.got, owed[r.host]) || in.gaps > 0 || len(r.owed) > maxOwed {
				t.Fatalf("%v got %d news and %d gaps, was owed %d, and lists %d", r.host, len(in.got), in.gaps, len(owed[r.host]), len(r.owed))
			}
		}
	})
}

// follow runs the first router by its own deadlines.
func (f *fleet) follow(d time.Duration) {
	p := f.publishers[0]
	for end := f.now.Add(d); f.now.Before(end); {
		p.Tick(f.now, f.state)
		if next := timer.Earliest(p.Deadline(), end); next.After(f.now) {
			f.now = next
		}
	}
}

func TestADrainsLapFollowsTheCostOfSendingAndSingleMovesDoNotWaitForIt(t *testing.T) {
	const hosts, drained, single = 2500, 1, 2
	for cost, turn := range map[time.Duration]time.Duration{
		time.Microsecond: quickTurn, 12 * time.Microsecond: 12 * time.Microsecond * bulkShare, 50 * time.Microsecond: slowTurn,
	} {
		f := newFleet(t, 1, hosts)
		f.subscribeAll(func(host int) []addr.ID { return []addr.ID{drained, addr.ID(single + min(host%400, 1))} })
		f.run(time.Second)
		f.sendCost = cost
		p := f.publishers[0]
		drain := func(d time.Duration) {
			for end := f.now.Add(d); f.now.Before(end); {
				f.evict(drained)
				f.follow(10 * tick)
			}
		}
		drain(2 * time.Second)
		before := p.stats.Sent
		drain(time.Second)
		if sent, want := int(p.stats.Sent-before), int(time.Second/turn); sent < want*9/10 || sent > want*11/10 {
			t.Errorf("at %v each, a drain cost %d bulletins a second, want about %d", cost, sent, want)
		}
		f.advance(single)
		begin := f.state.Revision()
		if drain(10 * tick); p.Progress().Prompt < begin || p.Progress().Announced >= begin {
			t.Errorf("10 ms after revision %d: %+v", begin, p.Progress())
		}
		if f.follow(windDown + hosts*quickTurn); p.Progress().Announced != f.state.Revision() {
			t.Errorf("at %v each, the last of the news is still going out", cost)
		}
	}
}

func TestSingleMovesNeitherFloodHostsThatHaveNotSubscribedNorSpeedUpADrain(t *testing.T) {
	const hosts, seconds = 2500, 4
	f := newFleet(t, 1, hosts)
	f.sendCost = 20 * time.Microsecond
	p := f.publishers[0]
	var begun []addr.Revision
	var before uint64
	for i := range 100 * (1 + seconds) {
		if i == 100 {
			begun, before = begun[len(begun)-1:], p.stats.Sent
		}
		if i%8 == 0 {
			f.advance(1)
		}
		if len(begun) == 0 || p.Progress().Announced >= begun[len(begun)-1] { // as the store does, with no room left
			f.evict(2)
			begun = append(begun, f.state.Revision())
		}
		f.follow(10 * tick)
	}
	if rate := int(p.stats.Sent-before) / seconds; rate > int(time.Second/slowTurn)*5/4 {
		t.Errorf("%d bulletins a second", rate)
	}
	if laps := len(begun) - 1; laps > int(seconds*time.Second/(hosts*slowTurn))+1 || laps < int(seconds*time.Second/(2*hosts*slowTurn))+1 { // news may wait for a turn in each line
		t.Errorf("the drain had %d laps in %d s", laps, seconds)
	}
}

func TestRoomGrowsAsHostsSubscribe(t *testing.T) {
	f := newFleet(t, 1, 1000)
	p := f.publishers[0]
	if room := p.Progress().Room; room != movesPerPage {
		t.Errorf("with no subscriber, there is room for %d moves", room)
	}
	f.subscribeAll(func(host int) []addr.ID { return []addr.ID{addr.ID(host%50 + 1)} })
	for range 5 * audienceMemory {
		f.evict(1)
	}
	if f.run(minLap); p.Progress().Room/movesPerPage != 50 {
		t.Errorf("with each move told to one host in 50, there is room for %d", p.Progress().Room)
	}
}

func TestNothingCountsAsAnnouncedWhileGapsGoUnanswered(t *testing.T) {
	f := newFleet(t, 1, 1)
	p := f.publishers[0]
	p.Resend(f.now, firstHost, 0)
	f.evict(1)
	if f.run(minLap); p.Progress().Announced != f.state.Revision() {
		t.Fatal("one host's gap held up the rest")
	}
	for range 2 * resendBurst / resendCost {
		p.Resend(f.now, firstHost, 0)
	}
	f.evict(1)
	if f.run(swampedFor - minLap); p.Progress().Announced == f.state.Revision() || p.Progress().Room > 0 {
		t.Errorf("with resends refused: %+v", p.Progress())
	}
	if f.run(2 * minLap); p.Progress().Announced != f.state.Revision() {
		t.Errorf("after the hosts stopped asking: %+v", p.Progress())
	}
}

func TestHostsThatAreTakenOverInADrainCatchUpByTheirFilters(t *testing.T) {
	f := newFleet(t, 2, 20)
	p, behind := f.publishers[0], f.state.Revision()
	var orphans []addr.Locator
	for r := range f.publishers[1].all() {
		orphans = append(orphans, r.host)
	}
	f.run(takeover)
	f.publishers = f.publishers[:1] // the other dies with a lap of news unsent
	for i := range 4 * longGap {
		f.evict(addr.ID(1 + min(i/2, 1)))
	}
	f.evict(1)
	f.run(500 * tick)
	f.share()
	for range (settle + 300*tick) / (100 * tick) {
		f.run(100 * tick)
		for _, host := range orphans {
			p.Resend(f.now, host, max(f.hosts[host].place, behind))
		}
		if p.Progress().Room > 0 {
			t.Fatal("moves may begin while hosts lack a lap of news")
		}
	}
	for _, host := range orphans {
		in := f.hosts[host]
		f.subscribe(host, wire.Complete, 1)
		p.Resend(f.now, host, in.place)
		if in.place != f.state.Revision() || !slices.Contains(in.got, f.state.Revision()) || in.bulletins > 20 {
			t.Errorf("%v is at %d of %d after %d bulletins", host, in.place, f.state.Revision(), in.bulletins)
		}
	}
}

func TestAShareIsRightAfterAnyComingAndGoing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const hosts = 30
		f := newFleet(t, 1, hosts)
		p, live := f.publishers[0], []addr.Locator{1}
		for range 60 {
			for range rapid.IntRange(0, 20).Draw(t, "changes") {
				kind := rapid.SampledFrom([]feed.Kind{feed.HostRegistered, feed.HostRegistered, feed.HostOff}).Draw(t, "kind")
				f.apply(feed.Change{Kind: kind, Locator: firstHost + addr.Locator(rapid.IntRange(0, hosts-1).Draw(t, "host"))})
			}
			if rapid.Bool().Draw(t, "routers change") {
				live = append([]addr.Locator{1}, rapid.SliceOfDistinct(rapid.SampledFrom([]addr.Locator{2, 3, 4}), rapid.ID).Draw(t, "live")...)
				slices.Sort(live)
				p.Share(f.now, live)
			}
			f.run(tick)
			for host := range f.hosts {
				outranks := func(r addr.Locator) bool { return addr.Affinity(host, r) > addr.Affinity(host, p.self) }
				if want := slices.Contains(f.state.Hosts(), host) && !slices.ContainsFunc(live, outranks); want != (p.byHost[host] != nil) {
					t.Fatalf("among %v, want %v in the share: %v", live, host, want)
				}
			}
			if p.filed > 3*hosts {
				t.Fatalf("%d hosts are filed", p.filed)
			}
		}
	})
}

type discard struct{}

func (discard) Send(addr.Locator, wire.Message) {}

// fleetRouter returns one of 16 routers of 40,000 hosts.
func fleetRouter(b *testing.B) (*Publisher, *feed.State, []addr.Locator) {
	state, live := feed.NewState(), make([]addr.Locator, 16)
	for i := range live {
		live[i] = addr.Locator(i + 1)
	}
	for h := range addr.Locator(40_000) {
		if err := state.Apply(feed.Change{Revision: state.Revision() + 1, Kind: feed.HostRegistered, Locator: firstHost + h}); err != nil {
			b.Fatal(err)
		}
	}
	p := NewPublisher(Config{Self: 1, Sender: discard{}}, state.Revision())
	p.Share(time.Unix(1e9, 0), live)
	p.Tick(time.Unix(1e9, 0), state)
	return p, state, live
}

// BenchmarkDrainedMove is a router's work for each move, short of sending, at 10,000 a second. Each host has 5,000 of
// 2 million tasks cached.
func BenchmarkDrainedMove(b *testing.B) {
	p, state, _ := fleetRouter(b)
	rng, now := rand.New(rand.NewPCG(1, 2)), time.Unix(1e9, 0)
	for r := range p.all() {
		for range 5000 {
			p.filter(r).add(keyOf(addr.ID(rng.IntN(2e6))))
		}
		r.group.filtered, r.ticket = r.group.filtered|r.bit, 1
	}
	var open [2048]addr.ID
	for i := 0; b.Loop(); i++ {
		id := &open[i%len(open)]
		p.Add(now, feed.Change{Revision: p.archive.head + 1, Kind: feed.TaskMoved, ID: *id, Locator: firstHost, Epoch: 1})
		*id = addr.ID(rng.IntN(2e6))
		p.Add(now, feed.Change{Revision: p.archive.head + 1, Kind: feed.MoveBegun, ID: *id, Locator: firstHost, Epoch: feed.DrainMark})
		now = now.Add(100 * time.Microsecond)
		p.Tick(now, state)
	}
}

// BenchmarkARouterFalters is another router's work when one leaves and returns.
func BenchmarkARouterFalters(b *testing.B) {
	p, state, live := fleetRouter(b)
	for now := time.Unix(1e9, 0); b.Loop(); {
		for _, routers := range [][]addr.Locator{live[:15], live} {
			p.Share(now, routers)
			p.Tick(now, state)
		}
	}
}

// Two hops are four pieces of news, with a lull before each, and every host has the task cached.
func TestOnlyTheFirstNewsOfAHotTaskThatHopsGoesOutAtOnce(t *testing.T) {
	const hosts, hot, gap = 2500, 1, 60 * time.Millisecond
	f := newFleet(t, 1, hosts)
	f.subscribeAll(func(int) []addr.ID { return []addr.ID{hot} })
	f.sendCost = 12 * time.Microsecond
	f.advance(hot) // which measures the cost
	f.follow(2 * time.Second)
	p := f.publishers[0]
	before := p.stats.Sent
	for i := range 4 {
		f.advance(hot)
		if f.follow(gap); i == 0 && p.Progress().Prompt != f.state.Revision() {
			t.Error("a lone move's news is still going out")
		}
	}
	if sent := p.stats.Sent - before; sent > 2*hosts {
		t.Errorf("%d hosts were sent %d bulletins in %v", hosts, sent, 4*gap)
	}
	if f.follow(hosts * slowTurn); p.Progress().Prompt != f.state.Revision() {
		t.Error("the last of the news is still going out")
	}
}
