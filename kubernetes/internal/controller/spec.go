package controller

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"perch.example/perch/kubernetes/api"
)

// This file has the parts of a pod's spec that the API server or kubelet would work out differently for its twin.

// digestKey has, on a twin, the digest of the spec that it was made from.
const digestKey = "perch.example/spec"

func digest(p *corev1.Pod) string {
	text, _ := json.Marshal(p.Spec) // which cannot fail
	return fmt.Sprintf("%x", sha256.Sum256(text))
}

// outdated reports whether a pod has been resized or edited since its twin was made.
func outdated(p, twin *corev1.Pod) bool { return twin.Annotations[digestKey] != digest(p) }

// deadlineLeft returns a twin's activeDeadlineSeconds, which kubelet counts from the twin's own start.
func deadlineLeft(p, twin *corev1.Pod) *int64 {
	whole, has := p.Spec.ActiveDeadlineSeconds, twin.Spec.ActiveDeadlineSeconds
	if whole == nil || has == nil || p.Status.StartTime == nil || twin.Status.StartTime == nil {
		return has
	}
	return new(min(*has, max(*whole-(twin.Status.StartTime.Unix()-p.Status.StartTime.Unix()), 1)))
}

// dropMergedKeys removes the label keys that the API server has put in their selectors, which it refuses to do twice.
func dropMergedKeys(spec *corev1.PodSpec) {
	drop := func(keys *[]string, selector *metav1.LabelSelector) {
		*keys = slices.DeleteFunc(*keys, func(key string) bool {
			return selector != nil && slices.ContainsFunc(selector.MatchExpressions, func(r metav1.LabelSelectorRequirement) bool { return r.Key == key })
		})
	}
	inTerm := func(t *corev1.PodAffinityTerm) {
		drop(&t.MatchLabelKeys, t.LabelSelector)
		drop(&t.MismatchLabelKeys, t.LabelSelector)
	}
	inTerms := func(required []corev1.PodAffinityTerm, preferred []corev1.WeightedPodAffinityTerm) {
		for i := range required {
			inTerm(&required[i])
		}
		for i := range preferred {
			inTerm(&preferred[i].PodAffinityTerm)
		}
	}
	for i, c := range spec.TopologySpreadConstraints {
		drop(&spec.TopologySpreadConstraints[i].MatchLabelKeys, c.LabelSelector)
	}
	if a := spec.Affinity; a != nil && a.PodAffinity != nil {
		inTerms(a.PodAffinity.RequiredDuringSchedulingIgnoredDuringExecution, a.PodAffinity.PreferredDuringSchedulingIgnoredDuringExecution)
	}
	if a := spec.Affinity; a != nil && a.PodAntiAffinity != nil {
		inTerms(a.PodAntiAffinity.RequiredDuringSchedulingIgnoredDuringExecution, a.PodAntiAffinity.PreferredDuringSchedulingIgnoredDuringExecution)
	}
}

// variable matches a reference to one, or an escaped dollar.
var variable = regexp.MustCompile(`\$\$|\$\([^)]*\)`)

// pinSubPaths replaces, in a container's subPathExprs, the variables whose values come from the pod's record or node.
// The target refuses a subPath that differs all the same.
func pinSubPaths(c *corev1.Container, p *corev1.Pod) {
	fields := map[string]string{"metadata.name": p.Name, "metadata.uid": string(p.UID), "spec.nodeName": p.Spec.NodeName, "status.hostIP": p.Status.HostIP}
	values := map[string]string{}
	expand := func(text string) string {
		return variable.ReplaceAllStringFunc(text, func(reference string) string {
			if value := values[strings.Trim(reference, "$()")]; value != "" {
				return value
			}
			return reference
		})
	}
	for _, e := range c.Env {
		if e.ValueFrom != nil && e.ValueFrom.FieldRef != nil {
			values[e.Name] = fields[e.ValueFrom.FieldRef.FieldPath]
		} else if value := expand(e.Value); value != e.Value {
			values[e.Name] = value
		} else {
			delete(values, e.Name)
		}
	}
	for i, m := range c.VolumeMounts {
		c.VolumeMounts[i].SubPathExpr = expand(m.SubPathExpr)
	}
}

// hasLessMemory reports whether admission has given a twin's container a lower limit, which would bind once it restarts.
func hasLessMemory(c, twin corev1.Container) bool {
	was, is := c.Resources.Limits.Memory(), twin.Resources.Limits.Memory()
	return !is.IsZero() && (was.IsZero() || is.Cmp(*was) < 0)
}

// lastingNameKey has, on a first hop's twin, the name that its pod gets back. Unlike api.NameKey, it is there from the start.
const lastingNameKey = "perch.example/lasting-name"

const namePath, lastingNamePath = "metadata.name", "metadata.annotations['" + lastingNameKey + "']"

// pinName makes the downward API give a first hop's twin the name of its pod. A container that restarted between the hops
// would otherwise take the temporary name for its own, and keep it through the second hop.
func pinName(twin *corev1.Pod, name string) {
	twin.Annotations[lastingNameKey] = name
	replaceFieldPath(&twin.Spec, namePath, lastingNamePath)
}

// replaceFieldPath makes the variables and files that have one of a pod's fields have another.
func replaceFieldPath(spec *corev1.PodSpec, from, to string) {
	replace := func(field *corev1.ObjectFieldSelector) {
		if field != nil && field.FieldPath == from {
			field.FieldPath = to
		}
	}
	for _, c := range slices.Concat(spec.InitContainers, spec.Containers) {
		for _, e := range c.Env {
			if e.ValueFrom != nil {
				replace(e.ValueFrom.FieldRef)
			}
		}
	}
	var files []corev1.DownwardAPIVolumeFile
	for _, v := range spec.Volumes {
		if v.DownwardAPI != nil {
			files = append(files, v.DownwardAPI.Items...)
		}
		if v.Projected == nil {
			continue
		}
		for _, source := range v.Projected.Sources {
			if source.DownwardAPI != nil {
				files = append(files, source.DownwardAPI.Items...)
			}
		}
	}
	for _, f := range files {
		replace(f.FieldRef)
	}
}

// keepHostName has kubelet put a pod's host name in its twin's /etc/hosts, which it writes again at each start of a container.
func keepHostName(twin *corev1.PodSpec, p *corev1.Pod) {
	if p.Spec.Hostname != "" {
		return
	}
	name := strings.TrimRight(p.Name[:min(len(p.Name), maxLabel)], "-.")
	if !strings.Contains(name, ".") { // which that field cannot have
		twin.Hostname = name
		return
	}
	hasAlias := slices.ContainsFunc(twin.HostAliases, func(a corev1.HostAlias) bool { return a.IP == p.Status.PodIP })
	if hasMoved := p.Annotations[api.FromKey] != ""; hasMoved && hasAlias { // with the name that it had first
		return
	}
	twin.HostAliases = append(twin.HostAliases, corev1.HostAlias{IP: p.Status.PodIP, Hostnames: []string{name}})
}

// keepModes stops a twin's kubelet from applying the fsGroup again to every file of a claim that the running pod uses.
func keepModes(twin *corev1.PodSpec) {
	hasClaim := slices.ContainsFunc(twin.Volumes, func(v corev1.Volume) bool { return v.PersistentVolumeClaim != nil })
	if s := twin.SecurityContext; hasClaim && s != nil && s.FSGroup != nil {
		s.FSGroupChangePolicy = new(corev1.FSGroupChangeOnRootMismatch)
	}
}
