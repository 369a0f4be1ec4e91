package containers

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"perch.example/perch/client"
	"perch.example/perch/harness/judge"
)

// aftermath is how long after its end a move answers for delays. It is also the promised bound on any delay.
const aftermath = 2 * time.Second

// Costs is what a report on containers has besides.
type Costs struct {
	// CopyBytes is one copy of their memory and volumes. LinkS is how long the fullest source's link needs for its share.
	CopyBytes uint64  `json:"copy_bytes"`
	LinkS     float64 `json:"link_s"`
	// DrainOverLink is the drain's time over LinkS.
	DrainOverLink float64 `json:"drain_over_link"`
	// SentBytes is what the fleet's hosts received in the drain, less what clients sent.
	SentBytes uint64 `json:"sent_bytes"`
	// These are the most that a source and a target took, beyond one copy of each container and what it takes at rest.
	SourceExtraMiB uint64 `json:"source_extra_mib"`
	TargetExtraMiB uint64 `json:"target_extra_mib"`
	// These are of all sources, and of all other hosts of the fleet, during the drain.
	SourceWork Work `json:"source_work"`
	TargetWork Work `json:"target_work"`
	// These are the lowest of any container's moves.
	RateCopying float64 `json:"rate_copying"`
	RateAfter   float64 `json:"rate_after"`
	// These are of all writes: before the drain, from a move's start until its stall, and in the 2 s after its end.
	DelayBefore  judge.Distribution `json:"delay_before_ms"`
	DelayCopying judge.Distribution `json:"delay_copying_ms"`
	DelayAfter   judge.Distribution `json:"delay_after_ms"`
	// BusyCores and StolenCores are averages over the drain, for the whole of this machine or summed over the workers.
	BusyCores   float64 `json:"busy_cores"`
	StolenCores float64 `json:"stolen_cores"`
	// Moves has those that committed, with the longest stall first.
	Moves []MoveCost `json:"moves"`
}

// A MoveCost is that of one move.
type MoveCost struct {
	Container   string  `json:"container"`
	From        string  `json:"from"`
	To          string  `json:"to"`
	MemoryBytes uint64  `json:"memory_bytes"`
	DiskBytes   uint64  `json:"disk_bytes"`
	StartS      float64 `json:"start_s"`
	EndS        float64 `json:"end_s"`
	StallAtS    float64 `json:"stall_at_s"`
	StallMS     float64 `json:"stall_ms"`
	FreezeMS    float64 `json:"freeze_ms"` // as its hosts told the store
	// These are the writes that were answered over those that were due, in the spans of Costs' delays.
	RateCopying float64 `json:"rate_copying"`
	RateAfter   float64 `json:"rate_after"`
	// Engine and NotStandby are as in [client.MoveEnded].
	Engine     client.Engine `json:"engine,omitempty"`
	NotStandby string        `json:"not_standby,omitempty"`
}

// A span is a time on the traffic's clock.
type span struct{ from, to time.Duration }

// dueIn returns the answered writes that were due in a span.
func (s streamLog) dueIn(t span) []write {
	return within(s.Answered, t, func(w write) time.Duration { return w.Due })
}

func (s streamLog) answeredIn(t span) []write {
	return within(s.Answered, t, func(w write) time.Duration { return w.Answered })
}

func within(writes []write, t span, when func(write) time.Duration) []write {
	find := func(at time.Duration) int {
		i, _ := slices.BinarySearchFunc(writes, at, func(w write, at time.Duration) int { return cmp.Compare(when(w), at) })
		return i
	}
	return writes[find(t.from):find(max(t.from, t.to))]
}

func longest(writes ...write) (w write) {
	for _, other := range writes {
		if other.delay() > w.delay() {
			w = other
		}
	}
	return w
}

// stall returns the slowest of the writes that were unanswered or due in a move or its aftermath, and the first after it.
func (s streamLog) stall(m *move) write {
	const never = 1 << 62
	open, later := s.answeredIn(span{m.started, never}), s.dueIn(span{m.ended, never})
	open = within(open, span{0, m.ended + aftermath}, func(w write) time.Duration { return w.Due })
	return longest(longest(open...), longest(later[:min(len(later), 1)]...))
}

// delays returns those of the writes that were due in a span, and the rate there.
func (c *task) delays(t span) (all []time.Duration, rate float64) {
	answered := 0
	for _, s := range c.streams {
		answered += len(s.answeredIn(t))
		for _, w := range s.dueIn(t) {
			all = append(all, w.delay())
		}
	}
	if len(all) == 0 {
		return nil, 1
	}
	return all, float64(answered) / float64(len(all))
}

// frozen returns how long the move that committed kept it so.
func (c *task) frozen() time.Duration {
	i := slices.IndexFunc(c.history.Changes, func(change client.Change) bool { return change.Type == client.EventTaskMoved })
	if i < 0 {
		return 0
	}
	return c.history.Changes[i].Frozen
}

// measure completes the report.
func (r *run) measure() *Costs {
	report, f := &r.report, r.plan.Fleet
	report.Scenario, report.Seed = r.plan.Name, r.plan.Seed
	report.Fleet = judge.FleetCounts{Hosts: f.Hosts, Processes: f.Hosts, Tasks: f.Tasks}
	r.countTraffic()
	report.OK = report.Violations == judge.Violations{}
	costs := r.timeMoves()
	if r.drainEvent() == nil {
		return nil
	}
	report.DrainS = []float64{(r.drain.ended - r.drain.asked).Seconds()}
	r.addResources(costs, report.DrainS[0])
	return costs
}

func (r *run) countTraffic() {
	report := &r.report
	var quiet []time.Duration
	for _, c := range r.tasks {
		calm, stalled := r.now(), 0
		if len(c.moves) > 0 {
			calm = c.moves[0].started
		}
		for _, s := range c.streams {
			report.Messages.Scheduled += s.Scheduled
			report.Messages.Sent += s.Scheduled
			report.Messages.Echoed += len(s.Answered)
			for _, w := range s.Answered {
				if w.delay() > aftermath {
					stalled++
				}
			}
			for at := aftermath; at <= calm; at += aftermath {
				if writes := s.answeredIn(span{at - aftermath, at}); len(writes) > 0 {
					quiet = append(quiet, longest(writes...).delay())
				}
			}
		}
		r.violation(&report.Violations.Stalled, stalled, "%d writes to %s waited over %v", stalled, c.Name, aftermath)
		if report.Streams.Opened += len(c.streams); c.died {
			report.Streams.Excused += len(c.streams)
		}
	}
	report.Quiet = judge.Distribute(quiet)
}

func (r *run) timeMoves() *Costs {
	costs := &Costs{RateCopying: 1, RateAfter: 1}
	stalls := map[string][]time.Duration{}
	var before, copying, after, freezes, commits []time.Duration
	for _, c := range r.tasks {
		early, _ := c.delays(span{0, r.drain.asked})
		before = append(before, early...)
		for _, m := range c.moves {
			if r.countMove(m); !m.over {
				m.ended = r.drain.ended
			}
			var worst write
			for _, s := range c.streams {
				if w := s.stall(m); w.delay() > 0 {
					worst, stalls[c.Group.Name] = longest(worst, w), append(stalls[c.Group.Name], w.delay())
				}
			}
			if !m.committed() {
				continue
			}
			during, rateCopying := c.delays(span{m.started, worst.Due})
			later, rateAfter := c.delays(span{m.ended, m.ended + aftermath})
			copying, after = append(copying, during...), append(after, later...)
			freezes, commits = append(freezes, c.frozen()), append(commits, m.ended-m.started)
			costs.RateCopying, costs.RateAfter = min(costs.RateCopying, rateCopying), min(costs.RateAfter, rateAfter)
			costs.Moves = append(costs.Moves, MoveCost{
				c.Name, m.From, m.To, c.Memory, c.Disk, m.started.Seconds(), m.ended.Seconds(), worst.Due.Seconds(),
				judge.Millis(worst.delay()), judge.Millis(c.frozen()), rateCopying, rateAfter, m.Engine, m.NotStandby,
			})
		}
	}
	slices.SortFunc(costs.Moves, func(a, b MoveCost) int { return cmp.Compare(b.StallMS, a.StallMS) })
	costs.DelayBefore, costs.DelayCopying, costs.DelayAfter = judge.Distribute(before), judge.Distribute(copying), judge.Distribute(after)
	r.report.Freeze, r.report.Commit = judge.Distribute(freezes), judge.Distribute(commits)
	r.report.SetStalls(stalls)
	return costs
}

func (r *run) countMove(m *move) {
	counts := &r.report.Moves
	switch counts.Asked++; {
	case !m.over:
		counts.Unknown++
	case m.committed():
		counts.Committed++
	case m.Outcome == client.Refused:
		counts.Refused++
	case m.Outcome == client.Aborted:
		counts.Aborted++
	default:
		counts.Lost++
	}
}

func (r *run) addResources(costs *Costs, seconds float64) {
	shares := make([]uint64, len(r.layout.hosts))
	for _, c := range r.tasks {
		shares[c.Host] += c.size()
		costs.CopyBytes += c.size()
	}
	costs.LinkS = float64(8*slices.Max(shares)) / r.plan.Containers.Link
	costs.DrainOverLink = seconds / costs.LinkS
	for i, host := range r.layout.hosts {
		log := r.meters[host.site]
		costs.SentBytes += log.Links[host.name].Received
		cost := log.Hosts[host.name]
		if shares[i] > 0 {
			costs.SourceExtraMiB = max(costs.SourceExtraMiB, cost.ExtraMemory>>20)
			costs.SourceWork = costs.SourceWork.plus(cost.Work)
		} else {
			costs.TargetExtraMiB = max(costs.TargetExtraMiB, cost.ExtraMemory>>20)
			costs.TargetWork = costs.TargetWork.plus(cost.Work)
		}
		if cost.WorkWasLost {
			r.report.Unchecked = append(r.report.Unchecked, "the programs that "+host.name+" started, which came too fast to count")
		}
	}
	for _, host := range r.layout.clients {
		costs.SentBytes -= min(costs.SentBytes, r.meters[host.site].Links[host.name].Sent)
	}
	for _, p := range r.nodeParts() {
		costs.BusyCores += r.meters[p.index].Time.Busy / seconds
		costs.StolenCores += r.meters[p.index].Time.Stolen / seconds
	}
}

// WriteSummary writes the costs for a person.
func (c *Costs) WriteSummary(w io.Writer) {
	fmt.Fprintf(w, "one copy  %.2f GiB, or %.2f s of the fullest source's link; the drain took %.2f times that, and sent %.2f copies\n",
		float64(c.CopyBytes)/(1<<30), c.LinkS, c.DrainOverLink, float64(c.SentBytes)/float64(c.CopyBytes))
	fmt.Fprintf(w, "extra     %d MiB at a source, %d MiB at a target; %.1f cores busy, %.1f stolen\n", c.SourceExtraMiB, c.TargetExtraMiB, c.BusyCores, c.StolenCores)
	fmt.Fprintf(w, "programs  sources started %d and loaded %d of BPF; targets started %d and loaded %d\n",
		c.SourceWork.Execs, c.SourceWork.BPFLoads, c.TargetWork.Execs, c.TargetWork.BPFLoads)
	fmt.Fprintf(w, "writes    lowest rate %.0f%% in a copy, %.0f%% after; p99 delay %.1f ms before, %.1f in a copy, %.1f after\n",
		100*c.RateCopying, 100*c.RateAfter, c.DelayBefore.P99, c.DelayCopying.P99, c.DelayAfter.P99)
	writeEngines(w, c.Moves)
}
