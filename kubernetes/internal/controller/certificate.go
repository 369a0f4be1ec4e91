package controller

import (
	"context"
	"crypto/tls"
	"time"

	admissionv1 "k8s.io/api/admissionregistration/v1"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/client-go/util/cert"
	"k8s.io/client-go/util/retry"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
)

// webhookName is that of the webhook's Service, Secret and configuration in the manifest.
const webhookName = "perch-webhook"

// Certificate returns the webhook's, and tells the API server to trust it. The first replica to start makes it.
func Certificate(ctx context.Context, api kube.Client, namespace string) (tls.Certificate, error) {
	var secret corev1.Secret
	passing := func(err error) bool { return apierrors.IsConflict(err) || apierrors.IsNotFound(err) } // as while the manifest is applied
	err := retry.OnError(retry.DefaultBackoff, passing, func() error {
		secret = corev1.Secret{}
		if err := api.Get(ctx, kube.ObjectKey{Namespace: namespace, Name: webhookName}, &secret); err != nil {
			return err
		}
		if len(secret.Data[corev1.TLSCertKey]) == 0 {
			chain, key, err := cert.GenerateSelfSignedCertKeyWithOptions(cert.SelfSignedCertKeyOptions{
				Host: webhookName + "." + namespace + ".svc", MaxAge: 10 * 365 * 24 * time.Hour,
			})
			if err != nil {
				return err
			}
			secret.Data = map[string][]byte{corev1.TLSCertKey: chain, corev1.TLSPrivateKeyKey: key}
			if err := api.Update(ctx, &secret); err != nil {
				return err
			}
		}
		var hooks admissionv1.ValidatingWebhookConfiguration
		if err := api.Get(ctx, kube.ObjectKey{Name: webhookName}, &hooks); err != nil {
			return err
		}
		for i := range hooks.Webhooks {
			hooks.Webhooks[i].ClientConfig.CABundle = secret.Data[corev1.TLSCertKey]
		}
		return api.Update(ctx, &hooks)
	})
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(secret.Data[corev1.TLSCertKey], secret.Data[corev1.TLSPrivateKeyKey])
}
