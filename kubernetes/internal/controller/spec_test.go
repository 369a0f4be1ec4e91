package controller

import (
	"slices"
	"strings"
	"testing"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

func TestAChangeToAPodOutlastsItsMove(t *testing.T) {
	inWorld(t, "ReplicaSet", func(w *world) {
		w.start()
		w.run(1, nil)
		p := w.living()
		p.Spec.Tolerations = []corev1.Toleration{{Key: "repair"}}
		w.must(w.Update(w.Context(), p))
		if w.run(75, nil); w.moves != 1 || len(w.hasOrdinaryPod().Spec.Tolerations) != 1 {
			w.Errorf("after %d moves it tolerates %v", w.moves, w.living().Spec.Tolerations)
		}
	})
}

func TestADeadlineRunsOnThroughAMove(t *testing.T) {
	inWorld(t, "ReplicaSet", func(w *world) {
		started := func(p *corev1.Pod) {
			p.Status.StartTime = new(metav1.Now())
			w.must(w.Status().Update(w.Context(), p))
		}
		w.change(func(p *corev1.Pod) { p.Spec.ActiveDeadlineSeconds = new(int64(30)) })
		started(w.living())
		w.run(17, nil)
		w.start()
		w.run(1, nil)
		started(w.twin())
		if w.run(1, nil); *w.living().Spec.ActiveDeadlineSeconds != 12 {
			w.Errorf("it has %d s left", *w.living().Spec.ActiveDeadlineSeconds)
		}
	})
}

func TestATwinGetsWhatWasWorkedOutForItsPod(t *testing.T) {
	merged := &metav1.LabelSelector{MatchExpressions: []metav1.LabelSelectorRequirement{{Key: "hash"}}}
	p := &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Name: "first"}, Spec: corev1.PodSpec{
		Priority:                  new(int32(0)),
		TopologySpreadConstraints: []corev1.TopologySpreadConstraint{{LabelSelector: merged, MatchLabelKeys: []string{"hash", "unmerged"}}},
		Affinity: &corev1.Affinity{PodAntiAffinity: &corev1.PodAntiAffinity{
			RequiredDuringSchedulingIgnoredDuringExecution: []corev1.PodAffinityTerm{{LabelSelector: merged, MismatchLabelKeys: []string{"hash"}}},
		}},
		Containers: []corev1.Container{{
			Env: []corev1.EnvVar{
				{Name: "POD", ValueFrom: &corev1.EnvVarSource{FieldRef: &corev1.ObjectFieldSelector{FieldPath: "metadata.name"}}},
				{Name: "LOGS", Value: "of-$(POD)"},
			},
			VolumeMounts: []corev1.VolumeMount{{SubPathExpr: "$(POD)/$(LOGS)/$$(POD)/$(OTHER)"}},
		}},
	}}
	twin, _ := twinOf(p, 7)
	s := twin.Spec
	if got := s.Containers[0].VolumeMounts[0].SubPathExpr; got != "first/of-first/$$(POD)/$(OTHER)" {
		t.Errorf("its subPath is %s", got)
	}
	if !slices.Equal(s.TopologySpreadConstraints[0].MatchLabelKeys, []string{"unmerged"}) || s.Priority != nil ||
		len(s.Affinity.PodAntiAffinity.RequiredDuringSchedulingIgnoredDuringExecution[0].MismatchLabelKeys) > 0 {
		t.Errorf("admission would refuse %+v", s)
	}
	s.Containers[0].Resources.Limits = corev1.ResourceList{corev1.ResourceMemory: resource.MustParse("64Mi")}
	if got := difference(p, twin); !strings.Contains(got, "lower memory limit") {
		t.Errorf("with a new limit, the difference is %q", got)
	}
}
