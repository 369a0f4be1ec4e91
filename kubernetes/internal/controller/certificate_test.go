package controller

import (
	"bytes"
	"encoding/pem"
	"testing"
	"testing/synctest"
	"time"

	admissionv1 "k8s.io/api/admissionregistration/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
)

func TestEveryReplicaIsTrustedAgainAfterTheManifestIsReplaced(t *testing.T) {
	inWorld(t, "ReplicaSet", func(w *world) {
		meta := metav1.ObjectMeta{Name: webhookName}
		validating := &admissionv1.ValidatingWebhookConfiguration{ObjectMeta: meta, Webhooks: make([]admissionv1.ValidatingWebhook, 1)}
		mutating := &admissionv1.MutatingWebhookConfiguration{ObjectMeta: meta, Webhooks: make([]admissionv1.MutatingWebhook, 2)}
		replace := func() {
			for _, o := range []kube.Object{&corev1.Secret{ObjectMeta: meta}, validating, mutating} {
				w.must(kube.IgnoreNotFound(w.Delete(w.Context(), copyOf(o))))
				w.must(w.Create(w.Context(), copyOf(o)))
			}
		}
		replace()
		replicas := []*Certificate{{API: w.Client}, {API: w.Client}}
		for _, c := range replicas {
			w.must(c.Refresh(w.Context()))
			go c.KeepFresh(w.Context())
		}
		replace()
		time.Sleep(2 * refreshEvery)
		synctest.Wait()
		w.must(w.Get(w.Context(), kube.ObjectKey{Name: webhookName}, validating))
		w.must(w.Get(w.Context(), kube.ObjectKey{Name: webhookName}, mutating))
		for _, c := range replicas {
			served, _ := c.Get(nil)
			for _, bundle := range [][]byte{validating.Webhooks[0].ClientConfig.CABundle, mutating.Webhooks[1].ClientConfig.CABundle} {
				if trusted, _ := pem.Decode(bundle); trusted == nil || !bytes.Equal(trusted.Bytes, served.Certificate[0]) {
					w.Error("a replica serves a certificate that is not trusted")
				}
			}
		}
	})
}
