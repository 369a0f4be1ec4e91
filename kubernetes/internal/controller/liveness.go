package controller

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	admissionv1 "k8s.io/api/admission/v1"
	corev1 "k8s.io/api/core/v1"
	"sigs.k8s.io/controller-runtime/pkg/webhook"
	"sigs.k8s.io/controller-runtime/pkg/webhook/admission"
)

// minLivenessFailures is the least failureThreshold that survives the stop of a node's agent. kubelet's probes go through
// the agent, and perch-services needs up to 0.8 s to find it paused. The probe that is under way fails, and so can the next.
// The third begins at least a second after that. The webhook's match condition in perch.yaml has this number too.
const minLivenessFailures = 3

// raiseLivenessThresholds keeps kubelet from restarting a new pod for the probes that a stopped agent loses.
// A pod's probes cannot be changed once it exists. So an update that brings the low threshold again, as a second
// `kubectl apply` does, gets the same raise, and a pod that has kept a low threshold gets none.
func raiseLivenessThresholds(_ context.Context, r admission.Request) admission.Response {
	var p, old corev1.Pod
	if err := json.Unmarshal(r.Object.Raw, &p); err != nil {
		return admission.Errored(http.StatusBadRequest, err)
	}
	isUpdate := r.Operation == admissionv1.Update
	if isUpdate {
		if err := json.Unmarshal(r.OldObject.Raw, &old); err != nil {
			return admission.Errored(http.StatusBadRequest, err)
		}
	}
	answer := admission.Allowed("")
	if p.Spec.HostNetwork { // Its probes do not go through the agent.
		return answer
	}
	raise := func(field string, containers []corev1.Container) {
		for i, c := range containers {
			probe := c.LivenessProbe
			if probe == nil || probe.Exec != nil || probe.FailureThreshold >= minLivenessFailures {
				continue
			}
			if isUpdate && !hasRaisedThreshold(&old, c.Name) {
				continue
			}
			path := fmt.Sprintf("/spec/%s/%d/livenessProbe/failureThreshold", field, i)
			answer.Patches = append(answer.Patches, webhook.JSONPatchOp{Operation: "add", Path: path, Value: minLivenessFailures})
			answer.Warnings = append(answer.Warnings, fmt.Sprintf(
				"container %s gets a liveness failureThreshold of %d, since Perch's agent can lose probes as it stops; an exec probe would keep %d",
				c.Name, minLivenessFailures, probe.FailureThreshold))
		}
	}
	raise("initContainers", p.Spec.InitContainers)
	raise("containers", p.Spec.Containers)
	return answer
}

// hasRaisedThreshold reports whether a pod's container has the liveness threshold that raiseLivenessThresholds gives.
func hasRaisedThreshold(p *corev1.Pod, container string) bool {
	return slices.ContainsFunc(slices.Concat(p.Spec.InitContainers, p.Spec.Containers), func(c corev1.Container) bool {
		return c.Name == container && c.LivenessProbe != nil && c.LivenessProbe.FailureThreshold == minLivenessFailures
	})
}
