package controller

import (
	"cmp"
	"context"
	"slices"
	"sync"

	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	kube "sigs.k8s.io/controller-runtime/pkg/client"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/kubernetes/api"
)

// A pod that moves stays available, so a move spends nothing of a disruption budget. But the pods of one budget freeze in turn.

type budget struct {
	policyv1.PodDisruptionBudget
	selector labels.Selector
}

func (c *Controller) budgetsOf(ctx context.Context, from kube.Reader, p *corev1.Pod) (found []budget, err error) {
	var all policyv1.PodDisruptionBudgetList
	if err := from.List(ctx, &all, kube.InNamespace(p.Namespace)); err != nil {
		return nil, err
	}
	for _, b := range all.Items {
		if selector, err := metav1.LabelSelectorAsSelector(b.Spec.Selector); err == nil && selector.Matches(labels.Set(p.Labels)) {
			found = append(found, budget{b, selector})
		}
	}
	return found, nil
}

// inflatedBudget names one of a pod's budgets that counts a twin as healthy, and so would allow an eviction too many.
func (c *Controller) inflatedBudget(ctx context.Context, p *corev1.Pod) (string, error) {
	budgets, err := c.budgetsOf(ctx, c.api, p)
	for _, b := range budgets {
		var pods corev1.PodList
		if err := c.api.List(ctx, &pods, kube.InNamespace(p.Namespace), kube.MatchingLabelsSelector{Selector: b.selector}); err != nil {
			return "", err
		}
		var healthy int32
		for _, other := range pods.Items {
			if other.Annotations[pod.ArrivalKey] != "" { // it may get ready before the eviction is judged
				return b.Name, nil
			} else if alive(&other) && isReady(&other) {
				healthy++
			}
		}
		if b.Status.CurrentHealthy > healthy {
			return b.Name, nil
		}
	}
	return "", err
}

// awaitTurn waits until a pod may freeze.
func (c *Controller) awaitTurn(ctx context.Context, p *corev1.Pod) (end func(), err error) {
	budgets, err := c.budgetsOf(ctx, c.cache, p)
	if err != nil {
		return nil, err
	}
	limits := map[string]int{"node " + p.Spec.NodeName: c.Parallel, turnOf(p): 1}
	for _, b := range budgets {
		limits[b.Namespace+"/"+b.Name] = 1
	}
	free, err := c.turns.take(ctx, limits)
	if err != nil {
		return nil, err
	}
	for {
		switch busy, err := c.inheritedMove(ctx, p, budgets); {
		case err == nil && !busy:
			return free, nil
		case err != nil || !wait.For(ctx, poll):
			free()
			return nil, cmp.Or(err, ctx.Err())
		}
	}
}

func turnOf(p *corev1.Pod) string { return "pod " + string(p.UID) }

// inheritedMove reports whether a pod of the same node or budgets is being copied without a turn, as after a crash.
func (c *Controller) inheritedMove(ctx context.Context, p *corev1.Pod, budgets []budget) (bool, error) {
	var pods corev1.PodList
	if err := c.cache.List(ctx, &pods, kube.UnsafeDisableDeepCopy); err != nil {
		return false, err
	}
	for i := range pods.Items {
		other := &pods.Items[i]
		shares := func(b budget) bool {
			return b.Namespace == other.Namespace && b.selector.Matches(labels.Set(other.Labels))
		}
		marked := other.Annotations[api.MovingKey] != "" && other.Annotations[pod.ArrivalKey] == "" && other.Annotations[releasedKey] == ""
		if !marked || c.turns.has(turnOf(other)) || other.Spec.NodeName != p.Spec.NodeName && !slices.ContainsFunc(budgets, shares) {
			continue
		}
		if id, err := addr.ParseID(other.Status.PodIP); err != nil { // it has no task
			continue
		} else if task, err := c.store.GetTask(ctx, id); err != nil || task.State == client.TaskMoving {
			return true, err
		}
	}
	return false, nil
}

// turns counts the holders of each key.
type turns struct {
	mu    sync.Mutex
	held  map[string]int
	freed chan struct{} // closed when a turn ends
}

func (t *turns) has(key string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.held[key] > 0
}

// take waits until every key has fewer holders than its limit.
func (t *turns) take(ctx context.Context, limits map[string]int) (end func(), err error) {
	for freed := t.try(limits); freed != nil; freed = t.try(limits) {
		select {
		case <-freed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		for key := range limits {
			if t.held[key]--; t.held[key] == 0 {
				delete(t.held, key)
			}
		}
		close(t.freed)
		t.freed = make(chan struct{})
	}, nil
}

// try returns nil if it has taken the turn.
func (t *turns) try(limits map[string]int) <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.held == nil {
		t.held, t.freed = map[string]int{}, make(chan struct{})
	}
	for key, limit := range limits {
		if t.held[key] >= limit {
			return t.freed
		}
	}
	for key := range limits {
		t.held[key]++
	}
	return nil
}
