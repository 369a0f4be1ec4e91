package controller

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/distribution/reference"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/rand"
	kube "sigs.k8s.io/controller-runtime/pkg/client"

	"perch.example/perch/addr"
	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/kubernetes/api"
)

// place makes the twin, and waits until it is ready.
func (m *move) place(ctx context.Context) error {
	m.again = 2 * time.Second
	if !m.Status.KeepsName { // It holds a name that nobody wants, so that it can see before the freeze that holds work.
		m.Status.Hold.Name = m.Status.To.Name
	}
	switch {
	case !alive(m.from):
		m.giveUp("it was deleted")
	case cancelled(m.PodMove):
		m.giveUp("the move was cancelled")
	case m.to == nil && m.Status.To.UID == "":
		return m.createTwin(ctx)
	case !alive(m.to):
		m.enter(api.Undoing, "its twin was deleted")
	case m.to.Status.Phase == corev1.PodFailed:
		m.tryElsewhere("its twin failed: " + m.to.Status.Message)
	case m.to.Spec.NodeName == m.from.Spec.NodeName: // The scheduler had yet to see that node's label.
		m.enter(api.Undoing, "its twin was given its own node")
	case outdated(m.from, m.to):
		m.remake()
	case difference(m.from, m.to) != "":
		m.giveUp(difference(m.from, m.to))
	case differenceOfNode(m.from, m.to) != "":
		m.tryElsewhere(differenceOfNode(m.from, m.to))
	case hasStarted(m.to) && !isStarting(m.from):
		return m.clearForFreeze(ctx)
	case !isReady(m.from) && !gated(m.to) && m.to.Spec.NodeName != "": // so it may never report that it has started
		m.remake()
	default:
		return m.awaitTwin(ctx)
	}
	return nil
}

// remake replaces a twin that is outdated, which costs no try.
func (m *move) remake() {
	m.tryAgain("it was changed while its twin got ready")
}

func (m *move) newTwin() (*corev1.Pod, error) {
	twin, err := twinOf(m.from, m.id)
	if err != nil {
		return nil, err
	}
	twin.Name, twin.OwnerReferences, twin.Annotations[api.MovingKey] = m.Status.To.Name, m.owner(), m.Name
	shun(twin.Spec.Affinity.NodeAffinity, shunnedBy(m.PodMove))
	if !m.isLastHop() {
		pinName(twin, m.from.Name)
	}
	if m.Between() {
		twin.Annotations[api.RunsAsKey] = m.from.Name
		twin.Finalizers = []string{dependentsFinalizer}
		if set := m.statefulSet(); set != nil { // which does nothing for its other pods while it lacks this one
			twin.OwnerReferences = append(withoutControl(m.owner()), *set)
		}
	}
	twin.OwnerReferences = withParents(twin.OwnerReferences, m.from) // in case the old record goes with its node
	return twin, nil
}

func (m *move) createTwin(ctx context.Context) error {
	twin, err := m.newTwin()
	if err != nil {
		return err
	}
	if err := m.labelNodes(ctx, append([]string{m.from.Spec.NodeName}, shunnedBy(m.PodMove)...)); err != nil {
		return err
	}
	switch err := m.api.Create(ctx, twin); {
	case apierrors.IsAlreadyExists(err):
		m.Status.Message = "its first record still has its name, and stays for a minute if it has a token"
	case refused(err):
		m.giveUp("its twin was refused: " + err.Error())
	default:
		return err
	}
	return nil
}

func (m *move) awaitTwin(ctx context.Context) error {
	waits, limit := fmt.Sprintf("its twin %s is not ready on %s", m.to.Name, m.to.Spec.NodeName), m.StartTimeout
	if m.to.Spec.NodeName == "" {
		waits, limit = "no node has taken its twin. "+condition(m.to, corev1.PodScheduled).Message, m.ScheduleTimeout
	} else if isStarting(m.from) {
		waits = "it has not passed its startup probe"
	}
	patient := m.Between() && m.to.Spec.NodeName == "" // since another twin would only wait in its place
	if m.Status.Message = waits; !patient && time.Since(waitingSince(m.to)) > limit {
		m.giveUp(waits)
		return nil
	}
	if err := m.mirror(ctx); err != nil {
		return err
	} else if patient && m.statefulSet() != nil {
		return m.standIn(ctx)
	}
	return nil
}

// standIn shows a StatefulSet whether its pod is ready, on the twin that has the pod's name and no node yet.
func (m *move) standIn(ctx context.Context) error {
	if isReady(m.from) == isReady(m.to) {
		return nil
	}
	before := m.to.DeepCopy()
	m.to.Status.Conditions = withoutReadiness(m.to)
	if isReady(m.from) {
		ready := condition(m.from, corev1.PodReady)
		ready.Reason = "" // which may still be the first hop's mirroredReason
		m.to.Status.Phase, m.to.Status.Conditions = corev1.PodRunning, append(m.to.Status.Conditions, ready)
	}
	return m.api.Status().Patch(ctx, m.to, kube.MergeFromWithOptions(before, kube.MergeFromWithOptimisticLock{}))
}

func withoutReadiness(p *corev1.Pod) []corev1.PodCondition {
	return slices.DeleteFunc(slices.Clone(p.Status.Conditions), func(c corev1.PodCondition) bool { return c.Type == corev1.PodReady })
}

// waitingSince returns when a twin found its node, or else when it was made.
func waitingSince(twin *corev1.Pod) time.Time {
	if c := condition(twin, corev1.PodScheduled); c.Status == corev1.ConditionTrue {
		return c.LastTransitionTime.Time
	}
	return twin.CreationTimestamp.Time
}

func condition(p *corev1.Pod, kind corev1.PodConditionType) corev1.PodCondition {
	if at := slices.IndexFunc(p.Status.Conditions, func(c corev1.PodCondition) bool { return c.Type == kind }); at >= 0 {
		return p.Status.Conditions[at]
	}
	return corev1.PodCondition{}
}

func isReady(p *corev1.Pod) bool { return condition(p, corev1.PodReady).Status == corev1.ConditionTrue }

// keepsName is false only under the owners that are known not to care what their pods are called.
func keepsName(p *corev1.Pod) bool {
	owner := metav1.GetControllerOf(p)
	return owner == nil || p.GenerateName == "" ||
		!slices.Contains([]string{"apps/v1 ReplicaSet", "v1 ReplicationController", "batch/v1 Job"}, owner.APIVersion+" "+owner.Kind)
}

// maxLabel bounds a host name, and the names that Kubernetes generates.
const maxLabel = 63

func twinName(p *corev1.Pod) string {
	const random = 5
	prefix := p.GenerateName
	if keepsName(p) {
		prefix = p.Name + "-moving-"
	}
	return prefix[:min(len(prefix), maxLabel-random)] + rand.String(random)
}

// inheritedKey lists the annotations that a twin has from its pod. Its others are from admission or the scheduler.
const inheritedKey = "perch.example/inherited"

// inheritAnnotations replaces those with the ones that the pod has now.
func inheritAnnotations(twin, p *corev1.Pod) {
	for key := range strings.FieldsSeq(twin.Annotations[inheritedKey]) {
		delete(twin.Annotations, key)
	}
	all := maps.Clone(p.Annotations)
	for _, key := range []string{pod.ArrivalKey, api.MovingKey, api.FromKey, api.NameKey, inheritedKey, unreadyKey, lastingNameKey} {
		delete(all, key)
	}
	maps.Copy(twin.Annotations, all)
	twin.Annotations[inheritedKey] = strings.Join(slices.Sorted(maps.Keys(all)), " ")
}

// placementKeys are the labels that the API server copies from a pod's node.
var placementKeys = []string{corev1.LabelTopologyZone, corev1.LabelTopologyRegion}

// withPlacement returns a pod's labels, but with another's for those.
func withPlacement(labels, placed map[string]string) map[string]string {
	labels = maps.Clone(labels)
	for _, key := range placementKeys {
		if labels[key] != "" && placed[key] != "" {
			labels[key] = placed[key]
		}
	}
	return labels
}

// twinOf returns a twin with no name or owner. It has the pod's labels, so that the scheduler judges it as it would the pod.
func twinOf(p *corev1.Pod, id addr.ID) (*corev1.Pod, error) {
	twin := &corev1.Pod{Spec: *p.Spec.DeepCopy(), ObjectMeta: metav1.ObjectMeta{
		Namespace: p.Namespace, GenerateName: p.GenerateName, Labels: maps.Clone(p.Labels), Annotations: map[string]string{},
	}}
	inheritAnnotations(twin, p)
	arrival, err := json.Marshal(arrivalOf(p, id))
	twin.Annotations[pod.ArrivalKey], twin.Annotations[api.FromKey] = string(arrival), p.Spec.NodeName
	twin.Annotations[digestKey] = digest(p)
	twin.Spec.ReadinessGates = slices.DeleteFunc(twin.Spec.ReadinessGates, isArrivalGate)
	if !isReady(p) {
		twin.Spec.ReadinessGates = append(twin.Spec.ReadinessGates, corev1.PodReadinessGate{ConditionType: arrivalGate})
		twin.Annotations[unprobedKey] = "true"
	}
	twin.Spec.NodeName, twin.Spec.EphemeralContainers = "", nil
	keepHostName(&twin.Spec, p)
	keepModes(&twin.Spec)
	replaceFieldPath(&twin.Spec, lastingNamePath, namePath)
	for _, list := range [][]corev1.Container{twin.Spec.InitContainers, twin.Spec.Containers} {
		for i, c := range list {
			list[i].Image = pinned(c.Image, imageID(p, c.Name))
			pinSubPaths(&list[i], p)
		}
	}
	// Admission takes these from the pod's classes, and refuses a pod that has them from before a change to those.
	twin.Spec.Priority, twin.Spec.PreemptionPolicy, twin.Spec.Overhead = nil, nil, nil
	dropMergedKeys(&twin.Spec)
	avoid(&twin.Spec, p.Spec.NodeName, p.Annotations[api.FromKey])
	return twin, err
}

func arrivalOf(p *corev1.Pod, id addr.ID) pod.Arrival {
	a := pod.Arrival{Task: id, Excused: map[string][][]string{}, SameSubPaths: sameSubPaths(p)}
	for _, c := range p.Spec.InitContainers {
		if c.RestartPolicy == nil || *c.RestartPolicy != corev1.ContainerRestartPolicyAlways {
			a.Finished = append(a.Finished, c.Name)
		}
	}
	for _, c := range containers(p) {
		if failsReadiness(p, c) {
			a.Unready, c.ReadinessProbe = append(a.Unready, c.Name), nil
		}
		for _, probe := range []*corev1.Probe{c.StartupProbe, c.ReadinessProbe, c.LivenessProbe} {
			if probe != nil && probe.Exec != nil {
				a.Excused[c.Name] = append(a.Excused[c.Name], probe.Exec.Command)
			}
		}
		if l := c.Lifecycle; l != nil && l.PostStart != nil && l.PostStart.Exec != nil {
			a.Excused[c.Name] = append(a.Excused[c.Name], l.PostStart.Exec.Command)
		}
	}
	return a
}

func containers(p *corev1.Pod) []corev1.Container {
	return slices.Concat(p.Spec.InitContainers, p.Spec.Containers)
}

// difference says how a twin is unfit to take a pod, if that is known yet. It has passed admission anew.
func difference(p, twin *corev1.Pod) string {
	if !slices.EqualFunc(containers(p), containers(twin), func(a, b corev1.Container) bool { return a.Name == b.Name }) {
		return "an admission webhook gave its twin other containers"
	} else if p.Annotations[pod.TenantKey] != twin.Annotations[pod.TenantKey] {
		return "its namespace has changed tenants since it started"
	}
	for i, c := range containers(twin) {
		if hasLessMemory(containers(p)[i], c) {
			return fmt.Sprintf("a LimitRange or a webhook gave its twin's container %s a lower memory limit, of %v", c.Name, c.Resources.Limits.Memory())
		}
	}
	return ""
}

// differenceOfNode is difference for what a twin on another node might not have, such as an image whose tag has moved.
func differenceOfNode(p, twin *corev1.Pod) string {
	if !hasStarted(twin) {
		return ""
	}
	if twin.Status.PodIP != p.Status.PodIP {
		return fmt.Sprintf("%s gave its twin another address, so its CNI configuration passes no annotations", twin.Spec.NodeName)
	}
	for _, c := range containers(twin) {
		_, ours, _ := strings.Cut(imageID(p, c.Name), "sha256:")
		_, theirs, _ := strings.Cut(imageID(twin, c.Name), "sha256:")
		if ours != theirs && !strings.Contains(c.Image, "@") {
			return fmt.Sprintf("%s has another image under the name %s", twin.Spec.NodeName, c.Image)
		}
	}
	return ""
}

func imageID(p *corev1.Pod, container string) string {
	for _, s := range slices.Concat(p.Status.InitContainerStatuses, p.Status.ContainerStatuses) {
		if s.Name == container {
			return s.ImageID
		}
	}
	return ""
}

// pinned adds to an image's name the digest that it was pulled by. One that was imported has none under that name.
func pinned(image, id string) string {
	name, err := reference.ParseNormalizedNamed(image)
	if repository, digest, _ := strings.Cut(id, "@"); err == nil && name.Name() == repository && !strings.Contains(image, "@") {
		return image + "@" + digest
	}
	return image
}
