package controller

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	admissionv1 "k8s.io/api/admissionregistration/v1"
	appsv1 "k8s.io/api/apps/v1"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	nodev1 "k8s.io/api/node/v1"
	policyv1 "k8s.io/api/policy/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apimachinery/pkg/types"
	clienttesting "k8s.io/client-go/testing"
	"k8s.io/client-go/tools/events"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/client/fake"
	"sigs.k8s.io/controller-runtime/pkg/client/interceptor"
	"sigs.k8s.io/controller-runtime/pkg/reconcile"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/kubernetes/api"
	"perch.example/perch/kubernetes/internal/settings"
)

const address = "fd70:6572:6368::7"

var errCrash = errors.New("the controller has crashed")

// A world is an API server, a scheduler, kubelets and a store, with one pod. It checks its rules after every write.
type world struct {
	Store
	*testing.T
	kube.Client // as others use it
	controller  *Controller
	owner       metav1.OwnerReference

	task     client.Task
	holder   types.UID // the pod that has the task
	requests map[string]error
	aborts   int // how many moves will
	moves    int
	// fallbacks is how many moves will abort after a fallback, which history then has.
	fallbacks int
	history   []client.Change
	maxStall  time.Duration // of the last request
	// copying is called in each move, which then takes a second unless it is cancelled.
	copying   func()
	open      atomic.Pointer[client.OpenMove]
	cancelled atomic.Bool
	// full says that no node takes a second hop.
	full bool
	// rule is an admission rule for the controller's writes, and holdsIgnored says that the policy perch-hold is missing.
	rule         func(verb string, o kube.Object) error
	holdsIgnored bool
	// evictor is the user who evicts, and unpinned says that the API server passes over the mutating webhook.
	evictor  string
	unpinned bool

	// The controller dies just after its crashAt-th write, and does not hear its result.
	writes, crashAt int
	dead            bool
	// wrote is called after each of those writes.
	wrote func()
	// doomed says that the pod has been deleted or lost, so that the rules no longer hold.
	doomed bool
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func newWorld(t *testing.T, ownerKind string) *world {
	scheme := runtime.NewScheme()
	api.AddToScheme(scheme)
	w := &world{T: t, holder: "first", requests: map[string]error{}, task: client.Task{State: client.TaskRunning, Host: "a"}}
	w.must(errors.Join(admissionv1.AddToScheme(scheme), corev1.AddToScheme(scheme), policyv1.AddToScheme(scheme), appsv1.AddToScheme(scheme), batchv1.AddToScheme(scheme), nodev1.AddToScheme(scheme)))
	w.owner = metav1.OwnerReference{APIVersion: "apps/v1", Kind: ownerKind, Name: "db", UID: "owner", Controller: new(true)}
	p := &corev1.Pod{
		ObjectMeta: metav1.ObjectMeta{
			Namespace: "n", Name: "db-0", GenerateName: "db-", UID: w.holder, Labels: map[string]string{"app": "db"}, OwnerReferences: []metav1.OwnerReference{w.owner},
		},
		Spec: corev1.PodSpec{NodeName: "a", RuntimeClassName: new("perch"), Containers: []corev1.Container{{Name: "db", Image: "redis"}}, Volumes: []corev1.Volume{{
			VolumeSource: corev1.VolumeSource{Projected: &corev1.ProjectedVolumeSource{Sources: []corev1.VolumeProjection{{ServiceAccountToken: &corev1.ServiceAccountTokenProjection{}}}}},
		}}},
		Status: readyStatus(),
	}
	node := &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: "a"}}
	node.Status.Conditions = []corev1.NodeCondition{{Type: corev1.NodeReady, Status: corev1.ConditionTrue}}
	tracker := clienttesting.NewObjectTracker(scheme, serializer.NewCodecFactory(scheme).UniversalDecoder())
	server := fake.NewClientBuilder().WithScheme(scheme).WithObjectTracker(tracker).WithObjects(p, node).WithStatusSubresource(&api.PodMove{}).Build()
	w.Client = server
	w.controller = &Controller{
		Config: Config{Settings: settings.Settings{Default: api.Always, RuntimeClass: "perch", Parallel: 1, ScheduleTimeout: 30 * time.Second, StartTimeout: time.Minute}},
		store:  w, cache: server, api: interceptor.NewClient(server, w.intercept()), events: &events.FakeRecorder{}, life: t.Context(),
	}
	return w
}

func (w *world) write(f func() error) error {
	if w.dead {
		return errCrash
	}
	err := f()
	w.checkRules()
	if w.writes++; w.wrote != nil {
		w.wrote()
	}
	if w.writes == w.crashAt {
		w.dead = true
		return errCrash
	}
	return err
}

// send passes a write of the controller's through the cluster's rule. A dry run is no point for a crash.
func (w *world) send(verb string, o kube.Object, dryRun []string, f func() error) error {
	if w.rule != nil {
		if err := w.rule(verb, o); err != nil {
			return err
		}
	}
	if len(dryRun) > 0 {
		return nil
	}
	return w.write(f)
}

func (w *world) intercept() interceptor.Funcs {
	return interceptor.Funcs{
		Create: func(ctx context.Context, c kube.WithWatch, o kube.Object, options ...kube.CreateOption) error {
			dryRun := new(kube.CreateOptions).ApplyOptions(options).DryRun
			if len(dryRun) > 0 && !w.holdsIgnored && w.hold().Name == o.GetName() && o.GetAnnotations()[pod.ArrivalKey] == "" {
				return errors.New(heldMessage)
			}
			o.SetUID(types.UID(fmt.Sprint(w.writes)))
			o.SetCreationTimestamp(metav1.Now())
			return w.send("create", o, dryRun, func() error { return c.Create(ctx, o, options...) })
		},
		Patch: func(ctx context.Context, c kube.WithWatch, o kube.Object, patch kube.Patch, options ...kube.PatchOption) error {
			return w.send("patch", o, new(kube.PatchOptions).ApplyOptions(options).DryRun, func() error { return c.Patch(ctx, o, patch, options...) })
		},
		Delete: func(ctx context.Context, c kube.WithWatch, o kube.Object, options ...kube.DeleteOption) error {
			return w.send("delete", o, new(kube.DeleteOptions).ApplyOptions(options).DryRun, func() error { return c.Delete(ctx, o, options...) })
		},
		SubResourceUpdate: func(ctx context.Context, c kube.Client, _ string, o kube.Object, options ...kube.SubResourceUpdateOption) error {
			return w.send("update", o, new(kube.SubResourceUpdateOptions).ApplyOptions(options).DryRun, func() error { return c.Status().Update(ctx, o) })
		},
	}
}

func (w *world) GetTask(context.Context, addr.ID) (client.Task, error) {
	if open := w.open.Load(); open != nil {
		return client.Task{State: client.TaskMoving, Move: open}, nil
	}
	return w.task, nil
}

func (w *world) ListTasks(_ context.Context, f client.TaskFilter) iter.Seq2[client.Task, error] {
	return func(yield func(client.Task, error) bool) {
		if task := w.task; task.State == f.State {
			task.ID, task.Name = 7, "first"+tagSuffix
			yield(task, nil)
		}
	}
}

func (w *world) TaskHistory(context.Context, addr.ID) (client.History, error) {
	return client.History{Changes: w.history}, nil
}

func (w *world) CancelMove(context.Context, client.CancelMoveRequest) error {
	w.cancelled.Store(true)
	return nil
}

func (w *world) NameTask(context.Context, client.NameRequest) (addr.ID, error) { return 0, nil }

func (w *world) CheckDrain(context.Context, client.DrainRequest) (client.DrainForecast, error) {
	return client.DrainForecast{}, nil
}

func (w *world) DeleteTasks(context.Context, client.DeleteRequest) (int, error) {
	return 1, w.write(func() error {
		w.task = client.Task{State: client.TaskDeleted}
		return nil
	})
}

func (w *world) Move(_ context.Context, r client.MoveRequest) (client.Moved, error) {
	w.maxStall = r.MaxStall
	return client.Moved{Frozen: 40 * time.Millisecond}, w.write(func() error {
		if err, repeated := w.requests[r.RequestID]; repeated {
			return err
		} else if w.task.State != client.TaskRunning {
			return &client.Error{Outcome: client.Refused}
		}
		pods := w.pods()
		at := slices.IndexFunc(pods, func(p corev1.Pod) bool { return p.Spec.NodeName == r.To && alive(&p) })
		if w.copying != nil {
			shown, _, _ := strings.Cut(r.RequestID, "@")
			w.open.Store(&client.OpenMove{RequestID: shown})
			defer w.open.Store(nil)
			w.copying()
			time.Sleep(time.Second)
		}
		if w.fallbacks > 0 {
			w.fallbacks--
			w.history = append(w.history, client.Change{Cause: client.Fallback, RequestID: r.RequestID, Time: time.Now()})
			w.requests[r.RequestID] = &client.Error{Outcome: client.Aborted, Detail: "no twin waits"}
			return w.requests[r.RequestID]
		}
		if w.aborts--; w.cancelled.Swap(false) || w.aborts >= 0 || at < 0 {
			w.requests[r.RequestID] = &client.Error{Outcome: client.Aborted, Detail: "the restore failed"}
		} else {
			w.requests[r.RequestID], w.task.Host, w.holder = nil, r.To, pods[at].UID
			w.moves++
		}
		return w.requests[r.RequestID]
	})
}

func (w *world) pods() []corev1.Pod {
	var list corev1.PodList
	w.must(w.List(w.Context(), &list))
	return list.Items
}

var key = kube.ObjectKey{Namespace: "n", Name: "db-0"}

func (w *world) move() *api.PodMove {
	m := new(api.PodMove)
	w.must(kube.IgnoreNotFound(w.Get(w.Context(), key, m)))
	return m
}

func (w *world) hold() api.Hold {
	if m := w.move(); m.Labels[holdingKey] == "true" {
		return m.Status.Hold
	}
	return api.Hold{}
}

func (w *world) change(f func(*corev1.Pod)) {
	p := &w.pods()[0]
	f(p)
	w.must(w.Update(w.Context(), p))
}

func (w *world) checkRules() {
	if w.doomed {
		return
	}
	owned, served := 0, false
	for _, p := range w.pods() {
		if owner := metav1.GetControllerOf(&p); owner != nil && owner.UID == w.owner.UID {
			owned++
		}
		served = served || p.UID == w.holder && alive(&p) && p.Labels["app"] == "db"
	}
	hold := w.hold()
	held := hold.Owner == w.owner.UID || w.owner.Kind == "StatefulSet" && hold.Name == key.Name
	if !served || w.task.State != client.TaskRunning {
		w.Fatalf("write %d took the living pod away, or out of its Service", w.writes+1)
	} else if owned > 1 || owned == 0 && !held {
		w.Fatalf("after write %d the owner has %d pods, and the hold is %+v", w.writes+1, owned, hold)
	}
}

func readyStatus() corev1.PodStatus {
	return corev1.PodStatus{Phase: corev1.PodRunning, PodIP: address, Conditions: []corev1.PodCondition{
		{Type: corev1.PodReady, Status: corev1.ConditionTrue}, {Type: corev1.ContainersReady, Status: corev1.ConditionTrue},
	}}
}

func (w *world) start() {
	w.must(w.Create(w.Context(), &api.PodMove{ObjectMeta: metav1.ObjectMeta{Namespace: key.Namespace, Name: key.Name, UID: "move"}, Spec: api.Spec{UID: "first"}}))
}

// run lets so many seconds pass. It calls onCrash before the controller's next process starts.
func (w *world) run(seconds int, onCrash func()) {
	for range seconds {
		if _, err := w.controller.Reconcile(w.Context(), reconcile.Request{NamespacedName: key}); !w.dead {
			w.must(err)
		}
		for _, p := range w.pods() {
			if lingers(&p) {
				_, _ = w.controller.endLingering(w.Context(), reconcile.Request{NamespacedName: kube.ObjectKeyFromObject(&p)})
			} else if awaitsReturn(&p) {
				_, _ = w.controller.returnDependents(w.Context(), reconcile.Request{NamespacedName: kube.ObjectKeyFromObject(&p)})
			} else if p.Spec.NodeName == "" && p.Spec.NodeSelector == nil && (!w.full || p.Name != key.Name) {
				p.Spec.NodeName = "node-" + string(p.UID)
				w.must(w.Update(w.Context(), &p))
				p.Status = readyStatus()
				w.must(w.Status().Update(w.Context(), &p))
			}
		}
		if w.dead && onCrash != nil {
			onCrash()
		}
		w.dead = false
		time.Sleep(time.Second)
	}
}

// hasOrdinaryPod fails unless the only pod is the living one, and nothing of the move is left on it.
func (w *world) hasOrdinaryPod() corev1.Pod {
	w.Helper()
	pods := w.pods()
	if len(pods) != 1 || pods[0].UID != w.holder || metav1.GetControllerOf(&pods[0]).UID != w.owner.UID || len(pods[0].Finalizers) > 0 {
		w.Fatalf("the pods are %+v, and the move %+v", pods, w.move().Status)
	}
	for key := range pods[0].Annotations {
		if strings.HasPrefix(key, "perch.example/") && key != api.FromKey && key != api.PolicyKey && key != pod.TenantKey && key != uidsKey {
			w.Errorf("the pod keeps the annotation %s", key)
		}
	}
	return pods[0]
}
