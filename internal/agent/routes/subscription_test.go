package routes

import (
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const ticket wire.Ticket = 77

func (r *rig) lastSubscribe() *wire.Subscribe {
	all := sent[*wire.Subscribe](r)
	return all[len(all)-1].m.(*wire.Subscribe)
}

// receipt answers the last Subscribe, and returns the tasks that it took.
func (r *rig) receipt(most int, news ...wire.News) (taken []addr.ID) {
	m := r.lastSubscribe()
	for _, i := range m.Interests[:min(most, len(m.Interests))] {
		taken = append(taken, i.ID)
	}
	r.inject(router1, &wire.Receipt{Ticket: m.Ticket, Serial: m.Serial, Taken: uint32(len(taken)), News: news})
	r.run(subscribeEvery + step)
	return taken
}

func subscribedRig(t *testing.T) *rig {
	r := newRig(t)
	r.inject(router1, &wire.Receipt{Ticket: ticket})
	r.receipt(fullPage)
	return r
}

func TestAnInvitedHostListsItsWholeCacheAndWhatItGains(t *testing.T) {
	r := newRig(t)
	for id := range addr.ID(2000) {
		r.hear(100 + id)
	}
	if len(sent[*wire.Subscribe](r)) > 0 {
		t.Fatal("the host subscribed unasked")
	}
	r.inject(router1, &wire.Receipt{Ticket: ticket})
	var listed []addr.ID
	for gained := addr.ID(0); !r.Stats().Subscribed; gained++ {
		m := r.lastSubscribe()
		if m.Stage == wire.Complete && len(listed)+len(m.Interests) != r.cache.Len() {
			t.Fatalf("the list is complete with %d of %d", len(listed)+len(m.Interests), r.cache.Len())
		}
		if gained < 3 {
			r.hear(5000 + gained)
		}
		listed = append(listed, r.receipt(150)...)
	}
	if slices.Sort(listed); len(listed) != r.cache.Len() || len(slices.Compact(listed)) != len(listed) {
		t.Errorf("%d of %d were listed", len(listed), r.cache.Len())
	}
}

func TestANewEntryIsSubscribedAtOnceAndItsOpenMoveHeardOf(t *testing.T) {
	r := subscribedRig(t)
	r.hear(9)
	if got := r.lastSubscribe().Interests; !slices.Equal(got, []wire.Interest{{ID: 9, Version: 10}}) {
		t.Fatalf("the host asked for %v", got)
	}
	r.receipt(1, wire.News{Kind: wire.Begun, Mapping: addr.Mapping{ID: 9, Locator: hostB, Version: moveID}})
	if r.Route(r.now, 9).Target.Host != hostB {
		t.Error("the task has no twin")
	}
}

func TestAnEntryThatNoRouterTakesIsDoubted(t *testing.T) {
	r := subscribedRig(t)
	before := len(sent[*wire.Subscribe](r))
	r.hear(9)
	r.run(time.Minute)
	if all := len(sent[*wire.Subscribe](r)) - before; all != maxSubscribes+1 || r.lastSubscribe().Stage != wire.Cancelled {
		t.Errorf("the host sent %d, ending with %+v", all, r.lastSubscribe())
	}
	if !r.cache.Peek(9).Doubted() || r.cache.Peek(mover.ID).Doubted() || r.Stats().Subscribed {
		t.Error("the wrong entries are doubted, or the subscription stands")
	}
}

func TestABulletinUnderAnotherTicketIsRefusedAndLeavesAGap(t *testing.T) {
	r := subscribedRig(t)
	r.inject(router1, &wire.Bulletin{Through: 15, Ticket: ticket})
	r.inject(router2, &wire.Bulletin{After: 15, Through: 30, Ticket: ticket + 1})
	asks := sent[*wire.Resend](r)
	if m := r.lastSubscribe(); m.Stage != wire.Cancelled || m.Ticket != ticket+1 || !r.Stats().Subscribed {
		t.Errorf("the host sent %+v", m)
	}
	if len(asks) != 1 || asks[0].to != router2 || asks[0].m.(*wire.Resend).After != 15 {
		t.Errorf("the host asked %+v", asks)
	}
}

func TestOnlyAFreshInvitationReplacesASubscription(t *testing.T) {
	r := subscribedRig(t)
	before := len(sent[*wire.Subscribe](r))
	r.inject(router1, &wire.Receipt{Ticket: ticket})
	r.inject(router2, &wire.Receipt{Age: wire.Age{Old: true}, Ticket: 5})
	r.inject(router2, &wire.Receipt{Ticket: 6})
	all := sent[*wire.Subscribe](r)[before:]
	if len(all) != 2 || all[0].to != router1 || all[0].m.(*wire.Subscribe).Stage != wire.Cancelled || r.lastSubscribe().Ticket != 6 {
		t.Errorf("the host sent %+v", all)
	}
}

func TestAHostThatGainsManyEntriesWaitsToBeInvitedAgain(t *testing.T) {
	for what, gain := range map[string]func(*rig){
		"by Resolve": func(r *rig) { r.Resolve(r.now, make([]addr.ID, 2*maxPending), func() {}) },
		"faster than the router takes them": func(r *rig) {
			for id := range addr.ID(maxPending + 2) {
				r.hear(100 + id)
			}
		},
	} {
		r := subscribedRig(t)
		gain(r)
		r.run(time.Second)
		if r.lastSubscribe().Stage != wire.Cancelled {
			t.Errorf("%s: the host last sent %+v", what, r.lastSubscribe())
		}
		r.inject(router1, &wire.Receipt{Ticket: ticket + 1})
		if accepted := r.lastSubscribe().Ticket != ticket; accepted != (r.resolver.unsent() == 0) {
			t.Errorf("%s: the next invitation was accepted: %v", what, accepted)
		}
	}
}

func TestAListingThatIsAbandonedDoubtsNothing(t *testing.T) {
	r := newRig(t)
	r.inject(router1, &wire.Receipt{Ticket: ticket})
	if r.run(time.Minute); r.lastSubscribe().Stage != wire.Cancelled || r.cache.Peek(mover.ID).Doubted() {
		t.Error("the host is still listing, or doubts an entry that it had all the news of")
	}
}

func TestALargeCacheIsListedWithoutItsIdleEntriesUntilTheyAreUsed(t *testing.T) {
	r := newRig(t)
	for id := range addr.ID(roomyFilter) {
		r.hear(100 + id)
	}
	for range idleAges + 1 {
		r.Use(mover.ID)
		r.now = r.now.Add(ageEvery)
		r.inject(router1, &wire.Bulletin{})
	}
	r.inject(router1, &wire.Receipt{Ticket: ticket})
	if listed := r.receipt(fullPage); !slices.Equal(listed, []addr.ID{mover.ID}) || !r.Stats().Subscribed {
		t.Fatalf("the host listed %d tasks", len(listed))
	}
	if !r.cache.Peek(100).Doubted() {
		t.Error("an entry that gets no news is trusted")
	}
	r.hear(100)
	if listed := r.receipt(fullPage); !slices.Equal(listed, []addr.ID{100}) || r.cache.Peek(100).Doubted() {
		t.Errorf("after a router's word, the host listed %v", listed)
	}
}

// A router invites under one ticket until it is answered, so a late Subscribe of an earlier agent's can draw a receipt.
func TestAReceiptForAnEarlierAgentsSubscribeIsNoAnswer(t *testing.T) {
	r := newRig(t)
	r.inject(router1, &wire.Receipt{Ticket: ticket})
	late := r.lastSubscribe()
	r.Table = New(r.now, r.cfg)
	r.hear(9)
	r.inject(router1, &wire.Receipt{Ticket: ticket})
	r.inject(router1, &wire.Receipt{Ticket: ticket, Serial: late.Serial, Taken: 1})
	if r.Stats().Subscribed {
		t.Fatal("the host believes that the router has its cache")
	}
	if r.receipt(1); !r.Stats().Subscribed {
		t.Error("its own receipt was no answer either")
	}
}
