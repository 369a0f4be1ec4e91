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

func TestAPodKnowsItsOwnNameBetweenHops(t *testing.T) {
	name := func() *corev1.ObjectFieldSelector { return &corev1.ObjectFieldSelector{FieldPath: "metadata.name"} }
	paths := func(p *corev1.Pod) []string {
		return []string{
			p.Spec.Containers[0].Env[0].ValueFrom.FieldRef.FieldPath,
			p.Spec.Volumes[0].DownwardAPI.Items[0].FieldRef.FieldPath,
			p.Spec.Volumes[1].Projected.Sources[0].DownwardAPI.Items[0].FieldRef.FieldPath,
		}
	}
	inWorld(t, "StatefulSet", func(w *world) {
		w.change(func(p *corev1.Pod) {
			p.Spec.Containers[0].Env = []corev1.EnvVar{{Name: "NAME", ValueFrom: &corev1.EnvVarSource{FieldRef: name()}}}
			p.Spec.Volumes = make([]corev1.Volume, 2)
			p.Spec.Volumes[0].DownwardAPI = &corev1.DownwardAPIVolumeSource{Items: []corev1.DownwardAPIVolumeFile{{FieldRef: name()}}}
			p.Spec.Volumes[1].Projected = &corev1.ProjectedVolumeSource{Sources: []corev1.VolumeProjection{
				{DownwardAPI: &corev1.DownwardAPIProjection{Items: []corev1.DownwardAPIVolumeFile{{FieldRef: name()}}}},
			}}
		})
		w.stopBetweenHops()
		if p := w.living(); !slices.Equal(slices.Compact(paths(p)), []string{lastingNamePath}) || p.Annotations[lastingNameKey] != key.Name {
			w.Errorf("between hops it has %v, and the annotations %v", paths(p), p.Annotations)
		}
		if p := w.twin(); !slices.Equal(slices.Compact(paths(p)), []string{"metadata.name"}) || p.Annotations[lastingNameKey] != "" {
			w.Errorf("its last record has %v, and the annotations %v", paths(p), p.Annotations)
		}
	})
}

func TestAHostNameWithADotStaysInTheHostsFile(t *testing.T) {
	p := &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Name: "web.v1-first"}, Spec: corev1.PodSpec{NodeName: "a"}, Status: corev1.PodStatus{PodIP: "fd00::7"}}
	for range 2 {
		twin, _ := twinOf(p, 7)
		if a := twin.Spec.HostAliases; len(a) != 1 || a[0].IP != "fd00::7" || !slices.Equal(a[0].Hostnames, []string{"web.v1-first"}) {
			t.Errorf("the twin of %s has the aliases %v", p.Name, a)
		}
		twin.Name, twin.Spec.NodeName, twin.Status = "web.v1-later", "b", p.Status
		p = twin
	}
}

func TestATwinLeavesTheModesOfAClaimsFilesAlone(t *testing.T) {
	twin, _ := twinOf(&corev1.Pod{Spec: corev1.PodSpec{
		SecurityContext: &corev1.PodSecurityContext{FSGroup: new(int64(2000))},
		Volumes:         []corev1.Volume{{VolumeSource: corev1.VolumeSource{PersistentVolumeClaim: &corev1.PersistentVolumeClaimVolumeSource{}}}},
	}}, 7)
	if policy := twin.Spec.SecurityContext.FSGroupChangePolicy; policy == nil || *policy != corev1.FSGroupChangeOnRootMismatch {
		t.Errorf("its policy is %v", policy)
	}
}
