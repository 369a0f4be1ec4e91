//go:build amd64

package standby

import (
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"perch.example/perch/internal/linux/kernelstate"
)

// The kinds know only what they list. The witness finds the rest: it compares all that the two kernels hold of the source
// and of the standby, but for what package kernelstate declares irrelevant.
//
// The comparison in the freeze is the one that makes a move safe. Those in the rounds only spare a task a freeze
// that would be in vain, so they leave out whatever could be a false alarm.

const (
	// The first rounds are all observed. A task may then wait long for its turn, and observing it is to take only one part
	// in observingShare of that time.
	firstRounds, observingShare = 2, 20
)

// An observation is a snapshot of the source, which is taken while a round's first kinds do their work.
type observation struct {
	done     chan struct{}
	snapshot kernelstate.Snapshot
	earlier  *kernelstate.Snapshot
	options  kernelstate.Options
	// kept are those of its given streams that the standby keeps.
	kept []int
	// saved is what savedStreams has found. Those are given and kept too.
	saved map[int]int
	err   error
}

// An observer decides which rounds have observations, since the processes of a tree need theirs in the same rounds.
type observer struct {
	rounds int
	isDue  bool
	// began is when the last such round did, and took adds up the durations of its observations.
	began time.Time
	took  atomic.Int64
}

func (o *observer) beginRound(isNeeded bool) {
	o.rounds++
	o.isDue = isNeeded || o.rounds <= firstRounds || time.Since(o.began) >= observingShare*time.Duration(o.took.Load())
	if o.isDue {
		o.began = time.Now()
		o.took.Store(0)
	}
}

// observerKind starts the source's observation, in the rounds that have one.
type observerKind struct{ last *observation }

func (k *observerKind) send(s *Source) error {
	s.observation = nil
	if !s.tree.observer.isDue {
		return nil
	}
	o := &observation{done: make(chan struct{}), options: kernelstate.Options{Given: s.givenStreams(), Contained: s.options.Contained}}
	o.kept = slices.DeleteFunc(slices.Clone(o.options.Given), func(fd int) bool { return !s.keepsStream(fd) })
	if s.hasTargetOf08() { // A target of 0.7 would not make them.
		o.saved = s.savedStreams()
	}
	for fd := range o.saved {
		o.options.Given, o.kept = append(o.options.Given, fd), append(o.kept, fd)
	}
	o.options.NotesShares = s.frozen && len(s.tree.stopped) > 1
	if k.last != nil {
		o.earlier, k.last.earlier = &k.last.snapshot, nil
	}
	s.observation, k.last = o, o
	go func(frozen bool) {
		defer close(o.done)
		s.tree.looks <- struct{}{}
		defer func() { <-s.tree.looks }()
		began := time.Now()
		o.err = o.take(s.engine.states, s.pid, frozen)
		s.tree.observer.took.Add(int64(time.Since(began)))
	}(s.frozen)
	return nil
}

func (*observerKind) receive(*Standby) error { return nil }

// take keeps the last snapshot that it has needed, and returns the refusal for an obstacle that has been in every one.
func (o *observation) take(reader *kernelstate.Reader, pid int, frozen bool) error {
	return refuseLasting(frozen, func() ([]kernelstate.Difference, error) {
		err := reader.Retake(pid, &o.snapshot, o.options, kernelstate.Earlier{Snapshot: o.earlier})
		return o.snapshot.Obstacles(), err
	})
}

func (o *observation) keeps(fd int) bool { return slices.Contains(o.kept, fd) }

// await returns the snapshot, or the refusal for its obstacles.
func (o *observation) await() (*kernelstate.Snapshot, error) {
	<-o.done
	return &o.snapshot, o.err
}

// refuseDifferences returns nil if there are none.
func refuseDifferences(all []kernelstate.Difference) error {
	const mostNamed = 4
	var named []string
	for _, d := range all[:min(len(all), mostNamed)] {
		named = append(named, d.String())
	}
	switch {
	case len(all) == 0:
		return nil
	case len(all) > mostNamed:
		return refuse("%s; and %d more", strings.Join(named, "; "), len(all)-mostNamed)
	}
	return refuse("%s", strings.Join(named, "; "))
}

// witnessKind sends the source's snapshot, and compares the standby with that.
type witnessKind struct {
	// source is the last snapshot that has been sent, or received.
	source *kernelstate.Snapshot
	// own is the standby's last snapshot, and spare the one before.
	own, spare kernelstate.Snapshot
	// suspects are the differences of the round before.
	suspects map[kernelstate.Difference]bool
}

// A witnessMessage is empty in a round without an observation.
type witnessMessage struct {
	Snapshot []byte
	Options  kernelstate.Options
}

func (k *witnessKind) send(s *Source) error {
	o := s.observation
	if o == nil {
		return s.put(witnessMessage{})
	}
	if err := s.stream.Flush(); err != nil {
		return err
	}
	snapshot, err := o.await()
	if err != nil {
		return err
	}
	m := witnessMessage{Snapshot: snapshot.Encode(nil, k.source), Options: o.options}
	k.source = snapshot
	return s.put(m)
}

func (k *witnessKind) receive(t *Standby) (err error) {
	var m witnessMessage
	if err := t.get(&m); err != nil || m.Snapshot == nil && !t.frozen {
		return err
	}
	if k.source, err = kernelstate.Decode(m.Snapshot, k.source); err != nil {
		return err
	}
	// Nothing but the mover changes a connection of the standby's. If its keep-alive timer has fired, the source's has too.
	k.own, k.spare = k.spare, k.own
	earlier := kernelstate.Earlier{Snapshot: &k.spare, Unchanged: func(fd int) bool { return t.connections[fd] && !t.changed[fd] }}
	if len(t.tree.all) == 1 {
		earlier.Rewatched = func(fd int) bool { return t.changed[fd] || t.rewatched[fd] }
	}
	t.tree.looks <- struct{}{}
	err = t.engine.states.Retake(t.pid, &k.own, m.Options, earlier)
	<-t.tree.looks
	if err != nil {
		return refuse("%v", err)
	}
	t.snapshot = &k.own
	if t.frozen {
		found := slices.DeleteFunc(t.vdso.excuse(kernelstate.Compare(k.source, &k.own, kernelstate.Frozen)), t.isHostLimit)
		found = slices.DeleteFunc(found, kernelstate.Difference.IsOfPositionLock)
		return refuseDifferences(slices.DeleteFunc(found, t.isOfEnlargedPipe))
	}
	return k.judgeRound(t, t.vdso.excuse(kernelstate.Compare(k.source, &k.own, kernelstate.Running)))
}

// judgeRound refuses a difference that no kind will mend, once it has been seen in two rounds.
func (k *witnessKind) judgeRound(t *Standby, found []kernelstate.Difference) error {
	found = slices.DeleteFunc(found, mayBeMended)
	earlier := k.suspects
	k.suspects = make(map[kernelstate.Difference]bool, len(found))
	for _, d := range found {
		k.suspects[d] = true
	}
	return refuseDifferences(slices.DeleteFunc(found, func(d kernelstate.Difference) bool {
		return !earlier[d] || d.Entry.Class == kernelstate.Descriptor && t.changed[int(d.Entry.Number)]
	}))
}

// mendedMembers has the starts of the names of those members that a kind sets. It may do so only in the freeze, or the source
// may have changed one since the kind read it. To list one too many only leaves it to the freeze.
var mendedMembers = map[kernelstate.Class][]string{
	kernelstate.Process: {
		"signal.group", "signal.oom_score_adj", "signal.is_child_subreaper", "signal.timers", "signal.next_posix_timer_id",
		"dumpable", "fs.pwd", "fs.umask", "sighand.", "signal.rlim", "signal.it", "mm.flags", "mm.saved_auxv", "mm.aio", "mm.brk",
		"mm.context.pkey_allocation_map", "mm.context.execute_only_pkey", "mm.start_", "mm.end_", "mm.arg_", "mm.env_",
	},
	kernelstate.Thread: {
		"comm", "cred.", "real_cred.", "clear_child_tid", "robust_list", "rseq", "timer_slack_ns", "personality", "mempolicy", "atomic_flags",
		"pdeath_signal", "static_prio", "normal_prio", "policy", "rt_priority", "ioprio", "slice",
	},
}

// socketMembers has the last names of those in a socketRecord, from which the source makes a socket again if it must.
var socketMembers = lastNames(reflect.TypeFor[socketRecord]())

// mayBeMended is true of whole entries too, which come and go, and of all but those sockets that are made early.
func mayBeMended(d kernelstate.Difference) bool {
	if d.Entry.Class == kernelstate.Descriptor {
		isOfSocket := strings.HasPrefix(d.Member, "object.sk.")
		return d.Entry.Number < streamCount || !isOfSocket || d.Kind.IsObstacle() || slices.Contains(socketMembers, lastName(d.Member))
	}
	members, isCompared := mendedMembers[d.Entry.Class]
	if !isCompared || d.Member == "" || d.Kind.IsObstacle() {
		return true
	}
	return slices.ContainsFunc(members, func(start string) bool { return strings.HasPrefix(d.Member, start) })
}
