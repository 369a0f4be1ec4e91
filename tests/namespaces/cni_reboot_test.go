package namespaces

import (
	"os"
	"slices"
	"testing"

	"github.com/containernetworking/cni/libcni"
	"github.com/containernetworking/cni/pkg/types"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/task/records"
)

func TestCNIDeletesTheTasksThatWereLostWithItsMachine(t *testing.T) {
	need(t)
	s := newSite(t, "", 0, 1)
	r, other := s.containerRuntime(0), s.containerRuntime(0)
	other.network.Name = "other"
	early, deleted, collected, valid, restarted := r.add("early"), r.add("deleted"), r.add("collected"), r.add("valid"), r.add("restarted")
	r.add("returned")
	foreign, elsewhere := other.add("collected"), s.containerRuntime(1).add("collected")
	must(s.store.SwitchOff(s.ctx, client.SwitchOffRequest{Host: s.Hosts[1].Name}))

	s.Hosts[0].Kill() // a reboot takes the devices and the records too
	for _, a := range must(s.machines[0].Attachments()) {
		s.check(s.machines[0].Unplug(a))
	}
	s.check(os.RemoveAll(s.machines[0].Dir()))
	must(records.Open(s.machines[0].Dir()))
	r.del(early) // before the agent is back, so its task is not lost yet
	s.startHost(0)
	must(s.store.RestartTask(s.ctx, client.RestartRequest{ID: restarted.id}))
	returned := r.add("returned") // with no DEL, as Podman does after a crash
	r.del(deleted)
	r.del(restarted)
	s.check(s.containerRuntime(0).GCNetworkList(s.ctx, r.network, &libcni.GCArgs{
		ValidAttachments: []types.GCAttachment{{ContainerID: "valid", IfName: "eth0"}, {ContainerID: "returned", IfName: "eth0"}},
	}))

	var left []addr.ID
	for task, err := range s.store.ListTasks(s.ctx, client.TaskFilter{}) {
		s.check(err)
		left = append(left, task.ID)
	}
	if want := []addr.ID{valid.id, restarted.id, foreign.id, elsewhere.id, returned.id}; !slices.Equal(left, want) {
		t.Errorf("%v are left, want %v; DEL was for %v and %v, and GC for %v", left, want, early.id, deleted.id, collected.id)
	}
}
