package controller

import (
	"context"
	"iter"
	"maps"
	"slices"
	"strings"
	"testing"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/client/fake"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/kubernetes/api"
	"perch.example/perch/kubernetes/internal/settings"
)

// A fleet is a store's hosts.
type fleet struct {
	Store
	hosts map[string]client.Host
	tasks []client.Task
}

func yieldAll[T any](all []T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		_ = slices.ContainsFunc(all, func(one T) bool { return !yield(one, nil) })
	}
}

func (f *fleet) ListHosts(context.Context, client.HostFilter) iter.Seq2[client.Host, error] {
	return yieldAll(slices.Collect(maps.Values(f.hosts)))
}

func (f *fleet) ListTasks(_ context.Context, filter client.TaskFilter) iter.Seq2[client.Task, error] {
	return yieldAll(slices.DeleteFunc(slices.Clone(f.tasks), func(t client.Task) bool {
		return filter.State != "" && t.State != filter.State || filter.Host != "" && t.Host != filter.Host
	}))
}

func (f *fleet) GetTask(_ context.Context, id addr.ID) (client.Task, error) {
	if at := slices.IndexFunc(f.tasks, func(t client.Task) bool { return t.ID == id }); at >= 0 {
		return f.tasks[at], nil
	}
	return client.Task{State: client.TaskDeleted}, nil
}

func (f *fleet) DeleteTasks(_ context.Context, r client.DeleteRequest) (int, error) {
	f.tasks = slices.DeleteFunc(f.tasks, func(t client.Task) bool { return t.ID == r.Tasks[0].ID })
	return 1, nil
}

func (f *fleet) SwitchOffHosts(_ context.Context, r client.SwitchOffManyRequest) (client.SwitchedOff, error) {
	f.hosts[r.Hosts[0]] = client.Host{Name: r.Hosts[0], State: client.HostOff}
	for i := range f.tasks {
		f.tasks[i].State, f.tasks[i].Host = client.TaskLost, ""
	}
	return client.SwitchedOff{}, nil
}

func (f *fleet) RetireHosts(_ context.Context, r client.CordonRequest) error {
	delete(f.hosts, r.Hosts[0])
	return nil
}

func schemeOfNodesAndMoves(t *testing.T) *runtime.Scheme {
	scheme := runtime.NewScheme()
	if err := corev1.AddToScheme(scheme); err != nil {
		t.Fatal(err)
	}
	api.AddToScheme(scheme)
	return scheme
}

func TestOnlyASilentHostWhoseNodeHasGoneIsRetired(t *testing.T) {
	scheme := schemeOfNodesAndMoves(t)
	for name, c := range map[string]struct {
		host                 client.Host
		wasNode, isNode, pod bool
		checkpoint           bool
		hadPod, otherTask    bool // The pod goes while its node seems sound.
		hadLatePod           bool // It goes after its node, and no controller sees that.
		retired              bool
		taint                string
	}{
		"a deleted node":                 {host: client.Host{Unreachable: true}, wasNode: true, retired: true},
		"one whose pods have been too":   {host: client.Host{Unreachable: true, Tasks: 1}, wasNode: true, hadPod: true, retired: true},
		"one whose pods went after it":   {host: client.Host{Unreachable: true, Tasks: 1}, wasNode: true, hadLatePod: true, retired: true},
		"one with a task of no pod's":    {host: client.Host{Unreachable: true, Tasks: 2}, wasNode: true, hadPod: true, otherTask: true},
		"one that is off":                {host: client.Host{State: client.HostOff}, wasNode: true, retired: true},
		"one that still has a pod":       {host: client.Host{Unreachable: true, Tasks: 1}, wasNode: true, pod: true},
		"one that has a checkpoint":      {host: client.Host{Unreachable: true, Tasks: 1}, wasNode: true, checkpoint: true},
		"one whose agent answers":        {wasNode: true},
		"a host that never was a node":   {host: client.Host{Unreachable: true}},
		"a node whose agent is silent":   {host: client.Host{Unreachable: true}, wasNode: true, isNode: true, taint: unreachableTaint + ":NoSchedule" + unreachableTaint + ":PreferNoSchedule"},
		"a node that Perch has cordoned": {host: client.Host{State: client.HostCordoned}, wasNode: true, isNode: true, taint: cordonTaint + ":NoSchedule"},
		"a sound node":                   {wasNode: true, isNode: true},
	} {
		w, ctx := &world{T: t}, t.Context()
		store := &fleet{hosts: map[string]client.Host{"n": {Name: "n"}}}
		server := fake.NewClientBuilder().WithScheme(scheme).WithObjects(&corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Name: rosterName}}).Build()
		follow := func() { w.must((&Controller{store: store, api: server, cache: server}).followNodes(ctx)) } // a new controller each time
		node := &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: "n"}}
		if c.wasNode {
			w.must(server.Create(ctx, node))
		}
		follow()
		p := &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Name: "p"}, Spec: corev1.PodSpec{NodeName: "n"}, Status: corev1.PodStatus{PodIP: address}}
		if c.pod || c.hadPod || c.hadLatePod {
			store.tasks = append(store.tasks, client.Task{Mapping: addr.Mapping{ID: 7}, Host: "n"})
		}
		if c.hadPod {
			witness := &Controller{store: store, api: server, cache: server}
			witness.deleted.note(p)
			w.must(witness.followNodes(ctx))
			follow()
		}
		if c.wasNode && !c.isNode {
			w.must(server.Delete(ctx, node))
		}
		if c.pod || c.hadLatePod {
			w.must(server.Create(ctx, p))
		}
		if c.hadLatePod {
			follow()
			w.must(server.Delete(ctx, p))
		}
		if c.otherTask {
			store.tasks = append(store.tasks, client.Task{Mapping: addr.Mapping{ID: 8}, Host: "n"})
		}
		if c.checkpoint {
			store.tasks = append(store.tasks, client.Task{State: client.TaskLost, CheckpointHost: "n"})
		}
		c.host.Name = "n"
		store.hosts["n"] = c.host
		follow()
		w.must(kube.IgnoreNotFound(server.Get(ctx, kube.ObjectKey{Name: "n"}, node)))
		var taints string
		for _, taint := range node.Spec.Taints {
			taints += taint.ToString()
		}
		if left, stays := store.hosts["n"]; stays == c.retired || stays && left.State != c.host.State || taints != c.taint {
			t.Errorf("%s: the hosts are %+v, and the node has the taints %q", name, store.hosts, taints)
		}
		if c.retired && len(store.tasks) > 0 {
			t.Errorf("%s: it has left the tasks %+v", name, store.tasks)
		}
	}
}

func TestASilentHostGivesWayOnlyToANewNodeAtAnotherAddress(t *testing.T) {
	const oldIP, newIP = "192.0.2.1", "192.0.2.2"
	for name, c := range map[string]struct {
		firstIP, laterIP            string
		laterUID                    types.UID
		answers, podRuns, otherTask bool
		off                         bool
	}{
		"a new machine":                    {firstIP: oldIP, laterIP: newIP, laterUID: "new", off: true},
		"a Node that is made anew":         {firstIP: oldIP, laterIP: oldIP, laterUID: "new"},
		"a Node with a new address":        {firstIP: oldIP, laterIP: newIP, laterUID: "old"},
		"a host on another network":        {firstIP: newIP, laterIP: newIP, laterUID: "new"},
		"a host that answers":              {firstIP: oldIP, laterIP: newIP, laterUID: "new", answers: true},
		"a new Node whose pod still runs":  {firstIP: oldIP, laterIP: newIP, laterUID: "new", podRuns: true},
		"a host with a task that is other": {firstIP: oldIP, laterIP: newIP, laterUID: "new", otherTask: true},
	} {
		w, ctx := &world{T: t}, t.Context()
		nodeAt := func(uid types.UID, ip string) *corev1.Node {
			addresses := []corev1.NodeAddress{{Type: corev1.NodeInternalIP, Address: ip}}
			return &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: "n", UID: uid}, Status: corev1.NodeStatus{Addresses: addresses}}
		}
		locator, err := addr.ParseLocator(oldIP + ":7420")
		w.must(err)
		h := client.Host{Name: "n", Locator: locator, Tasks: 1}
		store := &fleet{hosts: map[string]client.Host{"n": h}, tasks: []client.Task{{Mapping: addr.Mapping{ID: 7}, Host: "n"}}}
		if c.otherTask {
			store.tasks = append(store.tasks, client.Task{Mapping: addr.Mapping{ID: 8}, Host: "n"})
		}
		roster := &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Name: rosterName}}
		server := fake.NewClientBuilder().WithScheme(schemeOfNodesAndMoves(t)).WithObjects(roster, nodeAt("old", c.firstIP)).Build()
		controller := &Controller{store: store, api: server, cache: server}
		w.must(controller.followNodes(ctx))

		w.must(server.Delete(ctx, nodeAt("old", c.firstIP)))
		w.must(server.Create(ctx, nodeAt(c.laterUID, c.laterIP)))
		was := &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Name: "p"}, Spec: corev1.PodSpec{NodeName: "n"}, Status: corev1.PodStatus{PodIP: address}}
		is := was.DeepCopy()
		is.Status.PodIP = ""
		if c.podRuns {
			is.Status.ContainerStatuses = []corev1.ContainerStatus{{State: corev1.ContainerState{Running: &corev1.ContainerStateRunning{}}}}
		}
		w.must(server.Create(ctx, is))
		controller.deleted.noteNewAddress(was, is)
		w.must(controller.followNodes(ctx)) // The store has yet to miss the host.

		h.Unreachable = !c.answers
		store.hosts["n"] = h
		w.must((&Controller{store: store, api: server, cache: server}).followNodes(ctx))
		if off := store.hosts["n"].State == client.HostOff; off != c.off || off != (len(store.tasks) == 0) {
			t.Errorf("%s: the hosts are %+v, and the tasks %+v", name, store.hosts, store.tasks)
		}
	}
}

func TestTheRosterKeepsOnlyTheTasksThatOutliveTheirPods(t *testing.T) {
	w, ctx := &world{T: t}, t.Context()
	roster := &corev1.ConfigMap{ObjectMeta: metav1.ObjectMeta{Name: rosterName}}
	server := fake.NewClientBuilder().WithObjects(roster, &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: "n"}}).Build()
	store := &fleet{hosts: map[string]client.Host{"n": {Name: "n"}}, tasks: []client.Task{{Mapping: addr.Mapping{ID: 7}, Host: "n"}, {Mapping: addr.Mapping{ID: 8}, Host: "other"}}}
	c := &Controller{store: store, api: server, cache: server}
	for _, id := range []addr.ID{7, 8, 9} {
		c.deleted.note(&corev1.Pod{Spec: corev1.PodSpec{NodeName: "n"}, Status: corev1.PodStatus{PodIP: id.Addr().String()}})
	}
	for _, want := range []string{address, ""} {
		w.must(c.followNodes(ctx))
		w.must(server.Get(ctx, kube.ObjectKeyFromObject(roster), roster))
		if roster.Data["n"] != want || len(c.deleted.notes) > 0 {
			t.Errorf("with the tasks %+v, the roster is %q, and %d notes are left", store.tasks, roster.Data, len(c.deleted.notes))
		}
		store.tasks = nil
	}
}

func TestACrashedPodIsEvictedUnlessItHasFilesToLose(t *testing.T) {
	ended := corev1.ContainerState{Terminated: &corev1.ContainerStateTerminated{}}
	crashed := corev1.ContainerStatus{State: corev1.ContainerState{Waiting: &corev1.ContainerStateWaiting{}}, LastTerminationState: ended}
	running := corev1.ContainerStatus{State: corev1.ContainerState{Running: &corev1.ContainerStateRunning{}}, LastTerminationState: ended}
	scratch := []corev1.Volume{{VolumeSource: corev1.VolumeSource{EmptyDir: &corev1.EmptyDirVolumeSource{}}}}
	for name, c := range map[string]struct {
		sidecar, main corev1.ContainerStatus
		volumes       []corev1.Volume
		want          api.Policy
	}{
		"it has no process":    {corev1.ContainerStatus{State: ended}, crashed, nil, api.Never},
		"it has started again": {corev1.ContainerStatus{State: ended}, running, nil, api.Always},
		"its sidecar runs":     {running, crashed, nil, api.Always},
		"it has an emptyDir":   {crashed, crashed, scratch, api.Always},
	} {
		p := &corev1.Pod{
			Spec:   corev1.PodSpec{RuntimeClassName: new(api.RuntimeClass), Volumes: c.volumes},
			Status: corev1.PodStatus{Phase: corev1.PodRunning, InitContainerStatuses: []corev1.ContainerStatus{c.sidecar}, ContainerStatuses: []corev1.ContainerStatus{c.main}},
		}
		if got := (&Controller{Config: Config{Settings: settings.Defaults()}}).policy(p); got != c.want {
			t.Errorf("%s, and its policy is %s", name, got)
		}
	}
}

func TestOnlyAClaimForManyNodesMoves(t *testing.T) {
	for _, c := range []struct {
		mode     corev1.PersistentVolumeAccessMode
		readOnly bool
		block    bool
		refusal  string
	}{
		{mode: corev1.ReadWriteMany}, {mode: corev1.ReadOnlyMany, readOnly: true},
		{mode: corev1.ReadWriteOnce, refusal: "only one node"}, {mode: corev1.ReadWriteOnce, readOnly: true, refusal: "only one node"},
		{mode: corev1.ReadOnlyMany, refusal: "only one node"}, {mode: corev1.ReadWriteMany, block: true, refusal: "block device"},
	} {
		claim := &corev1.PersistentVolumeClaim{ObjectMeta: metav1.ObjectMeta{Name: "data"}}
		claim.Spec.AccessModes = []corev1.PersistentVolumeAccessMode{c.mode}
		if c.block {
			claim.Spec.VolumeMode = new(corev1.PersistentVolumeBlock)
		}
		volume := corev1.Volume{VolumeSource: corev1.VolumeSource{PersistentVolumeClaim: &corev1.PersistentVolumeClaimVolumeSource{ClaimName: "data", ReadOnly: c.readOnly}}}
		why, err := (&Controller{api: fake.NewClientBuilder().WithObjects(claim).Build()}).obstacleInVolume(t.Context(), new(corev1.Pod), volume)
		if err != nil || (why == "") != (c.refusal == "") || !strings.Contains(why, c.refusal) {
			t.Errorf("%+v is refused with %q, and error %v", c, why, err)
		}
	}
}
