package bulletin

import (
	"math"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const (
	// movesPerPage is how many moves' begins and commits fill a datagram.
	movesPerPage = wire.NewsRoom / 24
	// audienceMemory is about how many pieces of news the average audience is taken over.
	audienceMemory = 256
	// Bulk news gets one part in bulkShare of the router's time, so its lap follows the router's hosts and what
	// sending costs there. The hosts pay about as much again to receive it.
	bulkShare           = 16
	quickTurn, slowTurn = 80 * time.Microsecond, 320 * time.Microsecond
	// costMemory is about how many datagrams the average cost is taken over.
	costMemory = 1024
	// Once no drain has begun a move for windDown, its hosts wait only for the last of the news.
	windDown = 40 * time.Millisecond
	// A host that was refused a resend asks again within swampedFor.
	swampedFor = 500 * time.Millisecond
)

// Progress is what the store paces moves by.
type Progress struct {
	// Every host of this router has been sent the news that it wants up to Announced, and all but that of drains'
	// moves up to Prompt.
	Announced, Prompt addr.Revision
	// Room is how many moves the router can tell its hosts of in one lap.
	Room uint32
}

// A gauge measures what news costs.
type gauge struct {
	audience  float64 // the subscribers that a piece of news is for, on average
	room      uint32
	cost      time.Duration // of sending a datagram, on average
	drainedAt time.Time     // when a drain last began a move

	// Until swampedTo, more hosts have gaps than can be answered, and nothing after heldAt counts as announced.
	swampedTo time.Time
	heldAt    addr.Revision
}

func (g *gauge) observe(subscribers int) {
	g.audience += (float64(subscribers) - g.audience) / audienceMemory
}

// time takes how long a step took. A pause in the middle of one says nothing of the rest.
func (g *gauge) time(took time.Duration, datagrams uint64) {
	if datagrams > 0 {
		each := min(took/time.Duration(datagrams), slowTurn/4)
		g.cost += (each - g.cost) * time.Duration(min(datagrams, costMemory)) / costMemory
	}
}

// bulkTurn returns the least time between turns for bulk news.
func (g *gauge) bulkTurn() time.Duration {
	return min(max(bulkShare*g.cost, quickTurn), slowTurn)
}

// Progress returns how far the hosts have been told, and how much more they can be.
func (p *Publisher) Progress() Progress {
	head := p.archive.head
	if !p.serving {
		return Progress{head, head, math.MaxUint32}
	}
	sent := p.lines[prompt].sent(head)
	if !p.swampedTo.IsZero() {
		return Progress{Announced: p.heldAt, Prompt: sent}
	}
	return Progress{min(sent, p.lines[bulk].sent(head)), sent, p.room}
}

func (p *Publisher) noteSwamped(now time.Time) {
	p.heldAt, p.swampedTo = p.Progress().Announced, now.Add(swampedFor)
}

// measure finds the moves that would fill a datagram for each turn that a lap of bulk news can have.
func (p *Publisher) measure(now time.Time) {
	if !now.Before(p.swampedTo) {
		p.swampedTo = time.Time{}
	}
	unsifted := p.count((*group).unsifted)
	pages := max(unsifted+p.subscribed(), int(p.lap/quickTurn))
	audience := max(p.audience+float64(unsifted), 1)
	p.room = uint32(float64(pages*movesPerPage) / audience)
}
