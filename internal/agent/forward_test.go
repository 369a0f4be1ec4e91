package agent

import (
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/mapping/presence"
	"perch.example/perch/internal/wire"
)

// third is a task on B that C has not cached.
var third = addr.Mapping{ID: 3, Locator: hostB, Version: 12, Epoch: 1}

// packet returns a new one, as a task's host would send it.
func (r *rig) packet(from addr.Mapping, to addr.ID, text string) *wire.Data {
	r.now = r.now.Add(time.Nanosecond)
	return &wire.Data{Origin: from.Locator, Src: from, Dst: to, Number: uint64(r.now.UnixNano()), Payload: []byte(text)}
}

// watch calls lose for each packet that a host sends, which reports whether it vanishes.
func (r *rig) watch(lose func(from, to addr.Locator, m *wire.Data) bool) {
	r.lose = func(from, to addr.Locator, m wire.Message) bool {
		data, ok := m.(*wire.Data)
		return ok && lose(from, to, data)
	}
}

// route plays routers that know where the mover and the peer are, and send no hints.
func (r *rig) route() {
	for _, e := range sentOutside[*wire.Data](r) {
		m := e.m.(*wire.Data)
		m.Flags |= wire.FlagRouted
		r.inject(e.to, map[addr.ID]addr.Locator{mover.ID: hostA, peer.ID: hostC}[m.Dst], m)
	}
	r.outside = nil
}

func (r *rig) reply(text string) {
	r.hosts[hostA].guests[mover.ID].port.Send(r.now, peer.ID, []byte(text))
}

func TestAMoveDoublesNoPacket(t *testing.T) {
	r := newRig(t)
	r.publish(hostC, 0, begun)
	r.begin()
	for range 60 {
		r.say("x")
		r.run(latency)
	}
	r.run(time.Second)
	r.expectMover(hostB, strings.Repeat("x", 60))
	if r.hosts[hostB].Stats().Duplicates == 0 {
		t.Error("no copy came, so the test shows nothing")
	}
}

func TestAnUnansweredFirstPacketArrivesOnce(t *testing.T) {
	r := newRig(t)
	r.order(hostB, wire.Order{Op: wire.OpStart, Task: third})
	r.hosts[hostC].guests[peer.ID].port.Send(r.now, third.ID, []byte("x"))
	e := sentOutside[*wire.Data](r)[0]
	e.m.(*wire.Data).Flags |= wire.FlagRouted
	r.inject(e.to, hostB, e.m)
	r.inject(e.to, hostC, &wire.Hints{Kind: wire.Redirect, Hints: []wire.Hint{{Mapping: third, AsOf: 12}}})
	r.run(time.Second)
	if got, s := r.hosts[hostB].guests[third.ID].state, r.hosts[hostC].Stats(); string(got) != "x" || s.Retries != 0 {
		t.Errorf("the task heard %q, after %d retries", got, s.Retries)
	}
}

// The task is older than the host, whose cache therefore cannot take its own word.
func TestAReplyGoesStraightBackAndItsTaskIsLookedUp(t *testing.T) {
	r := newRig(t)
	old := addr.Mapping{ID: 9, Locator: hostB, Version: 3, Epoch: 1}
	r.inject(hostB, hostC, r.packet(old, peer.ID, "hello"))
	var went []addr.Locator
	r.watch(func(_, to addr.Locator, _ *wire.Data) bool { went = append(went, to); return true })
	for range 2 {
		r.hosts[hostC].guests[peer.ID].port.Send(r.now, old.ID, nil)
	}
	if lookups := sentOutside[*wire.Lookup](r); len(lookups) != 1 || !slices.Equal(went, []addr.Locator{hostB, hostB}) {
		t.Errorf("the replies went to %v, with %d lookups", went, len(lookups))
	}
}

func TestARetryArrivesOnceThoughEchoesAreLost(t *testing.T) {
	r := newRig(t)
	r.watch(func(from, _ addr.Locator, _ *wire.Data) bool { return from == hostA })
	r.say("once")
	r.run(2 * time.Second)
	r.expectMover(hostA, "once")
	if s := r.hosts[hostC].Stats(); s.Retries == 0 || s.Kept != 0 {
		t.Errorf("the sender counts %+v", s)
	}
}

func TestAPacketThatAwaitsItsEchoMovesWithItsSender(t *testing.T) {
	r := newRig(t)
	r.watch(func(from, _ addr.Locator, _ *wire.Data) bool { return from == hostA })
	for _, h := range r.hosts {
		h.Learn(r.now, peer)
	}
	r.reply("kept ")
	r.begin()
	r.run(20 * time.Millisecond)
	r.hosts[hostB].guests[mover.ID].port.Send(r.now, peer.ID, []byte("and new"))
	r.run(time.Second)
	if heard := r.hosts[hostC].guests[peer.ID].state; string(heard) != "kept and new" {
		t.Errorf("the peer heard %q", heard)
	}
}

func TestAReplayReachesNoTask(t *testing.T) {
	for name, c := range map[string]struct {
		then func(*rig)
		at   addr.Locator
	}{
		"at once":                  {func(*rig) {}, hostA},
		"an hour later":            {func(r *rig) { r.now = r.now.Add(time.Hour) }, hostA},
		"after a move":             {func(r *rig) { r.begin(); r.run(time.Millisecond); r.commit() }, hostB},
		"after the agent restarts": {func(r *rig) { r.restart(hostA, r.journal(hostA)) }, hostA},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			var replay wire.Data
			r.watch(func(_, _ addr.Locator, m *wire.Data) bool { replay = *m; return false })
			r.say("once ")
			r.watch(func(_, _ addr.Locator, _ *wire.Data) bool { return false })
			r.run(100 * time.Millisecond)
			c.then(r)
			r.inject(router1, c.at, &replay)
			r.say("and new")
			r.run(time.Millisecond)
			r.expectMover(c.at, "once and new")
		})
	}
}

// The replays are of datagrams that never arrived, so nothing but their echoes tells their age.
func TestAReplayedEchoIsNoSignOfLife(t *testing.T) {
	r := newRig(t)
	var echoes []*wire.Data
	r.watch(func(from, _ addr.Locator, m *wire.Data) bool {
		if from == hostA {
			echoes = append(echoes, m)
		}
		return from == hostA
	})
	r.say("before")
	r.run(2 * time.Second)
	r.inject(hostA, hostC, echoes[0])
	delete(r.hosts, hostA)
	r.say("after")
	for _, m := range echoes[1:] {
		r.inject(hostA, hostC, m)
	}
	r.outside = nil
	r.run(50 * time.Millisecond)
	if sent := sentOutside[*wire.Data](r); len(sent) == 0 || string(sent[0].m.(*wire.Data).Payload) != "after" {
		t.Errorf("the routers were sent %+v", sent)
	}
}

// TCP acknowledges a request and then replies, and the reply's acknowledgement is delayed.
func TestATCPExchangeNeedsNoEchoOfItsOwn(t *testing.T) {
	r := newRig(t)
	for range 5 {
		r.say("request")
		r.run(time.Millisecond)
		r.reply("x")
		r.run(10 * time.Millisecond)
		r.reply("reply")
		r.run(40 * time.Millisecond)
		r.say("x")
		r.run(500 * time.Millisecond)
	}
	if echoes := r.hosts[hostA].Stats().Echoes + r.hosts[hostC].Stats().Echoes; echoes != 0 {
		t.Errorf("there were %d", echoes)
	}
}

func TestEchoesAddLittleToAHealthyPath(t *testing.T) {
	for name, c := range map[string]struct {
		gap     time.Duration
		text    string
		replies bool
		percent int
	}{
		"a flood one way":          {time.Millisecond, "x", false, 1},
		"full packets both ways":   {time.Millisecond, strings.Repeat("x", wire.MaxPayload), true, 1},
		"busy exchanges":           {time.Millisecond, "x", true, 0},
		"exchanges between pauses": {200 * time.Millisecond, "x", true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r, datagrams := newRig(t), 0
			r.lose = func(_, _ addr.Locator, _ wire.Message) bool { datagrams++; return false }
			for range 2 * time.Second / c.gap {
				r.say(c.text)
				r.run(3 * latency)
				if c.replies {
					r.reply(c.text)
				}
				r.run(c.gap - 3*latency)
			}
			packets := int(r.hosts[hostA].Stats().DataPackets + r.hosts[hostC].Stats().DataPackets)
			if 100*(datagrams-packets) > c.percent*packets {
				t.Errorf("%d packets took %d datagrams", packets, datagrams)
			}
		})
	}
}

// No node ever answers, which is how the fleet looks to an overloaded host.
func TestRetriesAddLittleToAnOverload(t *testing.T) {
	const peers, packets = 2000, 100_000
	r, sent := newRig(t), 0
	c := r.hosts[hostC]
	r.inject(router1, hostC, &wire.Bulletin{Through: 5, Routers: []addr.Locator{11, 12, 13, 14, 15, 16, 17, 18}})
	for id := addr.ID(100); id < 100+peers; id++ {
		c.Learn(r.now, addr.Mapping{ID: id, Locator: addr.Locator(id), Version: 6, Epoch: 1})
	}
	c.sender = senderFunc(func() { sent++ })
	for i := range addr.ID(packets) {
		c.guests[peer.ID].port.Send(r.now, 100+i%peers, nil)
		r.now = r.now.Add(20 * time.Microsecond)
		c.Tick(r.now)
	}
	r.run(2 * time.Second)
	if extra := sent - packets; extra > packets/20 {
		t.Errorf("%d packets drew %d more", packets, extra)
	}
	if kept := c.Stats().Kept; kept != 0 || !c.Path.Deadline().IsZero() {
		t.Errorf("%d packets are still kept", kept)
	}
}

// Every echo comes, but late, and the host sends so little that its own share of retries would be none.
func TestRetriesAddLittleToAQuietHostInAnOverloadedFleet(t *testing.T) {
	const packets, gap = 500, 10 * time.Millisecond
	for _, delay := range []time.Duration{30 * time.Millisecond, 200 * time.Millisecond, 600 * time.Millisecond} {
		r, sent := newRig(t), 0
		c := r.hosts[hostC]
		r.watch(func(_, to addr.Locator, m *wire.Data) bool {
			sent++
			if to == hostA && m.Flags&wire.FlagRetry == 0 {
				echo := r.packet(addr.Mapping{ID: m.Dst, Locator: hostA, Version: 6, Epoch: 1}, peer.ID, "")
				echo.Flags, echo.Echo = wire.FlagBare, m.Number
				r.timers.Set(&timer.Timer{Fire: func(time.Time) { r.inject(hostA, hostC, echo) }}, r.now.Add(delay))
			}
			return true
		})
		for id := addr.ID(100); id < 100+2*packets; id++ {
			if id == 100+packets { // it has had time to notice
				sent = 0
			}
			c.Learn(r.now, addr.Mapping{ID: id, Locator: hostA, Version: 6, Epoch: 1})
			c.guests[peer.ID].port.Send(r.now, id, nil)
			r.run(gap)
		}
		if extra := sent - packets; extra > packets/8 {
			t.Errorf("with echoes %v late, %d packets drew %d more", delay, packets, extra)
		}
	}
}

// One host is late for thousands of senders, each of which finds its other peers prompt and has its whole budget.
func TestALatePeerAmongPromptOnesIsNotRetried(t *testing.T) {
	const late, prompt = addr.ID(100), 30
	r, retries := newRig(t), 0
	c := r.hosts[hostC]
	r.watch(func(_, to addr.Locator, m *wire.Data) bool {
		if m.Flags&wire.FlagRetry != 0 {
			retries++
		} else if to == hostA {
			echo, delay := r.packet(addr.Mapping{ID: m.Dst, Locator: hostA, Version: 6, Epoch: 1}, peer.ID, ""), time.Millisecond
			echo.Flags, echo.Echo = wire.FlagBare, m.Number
			if m.Dst == late {
				delay = 100 * time.Millisecond
			}
			r.timers.Set(&timer.Timer{Fire: func(time.Time) { r.inject(hostA, hostC, echo) }}, r.now.Add(delay))
		}
		return true
	})
	for round := range 10 {
		if round == 1 { // it has had one late echo
			retries = 0
		}
		for id := late; id <= late+prompt; id++ {
			c.Learn(r.now, addr.Mapping{ID: id, Locator: hostA, Version: 6, Epoch: 1})
			c.guests[peer.ID].port.Send(r.now, id, nil)
			r.run(30 * time.Millisecond)
		}
	}
	if retries > 0 {
		t.Errorf("%d retries", retries)
	}
}

func TestLaterPacketsDoNotPutOffTheRetryToALatePeer(t *testing.T) {
	const late, delay = addr.ID(100), 150 * time.Millisecond
	for _, gap := range []time.Duration{10 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond} {
		r, retried := newRig(t), false
		c := r.hosts[hostC]
		echo := r.packet(addr.Mapping{ID: late, Locator: hostA, Version: 6, Epoch: 1}, peer.ID, "")
		r.watch(func(_, _ addr.Locator, m *wire.Data) bool {
			echo.Flags, echo.Echo, retried = wire.FlagBare, m.Number, m.Flags&wire.FlagRetry != 0 || retried
			return true
		})
		c.Learn(r.now, echo.Src)
		c.guests[peer.ID].port.Send(r.now, late, nil)
		r.run(delay)
		r.inject(hostA, hostC, echo) // its last
		retried = false
		for range 600 * time.Millisecond / gap {
			c.guests[peer.ID].port.Send(r.now, late, nil)
			r.run(gap)
		}
		if !retried {
			t.Errorf("with a packet every %v, none was retried", gap)
		}
	}
}

// lost is a router's answer to a packet for a task that is nowhere.
func lost(id addr.ID, number uint64) *wire.Hints {
	return &wire.Hints{Kind: wire.Lost, Number: number, Hints: []wire.Hint{{Mapping: addr.Mapping{ID: id, Version: 9, Epoch: 2}, AsOf: 11}}}
}

func TestAPacketIsRefusedOnlyIfNoLeadNamesALaterLife(t *testing.T) {
	for _, lead := range []bool{false, true} {
		r := newRig(t)
		g := r.hosts[hostC].guests[peer.ID]
		g.port.Send(r.now, 7, nil)
		number := sentOutside[*wire.Data](r)[0].m.(*wire.Data).Number
		for range 100 {
			r.inject(router1, hostC, lost(7, number))
			if lead {
				r.inject(router2, hostC, &wire.Hints{Kind: wire.Lead, Number: number, Hints: []wire.Hint{{Mapping: addr.Mapping{ID: 7, Locator: hostB, Version: 12}}}})
			}
			r.run(time.Millisecond)
		}
		if g.refused == lead {
			t.Errorf("with a lead (%v), the packet was refused: %v", lead, g.refused)
		}
	}
}

func (g *rigGuest) Refused(time.Time, addr.ID, []byte) { g.refused = true }

func TestAReplayedRedirectEndsNoSearch(t *testing.T) {
	r := newRig(t)
	replay := lost(7, uint64(r.now.UnixNano()))
	for range 2 {
		r.outside = nil
		r.hosts[hostC].guests[peer.ID].port.Send(r.now, 7, nil)
		for range 1000 {
			r.inject(router1, hostC, replay)
			r.run(time.Millisecond)
		}
	}
	if !slices.ContainsFunc(sentOutside[*wire.Data](r), func(e envelope) bool { return e.to == router2 }) {
		t.Error("the second packet never went to the router that lives")
	}
}

func TestATaskThatRoutersCallLostIsHardlyRetried(t *testing.T) {
	r := newRig(t)
	r.hosts[hostC].guests[peer.ID].port.Send(r.now, 7, nil)
	for answered := 0; r.now.Before(time.Unix(1e9+2, 0)); r.run(time.Millisecond) {
		for _, e := range sentOutside[*wire.Data](r)[answered:] {
			r.inject(e.to, hostC, lost(7, e.m.(*wire.Data).Number))
			answered++
		}
	}
	if sent := sentOutside[*wire.Data](r); len(sent) > 3 || sent[0].to == sent[1].to {
		t.Errorf("the routers were sent %+v", sent)
	}
}

func TestACutIsBypassedUntilItMends(t *testing.T) {
	for name, cut := range map[string]func(from, to addr.Locator) bool{
		"there":     func(from, to addr.Locator) bool { return from == hostC && to == hostA },
		"back":      func(from, to addr.Locator) bool { return from == hostA && to == hostC },
		"both ways": func(from, to addr.Locator) bool { return from+to == hostA+hostC },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			exchange := func(n int) (routed uint64) {
				before := r.hosts[hostA].Stats().ViaRouter + r.hosts[hostC].Stats().ViaRouter
				for range n {
					for _, send := range []func(string){r.say, r.reply} {
						send("x")
						r.run(2 * latency)
						r.route()
					}
				}
				return r.hosts[hostA].Stats().ViaRouter + r.hosts[hostC].Stats().ViaRouter - before
			}
			heard := func() int {
				return len(r.hosts[hostA].guests[mover.ID].state) + len(r.hosts[hostC].guests[peer.ID].state)
			}
			exchange(10)
			r.watch(func(from, to addr.Locator, _ *wire.Data) bool { return cut(from, to) })
			exchange(1000)
			before := heard()
			exchange(5000)
			if got := heard() - before; got != 10_000 {
				t.Errorf("%d of 10000 packets got round the cut", got)
			}
			r.watch(func(_, _ addr.Locator, _ *wire.Data) bool { return false })
			exchange(500)
			if routed := exchange(500); routed != 0 {
				t.Errorf("%d packets still went through a router", routed)
			}
		})
	}
}

func TestAHostSaysWhenNoRouterAnswers(t *testing.T) {
	r := newRig(t)
	routers := func() int {
		r.inject(store, hostC, &wire.Query{Task: 7})
		return len(r.outside[len(r.outside)-1].m.(*wire.Account).Routers)
	}
	r.hosts[hostC].guests[peer.ID].port.Send(r.now, 7, nil)
	r.run(time.Second)
	silent := routers()
	r.inject(router2, hostC, &wire.Hints{Kind: wire.Redirect})
	if silent != 0 || routers() != 2 {
		t.Errorf("the host named %d routers, and then %d", silent, routers())
	}
}

// The old copy would echo, so nothing else would correct an entry that names it.
func TestATaskThatHasHeardFromANewCopyDoubtsItsNextHostsEntry(t *testing.T) {
	r := newRig(t)
	r.inject(hostB, hostA, r.packet(addr.Mapping{ID: peer.ID, Locator: hostB, Version: 15, Epoch: 2}, mover.ID, "new"))
	r.hosts[hostB].Learn(r.now, peer)
	r.begin()
	r.run(time.Millisecond)
	r.outside = nil
	r.hosts[hostB].guests[mover.ID].port.Send(r.now, peer.ID, nil)
	if len(sentOutside[*wire.Data](r)) != 1 {
		t.Error("no router was sent the packet")
	}
}

func TestAnAnswerGoesStraightBackThoughOtherPacketsAreRelayed(t *testing.T) {
	r := newRig(t)
	r.watch(func(_, to addr.Locator, _ *wire.Data) bool { return to == hostA })
	r.say("relayed")
	r.run(15 * time.Millisecond)
	r.route()
	r.watch(func(_, _ addr.Locator, _ *wire.Data) bool { return false })
	r.run(5 * time.Millisecond)
	r.reply("question")
	r.run(2 * latency)
	r.say(", answer")
	r.run(2 * latency)
	r.expectMover(hostA, "relayed, answer")
}

// An overloaded host loses an echo, and then the direct copy of the retry.
func TestAPairIsNotRelayedWhileSomeOfItsPacketsArrive(t *testing.T) {
	r := newRig(t)
	r.watch(func(from, to addr.Locator, m *wire.Data) bool {
		return from == hostA || to == hostA && m.Flags&wire.FlagRetry != 0
	})
	r.say("x")
	r.run(20 * time.Millisecond)
	r.watch(func(_, _ addr.Locator, _ *wire.Data) bool { return false })
	r.route()
	r.run(5 * time.Millisecond)
	r.say("x")
	if s := r.hosts[hostC].Stats(); s.Retries != 1 || s.ViaRouter != 0 {
		t.Errorf("after %d retries, %d packets went through a router", s.Retries, s.ViaRouter)
	}
}

func TestALateEchoDoesNotCallAQuietPeerRelayed(t *testing.T) {
	r := newRig(t)
	r.inject(hostC, hostA, r.packet(peer, mover.ID, "directly"))
	r.run(time.Second)
	var sent wire.Data
	r.hosts[hostA].sender = mailbox{&sent}
	r.reply("much later")
	if sent.Echo == 0 || sent.Flags&wire.FlagRelayed != 0 {
		t.Errorf("the reply is %+v", sent)
	}
}

func TestALossyPortIsLeft(t *testing.T) {
	r := newRig(t)
	c := r.hosts[hostC]
	c.sender = portFilter{c.sender}
	r.say("first ")
	r.run(20 * time.Millisecond)
	r.say("second")
	r.run(time.Millisecond)
	r.expectMover(hostA, "first second")
}

// portFilter loses the packets from the first source port.
type portFilter struct{ wire.Sender }

func (f portFilter) Send(to addr.Locator, m wire.Message) {
	if data, ok := m.(*wire.Data); !ok || data.Port != 0 {
		f.Sender.Send(to, m)
	}
}

func TestNoTimerWakesAnIdleAgent(t *testing.T) {
	r := newRig(t)
	r.say("hello")
	r.run(10 * time.Millisecond)
	for self, h := range r.hosts {
		// One with tasks must notice that the store has stopped calling it, but each call puts that off.
		for range 3 {
			if at := h.Deadline(); !at.IsZero() && (!h.HasTasks() || at.Sub(r.now) <= presence.RollCall) {
				t.Errorf("host %d wakes at %v", self, at)
			}
			r.now = r.now.Add(presence.RollCall)
			r.inject(store, self, &wire.Orders{Incarnation: h.Incarnation(), First: 1})
		}
		r.now = r.now.Add(-3 * presence.RollCall)
	}
}

func TestForwardingDoesNotAllocate(t *testing.T) {
	gaps := []time.Duration{time.Microsecond, time.Second}
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		gaps = gaps[:1] // a packet after a pause is kept in a sync.Pool, which the race detector empties at random
	}
	for _, gap := range gaps {
		r := newRig(t)
		a, c := r.hosts[hostA], r.hosts[hostC]
		var flying wire.Data
		a.sender, c.sender = mailbox{&flying}, mailbox{&flying}
		exchange := func() {
			r.now = r.now.Add(gap)
			r.say("")
			r.inject(hostC, hostA, &flying)
			r.reply("")
			a.Tick(r.now) // as after each batch; or its next echo goes alone, and the mailbox loses it
			r.inject(hostA, hostC, &flying)
			if gap == time.Second { // and a packet with no reply, whose echo goes alone
				r.now = r.now.Add(gap)
				r.say("")
				r.inject(hostC, hostA, &flying)
				r.now = a.Path.Deadline()
				a.Tick(r.now)
				r.inject(hostA, hostC, &flying)
			}
		}
		exchange()
		if allocs := testing.AllocsPerRun(1000, exchange); allocs != 0 || c.Stats().Kept != 0 {
			t.Errorf("an exchange each %v takes %v allocations, and leaves %d packets kept", gap, allocs, c.Stats().Kept)
		}
	}
}

// A mailbox keeps the last packet.
type mailbox struct{ *wire.Data }

func (b mailbox) Send(_ addr.Locator, m wire.Message) {
	if data, ok := m.(*wire.Data); ok {
		*b.Data = *data
	}
}

type senderFunc func()

func (f senderFunc) Send(addr.Locator, wire.Message) { f() }

func TestATaskThatScansLeavesItsNeighbourTheMeansToRecover(t *testing.T) {
	r := newRig(t)
	c, scanner := r.hosts[hostC], addr.Mapping{ID: 4, Locator: hostC, Version: 13, Epoch: 1}
	r.order(hostC, wire.Order{Op: wire.OpStart, Task: scanner})
	scan := func(from, to addr.ID) {
		for id := from; id < to; id++ {
			c.guests[scanner.ID].port.Send(r.now, id, nil)
			r.run(latency)
		}
	}
	r.watch(func(_, to addr.Locator, m *wire.Data) bool { return to == hostA || m.Src.ID == scanner.ID })
	scan(100, 20_000)
	r.say("through")
	scan(20_000, 20_200)
	r.route()
	r.expectMover(hostA, "through")
}

// BenchmarkExchange is the path's own work for a packet and its reply, among 5,000 cached tasks.
func BenchmarkExchange(b *testing.B) {
	r := newRig(b)
	a, c := r.hosts[hostA], r.hosts[hostC]
	var flying wire.Data
	a.sender, c.sender = mailbox{&flying}, mailbox{&flying}
	for id := range addr.ID(5000) {
		c.Learn(r.now, addr.Mapping{ID: 100 + id, Locator: hostB, Version: 6, Epoch: 1})
	}
	ask, answer := c.guests[peer.ID].port, a.guests[mover.ID].port
	for b.Loop() {
		r.now = r.now.Add(time.Microsecond)
		ask.Send(r.now, mover.ID, nil)
		a.Receive(r.now, hostC, &flying)
		answer.Send(r.now, peer.ID, nil)
		c.Receive(r.now, hostA, &flying)
	}
}
