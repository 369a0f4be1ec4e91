package bench

import (
	"fmt"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/harness/bench/layout"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/internal/base/wait"
)

// drainer follows one drain. The client reports its events one at a time.
type drainer struct {
	*player
	record  history.Drain
	open    map[addr.ID]int // moves without an answer, by their index in the ledger
	started map[addr.ID]bool
	seen    map[begun]bool // a drain that is asked for again may repeat events
	ended   map[ending]bool
	moved   int
}

// Only an exact repeat is dropped. A store that has lost commits uses their ids again, and the judge must see that.
type (
	begun struct {
		task addr.ID
		move addr.Revision
	}
	ending struct {
		begun
		outcome client.Outcome
		mapping addr.Mapping
	}
)

func (p *player) drain() {
	first, end := p.plan.Fleet.RackHosts(p.Drain.Rack)
	p.say("drain rack %d (%s)", p.Drain.Rack, count(end-first, "host"))
	d := &drainer{
		player: p, record: history.Drain{Rack: p.Drain.Rack, Asked: history.Now(), Ended: map[int]history.Time{}, Safe: map[int]history.Time{}},
		open: map[addr.ID]int{}, started: map[addr.ID]bool{}, seen: map[begun]bool{}, ended: map[ending]bool{},
	}
	request := client.DrainRequest{Rack: layout.RackName(p.Drain.Rack), ExcludeRacks: p.closedRacks(), Over: p.Drain.Over}
	for {
		err := untilKnown(p.calls, "", func(id string) error {
			request.RequestID = id
			_, err := p.store.Drain(p.calls, request, d.report)
			return err
		})
		if err == nil {
			break
		}
		if p.calls.Err() != nil || !wait.For(p.running, longestRetry) {
			p.say("rack %d is not drained: %v", p.Drain.Rack, err)
			break
		}
	}
	// Whatever the store said, a task that is still in the rack and was never tried is unfinished.
	firstTask, endTask := p.plan.Fleet.RackTasks(p.Drain.Rack)
	for task := firstTask; task < endTask; task++ {
		if host, _ := p.ledger.locate(layout.ID(task)); host >= first && host < end && !d.started[layout.ID(task)] {
			p.unasked(layout.ID(task), 0)
		}
	}
	p.ledger.drained(d.record)
}

func (d *drainer) report(event client.DrainEvent) {
	now := history.Now()
	switch e := event.(type) {
	case client.MoveStarted:
		if e.MoveID == 0 || !d.seen[begun{e.ID, e.MoveID}] {
			d.begin(e.ID, e.MoveID, e.From, e.To, now)
		}
	case client.MoveEnded:
		end := ending{begun{e.ID, e.MoveID}, e.Outcome, e.Mapping}
		if e.MoveID != 0 && d.ended[end] {
			return
		}
		d.ended[end] = true
		d.begin(e.ID, e.MoveID, e.From, e.To, now)
		d.ledger.answered(d.open[e.ID], now, answer{history.Outcome(e.Outcome), e.MoveID, e.Mapping, e.From, e.To})
		delete(d.open, e.ID)
		if e.Outcome == client.Committed {
			d.moved++
		}
	case client.HostEmptied:
		if d.Drain.When == scenario.WhenCommitted {
			d.done(layout.HostIndex(e.Host), now)
		}
	case client.HostSafe:
		host := layout.HostIndex(e.Host)
		if d.record.Safe[host] == 0 {
			d.record.Safe[host] = now
		}
		d.done(host, now)
	}
}

// begin opens a move unless the task has one.
func (d *drainer) begin(id addr.ID, move addr.Revision, from, to string, now history.Time) {
	if index, isOpen := d.open[id]; isOpen && (move == 0 || d.ledger.move(index).ID == 0 || d.ledger.move(index).ID == move) {
		return
	}
	d.started[id], d.seen[begun{id, move}] = true, true
	d.open[id] = d.ledger.open(history.Move{
		Task: id, Event: d.index, From: layout.HostIndex(from), To: layout.HostIndex(to), Asked: now, ID: move,
	})
}

// done strikes a host, and ends the drain's time with the last one.
func (d *drainer) done(host int, now history.Time) {
	first, end := d.plan.Fleet.RackHosts(d.Drain.Rack)
	if host < first || host >= end || d.record.Ended[host] != 0 {
		return
	}
	d.record.Ended[host] = now
	d.strike(host, d.Drain.Then)
	if len(d.record.Ended) < end-first {
		return
	}
	d.record.Done = now
	text := fmt.Sprintf("rack %d drained: %s moved in %v", d.Drain.Rack, count(d.moved, "task"),
		now.Sub(d.record.Asked).Round(time.Millisecond))
	switch d.Drain.Then {
	case scenario.ThenKill:
		text += ", and its hosts are killed"
	case scenario.ThenReuse:
		text += ", and its hosts are killed and reused"
	}
	d.say("%s", text)
}
