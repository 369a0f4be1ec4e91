package controller

import (
	"context"
	"encoding/json"
	"net/http"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/webhook/admission"

	"perch.example/perch/internal/runtime/pod"
)

// giveTenant copies a namespace's tenant to a new pod's annotations, which are all that the CNI plugin sees.
func (c *Controller) giveTenant(ctx context.Context, r admission.Request) admission.Response {
	var namespace corev1.Namespace
	if err := c.api.Get(ctx, kube.ObjectKey{Name: r.Namespace}, &namespace); err != nil {
		return admission.Errored(http.StatusInternalServerError, err)
	}
	var object map[string]any // which keeps fields that are newer than we are
	err := json.Unmarshal(r.Object.Raw, &object)
	if err == nil {
		err = unstructured.SetNestedField(object, namespace.Labels[pod.TenantKey], "metadata", "annotations", pod.TenantKey)
	}
	if err != nil {
		return admission.Errored(http.StatusBadRequest, err)
	}
	changed, _ := json.Marshal(object) // it came from JSON
	return admission.PatchResponseFromRaw(r.Object.Raw, changed)
}
