package services

import (
	"errors"
	"slices"

	corev1 "k8s.io/api/core/v1"

	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/internal/runtime/wrapper"
)

// condemnTwins tells the agent, which cannot ask Kubernetes, of the twins that have been deleted. kubelet may take long
// to end one, and no controller may be running to cancel its move.
func condemnTwins(pods []corev1.Pod) error {
	var deleted []string
	for i := range pods {
		if p := &pods[i]; p.DeletionTimestamp != nil && p.Annotations[pod.ArrivalKey] != "" {
			deleted = append(deleted, string(p.UID))
		}
	}
	if len(deleted) == 0 {
		return nil
	}
	records, err := wrapper.Records()
	for _, r := range records {
		if r.Pod != nil && r.Pod.Name == "" && slices.Contains(deleted, r.Pod.UID) {
			err = errors.Join(err, pod.Machine.Condemn(r.Pod.Sandbox))
		}
	}
	return err
}
