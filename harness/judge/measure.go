package judge

import (
	"cmp"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
)

// measure fills in all of a report but its verdict.
func (e *evidence) measure() *Report {
	usage := e.run.Usage
	r := &Report{
		Scenario:     e.plan.Name,
		Seed:         e.plan.Seed,
		WarmupS:      seconds(e.run.Warmup),
		ClockErrorMS: Millis(e.run.ClockError),
		Fleet:        FleetCounts{e.plan.Fleet.Hosts, usage.Processes, e.plan.Fleet.Tasks, usage.CacheEntriesPerHost},
		Load:         usage.Load,
		CPU:          usage.CPU,
		RSS:          usage.RSS,
		Timeline:     e.timeline(),
	}
	if usage.Load.DataPackets > 0 {
		r.ViaRouterShare = float64(usage.Load.ViaRouter) / float64(usage.Load.DataPackets)
	}
	e.countTraffic(r)
	e.measureMoves(r)
	e.measureStalls(r)
	e.measureQuiet(r)
	return r
}

func seconds(d time.Duration) float64 {
	return float64(d.Round(time.Millisecond).Milliseconds()) / 1000
}

func (e *evidence) countTraffic(r *Report) {
	e.each(history.Opened, func(int, *history.Record) { r.Streams.Opened++ })
	for _, s := range e.streams {
		if s.excused {
			r.Streams.Excused++
		}
		r.Messages.Scheduled += len(s.messages)
		for i := range s.messages {
			if s.messages[i].sent != 0 {
				r.Messages.Sent++
			}
			if s.messages[i].echoed != 0 {
				r.Messages.Echoed++
			}
		}
	}
	begun := func(id addr.ID, by history.Time) bool {
		t := e.tasks[id]
		return t != nil && len(t.moves) > 0 && t.moves[0].Asked <= by
	}
	e.each(history.Retransmitted, func(_ int, rec *history.Record) {
		if rec.At < e.run.Start || rec.At > e.run.End {
			return
		}
		r.Messages.Retransmitted++
		if begun(rec.Task, rec.At) || begun(addr.ID(rec.Value), rec.At) {
			r.Messages.RetransmittedAfterMove++
		}
	})
	// A killed host's journal outlives its counters, and the counters cover streams of any kind of task.
	r.Messages.Retransmitted = max(r.Messages.Retransmitted, e.run.Usage.Retransmitted)
}

func (e *evidence) measureMoves(r *Report) {
	var commits, singles, freezes, gaps []time.Duration
	r.Moves.Asked = len(e.moves)
	for _, m := range e.moves {
		switch m.Outcome {
		case history.Committed:
			r.Moves.Committed++
			commits = append(commits, m.length())
			if !e.byDrain(m) {
				singles = append(singles, m.length())
			}
		case history.Refused:
			r.Moves.Refused++
		case history.Aborted:
			r.Moves.Aborted++
		case history.Lost:
			r.Moves.Lost++
		default:
			r.Moves.Unknown++
		}
		if m.resumed != 0 {
			freezes = append(freezes, span{m.frozen, m.resumed}.length())
		}
	}
	for _, f := range e.run.Faults {
		if slices.ContainsFunc(f.Nodes, func(n scenario.Node) bool { return n.Role == scenario.Replica }) {
			if gap, ok := e.commitGap(f.Start); ok {
				gaps = append(gaps, gap)
			}
		}
	}
	r.Commit, r.Freeze, r.CommitGap = Distribute(commits), Distribute(freezes), Distribute(gaps)
	r.SingleCommit, r.Safe = Distribute(singles), Distribute(e.safeAfter())
	r.DrainS = []float64{}
	for _, d := range e.run.Drains {
		r.DrainS = append(r.DrainS, seconds(cmp.Or(d.Done, e.run.End).Sub(d.Asked)))
		if d.Done == 0 {
			r.DrainsIncomplete++
		}
	}
}

// storiesOfEach is how many of each group's longest stalls the report tells.
const storiesOfEach = 3

// sample is one stall, and the message that had it.
type sample struct {
	pair
	length time.Duration
	index  int
}

func (e *evidence) measureStalls(r *Report) {
	groups := e.plan.Traffic.Streams
	stalls, longest := make([][]time.Duration, len(groups)), make([][]sample, len(groups))
	var resumes []time.Duration
	for p := range e.pairs() {
		if length, index := p.stall(); length != unmeasured {
			g := p.stream.slot.Group
			stalls[g] = append(stalls[g], length)
			longest[g] = keepLongest(longest[g], sample{p, length, index})
		}
		if took, _ := e.resume(p); took != unmeasured {
			resumes = append(resumes, took)
		}
	}
	r.Resume = Distribute(resumes)
	r.Stall, r.StallByGroup = e.byGroup(stalls)
	r.WorstGroup = worstGroup(r.StallByGroup)
	r.StallSamples, r.WorstStalls = map[string][]float64{}, []Stall{}
	for g, group := range groups {
		if group.Count < smallGroup {
			r.StallSamples[group.Name] = sortedMillis(stalls[g])
		}
		for _, s := range longest[g] {
			r.WorstStalls = append(r.WorstStalls, e.tell(s))
		}
	}
	slices.SortStableFunc(r.WorstStalls, func(a, b Stall) int { return cmp.Compare(b.MS, a.MS) })
}

// keepLongest adds s to a short list, longest first. A message in the windows of several moves is listed once, with the
// move that was nearest to it.
func keepLongest(list []sample, s sample) []sample {
	if i := slices.IndexFunc(list, func(o sample) bool { return o.stream == s.stream && o.index == s.index }); i >= 0 {
		if s.distance() < list[i].distance() {
			list[i] = s
		}
		return list
	}
	at := len(list)
	for at > 0 && list[at-1].length < s.length {
		at--
	}
	list = slices.Insert(list, at, s)
	return list[:min(len(list), storiesOfEach)]
}

func (s sample) distance() time.Duration {
	return s.stream.messages[s.index].due.Sub(cmp.Or(s.move.frozen, s.move.Asked)).Abs()
}

func (e *evidence) tell(s sample) Stall {
	m, msg, peer := s.move, &s.stream.messages[s.index], s.stream.ends[1-s.end]
	since := func(t history.Time) *float64 {
		if t == 0 {
			return nil
		}
		return new(Millis(t.Sub(m.Asked)))
	}
	return Stall{
		MS: Millis(s.length), Group: e.plan.Group(s.stream.slot).Name,
		Stream: s.stream.slot.Index, Generation: s.stream.generation, Message: s.stream.firstSeq + s.index,
		Move: m.ID, StartS: seconds(m.Asked.Sub(e.run.Start)), MovedEnd: [...]string{"sender", "receiver"}[s.end],
		Task: m.Task, From: m.From, To: m.To, Peer: peer.id, PeerHost: peer.hostAt(msg.due),
		Frozen: since(m.frozen), Restored: since(m.restored), Resumed: since(m.resumed),
		Committed: since(m.committed), Answered: since(m.Answered),
		Due: since(msg.due), Sent: since(msg.sent), Delivered: since(msg.delivered), Echoed: since(msg.echoed),
	}
}

func (e *evidence) measureQuiet(r *Report) {
	quiet := make([][]time.Duration, len(e.plan.Traffic.Streams))
	for _, s := range e.streams {
		if !s.moved() {
			quiet[s.slot.Group] = e.appendQuiet(quiet[s.slot.Group], s)
		}
	}
	r.Quiet, r.QuietByGroup = e.byGroup(quiet)
}

func (e *evidence) byGroup(samples [][]time.Duration) (all Distribution, each map[string]Distribution) {
	each = map[string]Distribution{}
	for g, group := range e.plan.Traffic.Streams {
		each[group.Name] = Distribute(samples[g])
	}
	return Distribute(slices.Concat(samples...)), each
}
