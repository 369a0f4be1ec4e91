package controller

import (
	"fmt"
	"testing"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"sigs.k8s.io/controller-runtime/pkg/webhook/admission"
)

func TestWhatAPodMakesUnderAnEarlierUIDBelongsToIt(t *testing.T) {
	inWorld(t, "StatefulSet", func(w *world) {
		w.stopBetweenHops()
		between := w.holder
		w.full = false
		w.run(5, nil) // so that record still lingers
		for uid, renewed := range map[types.UID]bool{"first": true, between: true, w.holder: false, "stranger": false} {
			var r admission.Request
			r.Namespace = key.Namespace
			r.Object.Raw = fmt.Appendf(nil, `{"metadata": {"ownerReferences": [{"apiVersion": "v1", "kind": "Pod", "name": %q, "uid": %q}]}}`, key.Name, uid)
			if got := w.controller.renewOwners(w.Context(), r); !got.Allowed || (len(got.Patches) > 0) != renewed || renewed && got.Patches[1].Value != w.holder {
				w.Errorf("for the owner %s the answer is %+v", uid, got)
			}
		}
	})
}

func TestWhatAnOldRecordOrphansPassesToItsTwin(t *testing.T) {
	inWorld(t, "ReplicaSet", func(w *world) {
		var r admission.Request
		r.Namespace, r.Object.Raw = key.Namespace, []byte(`{"apiVersion": "v1", "kind": "Secret"}`)
		r.OldObject.Raw = fmt.Appendf(nil, `{"metadata": {"ownerReferences": [{"apiVersion": "v1", "kind": "Pod", "name": %q, "uid": "first"}]}}`, key.Name)
		if got := w.controller.renewOwners(w.Context(), r); !got.Allowed || len(got.Patches) > 0 {
			w.Errorf("before the move the answer is %+v", got)
		}
		w.start()
		w.run(5, nil)
		want := metav1.OwnerReference{APIVersion: "v1", Kind: "Pod", Name: w.living().Name, UID: w.holder}
		if got := w.controller.renewOwners(w.Context(), r); !got.Allowed || len(got.Patches) != 2 || got.Patches[1].Value != want {
			w.Errorf("after it the answer is %+v", got)
		}
	})
}
