package controller

import (
	"context"
	"fmt"
	"slices"
	"testing"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/client/interceptor"
	"sigs.k8s.io/controller-runtime/pkg/reconcile"

	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/kubernetes/api"
)

func (w *world) belongToAPod() {
	w.owner = metav1.OwnerReference{APIVersion: "v1", Kind: "Pod", Name: "driver", UID: "driver", Controller: new(true), BlockOwnerDeletion: new(true)}
	w.change(func(p *corev1.Pod) { p.OwnerReferences, p.Spec.Volumes = []metav1.OwnerReference{w.owner}, nil })
	w.doomed = true // since such an owner has both records
}

// moveOwner does what the end of that pod's hop would.
func (w *world) moveOwner(server kube.Client) {
	m := &move{Controller: &Controller{api: server}, PodMove: &api.PodMove{ObjectMeta: metav1.ObjectMeta{Namespace: key.Namespace}}}
	m.Status.From.UID = w.owner.UID
	w.owner.Name += "-moved"
	w.owner.UID = types.UID(w.owner.Name)
	m.to = &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Namespace: key.Namespace, Name: w.owner.Name, UID: w.owner.UID}}
	w.must(m.handOverDependents(w.Context()))
}

func (w *world) hasOnlyItsOwner() {
	w.Helper()
	if got := w.living().OwnerReferences; !equality.Semantic.DeepEqual(got, []metav1.OwnerReference{w.owner}) {
		w.Errorf("it belongs to %v, and not to %v", got, w.owner)
	} else if got := w.move().OwnerReferences; len(got) > 0 {
		w.Errorf("its move would be collected with %v", got)
	}
}

func TestAPodFollowsAnOwnerThatMovesAtAnyPointOfItsOwnMove(t *testing.T) {
	for at, reached := 1, true; reached && !t.Failed(); at++ {
		t.Run(fmt.Sprint(at), func(t *testing.T) {
			inWorld(t, "Pod", func(w *world) {
				w.belongToAPod()
				w.wrote = func() {
					if w.writes == at { // so the step goes on with what it read before
						w.moveOwner(w.Client)
					}
				}
				w.start()
				if w.run(12, nil); w.hasOrdinaryPod().Name != key.Name || w.moves != 2 {
					w.Errorf("it moved %d times", w.moves)
				}
				w.hasOnlyItsOwner()
				reached = w.writes >= at
			})
		})
	}
}

func TestAPodThatHopsWhileItIsHandedOverFollowsItsOwner(t *testing.T) {
	inWorld(t, "Pod", func(w *world) {
		w.belongToAPod()
		w.stopBetweenHops()
		w.hasOnlyItsOwner()
		w.must(w.Delete(w.Context(), w.twin())) // so that the list lacks its next record
		_, err := w.controller.returnDependents(w.Context(), reconcile.Request{NamespacedName: key})
		w.must(err)
		w.full = false
		w.moveOwner(interceptor.NewClient(w.Client.(kube.WithWatch), interceptor.Funcs{
			List: func(ctx context.Context, c kube.WithWatch, list kube.ObjectList, options ...kube.ListOption) error {
				if w.moves == 1 {
					defer w.run(10, nil)
				}
				return c.List(ctx, list, options...)
			},
		}))
		w.hasOnlyItsOwner()
	})
}

// The policy perch-owners holds an orphaning owner back only while some record names it.
func TestSomeRecordNamesAPodsOwnerAtEveryPointOfItsMove(t *testing.T) {
	for _, kind := range []string{"ReplicaSet", "StatefulSet"} {
		inWorld(t, kind, func(w *world) {
			w.wrote = func() {
				guarded := func(p corev1.Pod) bool {
					marked := p.Annotations[api.NameKey] != "" || p.Annotations[pod.ArrivalKey] != ""
					return alive(&p) && isOwnedBy(&p, w.owner.UID) && (marked || !inMove(&p))
				}
				if !slices.ContainsFunc(w.pods(), guarded) {
					w.Fatalf("after write %d no record names the %s", w.writes, kind)
				}
			}
			w.start()
			w.run(140, nil)
			w.hasOrdinaryPod()
		})
	}
}

func TestAPodIsOrphanedAndAdoptedByItsNameBetweenHops(t *testing.T) {
	inWorld(t, "StatefulSet", func(w *world) {
		w.stopBetweenHops()
		m := w.move()
		m.OwnerReferences = nil
		w.must(w.Update(w.Context(), m))
		w.run(1, nil)
		twin := w.twin()
		if isOwnedBy(twin, w.owner.UID) || isOwnedBy(w.living(), w.owner.UID) {
			w.Fatal("a record keeps the owner that has orphaned it")
		}
		w.owner.UID = "next"
		twin.OwnerReferences = append(twin.OwnerReferences, w.owner)
		w.must(w.Update(w.Context(), twin))
		w.full = false
		w.run(70, nil)
		w.hasOrdinaryPod()
	})
}
