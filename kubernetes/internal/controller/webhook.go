package controller

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	admissionv1 "k8s.io/api/admission/v1"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/log"
	"sigs.k8s.io/controller-runtime/pkg/webhook/admission"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/kubernetes/api"
)

const (
	// answerPatience is how long an eviction waits for its move. The API server gives a webhook 30 s.
	answerPatience = 20 * time.Second
	// retryWindow is how long after a move's end an eviction is taken to ask about that move. kubectl asks every 5 s.
	retryWindow = 8 * time.Second
	// retryAfter is when an evictor's client should repeat an eviction whose move goes on. client-go does so ten times by
	// itself, even for an evictor that asks once. It is the least that can be asked, since the old record soon goes.
	retryAfter = time.Second
)

func refusal(code int32, reason metav1.StatusReason, format string, args ...any) admission.Response {
	return admission.Response{AdmissionResponse: admissionv1.AdmissionResponse{
		Result: &metav1.Status{Code: code, Reason: reason, Message: fmt.Sprintf(format, args...)},
	}}
}

// notYet is the answer that every evictor repeats its call after, as it must for a disruption budget.
func notYet(format string, args ...any) admission.Response {
	return refusal(http.StatusTooManyRequests, metav1.StatusReasonTooManyRequests, format, args...)
}

// gone ends the evictor's work on a pod, without counting as one more eviction.
func gone(format string, args ...any) admission.Response {
	r := refusal(http.StatusNotFound, metav1.StatusReasonNotFound, format, args...)
	return r.WithWarnings(r.Result.Message) // which kubectl prints
}

func moved(m *api.PodMove) admission.Response {
	now := m.Status.To
	if !m.Ended() {
		now = m.Status.From
	}
	return gone("pod %s has moved to %s, as %s", m.Name, now.Node, now.Name)
}

// policy returns what a pod's eviction does.
func (c *Controller) policy(p *corev1.Pod) api.Policy {
	switch chosen := api.Policy(p.Annotations[api.PolicyKey]); {
	case !alive(p) || p.Status.Phase != corev1.PodRunning || belongsToNode(p):
		return api.Never
	case hasCrashed(p) && !hasEmptyDir(p) && !inMove(p): // It has no process to move, and a restart keeps none of its files.
		return api.Never
	case chosen != "":
		return chosen
	case c.runsUnderPerch(p) && !p.Spec.HostNetwork:
		return c.Default
	}
	return api.Never
}

// hasCrashed reports whether each of a pod's containers has ended, and none has started again.
func hasCrashed(p *corev1.Pod) bool {
	hasEnded := func(s corev1.ContainerStatus) bool {
		return s.State.Terminated != nil || s.State.Waiting != nil && s.LastTerminationState.Terminated != nil
	}
	all := slices.Concat(p.Status.InitContainerStatuses, p.Status.ContainerStatuses)
	return len(p.Status.ContainerStatuses) > 0 && !slices.ContainsFunc(all, func(s corev1.ContainerStatus) bool { return !hasEnded(s) })
}

func hasEmptyDir(p *corev1.Pod) bool {
	return slices.ContainsFunc(p.Spec.Volumes, func(v corev1.Volume) bool { return v.EmptyDir != nil })
}

// belongsToNode reports whether a pod is a DaemonSet's, or a static one.
func belongsToNode(p *corev1.Pod) bool {
	owner := metav1.GetControllerOf(p)
	return owner != nil && (owner.Kind == "DaemonSet" || owner.Kind == "Node")
}

func inMove(p *corev1.Pod) bool {
	isMove := func(r metav1.OwnerReference) bool {
		return r.Kind == api.Kind.Kind && r.APIVersion == api.Kind.GroupVersion().String()
	}
	return p.Annotations[api.NameKey] != "" || p.Annotations[pod.ArrivalKey] != "" || slices.ContainsFunc(p.OwnerReferences, isMove)
}

func (c *Controller) evict(ctx context.Context, r admission.Request) admission.Response {
	e, err := parseEviction(r)
	if err != nil {
		return admission.Errored(http.StatusBadRequest, err)
	}
	p, err := readPod(ctx, c.api, r.Namespace, r.Name)
	if err != nil {
		return notYet("%v", err)
	}
	if p == nil || *cmp.Or(e.Preconditions.UID, &p.UID) != p.UID {
		return gone("pod %s has gone", r.Name)
	}
	answer, err := c.answer(ctx, e, p)
	if err != nil {
		return notYet("%v", err)
	}
	return answer
}

func (c *Controller) answer(ctx context.Context, e eviction, p *corev1.Pod) (admission.Response, error) {
	m := new(api.PodMove)
	if err := c.api.Get(ctx, kube.ObjectKeyFromObject(p), m); kube.IgnoreNotFound(err) != nil {
		return admission.Response{}, err
	}
	recent := time.Since(m.Status.Since.Time) < retryWindow
	if m.Spec.UID == p.UID && recent && (m.Status.Phase == api.Succeeded || m.Between()) && isSlow(m) && !e.dryRun {
		return c.succeed(ctx, e, p, m) // the move may have ended between two repeats of its eviction
	}
	// An eviction that goes by name may be the repeat of one that has worked.
	if m.Between() && (!m.Ended() || m.Status.Phase == api.Succeeded && recent) {
		if drained, err := c.isShunned(ctx, p); !drained && e.byName || p.UID == m.Spec.UID {
			return moved(m), err
		}
	}
	switch policy := c.policy(p); {
	case m.Spec.UID == p.UID && m.Status.Phase == api.Succeeded:
		return moved(m), nil
	case m.Spec.UID == p.UID && !m.Ended() && !e.dryRun:
		return c.await(ctx, e, p, m)
	case lingers(p):
		return gone("pod %s has moved, and is now %s", p.Name, p.Annotations[releasedKey]), nil
	case inMove(p) && alive(p):
		return notYet("pod %s is part of a move that has not ended", p.Name), nil
	case !policy.Valid():
		return notYet("the annotation %s must be always, prefer or never, and is %q", api.PolicyKey, policy), nil
	case policy == api.Never:
		return c.allow(ctx, p)
	case e.dryRun:
		return c.forecast(ctx, p, policy)
	case m.Spec.UID == p.UID && (recent || policy == api.Prefer):
		return c.await(ctx, e, p, m)
	}
	m, err := c.startMove(ctx, p, m)
	if err != nil {
		return admission.Response{}, err
	}
	return c.await(ctx, e, p, m)
}

// forecast answers a dry run, from the pod's record alone.
func (c *Controller) forecast(ctx context.Context, p *corev1.Pod, policy api.Policy) (admission.Response, error) {
	why := obstacleInSpec(p)
	if why != "" && policy == api.Prefer {
		return admission.Allowed("").WithWarnings(fmt.Sprintf("pod %s would be evicted, since it cannot move: %s", p.Name, why)), nil
	}
	if why != "" {
		return notYet("pod %s cannot move: %s", p.Name, why), nil
	}
	answer := gone("pod %s would be moved, if its node finds no obstacle", p.Name)
	budgets, err := c.budgetsOf(ctx, c.cache, p)
	if len(budgets) > 1 || len(budgets) == 1 && budgets[0].Status.DisruptionsAllowed < 1 { // the API server would refuse, though a move spends none
		return answer, err
	}
	return admission.Allowed("").WithWarnings(answer.Warnings...), err
}

// isShunned reports whether a pod's node has been cordoned or tainted since the pod was placed there.
func (c *Controller) isShunned(ctx context.Context, p *corev1.Pod) (bool, error) {
	var node corev1.Node
	if p.Spec.NodeName == "" {
		return false, nil
	}
	err := c.api.Get(ctx, kube.ObjectKey{Name: p.Spec.NodeName}, &node)
	repels := func(taint corev1.Taint) bool {
		return taint.Effect != corev1.TaintEffectPreferNoSchedule &&
			!slices.ContainsFunc(p.Spec.Tolerations, func(t corev1.Toleration) bool { return t.ToleratesTaint(log.FromContext(ctx), &taint, true) })
	}
	return node.Spec.Unschedulable || slices.ContainsFunc(node.Spec.Taints, repels), kube.IgnoreNotFound(err)
}

// startMove replaces the last move under the pod's name, if that exists and has ended.
func (c *Controller) startMove(ctx context.Context, p *corev1.Pod, last *api.PodMove) (*api.PodMove, error) {
	if last.Ended() {
		if err := c.remove(ctx, last); err != nil {
			return nil, err
		}
	}
	m := &api.PodMove{ObjectMeta: metav1.ObjectMeta{Namespace: p.Namespace, Name: p.Name}, Spec: api.Spec{UID: p.UID}}
	inheritFailures(m, last)
	err := c.api.Create(ctx, m)
	if apierrors.IsAlreadyExists(err) {
		err = fmt.Errorf("the last move of a pod %s has not ended", p.Name)
	}
	return m, err
}

func (c *Controller) await(ctx context.Context, e eviction, p *corev1.Pod, m *api.PodMove) (admission.Response, error) {
	waiting, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	for !m.Ended() && !m.Between() && c.life.Err() == nil && wait.For(waiting, 50*time.Millisecond) {
		if now := new(api.PodMove); c.cache.Get(waiting, kube.ObjectKeyFromObject(m), now) == nil && now.UID == m.UID {
			m = now
		}
	}
	switch failed := m.Status.Phase == api.Failed; {
	case failed && c.policy(p) == api.Prefer:
		answer, err := c.allow(ctx, p)
		return answer.WithWarnings(fmt.Sprintf("pod %s is evicted, since it cannot move: %s", p.Name, m.Status.Message)), err
	case failed:
		return notYet("pod %s cannot move: %s", p.Name, m.Status.Message), nil
	case m.Ended() || m.Between():
		return c.succeed(ctx, e, p, m)
	}
	answer := notYet("pod %s is moving: %s", p.Name, cmp.Or(m.Status.Message, string(m.Status.Phase), "it is being checked"))
	if _, deferrable := p.Annotations[deferrableKey]; deferrable {
		answer.Result.Message += ". " + deferredWords
	}
	answer.Result.Details = &metav1.StatusDetails{RetryAfterSeconds: int32(retryAfter.Seconds())}
	return answer, nil
}

// isSlow reports whether a move has outlasted an eviction's wait for it.
func isSlow(m *api.PodMove) bool { return time.Since(m.CreationTimestamp.Time) >= answerPatience }

// The descheduler counts a refusal with deferredWords as an eviction under way, if the pod has the annotation deferrableKey.
const deferrableKey, deferredWords = "descheduler.alpha.kubernetes.io/request-evict-only", "Eviction triggered evacuation"

// allow lets Kubernetes evict a pod as usual.
func (c *Controller) allow(ctx context.Context, p *corev1.Pod) (admission.Response, error) {
	name, err := c.inflatedBudget(ctx, p)
	if name != "" {
		return notYet("the disruption budget %s counts a pod that is moving or has gone", name), nil
	}
	return admission.Allowed(""), err
}
