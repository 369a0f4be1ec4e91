package controller

import (
	"context"
	"maps"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/log"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/internal/wire"
)

// This file takes a deleted node's host out of the fleet. Its machine may only be cut off, and may run tasks that Kubernetes
// has never heard of. Switching it off ends them all for good, so each must be known to belong to a pod that has gone.

// maxRosterBytes keeps the roster's addresses within the size of a ConfigMap. A host whose pods do not fit is not retired.
const maxRosterBytes = 768 << 10

// podTasks is a value of the roster: the tasks of the pods that a node has had since it fell silent or was deleted,
// and those that have outlived their pods.
type podTasks map[addr.ID]bool

func tasksOf(pods ...*corev1.Pod) podTasks {
	tasks := podTasks{}
	for _, p := range pods {
		tasks.add(p.Status.PodIP)
		if arrival, err := pod.ParseArrival(p.Annotations[pod.ArrivalKey]); err == nil { // A twin may have its task before it says so.
			tasks[arrival.Task] = true
		}
	}
	return tasks
}

func parsePodTasks(text string) podTasks {
	tasks := podTasks{}
	for address := range strings.FieldsSeq(text) {
		tasks.add(address)
	}
	return tasks
}

// add leaves out an address that is not Perch's.
func (t podTasks) add(address string) {
	if id, err := addr.ParseID(address); err == nil {
		t[id] = true
	}
}

func (t podTasks) String() string {
	var addresses []string
	for _, id := range slices.Sorted(maps.Keys(t)) {
		addresses = append(addresses, id.Addr().String())
	}
	return strings.Join(addresses, " ")
}

// podsByNode leaves out those that have their node's network, and so no task.
func (c *Controller) podsByNode(ctx context.Context) (map[string][]*corev1.Pod, error) {
	var pods corev1.PodList
	err := c.cache.List(ctx, &pods, kube.UnsafeDisableDeepCopy)
	byNode := map[string][]*corev1.Pod{}
	for i := range pods.Items {
		if p := &pods.Items[i]; !p.Spec.HostNetwork {
			byNode[p.Spec.NodeName] = append(byNode[p.Spec.NodeName], p)
		}
	}
	return byNode, err
}

// retire does so for a host that has no pods left, once its agent is silent. That frees its address for the next machine.
func (c *Controller) retire(ctx context.Context, h client.Host, ofPods podTasks) error {
	if !h.Unreachable && h.State != client.HostOff {
		return nil
	}
	if err := c.api.Get(ctx, kube.ObjectKey{Name: h.Name}, new(corev1.Node)); !apierrors.IsNotFound(err) { // The cache may be behind.
		return err
	}
	if isOff, err := c.switchOffUnwanted(ctx, h, ofPods); !isOff {
		return err
	}
	if err := c.deleteLost(ctx, ofPods); err != nil { // first, since the roster forgets them with their host
		return err
	}
	if err := c.store.RetireHosts(ctx, client.CordonRequest{Hosts: []string{h.Name}}); err != nil {
		return err
	}
	log.FromContext(ctx).Info("retired the host of a deleted node", "node", h.Name, "tasks", h.Tasks)
	return nil
}

// switchOffUnwanted leaves a silent host on if it may have anything but some pods' tasks.
func (c *Controller) switchOffUnwanted(ctx context.Context, h client.Host, ofPods podTasks) (isOff bool, err error) {
	if h.State == client.HostOff {
		return true, nil
	}
	wanted, err := c.mayHoldWantedState(ctx, h, ofPods)
	if wanted || err != nil {
		return false, err
	}
	request := client.SwitchOffManyRequest{Hosts: []string{h.Name}, ExpectedIncarnation: h.Incarnation, IfSilent: true, IfEmpty: h.Tasks == 0}
	_, err = c.store.SwitchOffHosts(ctx, request)
	return err == nil, err
}

// mayHoldWantedState reports whether a silent host has a task that was no pod's, or a lost task's checkpoint.
func (c *Controller) mayHoldWantedState(ctx context.Context, h client.Host, ofPods podTasks) (bool, error) {
	for task, err := range c.store.ListTasks(ctx, client.TaskFilter{State: client.TaskLost}) {
		if err != nil || task.CheckpointHost == h.Name {
			return true, err
		}
	}
	if h.Tasks == 0 {
		return false, nil
	}
	for task, err := range c.store.ListTasks(ctx, client.TaskFilter{Host: h.Name}) {
		isPinned := wire.MostPinned(task.Kind) > 0 // Such as the machine's own address, which has no state.
		if err != nil || !isPinned && !ofPods[task.ID] {
			return true, err
		}
	}
	return false, nil
}

// deleteLost clears up those of some pods' tasks that were lost.
func (c *Controller) deleteLost(ctx context.Context, ofPods podTasks) error {
	if len(ofPods) == 0 {
		return nil
	}
	return c.deleteLostTasksIf(ctx, func(task client.Task) bool { return ofPods[task.ID] })
}
