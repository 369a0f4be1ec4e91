// Package controller answers a pod's eviction by moving it.
//
// The webhook turns the eviction into a PodMove. The controller then makes a twin of the pod, has the store move the
// task into it, and hands it to the pod's owner. It keeps nothing in memory that it would miss after a crash, and only
// the store says which of the two pods is alive.
package controller

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"net/http"
	"sync"
	"time"

	"github.com/go-logr/logr"
	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/client-go/tools/events"
	"k8s.io/client-go/util/workqueue"
	"sigs.k8s.io/controller-runtime/pkg/builder"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/controller"
	"sigs.k8s.io/controller-runtime/pkg/handler"
	"sigs.k8s.io/controller-runtime/pkg/manager"
	"sigs.k8s.io/controller-runtime/pkg/predicate"
	"sigs.k8s.io/controller-runtime/pkg/reconcile"
	"sigs.k8s.io/controller-runtime/pkg/webhook/admission"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/kubernetes/api"
	"perch.example/perch/kubernetes/internal/settings"
)

// workers is high because each waits for its move's turn, and then for the move.
const workers = 1024

// A Store is what the controller needs of a [client.Client].
type Store interface {
	GetTask(context.Context, addr.ID) (client.Task, error)
	ListTasks(context.Context, client.TaskFilter) iter.Seq2[client.Task, error]
	TaskHistory(context.Context, addr.ID) (client.History, error)
	NameTask(context.Context, client.NameRequest) (addr.ID, error)
	DeleteTasks(context.Context, client.DeleteRequest) (int, error)
	DateRequestID(context.Context, string) (string, error)
	Move(context.Context, client.MoveRequest) (client.Moved, error)
	CancelMove(context.Context, client.CancelMoveRequest) error
	ListHosts(context.Context, client.HostFilter) iter.Seq2[client.Host, error]
	SwitchOffHosts(context.Context, client.SwitchOffManyRequest) (client.SwitchedOff, error)
	RetireHosts(context.Context, client.CordonRequest) error
	CheckDrain(context.Context, client.DrainRequest) (client.DrainForecast, error)
	ListDrains(context.Context, client.DrainFilter) iter.Seq2[client.DrainInfo, error]
	GetDrain(context.Context, string) (client.DrainInfo, error)
}

// Config has the cluster's settings.
type Config struct {
	settings.Settings
	// Home is the namespace that Perch's own pods run in.
	Home string
}

// A Controller is all the parts that share those settings.
type Controller struct {
	Config
	store Store
	// api reads from the API server, and cache from a copy that may be behind. Whatever deletes a pod uses the first.
	api    kube.Client
	cache  kube.Reader
	events events.EventRecorder
	turns  turns
	// listing is held in listMoved.
	listing sync.Mutex
	// deleted has the pods whose tasks the roster has yet to record.
	deleted deletedPods
	// rosterError is the last that followNodes has logged.
	rosterError string
	// life ends when the process is told to stop. It gives up its lease only once the webhook has answered everyone.
	life context.Context
}

// Add adds the controller and its webhook to a manager.
func Add(ctx context.Context, mgr manager.Manager, direct kube.Client, store Store, cfg Config) error {
	c := &Controller{Config: cfg, store: store, api: direct, cache: mgr.GetCache(), events: mgr.GetEventRecorder("perch"), life: ctx}
	if err := c.checkRuntimeClass(ctx); err != nil {
		return err
	}
	for _, kind := range []kube.Object{&corev1.Pod{}, &api.PodMove{}, &policyv1.PodDisruptionBudget{}} { // for the webhook of a standby
		if _, err := mgr.GetCache().GetInformer(ctx, kind); err != nil {
			return err
		}
	}
	if err := c.deleted.watch(ctx, mgr.GetCache()); err != nil {
		return err
	}
	mgr.GetWebhookServer().Register("/pin", serve(c.pinEviction))
	mgr.GetWebhookServer().Register("/evict", serve(c.evict))
	mgr.GetWebhookServer().Register("/tenant", serve(c.giveTenant))
	mgr.GetWebhookServer().Register("/owners", serve(c.renewOwners))
	mgr.GetWebhookServer().Register("/liveness", serve(raiseLivenessThresholds))
	brief := func(r *reconcile.Request) logr.Logger {
		return mgr.GetLogger().WithValues("pod", cmp.Or(r, &reconcile.Request{}).String())
	}
	return errors.Join(
		builder.ControllerManagedBy(mgr).For(&api.PodMove{}).Owns(&corev1.Pod{}, builder.MatchEveryOwner).
			Watches(&corev1.Pod{}, handler.EnqueueRequestsFromMapFunc(c.moveOf)).
			WithOptions(controller.Options{MaxConcurrentReconciles: workers, RateLimiter: retries(), LogConstructor: brief, UsePriorityQueue: new(false)}).Complete(c),
		builder.ControllerManagedBy(mgr).For(&corev1.Pod{}).WithEventFilter(predicate.NewPredicateFuncs(lingers)).
			Complete(reconcile.Func(c.endLingering)),
		builder.ControllerManagedBy(mgr).Named("withdrawn").For(&corev1.Pod{}).WithEventFilter(predicate.NewPredicateFuncs(awaitsReturn)).
			WithOptions(controller.Options{MaxConcurrentReconciles: workers, RateLimiter: retries()}).Complete(reconcile.Func(c.returnDependents)),
		mgr.Add(manager.RunnableFunc(c.followStore)),
		mgr.Add(manager.RunnableFunc(c.keepListingMoved)),
	)
}

// retries spaces the tries of a step that fails, but never by so much that a move would wait long after the cause has gone.
func retries() workqueue.TypedRateLimiter[reconcile.Request] {
	return workqueue.NewTypedItemExponentialFailureRateLimiter[reconcile.Request](10*time.Millisecond, 2*time.Second)
}

// moveOf returns the move whose twin must follow a pod's changes, if there is one.
func (c *Controller) moveOf(ctx context.Context, p kube.Object) []reconcile.Request {
	key := kube.ObjectKey{Namespace: p.GetNamespace(), Name: cmp.Or(p.GetAnnotations()[api.NameKey], p.GetName())}
	if apierrors.IsNotFound(c.cache.Get(ctx, key, new(api.PodMove))) {
		return nil
	}
	return []reconcile.Request{{NamespacedName: key}}
}

// serve keeps no connection open, since the API server would go on using it while a drain evicts this replica.
func serve(answer admission.HandlerFunc) http.Handler {
	hook := &admission.Webhook{Handler: answer}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Connection", "close")
		hook.ServeHTTP(w, r)
	})
}
