package controller

import (
	"cmp"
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
		return trust(ctx, api, secret.Data[corev1.TLSCertKey])
	})
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(secret.Data[corev1.TLSCertKey], secret.Data[corev1.TLSPrivateKeyKey])
}

func trust(ctx context.Context, api kube.Client, chain []byte) error {
	var evictions admissionv1.ValidatingWebhookConfiguration
	var tenants admissionv1.MutatingWebhookConfiguration
	key := kube.ObjectKey{Name: webhookName}
	if err := cmp.Or(api.Get(ctx, key, &evictions), api.Get(ctx, key, &tenants)); err != nil {
		return err
	}
	for i := range evictions.Webhooks {
		evictions.Webhooks[i].ClientConfig.CABundle = chain
	}
	for i := range tenants.Webhooks {
		tenants.Webhooks[i].ClientConfig.CABundle = chain
	}
	return cmp.Or(api.Update(ctx, &evictions), api.Update(ctx, &tenants))
}
