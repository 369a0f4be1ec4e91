package controller

import (
	"fmt"
	"testing"

	corev1 "k8s.io/api/core/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/webhook/admission"
)

func TestWhatIsGivenToASecondHopsTwinOutlivesItsTry(t *testing.T) {
	for name, fail := range map[string]func(*world){
		"aborted":   func(w *world) { w.aborts = 2 },
		"preempted": func(w *world) { w.must(w.Delete(w.Context(), w.twin())) },
		"outdated":  func(w *world) { w.changeLiving(func(p *corev1.Pod) { p.Spec.Containers[0].Image = "redis:9" }) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, "StatefulSet", func(w *world) {
				w.change(func(p *corev1.Pod) { p.Spec.Volumes = nil })
				given := map[string]*corev1.ConfigMap{}
				w.wrote = func() { // Each twin gets an object as it appears, and none is ever without its owner.
					exists := map[string]bool{}
					for _, p := range w.pods() {
						uid := string(p.UID)
						exists[uid] = true
						if p.Name == key.Name && uid != "first" && given[uid] == nil {
							given[uid] = w.own("of-"+uid, &p)
						}
					}
					for _, o := range given {
						w.must(w.Get(w.Context(), kube.ObjectKeyFromObject(o), o))
						if !exists[string(o.OwnerReferences[0].UID)] {
							w.Fatalf("after write %d the collector would delete %s", w.writes, o.Name)
						}
					}
				}
				w.full = true
				w.start()
				w.run(10, nil)
				fail(w)
				w.full = false
				w.run(30, nil)
				if p := w.hasOrdinaryPod(); p.Name != key.Name || len(given) < 2 {
					w.Fatalf("it is %s, after %d twins", p.Name, len(given))
				}
				for uid, o := range given {
					var late admission.Request
					late.Namespace = key.Namespace
					late.Object.Raw = fmt.Appendf(nil, `{"metadata": {"ownerReferences": [{"apiVersion": "v1", "kind": "Pod", "name": %q, "uid": %q}]}}`, key.Name, uid)
					changes := w.controller.renewOwners(w.Context(), late).Patches
					if !isOwnedBy(o, w.holder) || uid != string(w.holder) && (len(changes) != 2 || changes[1].Value != w.holder) {
						w.Errorf("%s belongs to %v, and a later one is changed by %v", o.Name, o.OwnerReferences, changes)
					}
				}
			})
		})
	}
}

// A queue lifts its scheduling gate only from the pod that owns its record of the request.
func TestWhatIsGivenToAWaitingTwinStaysItsOwn(t *testing.T) {
	inWorld(t, "StatefulSet", func(w *world) {
		w.stopBetweenHops()
		var r admission.Request
		r.Namespace = key.Namespace
		r.Object.Raw = fmt.Appendf(nil, `{"metadata": {"ownerReferences": [{"apiVersion": "v1", "kind": "Pod", "name": %q, "uid": %q}]}}`, key.Name, w.twin().UID)
		if got := w.controller.renewOwners(w.Context(), r); !got.Allowed || len(got.Patches) > 0 || len(w.twin().Spec.SchedulingGates) > 0 {
			w.Errorf("the answer is %+v, and the twin has the gates %v", got, w.twin().Spec.SchedulingGates)
		}
	})
}
