package controller

import (
	"context"
	"errors"
	"slices"
	"testing"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/client/interceptor"
)

func (w *world) changeLiving(change func(*corev1.Pod)) {
	p := w.living()
	change(p)
	status := p.Status
	w.must(w.Update(w.Context(), p))
	p.Status = status
	w.must(w.Status().Update(w.Context(), p))
}

func TestChangesBetweenHopsLast(t *testing.T) {
	inWorld(t, "StatefulSet", func(w *world) {
		w.change(func(p *corev1.Pod) {
			p.Annotations, p.Finalizers = map[string]string{"leader": "yes"}, []string{"a/old"}
		})
		w.stopBetweenHops()
		w.changeLiving(func(p *corev1.Pod) {
			if !slices.Contains(p.Finalizers, "a/old") {
				w.Error("a deletion between hops would skip its finalizer")
			}
			delete(p.Annotations, "leader")
			p.Finalizers, p.Labels["role"] = []string{"a/new"}, "replica"
			p.OwnerReferences = append(p.OwnerReferences, metav1.OwnerReference{APIVersion: "v1", Kind: "ConfigMap", Name: "lease", UID: "lease"})
			p.Status.Conditions = nil
		})
		if w.run(1, nil); w.twin().Labels["role"] != "replica" || w.twin().Annotations["perch.example/unready"] == "" {
			w.Errorf("its waiting twin has %v and %v", w.twin().Labels, w.twin().Annotations)
		}
		w.changeLiving(func(p *corev1.Pod) { p.Status = readyStatus() })
		w.full = false
		w.run(70, nil)
		if p := w.living(); w.moves != 2 || p.Annotations["leader"] != "" || !slices.Equal(p.Finalizers, []string{"a/new"}) || !isOwnedBy(p, "lease") || !isOwnedBy(p, w.owner.UID) {
			w.Errorf("after %d moves it is %+v", w.moves, p.ObjectMeta)
		}
	})
}

func TestAPodThatStopsBeingReadyInItsCopyArrivesSo(t *testing.T) {
	inWorld(t, "ReplicaSet", func(w *world) {
		w.changeLiving(func(p *corev1.Pod) {
			p.Spec.ReadinessGates = []corev1.PodReadinessGate{{ConditionType: "gate"}}
			p.Spec.Containers[0].ReadinessProbe = &corev1.Probe{PeriodSeconds: 4, FailureThreshold: 3}
		})
		w.copying = func() {
			w.changeLiving(func(p *corev1.Pod) {
				p.Status.Conditions = []corev1.PodCondition{{Type: "gate", Status: corev1.ConditionFalse}, {Type: corev1.ContainersReady, Status: corev1.ConditionFalse}}
			})
		}
		w.start()
		if w.run(12, nil); w.moves != 1 || !inMove(w.living()) {
			w.Error("its new kubelet may report before its probe can have failed")
		}
		w.run(70, nil)
		if p := w.hasOrdinaryPod(); isReady(&p) || condition(&p, "gate").Status != corev1.ConditionFalse {
			w.Errorf("it has %v", p.Status.Conditions)
		}
	})
}

func TestAnUnreadyPodMakesItsSecondHopBehindAGate(t *testing.T) {
	inWorld(t, "StatefulSet", func(w *world) {
		w.stopBetweenHops()
		w.changeLiving(func(p *corev1.Pod) { p.Status.Conditions = nil })
		twin := w.twin()
		twin.Spec.NodeName, w.full = "c", false // whose reports the policy refuses
		w.must(w.Update(w.Context(), twin))
		w.run(70, nil)
		if p := w.hasOrdinaryPod(); p.Name != key.Name || len(p.Spec.ReadinessGates) != 1 || condition(&p, p.Spec.ReadinessGates[0].ConditionType).Status != corev1.ConditionTrue {
			w.Errorf("it is %s, with the gates %v and %v", p.Name, p.Spec.ReadinessGates, p.Status.Conditions)
		}
	})
}

func TestAMoveEndsWhereEveryPodMustHaveALabel(t *testing.T) {
	inWorld(t, "ReplicaSet", func(w *world) {
		admit := func(o kube.Object) error {
			if _, isPod := o.(*corev1.Pod); isPod && o.GetLabels()["app"] == "" {
				return apierrors.NewForbidden(corev1.Resource("pods"), o.GetName(), errors.New("it needs a label"))
			}
			return nil
		}
		w.controller.api = interceptor.NewClient(w.controller.api.(kube.WithWatch), interceptor.Funcs{
			Create: func(ctx context.Context, c kube.WithWatch, o kube.Object, options ...kube.CreateOption) error {
				if err := admit(o); err != nil {
					return err
				}
				return c.Create(ctx, o, options...)
			},
			Patch: func(ctx context.Context, c kube.WithWatch, o kube.Object, patch kube.Patch, options ...kube.PatchOption) error {
				if err := admit(o); err != nil {
					return err
				}
				return c.Patch(ctx, o, patch, options...)
			},
		})
		w.aborts = 1
		w.start()
		w.run(10, nil)
		if old, err := readPod(w.Context(), w, key.Namespace, key.Name); err != nil || old.Status.PodIP != "" {
			w.Errorf("its old record stays in its Services: %v", err)
		} else if metav1.GetControllerOf(old) != nil {
			w.Error("its budgets need a scale for its old record")
		}
		if w.run(65, nil); w.hasOrdinaryPod().UID == "first" {
			w.Error("it did not move")
		}
	})
}

func TestASecondHopWaitsForAStartupProbe(t *testing.T) {
	inWorld(t, "StatefulSet", func(w *world) {
		w.changeLiving(func(p *corev1.Pod) { p.Spec.Containers[0].StartupProbe = new(corev1.Probe) })
		w.stopBetweenHops()
		w.changeLiving(func(p *corev1.Pod) {
			p.Status.Conditions, p.Status.ContainerStatuses = nil, []corev1.ContainerStatus{{Name: "db", Started: new(false)}}
		})
		w.full = false
		if w.run(90, nil); w.moves != 1 {
			w.Fatal("it moved as it was starting")
		}
		w.changeLiving(func(p *corev1.Pod) {
			p.Status.Conditions, p.Status.ContainerStatuses[0].Started = readyStatus().Conditions, new(true)
		})
		if w.run(140, nil); w.moves != 2 {
			w.Errorf("once it has started, the move is %+v", w.move().Status)
		}
	})
}

func TestATwinPassesNoReadinessProbeThatItsPodFails(t *testing.T) {
	run := func(command string) *corev1.Probe {
		return &corev1.Probe{ProbeHandler: corev1.ProbeHandler{Exec: &corev1.ExecAction{Command: []string{command}}}}
	}
	var p corev1.Pod
	p.Spec.Containers = []corev1.Container{{Name: "db", ReadinessProbe: run("ready"), LivenessProbe: run("live")}, {Name: "proxy", ReadinessProbe: run("ready")}}
	p.Status.ContainerStatuses = []corev1.ContainerStatus{{Name: "db"}, {Name: "proxy", Ready: true}}
	a := arrivalOf(&p, 7)
	if a.Excuses("db", []string{"ready"}) || !a.Excuses("db", []string{"live"}) || !a.Excuses("proxy", []string{"ready"}) || !slices.Equal(a.Unready, []string{"db"}) {
		t.Errorf("its arrival is %+v", a)
	}
}
