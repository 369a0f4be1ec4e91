package handoff

import (
	"cmp"
	"time"

	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

const (
	// targetPatience is how long a source listens to a silent target before it keeps the task.
	targetPatience = 500 * time.Millisecond
	// While the task runs, it listens for as long as the copy ahead has taken, which an abort would throw away, up to longestSilence.
	longestSilence = 10 * time.Second

	// StepPatience is how long a move may make no progress at either host before its source keeps the task.
	StepPatience  = 30 * time.Second
	progressEvery = StepPatience / 30
	// A move whose target has taken nothing for heldUpAfter is named to the leader, which knows whether a deadline can wait.
	heldUpAfter = 5 * time.Second
)

// patience tells a target's silence from the source's own deafness. A host that is flooded or short of CPU, and so
// most needs draining, reads its answers late or drops them. So a wait counts only for as long as it was meant to last,
// and past the first few, only if a marker that the source sent to itself has come through the same queue.
type patience struct {
	heard    time.Time
	silence  time.Duration
	round    uint32 // tells the markers of this silence from earlier ones
	listened bool   // a marker has come back since the last retry
}

func (p *patience) renew(now time.Time) { *p = patience{heard: now, round: p.round + 1} }

func (p *patience) markerBack(m *wire.Handoff) { p.listened = p.listened || m.Serial == p.round }

// outOfPatience is called as each wait for the target ends.
func (k *Keeper) outOfPatience(now time.Time, mv *move) bool {
	p := &mv.out.patience
	if p.silence <= maxHandoffRetry || p.listened {
		p.silence += min(mv.out.wait, now.Sub(p.heard))
	}
	p.listened = false
	if p.silence > maxHandoffRetry {
		k.handoff = wire.Handoff{Move: mv.id, Step: wire.StepPrepare, Serial: p.round}
		k.cfg.Sender.Send(k.cfg.Self, &k.handoff)
	}
	return p.silence >= mv.silenceLimit() || now.Sub(p.heard) >= StepPatience
}

// silenceLimit returns for how long the target may be silent.
func (mv *move) silenceLimit() time.Duration {
	out := mv.out
	if mv.phase >= copying || out.copyBegan.IsZero() {
		return targetPatience
	}
	copied := cmp.Or(out.copyEnded, out.patience.heard).Sub(out.copyBegan)
	return min(max(copied, targetPatience), longestSilence)
}

// stall finds a move that has stopped getting on. A runtime that writes, reads or calls Port.Progress, at either host,
// may take as long as it needs.
type stall struct {
	timer  timer.Timer
	remote uint32 // the target's latest Progress
	seen   uint64
	since  time.Time

	// The stream has waited for the target since heldSince, unless that is zero, with its Progress at heldAt.
	heldSince time.Time
	heldAt    uint64
}

// progress leaves out the source's own while its stream waits for the target, since rounds that find nothing go on for ever.
func (mv *move) progress() uint64 {
	sum := uint64(mv.out.stall.remote)
	if !mv.streaming() || !mv.out.stream.Waiting() {
		sum += uint64(mv.task.progress.Load())
	}
	if mv.out.stream != nil {
		sum += mv.out.stream.Progress()
	}
	return sum
}

func (k *Keeper) watchProgress(now time.Time, mv *move) {
	s := &mv.out.stall
	s.seen, s.since = mv.progress(), now
	k.timers.Set(&s.timer, now.Add(progressEvery))
}

func (k *Keeper) checkProgress(now time.Time, mv *move) {
	s, t := &mv.out.stall, mv.task
	mv.noteHoldUp(now)
	limit := StepPatience
	if mv.cold && t.state == freezing {
		limit += mv.out.assessment.StopTimeout
	}
	detail := "no progress for " + limit.String()
	switch {
	case mv.progress() != s.seen, mv.out.stream != nil && mv.out.stream.Paced():
		k.watchProgress(now, mv)
	case now.Sub(s.since) < limit:
		k.timers.Set(&s.timer, now.Add(progressEvery))
	case mv.phase == assessing && t.state == running:
		k.keep(now, mv, wire.CauseCheckpointFailed, "the task's check made "+detail)
	case mv.awaitsTarget():
		k.keep(now, mv, wire.CauseTargetSlow, detail)
	case mv.out.stream == nil:
		k.keep(now, mv, wire.CauseCheckpointFailed, "a step of an earlier move has not ended")
	default:
		k.keep(now, mv, wire.CauseCheckpointFailed, detail)
	}
}

// awaitsTarget reports whether a move's next step is its target's.
func (mv *move) awaitsTarget() bool {
	return mv.task.state == prepared || mv.task.state == frozen || mv.streaming() && mv.out.stream.Waiting()
}

// copiesAhead reports whether a move's task still runs, and waits for no turn. A small one has its turn before its target is ready.
func (mv *move) copiesAhead() bool { return mv.phase == asking || mv.phase == closing }

// noteHoldUp goes by the stream alone, since a target reports progress for as long as it waits for a container runtime.
func (mv *move) noteHoldUp(now time.Time) {
	s, stream := &mv.out.stall, mv.out.stream
	if !mv.copiesAhead() || stream == nil || stream.Paced() || !mv.awaitsTarget() {
		s.heldSince = time.Time{}
		return
	}
	if passed := stream.Progress(); s.heldSince.IsZero() || passed != s.heldAt {
		s.heldSince, s.heldAt = now, passed
	}
}

// isHeldUp reports whether a move belongs in wire.Room.HeldUp.
func (k *Keeper) isHeldUp(now time.Time, mv *move) bool {
	s := &mv.out.stall
	if !mv.copiesAhead() || s.heldSince.IsZero() || mv.out.stream == nil || mv.out.stream.Progress() != s.heldAt {
		return false
	}
	return now.Sub(s.heldSince) >= heldUpAfter && version.Number(k.version.Load()) >= version.V8
}
