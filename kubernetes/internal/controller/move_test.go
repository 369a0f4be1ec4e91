package controller

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	corev1 "k8s.io/api/core/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"

	"perch.example/perch/client"
	"perch.example/perch/kubernetes/api"
	"perch.example/perch/kubernetes/internal/settings"
)

// atEveryWrite plays a move for each kind of owner, with a crash after each of its writes in turn.
func atEveryWrite(t *testing.T, play func(*world)) {
	for _, kind := range []string{"ReplicaSet", "StatefulSet"} {
		for at, reached := 1, true; reached && !t.Failed(); at++ {
			t.Run(fmt.Sprint(kind, at), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					w := newWorld(t, kind)
					w.crashAt = at
					w.start()
					play(w)
					reached = w.writes >= at
				})
			})
		}
	}
}

func TestAMoveEndsWhereverTheControllerCrashes(t *testing.T) {
	atEveryWrite(t, func(w *world) {
		w.aborts = 1
		w.run(135, nil)
		p, hops := w.hasOrdinaryPod(), 1
		if w.owner.Kind == "StatefulSet" {
			hops = 2
		}
		if w.moves != hops || hops == 2 && p.Name != key.Name || p.Spec.Hostname != key.Name {
			w.Errorf("it is %s with the host name %s, after %d moves", p.Name, p.Spec.Hostname, w.moves)
		}
	})
}

func TestAMoveThatKeepsAbortingLeavesThePodAsItWas(t *testing.T) {
	atEveryWrite(t, func(w *world) {
		w.aborts = tries
		w.run(30, nil)
		if s := w.move().Status; w.hasOrdinaryPod().UID != "first" || s.Phase != api.Failed || s.Hold != (api.Hold{}) || !strings.Contains(s.Message, "the restore failed") {
			w.Errorf("the move is %+v", s)
		}
	})
}

func TestAFallbackCostsNoTryAndBlamesNoNode(t *testing.T) {
	inWorld(t, "ReplicaSet", func(w *world) {
		w.fallbacks, w.aborts = 2, tries-1
		w.start()
		w.run(40, nil)
		if s := w.move().Status; s.Phase != api.Succeeded || len(s.FailedNodes) > tries-1 {
			w.Errorf("the move is %+v", s)
		}
	})
}

func TestAMoveThatKeepsFallingBackEnds(t *testing.T) {
	inWorld(t, "ReplicaSet", func(w *world) {
		w.fallbacks = 100
		w.start()
		w.run(60, nil)
		if s := w.move().Status; s.Phase != api.Failed || len(w.history) != maxFallbacks+tries {
			w.Errorf("after %d twins the move is %+v", len(w.history), s)
		}
	})
}

func TestAPodThatEndsInMidMoveLeavesNothing(t *testing.T) {
	for name, end := range map[string]func(*world){
		"lost": func(w *world) {
			if s := w.move().Status; s.Phase == api.Placing || s.Phase == api.Moving {
				w.doomed, w.task = true, client.Task{State: client.TaskLost}
			}
		},
		"deleted": func(w *world) {
			for _, p := range w.pods() {
				if p.UID == "first" && !inMove(&p) && w.move().Status.Phase != "" {
					w.doomed = true
					w.must(kube.IgnoreNotFound(w.Delete(w.Context(), &p)))
				}
			}
			if w.doomed && w.holder == "first" {
				w.task = client.Task{State: client.TaskDeleted}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			atEveryWrite(t, func(w *world) {
				w.run(135, func() { end(w) })
				if !w.doomed {
					w.hasOrdinaryPod()
				} else if len(w.pods()) > 0 || w.task.State != client.TaskDeleted || w.move().Status.Hold != (api.Hold{}) {
					w.Errorf("the task is %s, the move %+v, and the pods %+v", w.task.State, w.move().Status, w.pods())
				}
			})
		})
	}
}

func TestATwinThatFindsNoNodeIsWithdrawn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, "ReplicaSet")
		w.change(func(p *corev1.Pod) { p.Spec.NodeSelector = map[string]string{"disk": "none"} })
		w.start()
		w.run(40, nil)
		if s := w.move().Status; w.hasOrdinaryPod().UID != "first" || s.Phase != api.Failed || !strings.Contains(s.Message, "no node") {
			t.Errorf("the move is %+v", s)
		}
	})
}

func TestATwinAvoidsOnlyTheNodeThatItLeaves(t *testing.T) {
	p := &corev1.Pod{}
	for _, node := range []string{"a", "b", "a"} {
		p.Spec.NodeName = node
		p, _ = twinOf(p, 7)
		terms := p.Spec.Affinity.NodeAffinity.RequiredDuringSchedulingIgnoredDuringExecution.NodeSelectorTerms
		if len(terms) != 1 || len(terms[0].MatchFields) != 0 || len(terms[0].MatchExpressions) != 1 || terms[0].MatchExpressions[0].Values[0] != node {
			t.Fatalf("leaving %s, it requires %+v", node, terms)
		}
	}
}

func TestAnImageIsPinnedOnlyToADigestOfItsOwnRepository(t *testing.T) {
	for id, want := range map[string]string{
		"docker.io/library/redis@sha256:12": "redis:8@sha256:12", "docker.io/library/import-2027@sha256:12": "redis:8", "sha256:12": "redis:8",
	} {
		if got := pinned("redis:8", id); got != want || pinned(got, id) != want {
			t.Errorf("%s: got %s", id, got)
		}
	}
}

func TestATwinShunsTheNodesThatHaveFailedItsMove(t *testing.T) {
	inWorld(t, "ReplicaSet", func(w *world) {
		var failed []string
		w.aborts = 2
		w.copying = func() {
			var shunned []string
			twin := w.twin()
			for _, term := range twin.Spec.Affinity.NodeAffinity.PreferredDuringSchedulingIgnoredDuringExecution {
				for _, r := range term.Preference.MatchExpressions {
					shunned = append(shunned, r.Values...)
				}
			}
			if !slices.Equal(shunned, failed) {
				w.Errorf("after failures on %v, its twin shuns %v", failed, shunned)
			}
			failed = append(failed, twin.Spec.NodeName)
		}
		w.start()
		w.run(20, nil)
		affinity := w.living().Spec.Affinity.NodeAffinity
		shun(affinity, nil)
		if w.moves != 1 || len(affinity.PreferredDuringSchedulingIgnoredDuringExecution) > 0 {
			w.Errorf("after %d moves, its next twin would have %+v", w.moves, affinity)
		}
	})
}

func TestAPodMoveHasItsLimitAndItsFreeze(t *testing.T) {
	for annotation, want := range map[string]time.Duration{"": time.Second, "100ms": 100 * time.Millisecond, "none": client.NoMaxStall, "100": 0} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, "ReplicaSet")
			w.controller.MaxStall = time.Second
			if p := w.pods()[0]; annotation != "" {
				p.Annotations = map[string]string{api.MaxStallKey: annotation}
				w.must(w.Update(w.Context(), &p))
			}
			w.start()
			w.run(30, nil)
			s := w.move().Status
			refused := s.Phase == api.Failed && strings.Contains(s.Message, api.MaxStallKey)
			if w.maxStall != want || refused != (want == 0) || !refused && s.Frozen.Duration != 40*time.Millisecond {
				t.Errorf("with %q the store was given %v, and the move is %+v", annotation, w.maxStall, s)
			}
		})
	}
}

func TestTheDefaultLimitGetsNoPodEvicted(t *testing.T) {
	c := &Controller{Config: Config{Settings: settings.Defaults()}}
	p := &corev1.Pod{Spec: corev1.PodSpec{RuntimeClassName: new(api.RuntimeClass)}}
	p.Annotations, p.Status.Phase = map[string]string{api.PolicyKey: string(api.Prefer)}, corev1.PodRunning
	if limit, err := c.maxStall(p); limit != client.NoMaxStall {
		t.Errorf("its limit is %v, with error %v", limit, err)
	}
}

func TestATwinThatMeetsAnotherImageIsTriedElsewhere(t *testing.T) {
	inWorld(t, "ReplicaSet", func(w *world) {
		w.start()
		w.run(1, nil)
		var odd string
		for _, p := range w.pods() {
			if p.UID != w.holder {
				odd, p.Status.ContainerStatuses = p.Spec.NodeName, []corev1.ContainerStatus{{Name: "db", ImageID: "sha256:other", Ready: true, Started: new(true)}}
				w.must(w.Status().Update(w.Context(), &p))
			}
		}
		w.run(30, nil)
		if s := w.move().Status; s.Phase != api.Succeeded || !slices.Equal(s.FailedNodes, []string{odd}) {
			w.Errorf("the move is %+v", s)
		}
	})
}

func TestAPodsNextMoveShunsTheNodesThatFailedItsLast(t *testing.T) {
	inWorld(t, "ReplicaSet", func(w *world) {
		w.aborts = tries
		w.start()
		w.run(40, nil)
		failed := w.move().Status.FailedNodes
		w.evicts(key.Name, "{}", 200, "has moved")
		preferred := w.living().Spec.Affinity.NodeAffinity.PreferredDuringSchedulingIgnoredDuringExecution
		if len(failed) != tries || len(preferred) != 1 || !slices.Equal(preferred[0].Preference.MatchExpressions[0].Values, failed) {
			w.Errorf("after failures on %v its twin prefers %v", failed, preferred)
		}
	})
}
