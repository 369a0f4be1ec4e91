package controller

import (
	"slices"
	"testing"

	corev1 "k8s.io/api/core/v1"
)

func TestOnlyASubPathOfConfigMapsAndSecretsMustReadTheSameInATwin(t *testing.T) {
	volume := &corev1.ProjectedVolumeSource{Sources: []corev1.VolumeProjection{
		{ConfigMap: &corev1.ConfigMapProjection{}},
		{ServiceAccountToken: &corev1.ServiceAccountTokenProjection{Path: "token"}},
		{DownwardAPI: &corev1.DownwardAPIProjection{Items: []corev1.DownwardAPIVolumeFile{{Path: "pod/name"}}}},
	}}
	mounts := []corev1.VolumeMount{{Name: "v", MountPath: "/whole"}, {Name: "v", MountPath: "/unknown", SubPathExpr: "$(FILE)"}}
	for _, subPath := range []string{"settings", "token", "tokens", "pod", "pod/name"} {
		mounts = append(mounts, corev1.VolumeMount{Name: "v", MountPath: "/" + subPath, SubPath: subPath})
	}
	p := &corev1.Pod{Spec: corev1.PodSpec{
		Volumes:    []corev1.Volume{{Name: "v", VolumeSource: corev1.VolumeSource{Projected: volume}}},
		Containers: []corev1.Container{{Name: "app", VolumeMounts: mounts}},
	}}
	if got := sameSubPaths(p)["app"]; !slices.Equal(got, []string{"/settings", "/tokens"}) {
		t.Errorf("the mounts that must read the same are %v", got)
	}
}
