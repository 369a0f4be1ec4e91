package controller

import (
	"encoding/json"
	"slices"
	"strconv"
	"testing"

	admissionv1 "k8s.io/api/admission/v1"
	corev1 "k8s.io/api/core/v1"
	"sigs.k8s.io/controller-runtime/pkg/webhook/admission"
)

func TestOnlyLivenessProbesThatPassTheAgentGetAHigherThreshold(t *testing.T) {
	tcp := func(threshold int32) *corev1.Probe {
		return &corev1.Probe{FailureThreshold: threshold, ProbeHandler: corev1.ProbeHandler{TCPSocket: new(corev1.TCPSocketAction)}}
	}
	exec := &corev1.Probe{FailureThreshold: 1, ProbeHandler: corev1.ProbeHandler{Exec: new(corev1.ExecAction)}}
	for name, c := range map[string]struct {
		spec corev1.PodSpec
		want []string
	}{
		"once":         {corev1.PodSpec{Containers: []corev1.Container{{}, {LivenessProbe: tcp(1)}}}, []string{"/spec/containers/1/livenessProbe/failureThreshold"}},
		"sidecar":      {corev1.PodSpec{InitContainers: []corev1.Container{{LivenessProbe: tcp(2)}}}, []string{"/spec/initContainers/0/livenessProbe/failureThreshold"}},
		"enough":       {corev1.PodSpec{Containers: []corev1.Container{{LivenessProbe: tcp(3)}, {LivenessProbe: tcp(9)}}}, nil},
		"exec":         {corev1.PodSpec{Containers: []corev1.Container{{LivenessProbe: exec}}}, nil},
		"readiness":    {corev1.PodSpec{Containers: []corev1.Container{{ReadinessProbe: tcp(1)}}}, nil},
		"host network": {corev1.PodSpec{HostNetwork: true, Containers: []corev1.Container{{LivenessProbe: tcp(1)}}}, nil},
	} {
		var r admission.Request
		var err error
		if r.Object.Raw, err = json.Marshal(corev1.Pod{Spec: c.spec}); err != nil {
			t.Fatal(err)
		}
		answer := raiseLivenessThresholds(t.Context(), r)
		var raised []string
		for _, patch := range answer.Patches {
			if patch.Value == minLivenessFailures {
				raised = append(raised, patch.Path)
			}
		}
		if !answer.Allowed || !slices.Equal(raised, c.want) || len(answer.Warnings) != len(c.want) {
			t.Errorf("%s: the answer is %+v", name, answer)
		}
	}
}

func TestAnUpdateKeepsEachLivenessThresholdAsItIs(t *testing.T) {
	podWith := func(thresholds ...int32) []byte {
		var p corev1.Pod
		for i, threshold := range thresholds {
			probe := &corev1.Probe{FailureThreshold: threshold, ProbeHandler: corev1.ProbeHandler{TCPSocket: new(corev1.TCPSocketAction)}}
			p.Spec.Containers = append(p.Spec.Containers, corev1.Container{Name: strconv.Itoa(i), LivenessProbe: probe})
		}
		raw, err := json.Marshal(p)
		if err != nil {
			t.Fatal(err)
		}
		return raw
	}
	var r admission.Request
	r.Operation = admissionv1.Update
	r.OldObject.Raw, r.Object.Raw = podWith(1, minLivenessFailures, 5), podWith(1, 2, 2)
	answer := raiseLivenessThresholds(t.Context(), r)
	if !answer.Allowed || len(answer.Patches) != 1 || answer.Patches[0].Path != "/spec/containers/1/livenessProbe/failureThreshold" {
		t.Errorf("only the second container was raised before, and the answer is %+v", answer)
	}
}
