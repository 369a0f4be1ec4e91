package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// A busy host takes a message for two packets and an acknowledgement, so it carries capacity of them a second.
const (
	capacity   = 1000
	perPacket  = time.Second / (3 * capacity)
	busySocket = 1500 // half a second's work, as a real one holds
)

// A crowd is many slow streams from the other hosts to the tasks of a busy one.
type crowd struct {
	stage
	servers []*life
	flows   []*flow
	rate    int // messages a second
}

func (s stage) crowdOf(servers, streams int) *crowd {
	c := &crowd{stage: s, servers: s.startMany(s.a, servers)}
	clients := slices.Concat(s.startMany(s.c, streams/8), s.startMany(s.d, streams/8))
	for i := range streams {
		f := s.newFlow(clients[i%len(clients)], pick(s.world, c.servers...).id)
		c.flows = append(c.flows, f)
		s.say(f)
		s.run(ms)
	}
	s.run(time.Second)
	for _, h := range []*hostNode{s.a, s.b} {
		h.processor = &processor{perPacket: perPacket, socket: busySocket}
	}
	c.talk()
	return c
}

func (c *crowd) talk() {
	if c.rate > 0 && !c.hushed {
		c.say(pick(c.world, c.flows...))
	}
	if !c.hushed {
		c.after(c.upTo(2*time.Second/time.Duration(max(c.rate, 100))), c.talk)
	}
}

// offer sends at a share of the capacity for a while. It returns the share that was echoed, and the longest wait.
func (c *crowd) offer(share float64, d time.Duration) (goodput float64, longest time.Duration) {
	c.rate = int(share * capacity)
	before := c.stats.Echoes
	for range d / (10 * ms) {
		c.run(10 * ms)
		for _, f := range c.flows {
			if f.echoed < len(f.sent) {
				longest = max(longest, c.now-f.sent[f.echoed])
			}
		}
	}
	return float64(c.stats.Echoes-before) / d.Seconds() / capacity, longest
}

func (c *crowd) expectCalm() {
	_, longest := c.offer(0.5, time.Second)
	c.expect(longest < 100*ms, "at half the capacity, a message waits for %v", longest)
}

func TestABusyHostKeepsWorkingThroughASurge(t *testing.T) {
	for _, surge := range []float64{1.5, 3} {
		t.Run(fmt.Sprint(surge), func(t *testing.T) {
			t.Parallel()
			directOnce(t, 1, small, func(s stage) {
				const lasts = 3 * time.Second
				c := s.crowdOf(10, 1200)
				c.expectCalm()
				goodput, _ := c.offer(surge, lasts)
				s.expect(goodput > 0.75, "the host carries %.2f of its capacity", goodput)
				perfect := time.Duration(float64(lasts) * (surge - 1) / 0.5)
				c.offer(0.5, perfect*3/2)
				c.expectCalm()
			})
		})
	}
}

func TestABusyHostCatchesUpAfterAPause(t *testing.T) {
	t.Parallel()
	directOnce(t, 1, small, func(s stage) {
		c := s.crowdOf(10, 1200)
		c.offer(0.8, time.Second)
		s.a.pause()
		c.offer(0.8, time.Second)
		s.a.unpause()
		_, longest := c.offer(0.8, 6*time.Second)
		s.expect(longest <= resumeWithin, "a message waits for %v", longest)
		c.expectCalm()
	})
}
