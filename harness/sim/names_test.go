package sim

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/state"
)

var batons = []string{"db", "web"}

// auditNames checks the rule TrueNames from now on. It returns the count of answers.
func (w *world) auditNames() *int {
	type tenure struct {
		name string
		task addr.ID
	}
	lasted, answers := map[tenure]time.Duration{}, new(int)
	w.watchers = append(w.watchers, func(c feed.Change) { lasted[tenure{c.Name, c.ID}] = w.now })
	w.every(10*ms, func() {
		for _, name := range batons {
			lasted[tenure{name, w.truth.Names().Find(name)}] = w.now
			for _, r := range w.routers {
				id := r.gives(name)
				if id == 0 || w.deleted(id) {
					continue
				}
				if *answers++; id != w.truth.Names().Find(name) {
					w.fail(TrueNames, "%v gives %q to task %d, which last had it at %v", r, name, uint64(id), lasted[tenure{name, id}])
				}
			}
		}
	})
	return answers
}

// gives returns the task that the router's DNS names, or zero.
func (r *routerNode) gives(name string) addr.ID {
	if r.up && !r.foreign {
		if id, sure := r.core.FindTask(r.now(), name); sure {
			return id
		}
	}
	return 0
}

func (w *world) name(id addr.ID, name string, patience time.Duration) *call {
	return w.ask(w.scheduler, &state.SetName{Task: state.Ref{ID: id}, Name: name, Take: true}, patience)
}

func TestNamesChangeHandsInAStorm(t *testing.T) {
	t.Parallel()
	var answers, notices, withdrawn int
	for seed := range uint64(*seeds / 4) {
		w := newWorld(FirstBiased+seed, nil)
		answered := w.auditNames()
		w.keepDoing(300*ms, []func(*world){func(w *world) {
			if w.truth.Table().Len() > 0 {
				w.name(w.anyTask(), pick(w, batons...), time.Second)
			}
		}})
		if w.play(w.explore); w.failure != nil {
			t.Fatalf("seed %d: %v", seed, w.failure)
		}
		answers, notices, withdrawn = answers+*answered, notices+w.stats.Changes[feed.NoticeGiven], withdrawn+w.stats.Changes[feed.NoticeWithdrawn]
	}
	if t.Logf("%d answers, %d notices, %d withdrawn", answers, notices, withdrawn); min(answers, notices, withdrawn) == 0 {
		t.Error("the storms missed a case")
	}
}

func TestARouterThatIsCutOffInMidHandoverGivesNoOldName(t *testing.T) {
	t.Parallel()
	for after := range 20 {
		directOnce(t, 1, small, func(s stage) {
			s.auditNames()
			old, next, r := s.start(s.a), s.start(s.b), s.routers[0]
			s.commits(s.name(old.id, "db", forever))
			s.commits(s.name(s.start(s.c).id, "web", forever))
			handover := s.name(next.id, "db", forever)
			s.run(time.Duration(after) * ms / 2)
			mend := s.part(nodesOf(r), s.others(r.node))
			s.run(3 * time.Second)
			s.expect(r.gives("web") != 0, "%v gives no name at all", r)
			mend()
			s.commits(handover)
		})
	}
}

func TestRemovedRoutersComeBackWithoutTheirOldNames(t *testing.T) {
	three := small
	three.routers = 3
	direct(t, three, func(s stage) {
		s.auditNames()
		old, next, removed := s.start(s.a), s.start(s.b), s.routers[1:]
		s.commits(s.name(old.id, "db", forever))
		s.run(2 * saveEvery)
		for _, r := range removed {
			r.crash(goodDisk)
			s.commits(s.ask(s.scheduler, &state.SetRouter{Locator: r.locator, Remove: true, Stopped: true}, forever))
		}
		s.commits(s.name(next.id, "db", forever))
		mend := s.part(nodesOf(removed...), s.others(nodesOf(removed...)...))
		for _, r := range removed {
			r.start()
		}
		s.run(3 * time.Second)
		mend()
	})
}

func TestARemovedRouterThatIsCutOffGivesNoOldNameEvenForAMoment(t *testing.T) {
	direct(t, small, func(s stage) {
		old, next, r := s.start(s.a), s.start(s.b), s.routers[1]
		s.commits(s.name(old.id, "db", forever))
		s.commits(s.ask(s.scheduler, &state.SetRouter{Locator: r.locator, Remove: true}, forever))
		mend := s.part(nodesOf(r), s.others(r.node))
		s.commits(s.name(next.id, "db", forever))
		s.expect(r.gives("db") != old.id, "%v gives the old holder", r)
		mend()
	})
}
