package judge

import (
	"time"

	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
)

// checkers holds one checker for each of Perch's promises, in their order, and then those for what a scenario adds.
var checkers = []func(*evidence, *Verdict){
	checkStreamsSurvive,
	checkRightAddressee,
	checkVersionsRise,
	checkCommitsDurable,
	checkNoMoveWithoutMajority,

	checkMovesFinish,
	checkSafeHostsEmpty,
	checkOneCopy,
	checkTasksSurvive,
	checkNoUnaskedTask,
	checkStateIntact,
}

// checkStreamsSurvive: a stream keeps delivering in order, with no loss or duplication, and resumes within 2 s.
func checkStreamsSurvive(e *evidence, v *Verdict) {
	checkComplete(e, v)
	checkOnceInOrder(e, v, history.Delivered, receiver, func(m *message) history.Time { return m.delivered })
	checkOnceInOrder(e, v, history.Echoed, sender, func(m *message) history.Time { return m.echoed })
	checkTimely(e, v)
}

func checkComplete(e *evidence, v *Verdict) {
	type key struct{ slot, generation int }
	resets := map[key]history.Time{}
	e.each(history.Reset, func(_ int, r *history.Record) {
		if r.At < e.run.End { // later ones come from taking the cluster down
			resets[key{int(r.Slot), int(r.Value)}] = r.At
		}
	})
	for _, s := range e.streams {
		at := resets[key{s.slot.Index, s.generation}]
		broke := at != 0 && at.Add(e.run.ClockError) < orForever(s.died)
		if broke && v.count(&v.Violations.Reset) {
			v.explain("reset: stream %d/%d ended at %v while both its tasks lived", s.slot.Index, s.generation, e.clock(at))
		}
		if broke && e.plan.Traffic.Transport == scenario.TCP && v.count(&v.Violations.Lost) {
			v.explain("lost: connection %d/%d was reset or refused at %v", s.slot.Index, s.generation, e.clock(at))
		}
		// A death excuses the end of a stream, but not a hole in it.
		excused := s.died != 0
		for i := len(s.messages) - 1; i >= 0; i-- {
			m := &s.messages[i]
			hole := i+1 < len(s.messages) && m.delivered == 0 && s.messages[i+1].delivered != 0
			excused = excused && m.echoed == 0 && !hole
			if (m.echoed == 0 || m.delivered == 0) && !excused && v.count(&v.Violations.Lost) {
				v.explain("lost: %s, was %s", e.describe(s, i), m.fate())
			}
		}
	}
}

func (m *message) fate() string {
	switch {
	case m.sent == 0:
		return "never sent"
	case m.delivered == 0:
		return "sent but never delivered"
	default:
		return "delivered but never echoed"
	}
}

// checkOnceInOrder checks one direction of every stream. Order within a journal is exact; between the hosts that a
// task moved through it rests on their clocks.
func checkOnceInOrder(e *evidence, v *Verdict, kind history.Kind, end int, first func(*message) history.Time) {
	type arrival struct {
		host     int32 // plus one; 0 is not yet seen
		position int32 // among that host's arrivals
	}
	arrivals := make([][]arrival, len(e.slots))
	for slot, messages := range e.slots {
		arrivals[slot] = make([]arrival, len(messages))
	}
	current, position := -1, int32(0)
	e.each(kind, func(host int, r *history.Record) {
		m := e.find(r, end)
		if m == nil {
			return
		}
		if host != current {
			current, position = host, 0
		}
		position++
		if a := &arrivals[r.Slot][r.Seq-1]; a.host == 0 && r.At == first(m) {
			*a = arrival{int32(host) + 1, position}
		} else if v.count(&v.Violations.Duplicated) {
			v.explain("duplicated: %s, came again to host %d at %v",
				e.describe(m.stream, int(r.Seq)-m.stream.firstSeq), host, e.clock(r.At))
		}
	})
	for _, s := range e.streams {
		seen, previous := arrivals[s.slot.Index][s.firstSeq-1:], -1
		for i := range s.messages {
			if seen[i].host == 0 {
				continue
			}
			if previous >= 0 {
				early := first(&s.messages[i]).Add(e.run.ClockError) < first(&s.messages[previous])
				if seen[i].host == seen[previous].host {
					early = seen[i].position < seen[previous].position
				}
				if early && v.count(&v.Violations.Reordered) {
					v.explain("reordered: %s, overtook message %d", e.describe(s, i), s.firstSeq+previous)
				}
			}
			previous = i
		}
	}
}

func checkTimely(e *evidence, v *Verdict) {
	for p := range e.pairs() {
		if took, i := e.resume(p); took > promise && v.count(&v.Violations.LateResume) {
			v.explain("late_resume: %s, waited %v after the commit of move %d at %v",
				e.describe(p.stream, i), took.Round(time.Millisecond), p.move.ID, e.clock(p.move.committed))
		}
	}
	for _, s := range e.streams {
		for i := range s.messages {
			if m := &s.messages[i]; m.delay > promise && v.count(&v.Violations.Stalled) {
				v.explain("stalled: %s, from host %d to host %d, had a delay of %v", e.describe(s, i),
					s.ends[sender].hostAt(m.due), s.ends[receiver].hostAt(m.due), m.delay.Round(time.Millisecond))
			}
		}
	}
}

// checkRightAddressee: traffic for an identifier is never delivered to a different task.
func checkRightAddressee(e *evidence, v *Verdict) {
	e.each(history.Garbled, func(host int, r *history.Record) {
		if v.count(&v.Violations.Misdelivered) {
			v.explain("misdelivered: at %v task %v on host %d got bytes that were not meant for it", e.clock(r.At), r.Task, host)
		}
	})
	for end, kind := range [...]history.Kind{sender: history.Echoed, receiver: history.Delivered} {
		e.each(kind, func(host int, r *history.Record) {
			if e.find(r, end) == nil && v.count(&v.Violations.Misdelivered) {
				v.explain("misdelivered: at %v task %v on host %d got message %d of stream %d, which is not its own",
					e.clock(r.At), r.Task, host, r.Seq, r.Slot)
			}
		})
	}
}
