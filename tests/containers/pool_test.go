package containers

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

const idleMoverWords = "perch idle mover"

func TestAMoverServesOneContainerAfterAnother(t *testing.T) {
	s, id := runtimes["containerd"](t, withKillableMovers)
	v := newTraveller(s, id)
	for range 4 {
		v.check(v.try("a move"))
	}
	for _, m := range []*machine{s.a, s.b} {
		if retired := slices.DeleteFunc(m.takeSteps(), func(step string) bool { return !strings.HasPrefix(step, "retired") }); len(retired) > 0 {
			t.Errorf("movers on %s could not be used again: %q", m.name, retired)
		}
	}
	waiting := v.at.processes(idleMoverWords)
	if len(waiting) == 0 {
		t.Fatal("no mover waits for the next task")
	}
	for _, p := range waiting {
		mounts := must(os.ReadFile(fmt.Sprintf("/proc/%d/mountinfo", p.PID)))
		s.equal("the mounts of an idle mover", fmt.Sprint(strings.Count(string(mounts), "\n")), "1")
		s.check(unix.Kill(p.PID, unix.SIGSTOP))
	}
	s.other(v.at).kill(idleMoverWords)
	v.check(v.try("a move whose idle movers hang at the source, and have died at the target"))
	for _, p := range waiting {
		_ = unix.Kill(p.PID, unix.SIGCONT) // The one that was given the task has been killed.
	}
	v.checkMemory()
	s.eventually("the idle movers have ended", func() bool { return !s.a.runs(idleMoverWords) && !s.b.runs(idleMoverWords) })
}

func TestATargetGetsReadyWhileTheSourceChecksItsTask(t *testing.T) {
	s, id := runtimes["containerd"](t, withKillableMovers)
	sh := s.dial(id, 7)
	reached, release := s.a.holdAt("mover: prepare the checkpoint")
	result := s.beginMove(id, s.b)
	reached()
	s.eventually("the target has started a mover", func() bool { return s.b.runs(idleMoverWords) })
	s.eventually("the target has made the container", func() bool { return s.b.runs(standInWords) })
	release()
	s.check(result())
	sh.tally()
}

// Each fault comes while three containers are moving and at least one is frozen. The source's movers have checked them before.
func TestSeveralMovesOutliveTheirMovers(t *testing.T) {
	pause := func(m *machine) {
		for _, p := range m.processes(moverWords) {
			m.check(unix.Kill(p.PID, unix.SIGSTOP))
		}
	}
	for name, fault := range map[string]func(*site){
		"killed at the source": func(s *site) { s.a.kill(moverWords) },
		"killed at the target": func(s *site) { s.b.kill(moverWords) },
		"hung at the source":   func(s *site) { pause(s.a) },
		"hung at the target":   func(s *site) { pause(s.b) },
		"hung under new agents": func(s *site) {
			pause(s.a)
			s.a.restartAgent()
			s.b.restartAgent()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newContainerdSite(t, withCRIU)
			shells := map[addr.ID]*shell{}
			for i := range 3 {
				name := fmt.Sprint("web", i)
				id := must(s.a.Attach(t.Context(), s.a.keys, name))
				s.a.ctrRunAnywhere(name, server(7), []string{"--with-ns", "network:/run/netns/" + name})
				shells[id] = s.dial(id, 7)
			}
			s.perch("drain", s.a.name, "--dry-run")
			restored, release := s.b.holdCRIU(restoredNotice)
			var results []func() error
			for id := range shells {
				results = append(results, s.beginMove(id, s.b))
			}
			restored()
			fault(s)
			release()
			for _, result := range results {
				t.Log("a move ended with:", result())
			}
			for id, sh := range shells {
				s.awaitState(id, client.TaskRunning)
				sh.tally()
			}
			s.eventually("each container has one copy, and no mover", func() bool {
				stayed := strings.Fields(s.a.run("ctr", "container", "list", "--quiet"))
				namespaces := must(filepath.Glob(s.b.inside(namespaceDir + "/attached/*")))
				arrived := strings.Fields(s.b.run("ctr", "container", "list", "--quiet"))
				return len(stayed)+len(arrived) == len(shells) && len(namespaces) == len(arrived) && !s.a.runs(moverWords) && !s.b.runs(moverWords)
			})
			for id, sh := range shells {
				if s.task(id).Host == s.a.name {
					s.move(id, s.b)
				}
				sh.tally()
			}
			s.eventually("the source has no container", func() bool { return s.a.run("ctr", "container", "list", "--quiet") == "" })
		})
	}
}

func TestAMoveMayFollowAnAbortedOneAtOnce(t *testing.T) {
	s, id := runtimes["containerd"](t, withKillableMovers)
	sh := s.dial(id, 7)
	for range 5 {
		killed := s.b.killAt("mover: prepare the restore")
		s.refused(s.moveFirmly(id, s.b), "the mover does not answer")
		killed()
	}
	s.check(s.moveFirmly(id, s.b))
	sh.tally()
}
