package controller

import (
	"bytes"
	"context"
	"crypto/tls"
	"sync/atomic"
	"time"

	admissionv1 "k8s.io/api/admissionregistration/v1"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/client-go/util/cert"
	"k8s.io/client-go/util/retry"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/log"

	"perch.example/perch/internal/base/wait"
)

const (
	// webhookName is that of the webhook's Service, Secret and configuration in the manifest.
	webhookName = "perch-webhook"
	// refreshEvery is about how long evictions fail after a tool has replaced those with the manifest's empty ones.
	refreshEvery = 3 * time.Second
)

// A Certificate is the webhook's. Its Secret has the one that all replicas serve, and whichever finds that empty fills it.
type Certificate struct {
	API       kube.Client
	Namespace string

	current atomic.Pointer[tls.Certificate]
}

// Get is for [tls.Config.GetCertificate]. It follows a Refresh that has worked.
func (c *Certificate) Get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return c.current.Load(), nil
}

// KeepFresh repeats Refresh until ctx ends.
func (c *Certificate) KeepFresh(ctx context.Context) {
	for wait.For(ctx, refreshEvery) {
		if err := c.Refresh(ctx); err != nil && ctx.Err() == nil {
			log.FromContext(ctx).Error(err, "cannot check the webhook's certificate; still trying")
		}
	}
}

// Refresh takes the Secret's certificate, and tells the API server to trust it.
func (c *Certificate) Refresh(ctx context.Context) error {
	passing := func(err error) bool { return apierrors.IsConflict(err) || apierrors.IsNotFound(err) } // as while the manifest is applied
	return retry.OnError(retry.DefaultBackoff, passing, func() error {
		secret, err := c.filledSecret(ctx)
		if err != nil {
			return err
		}
		pair, err := tls.X509KeyPair(secret.Data[corev1.TLSCertKey], secret.Data[corev1.TLSPrivateKeyKey])
		if err != nil {
			return err
		}
		c.current.Store(&pair)
		return c.trust(ctx, secret.Data[corev1.TLSCertKey])
	})
}

func (c *Certificate) filledSecret(ctx context.Context) (*corev1.Secret, error) {
	secret := new(corev1.Secret)
	if err := c.API.Get(ctx, kube.ObjectKey{Namespace: c.Namespace, Name: webhookName}, secret); err != nil || len(secret.Data[corev1.TLSCertKey]) > 0 {
		return secret, err
	}
	chain, key, err := cert.GenerateSelfSignedCertKeyWithOptions(cert.SelfSignedCertKeyOptions{
		Host: webhookName + "." + c.Namespace + ".svc", MaxAge: 10 * 365 * 24 * time.Hour,
	})
	if err != nil {
		return nil, err
	}
	secret.Data = map[string][]byte{corev1.TLSCertKey: chain, corev1.TLSPrivateKeyKey: key}
	return secret, c.API.Update(ctx, secret)
}

func (c *Certificate) trust(ctx context.Context, chain []byte) error {
	var validating admissionv1.ValidatingWebhookConfiguration
	var mutating admissionv1.MutatingWebhookConfiguration
	bundles := map[kube.Object][]*[]byte{}
	for _, config := range []kube.Object{&validating, &mutating} {
		if err := c.API.Get(ctx, kube.ObjectKey{Name: webhookName}, config); err != nil {
			return err
		}
	}
	for i := range validating.Webhooks {
		bundles[&validating] = append(bundles[&validating], &validating.Webhooks[i].ClientConfig.CABundle)
	}
	for i := range mutating.Webhooks {
		bundles[&mutating] = append(bundles[&mutating], &mutating.Webhooks[i].ClientConfig.CABundle)
	}
	for config, all := range bundles {
		if !setBundles(all, chain) {
			continue
		}
		if err := c.API.Update(ctx, config); err != nil {
			return err
		}
	}
	return nil
}

func setBundles(all []*[]byte, chain []byte) (changed bool) {
	for _, bundle := range all {
		changed = changed || !bytes.Equal(*bundle, chain)
		*bundle = chain
	}
	return changed
}
