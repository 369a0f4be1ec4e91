package controller

import (
	"errors"
	"slices"
	"strings"
	"testing"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/reconcile"

	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/kubernetes/api"
)

// forbid gives the cluster a rule against some writes.
func (w *world) forbid(matches func(verb string, o kube.Object) bool) {
	w.rule = func(verb string, o kube.Object) error {
		if matches(verb, o) {
			return apierrors.NewForbidden(corev1.Resource("pods"), o.GetName(), errors.New("the rule says no"))
		}
		return nil
	}
}

// own creates a ConfigMap that a record owns.
func (w *world) own(name string, owner *corev1.Pod) *corev1.ConfigMap {
	owned := &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{
		Namespace: key.Namespace, Name: name, OwnerReferences: []metav1.OwnerReference{{APIVersion: "v1", Kind: "Pod", Name: owner.Name, UID: owner.UID}},
	}}
	w.must(w.Create(w.Context(), owned))
	return owned
}

func blocksAnOwner(_ string, o kube.Object) bool {
	return o.GetUID() != "first" && slices.ContainsFunc(o.GetOwnerReferences(), func(r metav1.OwnerReference) bool { return r.BlockOwnerDeletion != nil })
}

func (w *world) blockOwner() {
	w.owner.BlockOwnerDeletion = new(true)
	w.change(func(p *corev1.Pod) { p.OwnerReferences[0] = w.owner })
}

func TestAHandoverThatWouldBeRefusedStopsTheMoveBeforeItsFreeze(t *testing.T) {
	for name, matches := range map[string]func(verb string, o kube.Object) bool{
		"no blocking of an owner": blocksAnOwner,
		"no owner for a move":     func(_ string, o kube.Object) bool { _, is := o.(*api.PodMove); return is && isOwnedBy(o, "owner") },
		"no owner for a twin": func(verb string, o kube.Object) bool {
			return verb == "patch" && o.GetAnnotations()[pod.ArrivalKey] != "" && isOwnedBy(o, "owner")
		},
		"no disowning":            func(_ string, o kube.Object) bool { return o.GetUID() == "first" && !isOwnedBy(o, "owner") },
		"no finalizer":            func(_ string, o kube.Object) bool { return o.GetUID() == "first" && len(o.GetFinalizers()) > 0 },
		"no deletion":             func(verb string, o kube.Object) bool { return verb == "delete" && o.GetUID() == "first" },
		"no change of dependents": func(_ string, o kube.Object) bool { return o.GetName() == "progress" },
	} {
		for _, kind := range []string{"ReplicaSet", "StatefulSet", "Custom"} {
			t.Run(name+" under a "+kind, func(t *testing.T) {
				inWorld(t, kind, func(w *world) {
					w.blockOwner()
					w.own("progress", w.living())
					w.forbid(matches)
					w.start()
					w.run(5, nil)
					if s := w.move().Status; len(w.requests) > 0 || s.Phase != api.Failed || !strings.Contains(s.Message, "the rule says no") || s.Hold != (api.Hold{}) {
						w.Errorf("after %d requests the move is %+v", len(w.requests), s)
					}
					w.hasOrdinaryPod()
				})
			})
		}
	}
}

func TestAPodThatCouldNotGetItsNameBackMakesNoFirstHop(t *testing.T) {
	inWorld(t, "StatefulSet", func(w *world) {
		w.forbid(func(verb string, o kube.Object) bool { return verb == "create" && o.GetName() == key.Name })
		w.start()
		if w.run(5, nil); w.moves > 0 || !strings.Contains(w.move().Status.Message, "give it its name back") {
			w.Errorf("after %d moves the move is %+v", w.moves, w.move().Status)
		}
	})
}

func TestNoPodFreezesWhileHoldsDoNotWork(t *testing.T) {
	inWorld(t, "ReplicaSet", func(w *world) {
		w.holdsIgnored = true
		w.start()
		if w.run(70, nil); len(w.requests) > 0 || w.move().Status.Phase != api.Failed || w.move().Status.Message != notHeldMessage {
			w.Errorf("after %d requests the move is %+v", len(w.requests), w.move().Status)
		}
	})
}

func TestAHandoverThatIsStuckSaysWhy(t *testing.T) {
	inWorld(t, "ReplicaSet", func(w *world) {
		w.blockOwner()
		w.copying = func() { w.forbid(blocksAnOwner) }
		w.start()
		w.run(1, nil)
		for try := range 3 {
			before := w.writes
			if _, err := w.controller.Reconcile(w.Context(), reconcile.Request{NamespacedName: key}); err == nil || try > 0 && w.writes > before {
				w.Fatalf("try %d made %d writes, and gave %v", try, w.writes-before, err)
			}
		}
		if s := w.move().Status; s.Phase != api.Adopting || !strings.Contains(s.Message, "the rule says no") {
			w.Errorf("the move is %+v", s)
		}
		w.rule = nil
		if w.run(1, nil); w.move().Status.Phase != api.Succeeded || w.move().Status.Message != "" {
			w.Errorf("without the rule the move is %+v", w.move().Status)
		}
	})
}
