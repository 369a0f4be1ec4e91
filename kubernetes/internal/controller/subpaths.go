package controller

import (
	"path"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
)

// sameSubPaths returns, by container, the mounts of subPaths that show only the ConfigMaps and Secrets of a projected volume.
// A node cannot tell those from a token or the pod's name, which differ in a twin.
func sameSubPaths(p *corev1.Pod) map[string][]string {
	volumes := map[string]*corev1.ProjectedVolumeSource{}
	for _, v := range p.Spec.Volumes {
		volumes[v.Name] = v.Projected
	}
	all := map[string][]string{}
	for _, c := range containers(p) {
		for _, m := range c.VolumeMounts {
			if volumes[m.Name] != nil && m.SubPath+m.SubPathExpr != "" && !mayShowPodsOwn(volumes[m.Name], m.SubPath) {
				all[c.Name] = append(all[c.Name], path.Clean(m.MountPath))
			}
		}
	}
	return all
}

// mayShowPodsOwn takes an empty subPath for one that is not known.
func mayShowPodsOwn(volume *corev1.ProjectedVolumeSource, subPath string) bool {
	dir := path.Clean(subPath) + "/"
	shows := func(file string) bool { return dir == "./" || strings.HasPrefix(path.Clean(file)+"/", dir) }
	return slices.ContainsFunc(volume.Sources, func(source corev1.VolumeProjection) bool {
		switch {
		case source.ConfigMap != nil || source.Secret != nil:
			return false
		case source.ServiceAccountToken != nil:
			return shows(source.ServiceAccountToken.Path)
		case source.DownwardAPI != nil:
			return slices.ContainsFunc(source.DownwardAPI.Items, func(item corev1.DownwardAPIVolumeFile) bool { return shows(item.Path) })
		}
		return true
	})
}
