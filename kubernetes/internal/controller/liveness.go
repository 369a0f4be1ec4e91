package controller

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	corev1 "k8s.io/api/core/v1"
	"sigs.k8s.io/controller-runtime/pkg/webhook"
	"sigs.k8s.io/controller-runtime/pkg/webhook/admission"
)

// minLivenessFailures is the least failureThreshold that survives the stop of a node's agent. kubelet's probes go through
// the agent, and perch-services needs up to 0.8 s to find it paused. The probe that is under way fails, and so can the next.
// The third begins at least a second after that. The webhook's match condition in perch.yaml has this number too.
const minLivenessFailures = 3

// raiseLivenessThresholds keeps kubelet from restarting a new pod for the probes that a stopped agent loses.
// A pod's probes cannot be changed once it exists.
func raiseLivenessThresholds(_ context.Context, r admission.Request) admission.Response {
	var p corev1.Pod
	if err := json.Unmarshal(r.Object.Raw, &p); err != nil {
		return admission.Errored(http.StatusBadRequest, err)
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
