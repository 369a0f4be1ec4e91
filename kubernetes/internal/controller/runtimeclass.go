package controller

import (
	"context"
	"fmt"

	corev1 "k8s.io/api/core/v1"
	nodev1 "k8s.io/api/node/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	kube "sigs.k8s.io/controller-runtime/pkg/client"

	"perch.example/perch/kubernetes/api"
)

// checkRuntimeClass fails if the setting names no class. It would match no pod, and a drain would evict those that it meant.
func (c *Controller) checkRuntimeClass(ctx context.Context) error {
	if c.RuntimeClass == "" || c.RuntimeClass == api.RuntimeClass {
		return nil
	}
	err := c.api.Get(ctx, kube.ObjectKey{Name: c.RuntimeClass}, new(nodev1.RuntimeClass))
	if apierrors.IsNotFound(err) {
		return fmt.Errorf("the ConfigMap perch has the runtime-class %q, and there is no such RuntimeClass; correct the setting, or create the class", c.RuntimeClass)
	}
	return err
}

// runsUnderPerch reports whether a pod's runtime calls perch-runc. The manifest's own class does, whatever the setting.
func (c *Controller) runsUnderPerch(p *corev1.Pod) bool {
	if p.Spec.RuntimeClassName == nil {
		return c.RuntimeClass == ""
	}
	return *p.Spec.RuntimeClassName == c.RuntimeClass || *p.Spec.RuntimeClassName == api.RuntimeClass
}
