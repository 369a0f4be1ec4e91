package controller

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	corev1 "k8s.io/api/core/v1"
	toolscache "k8s.io/client-go/tools/cache"
	"sigs.k8s.io/controller-runtime/pkg/cache"

	"perch.example/perch/client"
)

// A pod that is deleted by force leaves its task behind if its machine has died, which the store finds only later.
// This file gets such orphans into the roster, so that they do not pass for tasks that were no pod's.

// noteLifetime bounds the notes of a controller that does not lead. It is far above the time that a change of leader takes.
const noteLifetime = 10 * time.Minute

// deletedPods has the tasks of the pods that have just been deleted. Every replica keeps them, since the leader may die with their node.
type deletedPods struct {
	mu    sync.Mutex
	notes []deletionNote // oldest first
}

type deletionNote struct {
	at    time.Time
	node  string
	tasks podTasks
}

func (d *deletedPods) watch(ctx context.Context, informers cache.Informers) error {
	pods, err := informers.GetInformer(ctx, &corev1.Pod{})
	if err != nil {
		return err
	}
	_, err = pods.AddEventHandler(toolscache.ResourceEventHandlerFuncs{DeleteFunc: d.note, UpdateFunc: d.noteNewAddress})
	return err
}

// noteNewAddress counts a pod as deleted if it has given up its address, as it does when a new machine takes its node's name.
func (d *deletedPods) noteNewAddress(earlier, later any) {
	was, wasPod := earlier.(*corev1.Pod)
	is, isPod := later.(*corev1.Pod)
	if wasPod && isPod && was.Status.PodIP != "" && was.Status.PodIP != is.Status.PodIP {
		d.note(was)
	}
}

// note takes what an informer reports as deleted.
func (d *deletedPods) note(object any) {
	if missed, ok := object.(toolscache.DeletedFinalStateUnknown); ok {
		object = missed.Obj
	}
	p, ok := object.(*corev1.Pod)
	if !ok || p.Spec.HostNetwork {
		return
	}
	d.forgetUntil(time.Now().Add(-noteLifetime))
	d.mu.Lock()
	defer d.mu.Unlock()
	d.notes = append(d.notes, deletionNote{time.Now(), p.Spec.NodeName, tasksOf(p)})
}

// list returns the tasks by their nodes, and the time of the last note.
func (d *deletedPods) list() (byNode map[string]podTasks, last time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	byNode = map[string]podTasks{}
	for _, note := range d.notes {
		if byNode[note.node] == nil {
			byNode[note.node] = podTasks{}
		}
		maps.Copy(byNode[note.node], note.tasks)
		last = note.at
	}
	return byNode, last
}

func (d *deletedPods) forgetUntil(last time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	kept, _ := slices.BinarySearchFunc(d.notes, last.Add(time.Nanosecond), func(note deletionNote, t time.Time) int { return note.at.Compare(t) })
	d.notes = d.notes[kept:]
}

// keepOrphans drops each of a sound node's tasks that still has a pod, or has left the node. After an error it keeps the rest.
func (c *Controller) keepOrphans(ctx context.Context, node string, tasks, withPods podTasks) error {
	for id := range tasks {
		if withPods[id] {
			delete(tasks, id)
			continue
		}
		task, err := c.store.GetTask(ctx, id)
		if err != nil && client.ReasonOf(err) != client.NotFound {
			return err
		}
		if task.Host != node && task.State != client.TaskLost {
			delete(tasks, id)
		}
	}
	return nil
}
