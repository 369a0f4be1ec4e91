package controller

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"

	"perch.example/perch/client"
	"perch.example/perch/kubernetes/api"
)

func inWorld(t *testing.T, ownerKind string, play func(*world)) {
	synctest.Test(t, func(t *testing.T) { play(newWorld(t, ownerKind)) })
}

// living returns the pod that the task is in, or last was.
func (w *world) living() *corev1.Pod {
	w.Helper()
	pods := w.pods()
	at := slices.IndexFunc(pods, func(p corev1.Pod) bool { return p.UID == w.holder && alive(&p) })
	if at < 0 {
		w.Fatalf("the pod was deleted, and the move is %+v", w.move().Status)
	}
	return &pods[at]
}

func (w *world) twin() *corev1.Pod {
	p, err := readPod(w.Context(), w, key.Namespace, w.move().Status.To.Name)
	w.must(err)
	return p
}

func (w *world) stopBetweenHops() {
	w.full = true
	w.start()
	if w.run(70, nil); w.moves != 1 {
		w.Fatalf("it moved %d times", w.moves)
	}
}

func TestAMoveThatIsCancelledAsItWaitsForItsTurnDoesNotBegin(t *testing.T) {
	inWorld(t, "StatefulSet", func(w *world) {
		other := w.living()
		other.UID = "other"
		end, err := w.controller.awaitTurn(w.Context(), other)
		w.must(err)
		w.start()
		w.run(1, nil)
		go func() {
			synctest.Wait()
			w.must(w.Delete(w.Context(), w.move()))
			end()
		}()
		if w.run(5, nil); w.hasOrdinaryPod().UID != "first" {
			w.Error("it moved")
		}
	})
}

func TestAMoveThatIsCancelledBetweenHopsMakesTheSecond(t *testing.T) {
	inWorld(t, "StatefulSet", func(w *world) {
		w.stopBetweenHops()
		w.must(w.Delete(w.Context(), w.move()))
		if w.run(5, nil); len(w.living().OwnerReferences) != 1 || !isOwnedBy(w.living(), w.owner.UID) {
			w.Errorf("it would not be collected with its owner: %v", w.living().OwnerReferences)
		}
		w.full = false
		if w.run(70, nil); w.hasOrdinaryPod().Name != key.Name {
			w.Error("it did not get its name back")
		}
	})
}

func TestAPodThatIsOrphanedBetweenHopsStaysSo(t *testing.T) {
	inWorld(t, "StatefulSet", func(w *world) {
		w.stopBetweenHops()
		m := w.move()
		m.OwnerReferences, w.full, w.doomed = nil, false, true
		w.must(w.Update(w.Context(), m))
		if w.run(5, nil); len(w.living().OwnerReferences) > 0 {
			w.Errorf("its owners are %v", w.living().OwnerReferences)
		}
	})
}

func TestAPodBetweenHopsEndsOnceItsSetIsScaledBelowIt(t *testing.T) {
	inWorld(t, "StatefulSet", func(w *world) {
		set := &appsv1.StatefulSet{ObjectMeta: metav1.ObjectMeta{Namespace: key.Namespace, Name: w.owner.Name, UID: w.owner.UID}}
		w.must(w.Create(w.Context(), set))
		w.stopBetweenHops()
		set.Spec.Replicas, w.doomed = new(int32(0)), true
		w.must(w.Update(w.Context(), set))
		if w.run(5, nil); len(w.pods()) > 0 || w.task.State != client.TaskDeleted {
			w.Errorf("the task is %s, with %d pods", w.task.State, len(w.pods()))
		}
	})
}

func TestASetSeesItsPodBetweenHops(t *testing.T) {
	inWorld(t, "StatefulSet", func(w *world) {
		w.stopBetweenHops()
		if p := w.twin(); p.Name != key.Name || !isReady(p) || p.Status.Phase != corev1.PodRunning || metav1.GetControllerOf(p).UID != w.owner.UID {
			w.Errorf("the set sees %+v", p)
		}
	})
}

func TestATwinLeavesTheServicesOfAnUnreadyPod(t *testing.T) {
	inWorld(t, "ReplicaSet", func(w *world) {
		w.copying = func() {
			for _, status := range []corev1.PodStatus{{PodIP: address}, readyStatus()} {
				p := w.living()
				p.Status = status
				w.must(w.Status().Update(w.Context(), p))
				time.Sleep(poll)
				if synctest.Wait(); isReady(w.twin()) != isReady(p) || w.twin().Labels["app"] != "db" {
					w.Errorf("the pod has %v, and its twin %v and the labels %v", p.Status.Conditions, w.twin().Status.Conditions, w.twin().Labels)
				}
			}
		}
		w.start()
		if w.run(70, nil); w.moves != 1 || w.hasOrdinaryPod().Labels["app"] != "db" {
			w.Errorf("after %d moves its labels are %v", w.moves, w.living().Labels)
		}
	})
}

func TestAnUnprobedTwinGetsReadyAfterTheMove(t *testing.T) {
	inWorld(t, "ReplicaSet", func(w *world) {
		w.change(func(p *corev1.Pod) {
			p.Spec.Containers[0].ReadinessProbe = &corev1.Probe{PeriodSeconds: 10}
		})
		report := func(status corev1.PodStatus) {
			twin := w.twin()
			twin.Status = status
			w.must(w.Status().Update(w.Context(), twin))
		}
		w.copying = func() {
			time.Sleep(poll)
			if synctest.Wait(); isReady(w.twin()) != isReady(w.living()) {
				w.Errorf("in the copy the pod has %v, and its twin %v", w.living().Status.Conditions, w.twin().Status.Conditions)
			}
		}
		w.start()
		w.run(1, nil)
		twin := w.twin()
		twin.Annotations[unprobedKey] = "true" // as that of a pod that was unready
		w.must(w.Update(w.Context(), twin))
		report(corev1.PodStatus{PodIP: address, ContainerStatuses: []corev1.ContainerStatus{{Started: new(true)}}})
		if w.run(5, nil); w.moves != 1 || w.twin().Labels["app"] != "db" || w.move().Status.Phase != api.Releasing {
			w.Fatalf("after %d moves the twin has the labels %v, and the move is %+v", w.moves, w.twin().Labels, w.move().Status)
		}
		report(readyStatus())
		if w.run(65, nil); w.hasOrdinaryPod().Labels["app"] != "db" {
			w.Error("it has lost its labels")
		}
	})
}

func TestATurnWaitsForTheLastControllersMove(t *testing.T) {
	inWorld(t, "ReplicaSet", func(w *world) {
		next := w.living()
		next.UID = "next"
		w.change(func(p *corev1.Pod) { p.Annotations = map[string]string{api.MovingKey: p.Name} })
		w.open.Store(&client.OpenMove{})
		time.AfterFunc(time.Minute, func() { w.open.Store(nil) })
		if _, err := w.controller.awaitTurn(w.Context(), next); err != nil || w.open.Load() != nil {
			w.Errorf("it did not wait: %v", err)
		}
	})
}

func TestAPodThatFinishesInMidMoveKeepsItsRecord(t *testing.T) {
	atEveryWrite(t, func(w *world) {
		w.change(func(p *corev1.Pod) { p.Spec.Volumes = nil })
		w.run(12, func() {
			p := w.living()
			p.Status.Phase, w.task, w.doomed = corev1.PodSucceeded, client.Task{State: client.TaskDeleted}, true
			w.must(w.Status().Update(w.Context(), p))
		})
		if w.hasOrdinaryPod(); !w.move().Ended() {
			w.Errorf("the move is %+v", w.move().Status)
		}
	})
}

func TestATwinsDeletionStopsTheCopying(t *testing.T) {
	inWorld(t, "ReplicaSet", func(w *world) {
		w.copying = func() {
			w.copying = nil
			w.must(w.Delete(w.Context(), w.twin()))
		}
		w.start()
		if w.run(75, nil); w.hasOrdinaryPod().UID == "first" {
			w.Error("it got no second twin")
		}
	})
}

func TestALostPodKeepsItsCheckpointAndIsResumed(t *testing.T) {
	for _, nodeRemoved := range []bool{false, true} {
		inWorld(t, "ReplicaSet", func(w *world) {
			w.start()
			w.run(1, nil)
			first, twin := w.living(), w.twin()
			w.task, w.holder, w.doomed = client.Task{State: client.TaskLost, CheckpointHost: twin.Spec.NodeName}, twin.UID, true
			if w.run(5, nil); nodeRemoved {
				w.must(w.Delete(w.Context(), &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: "a"}}))
				w.must(w.Delete(w.Context(), first))
			}
			w.must(w.controller.deleteLostTasks(w.Context()))
			if w.run(5, nil); w.task.CheckpointHost == "" || !strings.Contains(w.move().Status.Message, "--from-checkpoint "+address) {
				w.Fatalf("the task is %s, and the move %+v", w.task.State, w.move().Status)
			}
			w.task = client.Task{State: client.TaskRunning, Host: twin.Spec.NodeName}
			if w.run(5, nil); inMove(w.living()) || w.move().Status.Phase != api.Succeeded {
				w.Errorf("the move is %+v", w.move().Status)
			}
		})
	}
}

func TestALostPodKeepsItsEmptyDir(t *testing.T) {
	inWorld(t, "ReplicaSet", func(w *world) {
		w.change(func(p *corev1.Pod) {
			p.Spec.Volumes = []corev1.Volume{{VolumeSource: corev1.VolumeSource{EmptyDir: &corev1.EmptyDirVolumeSource{}}}}
		})
		w.copying = func() { w.task, w.aborts, w.doomed = client.Task{State: client.TaskLost}, 1, true }
		w.start()
		if w.run(10, nil); metav1.GetControllerOf(w.living()) != nil || len(w.pods()) != 1 || !w.move().Ended() {
			w.Errorf("its owner would not replace it; the move is %+v", w.move().Status)
		}
	})
}

func TestWhatAPodOwnsFollowsIt(t *testing.T) {
	inWorld(t, "StatefulSet", func(w *world) {
		owned := &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{
			Namespace: key.Namespace, Name: "progress", OwnerReferences: []metav1.OwnerReference{{APIVersion: "v1", Kind: "Pod", Name: key.Name, UID: "first"}},
		}}
		w.must(w.Create(w.Context(), owned))
		w.start()
		w.run(70, nil)
		if w.must(w.Get(w.Context(), kube.ObjectKeyFromObject(owned), owned)); w.moves != 2 || !isOwnedBy(owned, w.holder) {
			w.Errorf("after %d moves, its owners are %v", w.moves, owned.OwnerReferences)
		}
	})
}
