package agent

import (
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const ticket wire.Ticket = 77

func (r *rig) lastSubscribe() *wire.Subscribe {
	sent := sentOutside[*wire.Subscribe](r)
	return sent[len(sent)-1].m.(*wire.Subscribe)
}

// receipt answers C's last Subscribe, and returns the tasks that it took.
func (r *rig) receipt(most int, news ...wire.News) (taken []addr.ID) {
	m := r.lastSubscribe()
	for _, i := range m.Interests[:min(most, len(m.Interests))] {
		taken = append(taken, i.ID)
	}
	r.inject(router1, hostC, &wire.Receipt{Ticket: m.Ticket, Serial: m.Serial, Taken: uint32(len(taken)), News: news})
	r.run(subscribeEvery + latency)
	return taken
}

func subscribedRig(t *testing.T) *rig {
	r := newRig(t)
	r.inject(router1, hostC, &wire.Receipt{Ticket: ticket})
	r.receipt(fullPage)
	return r
}

func (r *rig) cache(id addr.ID) {
	m := addr.Mapping{ID: id, Locator: hostA, Version: 10, Epoch: 1}
	r.inject(router1, hostC, &wire.Hints{Kind: wire.Answer, Hints: []wire.Hint{{Mapping: m, AsOf: 11}}})
}

func TestAnInvitedHostListsItsWholeCacheAndWhatItGains(t *testing.T) {
	r := newRig(t)
	for id := range addr.ID(2000) {
		r.cache(100 + id)
	}
	if len(sentOutside[*wire.Subscribe](r)) > 0 {
		t.Fatal("the host subscribed unasked")
	}
	r.inject(router1, hostC, &wire.Receipt{Ticket: ticket})
	c := r.hosts[hostC]
	var listed []addr.ID
	for gained := addr.ID(0); !c.Stats().Subscribed; gained++ {
		m := r.lastSubscribe()
		if m.Stage == wire.Complete && len(listed)+len(m.Interests) != c.cache.Len() {
			t.Fatalf("the list is complete with %d of %d", len(listed)+len(m.Interests), c.cache.Len())
		}
		if gained < 3 {
			r.cache(5000 + gained)
		}
		listed = append(listed, r.receipt(150)...)
	}
	if slices.Sort(listed); len(listed) != c.cache.Len() || len(slices.Compact(listed)) != len(listed) {
		t.Errorf("%d of %d were listed", len(listed), c.cache.Len())
	}
}

func TestANewEntryIsSubscribedAtOnceAndItsOpenMoveHeardOf(t *testing.T) {
	r := subscribedRig(t)
	r.cache(9)
	if got := r.lastSubscribe().Interests; !slices.Equal(got, []wire.Interest{{ID: 9, Version: 10}}) {
		t.Fatalf("the host asked for %v", got)
	}
	r.receipt(1, wire.News{Kind: wire.Begun, Mapping: addr.Mapping{ID: 9, Locator: hostB, Version: moveID}})
	if r.hosts[hostC].twinOf(r.now, 9).target != hostB {
		t.Error("the task has no twin")
	}
}

func TestAnEntryThatNoRouterTakesIsDoubted(t *testing.T) {
	r := subscribedRig(t)
	before := len(sentOutside[*wire.Subscribe](r))
	r.cache(9)
	r.run(time.Minute)
	c := r.hosts[hostC]
	if sent := len(sentOutside[*wire.Subscribe](r)) - before; sent != maxSubscribes+1 || r.lastSubscribe().Stage != wire.Cancelled {
		t.Errorf("the host sent %d, ending with %+v", sent, r.lastSubscribe())
	}
	if !c.cache.Peek(9).Doubted || c.cache.Peek(mover.ID).Doubted || c.Stats().Subscribed {
		t.Error("the wrong entries are doubted, or the subscription stands")
	}
}

func TestABulletinUnderAnotherTicketIsRefusedAndLeavesAGap(t *testing.T) {
	r := subscribedRig(t)
	r.inject(router1, hostC, &wire.Bulletin{Through: 15, Ticket: ticket})
	r.inject(router2, hostC, &wire.Bulletin{After: 15, Through: 30, Ticket: ticket + 1})
	asks := sentOutside[*wire.Resend](r)
	if m := r.lastSubscribe(); m.Stage != wire.Cancelled || m.Ticket != ticket+1 || !r.hosts[hostC].Stats().Subscribed {
		t.Errorf("the host sent %+v", m)
	}
	if len(asks) != 1 || asks[0].to != router2 || asks[0].m.(*wire.Resend).After != 15 {
		t.Errorf("the host asked %+v", asks)
	}
}

func TestOnlyAFreshInvitationReplacesASubscription(t *testing.T) {
	r := subscribedRig(t)
	before := len(sentOutside[*wire.Subscribe](r))
	r.inject(router1, hostC, &wire.Receipt{Ticket: ticket})
	r.inject(router2, hostC, &wire.Receipt{Age: wire.Age{Old: true}, Ticket: 5})
	r.inject(router2, hostC, &wire.Receipt{Ticket: 6})
	sent := sentOutside[*wire.Subscribe](r)[before:]
	if len(sent) != 2 || sent[0].to != router1 || sent[0].m.(*wire.Subscribe).Stage != wire.Cancelled || r.lastSubscribe().Ticket != 6 {
		t.Errorf("the host sent %+v", sent)
	}
}

func TestAHostThatGainsManyEntriesWaitsToBeInvitedAgain(t *testing.T) {
	for what, gain := range map[string]func(*rig){
		"by Resolve": func(r *rig) { r.hosts[hostC].Resolve(r.now, make([]addr.ID, 2*maxPending), func() {}) },
		"faster than the router takes them": func(r *rig) {
			for id := range addr.ID(maxPending + 2) {
				r.cache(100 + id)
			}
		},
	} {
		r := subscribedRig(t)
		gain(r)
		r.run(time.Second)
		if r.lastSubscribe().Stage != wire.Cancelled {
			t.Errorf("%s: the host last sent %+v", what, r.lastSubscribe())
		}
		r.inject(router1, hostC, &wire.Receipt{Ticket: ticket + 1})
		if accepted := r.lastSubscribe().Ticket != ticket; accepted != (r.hosts[hostC].resolving() == 0) {
			t.Errorf("%s: the next invitation was accepted: %v", what, accepted)
		}
	}
}

func TestAListingThatIsAbandonedDoubtsNothing(t *testing.T) {
	r := newRig(t)
	r.inject(router1, hostC, &wire.Receipt{Ticket: ticket})
	if r.run(time.Minute); r.lastSubscribe().Stage != wire.Cancelled || r.hosts[hostC].cache.Peek(mover.ID).Doubted {
		t.Error("the host is still listing, or doubts an entry that it had all the news of")
	}
}

func TestALargeCacheIsListedWithoutItsIdleEntriesUntilTheyAreUsed(t *testing.T) {
	r := newRig(t)
	c := r.hosts[hostC]
	for id := range addr.ID(roomyFilter) {
		r.cache(100 + id)
	}
	for range idleAges + 1 {
		r.say("used")
		r.now = r.now.Add(ageEvery)
		r.inject(router1, hostC, &wire.Bulletin{})
	}
	r.inject(router1, hostC, &wire.Receipt{Ticket: ticket})
	if listed := r.receipt(fullPage); !slices.Equal(listed, []addr.ID{mover.ID}) || !c.Stats().Subscribed {
		t.Fatalf("the host listed %d tasks", len(listed))
	}
	if !c.cache.Peek(100).Doubted {
		t.Error("an entry that gets no news is trusted")
	}
	r.cache(100)
	if listed := r.receipt(fullPage); !slices.Equal(listed, []addr.ID{100}) || c.cache.Peek(100).Doubted {
		t.Errorf("after a router's word, the host listed %v", listed)
	}
}

// A router invites under one ticket until it is answered, so a late Subscribe of an earlier agent's can draw a receipt.
func TestAReceiptForAnEarlierAgentsSubscribeIsNoAnswer(t *testing.T) {
	r := newRig(t)
	r.inject(router1, hostC, &wire.Receipt{Ticket: ticket})
	late, c := r.lastSubscribe(), r.hosts[hostC]
	c.Agent = New(r.now, c.cfg)
	r.cache(9)
	r.inject(router1, hostC, &wire.Receipt{Ticket: ticket})
	r.inject(router1, hostC, &wire.Receipt{Ticket: ticket, Serial: late.Serial, Taken: 1})
	if c.Stats().Subscribed {
		t.Fatal("the host believes that the router has its cache")
	}
	if r.receipt(1); !c.Stats().Subscribed {
		t.Error("its own receipt was no answer either")
	}
}
