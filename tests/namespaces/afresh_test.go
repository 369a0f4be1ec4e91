package namespaces

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"perch.example/perch/client"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/tests/internal/binary"
)

// startAfresh starts a host's agent with another command, and waits until it has registered.
func (s *site) startAfresh(host int, command []string) {
	s.Helper()
	incarnations := func() (all []uint64) {
		for h, err := range s.store.ListHosts(s.ctx, client.HostFilter{}) {
			s.check(err)
			all = append(all, h.Incarnation)
		}
		return all
	}
	s.Hosts[host].Stop()
	before := slices.Max(incarnations())
	p := s.start(exec.Command(command[0], command[1:]...))
	s.eventually("the agent registers", func() bool {
		if p.ended() {
			s.Fatal(p.stderr.String())
		}
		return slices.Max(incarnations()) > before
	})
}

// occupy starts a process in a namespace.
func (s *site) occupy(namespace string) *process {
	holder := s.start(exec.Command("nsenter", "--net="+namespace, "sleep", "3600"))
	s.eventually("it is inside", func() bool {
		name, _ := os.ReadFile("/proc/" + strconv.Itoa(holder.Process.Pid) + "/comm")
		return string(name) == "sleep\n"
	})
	return holder
}

func TestFreshAgentEndsTheCopiesThatWereGivenUp(t *testing.T) {
	need(t)
	t.Parallel()
	for name, change := range map[string]func(command []string, dir string) []string{
		"rack":       func(c []string, _ string) []string { return binary.With(c, "--rack", "another") },
		"name":       func(c []string, _ string) []string { return binary.With(c, "--name", "renamed") },
		"directory":  func(c []string, dir string) []string { return binary.With(c, "--namespace-dir", dir) },
		"namespaces": func(c []string, _ string) []string { return c[:slices.Index(c, "--namespaces")] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, "", 0, 1)
			h, lost, restarted, deleted := s.Hosts[0], s.run(0), s.run(0), s.run(0)
			h.Stop()
			must(s.store.DeleteTasks(s.ctx, client.DeleteRequest{Tasks: []client.TaskRef{{ID: deleted.id}}}))
			must(s.store.SwitchOff(s.ctx, client.SwitchOffRequest{Host: h.Name}))
			must(s.store.RestartTask(s.ctx, client.RestartRequest{ID: restarted.id, Host: s.Hosts[1].Name}))
			// The new copy has the same address and can be seen too, and its agent is down.
			successor := s.perchRun(1, "--address", restarted.id.String(), "--", "sh", "-c", "echo up; exec sleep 3600")
			s.eventually("the new copy runs", func() bool {
				a, _ := s.machines[1].Find(restarted.id)
				return a.Epoch != 0 && successor.stdout.String() != ""
			})
			s.Hosts[1].Stop()

			s.startAfresh(0, change(slices.Clone(h.Command), filepath.Join(t.TempDir(), "other")))
			for _, old := range []*task{lost, restarted, deleted} {
				s.eventually("the old copy ends", old.ended)
			}
			s.check(must(s.machines[1].Find(restarted.id)).Check())
		})
	}
}

func TestFreshAgentSparesATaskThatTheStoreDoesNotKnow(t *testing.T) {
	need(t)
	t.Parallel()
	s := newSite(t, "", 0, 0, 1)
	s.Hosts[2].Stop() // for its address
	known := must(s.machines[0].Find(s.run(0).id))

	// As a host that a census has missed leaves it: used, and not found.
	namespace := must(netns.NewPrivate())
	defer namespace.Close()
	s.occupy(namespace.Path)
	m := s.machines[0]
	missed := must(m.Attach(netns.Attachment{ID: known.ID + 1000, Namespace: namespace.Path, Device: netns.DefaultDevice}))
	s.check(os.NewFile(uintptr(must(missed.OpenDeviceFor(s.Keys.ID(), 1, nil))), "tun").Close())
	s.check(m.Update(missed, func(a *netns.Attachment) { a.Epoch, a.Agent = 1, s.Hosts[0].Locator }))

	s.startAfresh(1, binary.With(s.Hosts[1].Command, "--rack", "another"))
	s.check(missed.Check())

	h := s.Hosts[0]
	h.Stop()
	must(s.store.SwitchOff(s.ctx, client.SwitchOffRequest{Host: h.Name}))
	for _, change := range [][]string{{"--rack", "another"}, {"--listen", s.Hosts[2].Locator.String()}} {
		p := s.start(exec.Command(h.Command[0], binary.With(h.Command[1:], change...)...))
		if s.exits(p, 1); !strings.Contains(p.stderr.String(), "missed this host") {
			t.Errorf("with %v it said: %s", change, p.stderr.String())
		}
		s.check(missed.Check())
	}
}

func TestFreshAgentSparesATaskThatBorrowsAnAddress(t *testing.T) {
	need(t, "ip")
	t.Parallel()
	s := newSite(t, "", 0, 0)
	gone := s.run(0)
	s.delete(gone.id)
	var live []*task
	for _, device := range []string{"lo", netns.DefaultDevice} {
		task := s.run(0)
		task.sh("ip", "address", "add", gone.id.String()+"/128", "dev", device)
		live = append(live, task)
	}
	s.Hosts[0].Stop()
	s.startAfresh(1, binary.With(s.Hosts[1].Command, "--rack", "another"))
	for _, task := range live {
		task.sh("ip", "link", "show", netns.DefaultDevice)
	}
}

func TestFreshAgentLeavesADiscardToTheCopysHost(t *testing.T) {
	need(t)
	t.Parallel()
	for _, sameName := range []bool{false, true} {
		r, s := newRecorder(t), newSite(t, "", 0, 0)
		h, withMover := s.Hosts[0], []string{"--move-program", r.script}
		c := s.containerRuntime(0).add("c")
		s.occupy(c.namespace)
		h.Stop()
		s.delete(c.id)
		if other := s.Hosts[1].Command; sameName { // the host has another address
			s.startAfresh(1, binary.With(slices.Concat(other, withMover), "--name", h.Name))
			r.expect(s, "discard:0:c")
		} else {
			s.startAfresh(1, binary.With(other, "--rack", "another"))
			h.Command = append(h.Command, withMover...)
			s.startHost(0)
			r.awaitDiscard(s)
		}
	}
}

// awaitDiscard allows for the Resume that an agent gives each task at its start.
func (r recorder) awaitDiscard(s *site) {
	s.Helper()
	s.eventually("the container is discarded", func() bool {
		calls, _ := os.ReadFile(filepath.Join(r.dir, "calls"))
		return strings.Contains(string(calls), "discard:0:c")
	})
}

func TestAGivenUpCopyEndsThoughItsMoverIsDown(t *testing.T) {
	need(t)
	t.Parallel()
	for name, change := range map[string][]string{"device never opened": nil, "afresh": {"--rack", "another"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, "", 0)
			h, c := s.Hosts[0], s.containerRuntime(0).add("c")
			p := s.occupy(c.namespace)
			h.Stop()
			if change == nil {
				busy := os.NewFile(uintptr(must(must(s.machines[0].Find(c.id)).OpenDevice())), "tun")
				defer busy.Close()
			}
			s.delete(c.id)
			command := binary.With(h.Command, change...)
			h.Command = binary.With(command, "--mover", "/nonexistent/mover")
			s.startHost(0)
			s.eventually("the record is removed", func() bool {
				_, err := s.machines[0].Find(c.id)
				return errors.Is(err, netns.ErrNotAttached)
			})
			s.eventually("its process ends", p.ended)
		})
	}
}

func TestTheEndOfAGivenUpCopySparesTheRestartedOne(t *testing.T) {
	need(t)
	t.Parallel()
	r, s := newRecorder(t), newSite(t, "", 0)
	h, runtime := s.Hosts[0], s.containerRuntime(0)
	c := runtime.add("restarted")
	old := s.occupy(c.namespace)
	h.Stop()
	must(s.store.SwitchOff(s.ctx, client.SwitchOffRequest{Host: h.Name}))
	command := binary.With(h.Command, "--rack", "another")
	h.Command = binary.With(command, "--mover", "/nonexistent/mover")
	s.startHost(0)
	must(s.store.RestartTask(s.ctx, client.RestartRequest{ID: c.id, Host: h.Name}))
	next := s.occupy(runtime.add("restarted", c.id.String()).namespace)
	s.eventually("the old copy ends", old.ended)

	h.Stop()
	h.Command = binary.With(command, "--move-program", r.script)
	s.startHost(0)
	if r.expectNoDiscard(s, ""); next.ended() {
		t.Error("the restarted copy has ended")
	}
}

func TestFreshAgentEndsTheCopiesThatAreGivenUpLater(t *testing.T) {
	need(t)
	t.Parallel()
	for name, change := range map[string]func(command []string, dir string) []string{
		"same directory": func(c []string, _ string) []string { return c },
		"directory":      func(c []string, dir string) []string { return binary.With(c, "--namespace-dir", dir) },
		"namespaces":     func(c []string, _ string) []string { return c[:slices.Index(c, "--namespaces")] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, "", 0, 0, 0)
			h, neighbour, heir := s.Hosts[0], s.Hosts[1], s.Hosts[2]
			lost, deleted, live := s.run(0), s.run(0), s.run(1)
			h.Stop()
			neighbour.Stop()
			if name == "same directory" { // and then it is restarted
				heir.Command = binary.With(heir.Command, "--rack", "another")
				heir.Stop()
				s.startHost(2)
				heir.Stop()
				s.startHost(2)
			} else {
				s.startAfresh(2, change(slices.Clone(heir.Command), filepath.Join(t.TempDir(), "other")))
			}

			must(s.store.DeleteTasks(s.ctx, client.DeleteRequest{Tasks: []client.TaskRef{{ID: deleted.id}}}))
			s.eventually("the deleted copy ends", deleted.ended)
			s.check(must(s.machines[0].Find(lost.id)).Check())
			must(s.store.SwitchOff(s.ctx, client.SwitchOffRequest{Host: h.Name}))
			s.eventually("the lost copy ends", lost.ended)
			s.check(must(s.machines[1].Find(live.id)).Check())
		})
	}
}

func TestFreshAgentSparesANamespaceThatWaitsAfterAnAbort(t *testing.T) {
	need(t)
	t.Parallel()
	s := newSite(t, "", 0, 1, 2)
	id := s.run(0).id
	namespace := must(netns.NewPrivate())
	defer namespace.Close()
	s.occupy(namespace.Path)
	m := s.machines[1]
	waiting := must(m.Attach(netns.Attachment{ID: id, Namespace: namespace.Path, Device: "eth0"}))
	// A child that another test has just forked holds the device until its exec. An agent waits for that too.
	s.eventually("the device is free", func() bool {
		fd, err := waiting.OpenDeviceFor(s.Keys.ID(), 1, nil)
		if errors.Is(err, netns.ErrBusy) {
			return false
		}
		s.check(os.NewFile(uintptr(must(fd, err)), "tun").Close())
		return true
	})
	s.check(m.Unbind(waiting))

	must(s.store.SwitchOff(s.ctx, client.SwitchOffRequest{Host: s.Hosts[0].Name}))
	s.startAfresh(2, binary.With(s.Hosts[2].Command, "--rack", "another"))
	s.check(waiting.Check())
}
