package controller

import (
	"context"
	"errors"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/log"

	"perch.example/perch/client"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/kubernetes/api"
)

// This file does in Kubernetes what the store's own state calls for: it follows cordons and drains, and clears up lost tasks.

const (
	// drainRetry spaces the moves of a pod that keeps failing under perch drain.
	drainRetry = 10 * time.Second
	// tagSuffix ends the name of a pod's task once it has moved. Its node no longer owns it after a reboot.
	tagSuffix = ".moved-pod"
)

func (c *Controller) followStore(ctx context.Context) error {
	for said := ""; wait.For(ctx, time.Second); {
		logOnce(ctx, &said, errors.Join(c.followHosts(ctx), c.deleteLostTasks(ctx)), "cannot follow the store; still trying")
	}
	return nil
}

// logOnce logs an error, which may be nil, unless it is the one that was last said.
func logOnce(ctx context.Context, said *string, err error, message string) {
	if err == nil {
		*said = ""
		return
	}
	if err.Error() != *said {
		*said = err.Error()
		log.FromContext(ctx).Error(err, message)
	}
}

func (c *Controller) tag(ctx context.Context, task client.Task, p *corev1.Pod) error {
	if task.Name != "" {
		return nil
	}
	_, err := c.store.NameTask(ctx, client.NameRequest{ID: task.ID, NewName: string(p.UID) + tagSuffix})
	return err
}

func (c *Controller) followHosts(ctx context.Context) error {
	if err := c.followNodes(ctx); err != nil { // first, or a twin could be sent to another host of the drain
		return err
	}
	var failed error
	for drain, err := range c.store.ListDrains(ctx, client.DrainFilter{Open: true}) {
		if err == nil {
			drain, err = c.store.GetDrain(ctx, drain.RequestID)
		}
		if err == nil && drain.State == client.DrainRunning && drain.Mode != client.MovePlanned {
			err = c.empty(ctx, drain.Members)
		}
		failed = errors.Join(failed, err)
	}
	return failed
}

// empty does for perch drain what kubectl drain would, without its --force or --delete-emptydir-data.
func (c *Controller) empty(ctx context.Context, hosts []client.Host) error {
	var pods corev1.PodList
	failed := c.cache.List(ctx, &pods, kube.UnsafeDisableDeepCopy)
	for _, p := range pods.Items {
		onHost := slices.ContainsFunc(hosts, func(h client.Host) bool { return h.Name == p.Spec.NodeName && h.State == client.HostCordoned })
		if onHost && alive(&p) && !p.Spec.HostNetwork && !inMove(&p) {
			failed = errors.Join(failed, c.sendAway(ctx, p.DeepCopy()))
		}
	}
	return failed
}

func (c *Controller) sendAway(ctx context.Context, p *corev1.Pod) error {
	last := new(api.PodMove)
	if err := c.cache.Get(ctx, kube.ObjectKeyFromObject(p), last); kube.IgnoreNotFound(err) != nil || err == nil && !last.Ended() {
		return err
	}
	policy, failed := c.policy(p), last.Spec.UID == p.UID && last.Status.Phase == api.Failed
	switch {
	case (policy == api.Never || policy == api.Prefer && failed) && replaceable(p):
		eviction := &policyv1.Eviction{DeleteOptions: metav1.NewPreconditionDeleteOptions(string(p.UID))}
		if err := c.api.SubResource("eviction").Create(ctx, p, eviction); !apierrors.IsTooManyRequests(err) {
			return kube.IgnoreNotFound(err)
		}
	case (policy == api.Always || policy == api.Prefer) && time.Since(last.Status.Since.Time) > drainRetry:
		_, err := c.startMove(ctx, p, last)
		return err
	}
	return nil
}

// replaceable reports whether another node would get a pod like this one, with nothing missing.
func replaceable(p *corev1.Pod) bool {
	return metav1.GetControllerOf(p) != nil && !belongsToNode(p) && !finished(p) && !hasEmptyDir(p)
}
