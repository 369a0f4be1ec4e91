package controller

import (
	"context"
	"slices"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/util/retry"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/controller/controllerutil"
	"sigs.k8s.io/controller-runtime/pkg/reconcile"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/kubernetes/api"
)

// A second hop's twin has the pod's name, so whoever looks the pod up gives objects to the twin. If that twin is withdrawn
// or preempted, the garbage collector would delete them while the pod runs on. So the twin has a finalizer from its
// creation, and this file passes what it owns to the pod. Until then the objects stay the twin's, since a queue finds by
// such an object which pod to let through to the scheduler. The policy perch-dependents refuses a deletion in the
// foreground, for which the collector would wait for no finalizer.

const (
	dependentsFinalizer = "perch.example/dependents"
	// aliasDelay lets the API server hear that a twin's UID now means the pod, and the garbage collector hear of the
	// objects that were made before that.
	aliasDelay = time.Second
)

func mayOwnForItsPod(p kube.Object) bool {
	return controllerutil.ContainsFinalizer(p, dependentsFinalizer)
}

func awaitsReturn(p kube.Object) bool { return p.GetDeletionTimestamp() != nil && mayOwnForItsPod(p) }

// isWithdrawn reports whether a record is that of a second hop's twin that has been deleted.
func isWithdrawn(p *corev1.Pod) bool {
	return !alive(p) && p.Annotations[pod.ArrivalKey] != "" && p.Annotations[api.RunsAsKey] != ""
}

// returnDependents lets a deleted twin go once its pod has what it owned.
func (c *Controller) returnDependents(ctx context.Context, r reconcile.Request) (reconcile.Result, error) {
	twin, err := readPod(ctx, c.api, r.Namespace, r.Name)
	if twin == nil || !awaitsReturn(twin) {
		return reconcile.Result{}, err
	}
	var heir *corev1.Pod
	if isWithdrawn(twin) {
		if heir, err = readPod(ctx, c.api, r.Namespace, twin.Annotations[api.RunsAsKey]); err != nil {
			return reconcile.Result{}, err
		}
	}
	if alive(heir) {
		// The next twin takes this record's end to mean that the address is free on its node. kubelet ends the grace once it is.
		if grace := twin.DeletionGracePeriodSeconds; grace != nil && *grace > 0 && time.Since(twin.DeletionTimestamp.Time) < twinPatience {
			return reconcile.Result{RequeueAfter: poll}, nil
		}
		if err := c.bequeath(ctx, twin, heir); err != nil {
			return reconcile.Result{}, err
		}
	}
	return reconcile.Result{}, retry.RetryOnConflict(retry.DefaultRetry, func() error { // the collector edits it too
		now, err := readPod(ctx, c.api, r.Namespace, r.Name)
		if now == nil || now.UID != twin.UID {
			return err
		}
		return kube.IgnoreNotFound(c.edit(ctx, now, func() { controllerutil.RemoveFinalizer(now, dependentsFinalizer) }))
	})
}

// bequeath treats a twin as an earlier record of its pod. The webhook for owners then passes on what the controller may
// not read, as the collector orphans that, and whatever names the twin later.
func (c *Controller) bequeath(ctx context.Context, twin, heir *corev1.Pod) error {
	if err := c.edit(ctx, heir, func() { noteWithdrawn(heir, twin.UID) }); err != nil {
		return err
	}
	if err := c.listMoved(ctx); err != nil {
		return err
	}
	if !wait.For(ctx, aliasDelay) {
		return ctx.Err()
	}
	if err := c.passDependents(ctx, twin.UID, heir); refused(err) {
		c.events.Eventf(heir, twin, corev1.EventTypeWarning, "Orphaned", "Move", "What its twin owned will outlast it: %.900s", err.Error())
	} else if err != nil {
		return err
	}
	return c.remove(ctx, twin, kube.GracePeriodSeconds(0), kube.PropagationPolicy(metav1.DeletePropagationOrphan))
}

// noteWithdrawn adds a twin to a pod's UIDs, in the place that is the first to be dropped.
func noteWithdrawn(p *corev1.Pod, twin types.UID) {
	all := uids(p)
	if slices.Contains(all, string(twin)) {
		return
	}
	if len(all) >= maxUIDs {
		all = slices.Delete(all, 1, 2)
	}
	all = slices.Insert(all, min(1, len(all)), string(twin))
	metav1.SetMetaDataAnnotation(&p.ObjectMeta, uidsKey, strings.Join(all, " "))
}
