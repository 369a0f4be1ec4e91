package controller

import (
	"fmt"
	"strings"
	"testing"

	admissionv1 "k8s.io/api/admissionregistration/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"

	"perch.example/perch/kubernetes/api"
)

func TestOnlyTheUIDsThatPodsLeaveNeedTheController(t *testing.T) {
	w := newWorld(t, "ReplicaSet")
	config := &admissionv1.MutatingWebhookConfiguration{ObjectMeta: metav1.ObjectMeta{Name: webhookName}, Webhooks: []admissionv1.MutatingWebhook{{Name: "other"}, {Name: ownersWebhook}}}
	moved := &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Namespace: "n", Name: "moved", UID: "22222222-b", Annotations: map[string]string{uidsKey: "'+'quoted 11111111-a 22222222-b"}}}
	moving := &api.PodMove{ObjectMeta: metav1.ObjectMeta{Namespace: "n", Name: "moving"}}
	moving.Spec.UID = "33333333-c"
	for _, o := range []kube.Object{config, moved, moving} {
		w.must(w.Create(t.Context(), o))
	}
	lists := func(want string) {
		w.must(w.controller.listMoved(t.Context()))
		w.must(w.Get(t.Context(), kube.ObjectKeyFromObject(config), config))
		if got := config.Webhooks[1].MatchConditions; len(got) != 1 || !strings.Contains(got[0].Expression, want) || config.Webhooks[0].MatchConditions != nil {
			t.Errorf("the webhooks are %+v, and should list %s", config.Webhooks, want)
		}
	}
	lists("'11111111 33333333'")
	w.must(w.Delete(t.Context(), moved))
	lists("'33333333'")
}

func TestAnyNumberOfUIDsFitsInTheCondition(t *testing.T) {
	var all []string
	for i := range 50_000 {
		all = append(all, fmt.Sprintf("%08x", i*85_000))
	}
	if got := namesOneOf(all); len(got) > 100_000 || !strings.Contains(got, "substring(0, 3)") || !strings.Contains(got, all[len(all)-1][:3]+"'") {
		t.Errorf("the condition has %d characters: %.200s", len(got), got)
	}
}
