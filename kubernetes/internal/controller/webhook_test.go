package controller

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	jsonpatch "github.com/evanphx/json-patch/v5"
	admissionv1 "k8s.io/api/admission/v1"
	corev1 "k8s.io/api/core/v1"
	nodev1 "k8s.io/api/node/v1"
	policyv1 "k8s.io/api/policy/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/webhook/admission"

	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/kubernetes/api"
	"perch.example/perch/tests/known"
)

// ask passes an eviction through both webhooks.
func (w *world) ask(name, eviction string) admission.Response {
	request := admission.Request{AdmissionRequest: admissionv1.AdmissionRequest{
		Namespace: key.Namespace, Name: name, Object: runtime.RawExtension{Raw: []byte(eviction)},
	}}
	request.UserInfo.Username = w.evictor
	if !w.unpinned {
		changes, err := json.Marshal(w.controller.pinEviction(w.Context(), request).Patches)
		w.must(err)
		patch, err := jsonpatch.DecodePatch(changes)
		w.must(err)
		request.Object.Raw, err = patch.Apply(request.Object.Raw)
		w.must(err)
	}
	return w.controller.evict(w.Context(), request)
}

// runUntilAnswered runs the world beside an evictor.
func (w *world) runUntilAnswered(evictor func() admission.Response) admission.Response {
	answer := make(chan admission.Response, 1)
	go func() { answer <- evictor() }()
	for synctest.Wait(); len(answer) == 0; synctest.Wait() {
		w.run(1, nil)
	}
	return <-answer
}

// evicts asks while the world runs, and expects an answer.
func (w *world) evicts(name, eviction string, code int32, words string) {
	w.Helper()
	r := w.runUntilAnswered(func() admission.Response { return w.ask(name, eviction) })
	if r.Result.Code != code || r.Allowed != (code == 200) || !strings.Contains(r.Result.Message+strings.Join(r.Warnings, ""), words) {
		w.Errorf("the answer is %d %q %q, want %d %q", r.Result.Code, r.Result.Message, r.Warnings, code, words)
	}
}

func TestEvictions(t *testing.T) {
	fixed := func(p *corev1.Pod) { p.Spec.Containers[0].Ports = []corev1.ContainerPort{{HostPort: 80}} }
	persistent := func(p *corev1.Pod) {
		p.Spec.Volumes = []corev1.Volume{{Name: "disk", VolumeSource: corev1.VolumeSource{PersistentVolumeClaim: &corev1.PersistentVolumeClaimVolumeSource{ClaimName: "disk"}}}}
	}
	for name, c := range map[string]struct {
		policy, options string
		change          func(*corev1.Pod)
		code            int32
		words           string
		moves           int
	}{
		"by default":             {code: 200, words: "has moved", moves: 1},
		"of another runtime":     {change: func(p *corev1.Pod) { p.Spec.RuntimeClassName = nil }, code: 200},
		"opted out":              {policy: "never", code: 200},
		"misspelt":               {policy: "yes", code: 429, words: "must be always, prefer or never"},
		"unmovable":              {change: fixed, code: 429, words: "cannot move: its container db has a port of the node"},
		"with a disk":            {change: persistent, code: 429, words: "its volume disk can be on only one node"},
		"unmovable, and willing": {policy: "prefer", change: fixed, code: 200, words: "a port of the node"},
		"dry":                    {options: `"dryRun": ["All"]`, code: 200, words: "would be moved"},
		"of an earlier pod":      {options: `"preconditions": {"uid": "earlier"}`, code: 404, words: "has gone"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, "ReplicaSet")
				w.must(w.Create(t.Context(), &corev1.PersistentVolumeClaim{
					ObjectMeta: metav1.ObjectMeta{Namespace: key.Namespace, Name: "disk"},
					Spec:       corev1.PersistentVolumeClaimSpec{AccessModes: []corev1.PersistentVolumeAccessMode{corev1.ReadWriteOnce}},
				}))
				w.change(func(p *corev1.Pod) { p.Annotations = map[string]string{api.PolicyKey: c.policy} })
				if c.change != nil {
					w.change(c.change)
				}
				w.evicts(key.Name, `{"deleteOptions": {`+c.options+`}}`, c.code, c.words)
				if w.run(70, nil); w.moves != c.moves {
					t.Errorf("it moved %d times", w.moves)
				}
				w.hasOrdinaryPod()
			})
		})
	}
}

func TestARepeatedEvictionSparesThePodThatHasTakenTheName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, "StatefulSet")
		w.evicts(key.Name, "{}", 200, "has moved")
		for ended := false; !ended; w.run(1, nil) {
			ended = w.move().Ended()
			w.evicts(key.Name, "{}", 404, "")
		}
		if w.run(70, nil); w.moves != 2 {
			t.Errorf("it moved %d times", w.moves)
		}
	})
}

func TestANewEvictionIsNotTakenForARepeat(t *testing.T) {
	for _, byUID := range []bool{true, false} {
		inWorld(t, "StatefulSet", func(w *world) {
			for w.start(); !w.move().Ended(); {
				w.run(1, nil)
			}
			eviction := `{"deleteOptions": {"preconditions": {"uid": "` + string(w.holder) + `"}}}`
			if !byUID {
				eviction = "{}"
				w.must(w.Create(t.Context(), &corev1.Node{
					ObjectMeta: metav1.ObjectMeta{Name: w.task.Host}, Spec: corev1.NodeSpec{Taints: []corev1.Taint{{Key: "leaving", Effect: corev1.TaintEffectNoSchedule}}},
				}))
			}
			if w.evicts(key.Name, eviction, 200, "has moved"); w.moves != 3 {
				w.Errorf("it moved %d times", w.moves)
			}
		})
	}
}

func TestAPodWithAProbeMovesInAnyTenant(t *testing.T) {
	for _, tenant := range []string{"default", "acme"} {
		inWorld(t, "ReplicaSet", func(w *world) {
			w.change(func(p *corev1.Pod) {
				p.Annotations, p.Spec.Containers[0].LivenessProbe = map[string]string{pod.TenantKey: tenant}, &corev1.Probe{}
			})
			w.evicts(key.Name, "{}", 200, "has moved")
		})
	}
}

func TestNoEvictionSpendsABudgetThatCountsATwin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, "ReplicaSet")
		meta := metav1.ObjectMeta{Namespace: key.Namespace, Name: "other", UID: "other", Labels: map[string]string{"app": "db"}}
		w.must(w.Create(t.Context(), &corev1.Pod{ObjectMeta: meta, Spec: corev1.PodSpec{NodeName: "a"}}))
		w.must(w.Create(t.Context(), &policyv1.PodDisruptionBudget{ObjectMeta: meta, Spec: policyv1.PodDisruptionBudgetSpec{Selector: &metav1.LabelSelector{MatchLabels: meta.Labels}}}))
		w.start()
		w.run(1, nil)
		w.evicts("other", "{}", 429, "disruption budget")
		w.run(5, nil)
		w.evicts("other", "{}", 200, "")
	})
}

func TestNoRuntimeClassSettingEvictsThePodsOfPerchsOwn(t *testing.T) {
	for _, class := range []string{"", "other"} {
		inWorld(t, "ReplicaSet", func(w *world) {
			w.controller.RuntimeClass = class
			if got := w.controller.policy(w.living()); got != api.Always {
				w.Errorf("with the setting %q, the policy is %s", class, got)
			}
		})
	}
}

func TestASettingMustNameARuntimeClassThatExists(t *testing.T) {
	w := newWorld(t, "ReplicaSet")
	w.must(w.Create(t.Context(), &nodev1.RuntimeClass{ObjectMeta: metav1.ObjectMeta{Name: "movable"}}))
	for class, right := range map[string]bool{"": true, "movable": true, "moveable": false} {
		w.controller.RuntimeClass = class
		if err := w.controller.checkRuntimeClass(t.Context()); (err == nil) != right {
			t.Errorf("%q: %v", class, err)
		}
	}
}

func TestTheEvictionThatMovesAPodSucceedsWhereThatIsSafe(t *testing.T) {
	cordon := func(w *world) {
		var node corev1.Node
		w.must(w.Get(w.Context(), kube.ObjectKey{Name: "a"}, &node))
		node.Spec.Unschedulable = true
		w.must(w.Update(w.Context(), &node))
	}
	noToken := func(w *world) { w.change(func(p *corev1.Pod) { p.Spec.Volumes = nil }) }
	for name, c := range map[string]struct {
		kind    string
		prepare func(*world)
		code    int32
	}{
		"with no token":                 {"ReplicaSet", noToken, 200},
		"with no token, under its name": {"StatefulSet", noToken, 200},
		"unpinned":                      {"ReplicaSet", func(w *world) { w.unpinned = true }, 200},
		"unpinned, under its name":      {"StatefulSet", func(w *world) { w.unpinned = true }, 404},
		"in kubectl's drain":            {"ReplicaSet", cordon, 404},
		"in a drain that need not wait": {"ReplicaSet", func(w *world) { cordon(w); noToken(w) }, 200},
		"by a controller":               {"ReplicaSet", func(w *world) { cordon(w); w.evictor = "system:serviceaccount:kube-system:descheduler" }, 200},
		"with another pod to take": {"ReplicaSet", func(w *world) {
			cordon(w)
			w.must(w.Create(w.Context(), &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Namespace: "other", Name: "other"}, Spec: corev1.PodSpec{NodeName: "a"}}))
		}, 200},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, c.kind, func(w *world) {
				c.prepare(w)
				w.evicts(key.Name, "{}", c.code, "has moved")
				if old, err := readPod(w.Context(), w, key.Namespace, key.Name); err != nil || old == nil || old.UID != "first" || alive(old) {
					w.Errorf("the eviction would meet %+v: %v", old, err)
				}
				w.evicts(key.Name, "{}", 404, "has moved") // so it counts once
			})
		})
	}
}

func TestOnlyKubectlIsSparedTheWaitForAnOldRecordInADrainOfSomePods(t *testing.T) {
	for manager, code := range map[string]int32{"kubectl": 404, "descheduler": 200} {
		inWorld(t, "ReplicaSet", func(w *world) {
			var node corev1.Node
			w.must(w.Get(w.Context(), kube.ObjectKey{Name: "a"}, &node))
			node.Spec.Unschedulable = true
			w.must(w.Update(w.Context(), &node))
			w.must(w.Create(w.Context(), &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Namespace: "other", Name: "other"}, Spec: corev1.PodSpec{NodeName: "a"}}))
			w.evictor = "system:serviceaccount:tools:maintenance"
			w.evicts(key.Name, `{"metadata": {"managedFields": [{"manager": "`+manager+`"}]}, "deleteOptions": {}}`, code, "has moved")
		})
	}
}

func TestAnEvictionWithAPolicyOfItsOwnSparesWhatThePodOwns(t *testing.T) {
	old := &corev1.Pod{ObjectMeta: metav1.ObjectMeta{DeletionTimestamp: new(metav1.Now()), Finalizers: []string{lingerFinalizer, metav1.FinalizerOrphanDependents}}}
	e := eviction{DeleteOptions: metav1.DeleteOptions{Preconditions: &metav1.Preconditions{}, PropagationPolicy: new(metav1.DeletePropagationBackground)}}
	if isHarmless(e, old, new(api.PodMove)) {
		t.Error("it would end the orphaning")
	}
	old.Finalizers = old.Finalizers[:1]
	if !isHarmless(e, old, new(api.PodMove)) {
		t.Error("it is refused after the orphaning")
	}
}

func TestASlowMoveIsDeferredInTheDeschedulersWords(t *testing.T) {
	inWorld(t, "ReplicaSet", func(w *world) {
		w.change(func(p *corev1.Pod) {
			p.Annotations, p.Spec.NodeSelector = map[string]string{deferrableKey: ""}, map[string]string{"disk": "none"}
		})
		w.evicts(key.Name, "{}", 429, "Eviction triggered evacuation")
	})
}

// evictSlowPod evicts a pod whose first copy takes some time, with one call of client-go. That obeys Retry-After ten times.
func (w *world) evictSlowPod(copying time.Duration) error {
	w.change(func(p *corev1.Pod) { p.Spec.Volumes = nil }) // with no token, the old record goes soonest
	w.copying = func() {
		time.Sleep(copying)
		copying = 0
	}
	took := copying
	r := w.runUntilAnswered(func() admission.Response {
		r := w.ask(key.Name, "{}")
		for repeats := 0; repeats < 10 && r.Result.Details != nil; repeats++ {
			time.Sleep(time.Duration(r.Result.Details.RetryAfterSeconds) * time.Second)
			r = w.ask(key.Name, "{}")
		}
		return r
	})
	w.run(10, nil)
	if w.moves == 0 {
		w.Fatal("the pod has not moved")
	}
	if !r.Allowed {
		return fmt.Errorf("after a copy of %v the answer is %d %q", took, r.Result.Code, r.Result.Message)
	}
	return nil
}

// The first lengths end the move in each part of the gap between two repeats.
func TestOneCallEvictsAPodWhoseMoveIsSlow(t *testing.T) {
	lengths := []time.Duration{200 * time.Second}
	for d := 16 * time.Second; d < 23*time.Second; d += 500 * time.Millisecond {
		lengths = append(lengths, d+time.Millisecond)
	}
	for _, kind := range []string{"ReplicaSet", "StatefulSet"} {
		for _, copying := range lengths {
			inWorld(t, kind, func(w *world) {
				if err := w.evictSlowPod(copying); err != nil {
					w.Errorf("under a %s: %v", kind, err)
				}
			})
		}
	}
}

func TestOneCallEvictsAPodWhoseMoveTakesFiveMinutes(t *testing.T) {
	inWorld(t, "ReplicaSet", func(w *world) {
		known.Fails(w, "slow-move-counts-as-a-failed-eviction", w.evictSlowPod(5*time.Minute))
	})
}
