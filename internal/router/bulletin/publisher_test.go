package bulletin

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
)

// tick is the grain of the simulated clock.
const tick = time.Millisecond

const firstHost addr.Locator = 0xc000_0201_0000

const tasks = 64

// A fleet runs publishers on one feed, and keeps what each host was sent.
type fleet struct {
	t          rapid.TB
	now        time.Time
	state      *feed.State
	codec      *wire.Codec
	publishers []*Publisher
	news       []addr.Revision
	hosts      map[addr.Locator]*inbox
	sendCost   time.Duration
}

type inbox struct {
	place       addr.Revision
	got         []addr.Revision
	bytes, gaps int
	routers     []addr.Locator
	bulletins   int
	ticket      wire.Ticket  // of the last bulletin
	receipt     wire.Receipt // the last
}

func newFleet(t rapid.TB, routers, hosts int) *fleet {
	codec, err := wire.NewCodec(1, []wire.Key{{ID: 1}}, bytes.NewReader(make([]byte, 12)))
	if err != nil {
		t.Fatal(err)
	}
	f := &fleet{t: t, now: time.Unix(1e9, 0), state: feed.NewState(), codec: codec, hosts: map[addr.Locator]*inbox{}}
	for r := range addr.Locator(routers) {
		f.publishers = append(f.publishers, NewPublisher(Config{Self: r + 1, Sender: f, Rand: rand.New(rand.NewPCG(uint64(r), 0))}, 0))
	}
	for r := range addr.Locator(routers) {
		f.apply(feed.Change{Kind: feed.RouterAdded, Locator: r + 1})
	}
	for h := range addr.Locator(hosts) {
		f.apply(feed.Change{Kind: feed.HostRegistered, Locator: firstHost + h})
		f.hosts[firstHost+h] = &inbox{place: f.state.Revision()}
	}
	for id := range addr.ID(tasks) {
		f.apply(feed.Change{Kind: feed.TaskCreated, ID: id + 1, Locator: firstHost, Epoch: 1})
	}
	f.share()
	f.run(tick)
	return f
}

func (f *fleet) share() {
	var live []addr.Locator
	for _, p := range f.publishers {
		live = append(live, p.self)
	}
	for _, p := range f.publishers {
		p.Share(f.now, live)
	}
}

func (f *fleet) apply(c feed.Change) {
	c.Revision = f.state.Revision() + 1
	if err := f.state.Apply(c); err != nil {
		f.t.Fatal(err)
	}
	for _, p := range f.publishers {
		p.Add(f.now, c)
	}
}

// advance begins a move of the task, or commits its open one.
func (f *fleet) advance(id addr.ID) {
	c := feed.Change{Kind: feed.MoveBegun, ID: id, Locator: firstHost}
	if _, open := f.state.Move(id); open {
		c.Kind, c.Epoch = feed.TaskMoved, 1
	}
	f.apply(c)
	f.news = append(f.news, f.state.Revision())
}

func (f *fleet) run(d time.Duration) {
	for end := f.now.Add(d); f.now.Before(end); f.now = f.now.Add(tick) {
		for _, p := range f.publishers {
			if f.now.UnixMilli()%25 == 0 {
				p.Beat(f.now)
			}
			p.Tick(f.now, f.state)
			p.Tick(f.now, f.state) // the step took no time
		}
	}
}

func (f *fleet) Send(to addr.Locator, m wire.Message) {
	in := f.hosts[to]
	f.now = f.now.Add(f.sendCost)
	in.bytes += len(f.codec.Seal(nil, to, m)) // panics if it does not fit
	if r, ok := m.(*wire.Receipt); ok {
		in.receipt = *r
		in.receipt.News = slices.Clone(r.News)
		return
	}
	b := m.(*wire.Bulletin)
	in.bulletins, in.ticket = in.bulletins+1, b.Ticket
	if len(b.Routers) > 0 {
		in.routers = slices.Clone(b.Routers)
	}
	if b.After > in.place {
		in.gaps++
		return
	}
	for _, n := range b.News {
		if n.Version > in.place {
			in.got = append(in.got, n.Version)
		}
	}
	in.place = max(in.place, b.Through)
}

func TestEveryHostGetsAllTheNewsAndAnnouncedIsTrue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFleet(t, rapid.IntRange(1, 3).Draw(t, "routers"), rapid.IntRange(1, 100).Draw(t, "hosts"))
		for range 10 {
			for i := range rapid.IntRange(0, 300).Draw(t, "burst") {
				f.advance(addr.ID(i%tasks + 1))
			}
			f.run(time.Duration(rapid.IntRange(1, 30).Draw(t, "ms")) * time.Millisecond)
			announced := f.state.Revision()
			for _, p := range f.publishers {
				announced = min(announced, p.Progress().Announced)
			}
			for host, in := range f.hosts {
				if len(in.got) < len(f.news) && f.news[len(in.got)] <= announced {
					t.Fatalf("revision %d counts as announced, but %v is at %d", announced, host, in.place)
				}
			}
		}
		f.run(6 * minLap)
		for host, in := range f.hosts {
			if !slices.Equal(in.got, f.news) || in.gaps > 0 || !slices.Equal(in.routers, f.state.Routers()) {
				t.Fatalf("%v got %d of %d news, %d gaps, and routers %v", host, len(in.got), len(f.news), in.gaps, in.routers)
			}
		}
	})
}

func TestADeadRoutersHostsAreTakenOverAndCanFillTheGap(t *testing.T) {
	f := newFleet(t, 3, 90)
	f.run(time.Second)
	f.publishers = f.publishers[1:]
	f.advance(1)
	f.run(100 * time.Millisecond)
	f.share()
	f.run(minLap)
	gaps := 0
	for host, in := range f.hosts {
		if in.gaps > 0 {
			gaps++
			f.publishers[0].Resend(f.now, host, in.place)
		}
		if !slices.Equal(in.got, f.news) {
			t.Errorf("%v got %v, want %v", host, in.got, f.news)
		}
	}
	if gaps < 15 || gaps > 45 {
		t.Errorf("%d of 90 hosts saw a gap when one router of three died", gaps)
	}
}

func TestSixMovesASecondCostAHostUnderAKilobyte(t *testing.T) {
	f := newFleet(t, 16, 16)
	for i := range 60 {
		f.advance(addr.ID(i + 1))
		f.run(25 * time.Millisecond)
		f.advance(addr.ID(i + 1))
		f.run(141 * time.Millisecond)
	}
	if perSecond := f.hosts[firstHost].bytes / 10; perSecond >= 1000 {
		t.Errorf("a host was sent %d bytes a second", perSecond)
	}
}

func TestTheArchiveIsBoundedAndNeverHidesAGap(t *testing.T) {
	f := newFleet(t, 1, 1)
	for range 2*keptNews + 1 {
		f.advance(1)
	}
	p, in := f.publishers[0], f.hosts[firstHost]
	f.run(time.Second)
	p.Resend(f.now, firstHost, in.place)
	if len(p.archive.news) > 2*keptNews || in.gaps == 0 || len(in.got) > 0 {
		t.Errorf("%d news are kept; the host saw %d gaps and took %d news", len(p.archive.news), in.gaps, len(in.got))
	}
}

func TestResendingIsLimited(t *testing.T) {
	f := newFleet(t, 1, 1)
	p := f.publishers[0]
	for range 20_000 {
		p.Resend(f.now, firstHost, 0)
	}
	if burst := uint64(resendBurst / resendCost); p.stats.Resent < burst || p.stats.Resent > burst+1 {
		t.Errorf("%d pages were resent at once", p.stats.Resent)
	}
}

func (f *fleet) told() (n int) {
	for _, in := range f.hosts {
		n += len(in.got)
	}
	return n
}

func TestAFloodGoesOutByLaps(t *testing.T) {
	for _, lap := range []time.Duration{minLap, 500 * time.Millisecond} {
		f := newFleet(t, 1, 2*turnsPerStep)
		f.publishers[0].lap = lap
		f.run(time.Second)
		in := f.hosts[firstHost]
		before := in.bulletins
		for range 2000 {
			f.advance(1)
			f.run(tick)
		}
		// Each bulletin of a long lap takes several pages.
		pages := 1 + int(lap/tick)*12/wire.NewsRoom
		if got, laps := in.bulletins-before, int(2*time.Second/lap); got < laps || got > pages*laps+burstLaps+2 {
			t.Errorf("a host was sent %d bulletins in %d laps", got, laps)
		}
	}
}

func TestBurstsWithLullsBetweenThemGoOutAtOnce(t *testing.T) {
	f := newFleet(t, 1, 2*turnsPerStep)
	f.run(time.Second)
	for range 20 {
		f.advance(1)
		f.run(tick)
		f.advance(2)
		if f.run(gather + tick); f.told() != len(f.news)*len(f.hosts) {
			t.Fatalf("%d of %d were told at once", f.told(), len(f.news)*len(f.hosts))
		}
		f.run(minLap / 2)
	}
	if got := f.hosts[firstHost].bulletins; got > 20+2 {
		t.Errorf("20 bursts took %d bulletins", got)
	}
}

func TestAPowerCutIsNotToldInFullButMovesStillAre(t *testing.T) {
	f := newFleet(t, 1, 1)
	in, epoch := f.hosts[firstHost], uint32(1)
	fail := func(times int) (told int) {
		before := len(in.got)
		for range times {
			epoch++
			f.apply(feed.Change{Kind: feed.TaskLost, ID: 1, Epoch: epoch})
			f.apply(feed.Change{Kind: feed.TaskRestarted, ID: 1, Locator: firstHost, Epoch: epoch})
		}
		f.advance(2)
		f.run(10 * faultCost)
		if last := in.got[len(in.got)-1]; last != f.state.Revision() || in.gaps > 0 {
			t.Fatalf("the host heard up to %d of %d, with %d gaps", last, f.state.Revision(), in.gaps)
		}
		return len(in.got) - before - 1
	}
	if told := fail(100_000); told != faultBurst {
		t.Errorf("%d losses and restarts were told, want %d", told, faultBurst)
	}
	if told := fail(100); told != 10 {
		t.Errorf("%d more were told after a pause, want 10", told)
	}
}

func TestASlowStepLeavesTheRouterTimeForItsFeed(t *testing.T) {
	f := newFleet(t, 1, 10*turnsPerStep)
	p := f.publishers[0]
	f.run(time.Second)
	f.advance(1)
	f.run(gather)
	p.Tick(f.now, f.state)
	sent, end := p.stats.Sent, f.now.Add(4*tick)
	if p.Tick(end, f.state); sent == 0 || p.stats.Sent != sent || p.Deadline().Sub(end) != 2*tick {
		t.Errorf("%d more were sent at once, and the next step is in %v", p.stats.Sent-sent, p.Deadline().Sub(end))
	}
}

func TestUnreachableHostsSlowNoMove(t *testing.T) {
	const live, dead = 10, 3000
	for name, restarted := range map[string]bool{"as they fall silent": false, "after the router has restarted": true} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 1, live+dead)
			for h := range addr.Locator(dead) {
				f.apply(feed.Change{Kind: feed.HostUnreachable, Locator: firstHost + live + h})
			}
			p := f.publishers[0]
			if restarted {
				var err error
				if f.state, err = feed.DecodeSnapshot(f.state.AppendSnapshot(nil)); err != nil {
					t.Fatal(err)
				}
				p.Reset(f.state.Revision())
				f.share()
				for _, in := range f.hosts { // a router that has restarted cannot say what came before
					in.place = f.state.Revision()
				}
			}
			f.run(time.Second)
			alone := newFleet(t, 1, live)
			alone.run(time.Second)
			if got, want := p.Progress().Room, alone.publishers[0].Progress().Room; got != want {
				t.Errorf("the room is %d, and %d without the dead hosts", got, want)
			}
			f.advance(1)
			f.run(2 * step)
			if got := p.Progress().Prompt; got != f.state.Revision() || len(f.hosts[firstHost].got) != 1 {
				t.Errorf("%v after a move began at revision %d, the news has gone out up to %d", 2*step, f.state.Revision(), got)
			}

			back, unheard := f.hosts[firstHost+live], f.hosts[firstHost+live+1]
			f.apply(feed.Change{Kind: feed.HostReachable, Locator: firstHost + live})
			if f.run(minLap); back.gaps == 0 {
				t.Error("a host that is back was not shown that it has missed news")
			}
			if f.run(round); unheard.gaps == 0 {
				t.Error("a host that only the store cannot hear was not shown that it has missed news")
			}
		})
	}
}

func (f *fleet) createAndDelete(tasks int) {
	for range tasks {
		id := f.state.Table().Last() + 1
		f.apply(feed.Change{Kind: feed.TaskCreated, ID: id, Locator: firstHost, Epoch: 1})
		f.apply(feed.Change{Kind: feed.TaskDeleted, ID: id, Epoch: 2})
	}
}

func TestDeletionsAreToldWithoutCrowdingOutLosses(t *testing.T) {
	f := newFleet(t, 1, 1)
	in := f.hosts[firstHost]
	before := len(in.got)
	f.createAndDelete(2 * faultBurst)
	f.apply(feed.Change{Kind: feed.TaskLost, ID: 1, Epoch: 2})
	f.run(time.Second)
	if told := in.got[before:]; len(told) != 2*faultBurst+1 || told[2*faultBurst] != f.state.Revision() {
		t.Errorf("%d changes were told, want %d deletions and the loss", len(told), 2*faultBurst)
	}
}

// Its host may not have heard of it, and then no hint comes either.
func TestADeletionIsToldAfterManyOthers(t *testing.T) {
	f := newFleet(t, 1, 3)
	f.subscribeAll(func(host int) []addr.ID { return []addr.ID{addr.ID(host + 1)} })
	f.createAndDelete(faultBurst + 1)
	f.apply(feed.Change{Kind: feed.TaskDeleted, ID: 1, Epoch: 2})
	if sent := f.publishers[0].Progress(); sent.Prompt != f.state.Revision() {
		t.Errorf("single moves wait for a mass deletion: %+v", sent)
	}
	f.run(2 * time.Second)
	if got := f.hosts[firstHost].got; !slices.Contains(got, f.state.Revision()) {
		t.Errorf("the host that has the last task cached was told only of %v", got)
	}
	if got := f.hosts[firstHost+1].got; len(got) > 0 {
		t.Errorf("a host that has none of them cached was told of %v", got)
	}
}

func TestAHostBelongsToARouterOfItsZoneWhileOneLives(t *testing.T) {
	f := newFleet(t, 3, 90)
	name := func(i addr.Locator) string { return string(rune('a' + i%3)) }
	for h := range addr.Locator(90) {
		f.apply(feed.Change{Kind: feed.ZoneSet, Locator: firstHost + h, Epoch: uint32(h + 1), Name: name(h)})
		if h == 45 { // so some hosts name their zones before the routers do, and some after
			for r := range addr.Locator(3) {
				f.apply(feed.Change{Kind: feed.ZoneSet, Locator: r + 1, Name: name(r)})
			}
			f.run(time.Second)
		}
	}
	f.run(time.Second)
	for h := range addr.Locator(90) {
		if in := f.hosts[firstHost+h]; f.publishers[h%3].byHost[firstHost+h] == nil || in.routers[0] != h%3+1 || f.publishers[h%3].Stats().Hosts != 30 {
			t.Fatalf("host %d is not its zone's router's alone, or was told %v", h, in.routers)
		}
	}
	f.publishers = f.publishers[:2]
	f.share()
	f.run(time.Second)
	if a, b := f.publishers[0].Stats().Hosts, f.publishers[1].Stats().Hosts; a+b != 90 || min(a, b) <= 30 {
		t.Errorf("the two that are left have %d and %d hosts", a, b)
	}
}
