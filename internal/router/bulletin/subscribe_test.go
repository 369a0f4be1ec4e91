package bulletin

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/wire"
)

// subscribe has a host list tasks at their present versions, to the fleet's first router.
func (f *fleet) subscribe(host addr.Locator, stage wire.Stage, ids ...addr.ID) {
	m := &wire.Subscribe{Ticket: f.hosts[host].receipt.Ticket, Serial: 1, Stage: stage}
	for _, id := range ids {
		mapping, _ := f.state.Table().Get(id)
		m.Interests = append(m.Interests, wire.Interest{ID: id, Version: mapping.Version})
	}
	f.publishers[0].Subscribe(f.now, host, m, f.state)
}

// invitedFleet has one router, which has invited all its hosts.
func invitedFleet(t rapid.TB, hosts int) *fleet {
	f := newFleet(t, 1, hosts)
	f.run(settle + 2*time.Second)
	return f
}

// hears reports whether the first host is told of a task's next change.
func (f *fleet) hears(id addr.ID) bool {
	f.advance(id)
	f.run(2 * minLap)
	return slices.Contains(f.hosts[firstHost].got, f.state.Revision())
}

func TestSubscribersGetTheirNewsAndNoOtherAndAnnouncedIsTrue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := invitedFleet(t, rapid.IntRange(1, 100).Draw(t, "hosts"))
		ids := rapid.Custom(func(t *rapid.T) addr.ID { return addr.ID(rapid.IntRange(1, tasks).Draw(t, "id")) })
		wants, owed := map[addr.Locator][]addr.ID{}, map[addr.Locator][]addr.Revision{}
		for h := range addr.Locator(len(f.hosts)) {
			wants[firstHost+h] = rapid.SliceOfN(ids, 0, tasks).Draw(t, "cached")
			f.subscribe(firstHost+h, wire.Complete, wants[firstHost+h]...)
		}
		for range 5 {
			first := ids.Draw(t, "first")
			for i := range addr.ID(rapid.IntRange(0, 600).Draw(t, "burst")) {
				id := (first+i*i)%tasks + 1
				f.advance(id)
				for host, wanted := range wants {
					if slices.Contains(wanted, id) {
						owed[host] = append(owed[host], f.state.Revision())
					}
				}
			}
			f.run(time.Duration(rapid.IntRange(1, 10).Draw(t, "ms")) * time.Millisecond)
			for host, in := range f.hosts {
				if announced := f.publishers[0].Progress().Announced; len(in.got) < len(owed[host]) && owed[host][len(in.got)] <= announced {
					t.Fatalf("revision %d counts as announced, but %v is at %d", announced, host, in.place)
				}
			}
		}
		f.run(6 * minLap)
		for host, in := range f.hosts {
			if !slices.Equal(in.got, owed[host]) || in.gaps > 0 {
				t.Fatalf("%v got %d news and %d gaps, and was owed %d", host, len(in.got), in.gaps, len(owed[host]))
			}
		}
	})
}

func TestAHostIsNotWokenByOtherHostsNews(t *testing.T) {
	f := invitedFleet(t, 1)
	f.subscribe(firstHost, wire.Partial, 1)
	if !f.hears(2) {
		t.Fatal("news was left out before the host had listed its whole cache")
	}
	f.subscribe(firstHost, wire.Complete)
	f.run(time.Second)
	before := f.hosts[firstHost].bulletins
	for range round / (2 * minLap) {
		f.hears(2)
	}
	if sent := f.hosts[firstHost].bulletins - before; sent != 1 || !f.hears(1) {
		t.Errorf("the host was sent %d bulletins in a round, or not its own news", sent)
	}
}

func TestALostBulletinIsExposedAndResentSifted(t *testing.T) {
	f := invitedFleet(t, 1)
	f.subscribe(firstHost, wire.Complete, 1)
	in := f.hosts[firstHost]
	before := *in
	f.hears(1)
	*in = before
	f.hears(2)
	f.run(confirmAfter)
	f.publishers[0].Resend(f.now, firstHost, in.place)
	if in.gaps != 1 || !slices.Equal(in.got, f.news[:1]) || in.place != f.state.Revision() {
		t.Errorf("the host saw %d gaps, and has %v up to %d", in.gaps, in.got, in.place)
	}
}

func TestAReceiptHasWhatTheHostMissed(t *testing.T) {
	f := invitedFleet(t, 1)
	f.subscribe(firstHost, wire.Complete)
	in, p := f.hosts[firstHost], f.publishers[0]
	m := &wire.Subscribe{Ticket: in.receipt.Ticket, Serial: 1, Stage: wire.Complete}
	for id := range addr.ID(tasks) {
		mapping, _ := f.state.Table().Get(id + 1)
		m.Interests = append(m.Interests, wire.Interest{ID: id + 1, Version: mapping.Version})
		for range 3 { // it has moved, and is moving again
			f.advance(id + 1)
		}
	}
	var got []wire.News
	pages := 0
	for ; len(m.Interests) > 0; m.Interests = m.Interests[in.receipt.Taken:] {
		p.Subscribe(f.now, firstHost, m, f.state)
		got, pages = append(got, in.receipt.News...), pages+1
	}
	if len(got) != 2*tasks || pages != 2 {
		t.Fatalf("%d news came in %d receipts", len(got), pages)
	}
	for i, move := range f.state.Moves() {
		if mapping, _ := f.state.Table().Get(move.Task); got[2*i].Mapping != mapping || got[2*i+1] != begun(move) {
			t.Errorf("task %d: %+v", move.Task, got[2*i:2*i+2])
		}
	}
}

func TestWhatEndsASubscription(t *testing.T) {
	send := func(m wire.Subscribe) func(*fleet) {
		return func(f *fleet) { f.publishers[0].Subscribe(f.now, firstHost, &m, f.state) }
	}
	leave := func(d time.Duration) func(*fleet) {
		return func(f *fleet) {
			f.publishers[0].Share(f.now, nil)
			f.run(d)
			f.share()
			f.run(tick)
		}
	}
	for _, c := range []struct {
		what string
		do   func(*fleet)
		ends bool
	}{
		{"its cancellation", func(f *fleet) { f.subscribe(firstHost, wire.Cancelled) }, true},
		{"the cancellation of any", send(wire.Subscribe{Stage: wire.Cancelled}), true},
		{"a replay of that", send(wire.Subscribe{Age: wire.Age{Old: true}, Stage: wire.Cancelled}), false},
		{"another's cancellation", send(wire.Subscribe{Ticket: 7, Stage: wire.Cancelled}), false},
		{"a new incarnation", func(f *fleet) { f.apply(feed.Change{Kind: feed.HostRegistered, Locator: firstHost}) }, true},
		{"a router that falters", leave(settle / 2), false},
		{"a router that was away", leave(settle), true},
	} {
		f := invitedFleet(t, 1)
		f.subscribe(firstHost, wire.Complete, 1)
		f.hears(3)
		c.do(f)
		f.hears(2)
		in := f.hosts[firstHost]
		if in.gaps > 0 {
			f.publishers[0].Resend(f.now, firstHost, in.place)
		}
		if !f.hears(1) || slices.Equal(in.got, f.news) != c.ends || (in.ticket == 0) != c.ends {
			t.Errorf("%s: want it to end the subscription: %v", c.what, c.ends)
		}
	}
}

func TestAFullFilterIsStartedAfresh(t *testing.T) {
	f := invitedFleet(t, 1)
	first := f.hosts[firstHost].receipt.Ticket
	f.subscribe(firstHost, wire.Complete, 1)
	for id := range addr.ID(2 * filterHolds) {
		f.subscribe(firstHost, wire.Complete, tasks+1+id)
	}
	f.now = f.now.Add(renewAfter)
	f.run(round + time.Second)
	f.subscribe(firstHost, wire.Complete, 2)
	if f.hosts[firstHost].receipt.Ticket == first || f.hears(1) || !f.hears(2) {
		t.Error("the host is still on its first filter")
	}
}

func (f *fleet) invited() (hosts []addr.Locator) {
	for host, in := range f.hosts {
		if in.receipt.Ticket != 0 {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func TestFewHostsListTheirCachesAtOnceUnlessTheyAreFar(t *testing.T) {
	for roundTrip, want := range map[time.Duration]int{tick: minListing, 25 * tick: maxListing} {
		f := newFleet(t, 1, 100)
		for f.run(settle); len(f.invited()) == 0; {
			f.run(tick)
		}
		list := func(d time.Duration, hosts []addr.Locator) {
			for range d / roundTrip {
				for _, host := range hosts {
					f.subscribe(host, wire.Partial, 1)
				}
				f.run(roundTrip)
			}
		}
		for range 200 {
			list(25*tick, f.invited())
		}
		first := f.invited()
		f.subscribe(first[0], wire.Complete)
		if list(25*tick, first[1:]); len(first) != want || len(f.invited()) != want+1 {
			t.Errorf("at %v, %d were invited, and %d once one had finished", roundTrip, len(first), len(f.invited()))
		}
	}
}

func TestHostsThatNeverSubscribeAreAllInvitedAndThenRarely(t *testing.T) {
	f := newFleet(t, 1, 1000)
	f.run(4 * maxReinvite)
	for r := range f.publishers[0].all() {
		if r.ticket == 0 || r.reinvite != maxReinvite {
			t.Fatalf("%v is invited every %v", r.host, r.reinvite)
		}
	}
}

func TestAFilterSeldomMatchesOtherTasks(t *testing.T) {
	f, wrong := new(filters), 0
	for id := range addr.ID(5000) {
		filter{f, 1, 2}.add(keyOf(id * 400))
	}
	for id := range addr.ID(2_000_000) {
		if hosts := f.match(keyOf(id))[1]; id%400 == 0 && hosts != 2 {
			t.Fatalf("task %d matches hosts %b", id, hosts)
		} else if id%400 != 0 && hosts != 0 {
			wrong++
		}
	}
	if wrong > 500 {
		t.Errorf("%d of 2 million other tasks match", wrong)
	}
}

// The first router to start has the whole fleet for a moment.
func TestAShareThatHasShrunkCanSubscribeWhole(t *testing.T) {
	f := newFleet(t, 1, 2*filteredGroups*groupSize)
	p := f.publishers[0]
	f.advance(1) // so that they have turns to keep
	p.Share(f.now, []addr.Locator{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16})
	f.run(20 * time.Second)
	for host := range p.byHost {
		if in := f.hosts[host]; in.receipt.Ticket == 0 || !slices.Equal(in.got, f.news) {
			t.Fatalf("%v has ticket %d, and got %v", host, in.receipt.Ticket, in.got)
		}
	}
}

// A task that a census missed reads as deleted, and yet may turn up.
func TestASubscriberHearsOfAMissingTaskOnceItIsFound(t *testing.T) {
	const missing = tasks
	f := invitedFleet(t, 1)
	s := f.state
	counted := table.Build(slices.Values([]addr.Mapping{}), addr.Mapping{ID: tasks, Version: s.Revision(), Epoch: 2}, false, []table.Run{{First: missing, Last: missing}})
	f.state = feed.Assemble(s.Revision(), counted, s.Names(), s.Hosts(), s.Routers())
	f.subscribe(firstHost, wire.Complete, missing)
	f.apply(feed.Change{Kind: feed.TaskFound, ID: missing, Locator: firstHost, Epoch: 1})
	if !f.hears(missing) {
		t.Error("the host was not told of the task's move")
	}
}

// A host that another router has taken over may subscribe before its gap is filled.
func TestAHostThatSubscribesWithAGapHearsOfADeletionInIt(t *testing.T) {
	f := invitedFleet(t, 1)
	in, p := f.hosts[firstHost], f.publishers[0]
	cached, _ := f.state.Table().Get(1)
	before := *in
	f.apply(feed.Change{Kind: feed.TaskDeleted, ID: 1, Epoch: 2})
	deleted := f.state.Revision()
	f.run(2 * minLap)
	*in = before
	interests := []wire.Interest{{ID: 1, Version: cached.Version}}
	p.Subscribe(f.now, firstHost, &wire.Subscribe{Ticket: in.receipt.Ticket, Serial: 1, Stage: wire.Complete, Interests: interests}, f.state)
	if p.Resend(f.now, firstHost, in.place); in.ticket == 0 || in.place != deleted {
		t.Fatalf("the host has the news up to %d, under ticket %d", in.place, in.ticket)
	}
	if len(in.receipt.News) == 0 && !slices.Contains(in.got, deleted) {
		t.Error("neither the receipt nor the resent news has the deletion")
	}
}
