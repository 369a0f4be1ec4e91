package e2e

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/tests/internal/binary"
)

// An upgrade is a busy site that began on an earlier release. Its Go client and sender are of this build.
type upgrade struct {
	*busySite
	old    *shell
	stream *process // of the earlier release, and open throughout
	lines  int
	done   map[string]bool // the upgraded nodes, by name
	// wanderer visits every host after each step, with the stream open to it.
	wanderer addr.ID
}

func TestUpgrade(t *testing.T) {
	earlier := binary.Earlier(t)
	for _, order := range []string{"replica router host", "host router replica"} {
		t.Run(order, func(t *testing.T) {
			sh := newShell(t)
			sh.binary = earlier
			u := &upgrade{busySite: makeBusy(upIn(sh)), old: new(*sh), done: make(map[string]bool)}
			sh.binary = binary.Path

			tasks := u.create(300, "")
			u.old.run("task", "delete", tasks[299].String())
			u.wanderer = tasks[0]
			u.talkTo(tasks[:12]...)
			u.stream = u.old.start("stream", u.wanderer.String())
			u.exercise()
			for role := range strings.FieldsSeq(order) {
				for _, n := range u.role(role) {
					u.replace(n)
					u.exercise()
				}
			}

			// What the two releases wrote in turn is all there after a crash.
			before := u.tasks()
			servers := slices.Concat(u.role("replica"), u.role("router"))
			for _, n := range servers {
				u.end(n, syscall.SIGKILL)
			}
			for _, n := range servers {
				u.launch(n)
			}
			u.awaitHealth()
			if after := u.tasks(); !maps.Equal(before, after) {
				t.Errorf("the tasks were\n%v\nand are\n%v", before, after)
			}
			for _, id := range tasks[:299] {
				if before[id].Epoch != 1 || before[id].State != "running" {
					t.Errorf("%v did not live through the upgrade: %+v", id, before[id])
				}
			}
			u.exercise()
			for reason, n := range u.sender.Stats().Drops {
				if n > 0 {
					t.Logf("the sender dropped %d datagrams as %s", n, reason)
				}
			}
		})
	}
}

// replace upgrades one node as docs/upgrades.md says, while a task moves to and fro.
func (u *upgrade) replace(n node) {
	u.Log("upgrading", n.Name)
	others := slices.DeleteFunc(u.role("host"), func(h node) bool { return h.Name == n.Name })
	u.done[n.Name] = true
	if n.Role == "host" {
		u.old.run("drain", n.Name)
	}
	if u.wandererIsOn(others[0]) {
		slices.Reverse(others)
	}
	defer u.shuttle(u.wanderer, others[0].Name, others[1].Name)()
	if n.Role == "host" {
		u.restartHost(n.Name)
		u.run("uncordon", n.Name)
		return
	}
	u.restart(n, syscall.SIGTERM)
	if n.Role == "replica" { // so that each release leads the other
		for _, upgraded := range []bool{len(u.pending("replica")) == 0, true} {
			for u.done[u.leader().Name] != upgraded {
				u.restart(u.leader(), syscall.SIGKILL) // a handover would go to and fro between two
			}
			u.old.run("task", "delete", u.old.run("task", "create", "--quiet"))
			u.streamsFlow()
		}
	}
}

func (u *upgrade) wandererIsOn(n node) bool {
	return must(u.api.GetTask(u.ctx, u.wanderer)).Host == n.Name
}

func (u *upgrade) pending(role string) []node {
	return slices.DeleteFunc(u.role(role), func(n node) bool { return u.done[n.Name] })
}

// restart brings a node back on the release that it is meant to have.
func (u *upgrade) restart(n node, signal syscall.Signal) {
	u.end(u.node(n.Locator), signal)
	if !u.done[n.Name] {
		u.binary = u.old.binary
		defer func() { u.binary = binary.Path }()
	}
	u.launch(n)
	u.awaitHealth()
}

// exercise checks that old and new programs can each use the cluster as it now is.
func (u *upgrade) exercise() {
	u.Helper()
	for i, h := range u.role("host") {
		user := []*shell{u.old, u.shell}[i%2]
		if !u.wandererIsOn(h) {
			user.run("move", u.wanderer.String(), "--to", h.Name)
		}
		u.lines++
		fmt.Fprintln(u.stream.stdin, u.lines)
		if got := u.stream.line(); got != fmt.Sprint(u.lines) {
			u.Fatalf("the old release's stream sent %d, and got %q", u.lines, got)
		}
		fresh := user.run("task", "create", "--host", h.Name, "--quiet")
		if r := user.try("cold\n", "stream", fresh); r.stdout != "cold\n" {
			u.Fatalf("a new stream of %s to %s: %+v", user.binary, h.Name, r)
		}
		user.run("trace", u.wanderer.String(), fresh)
		user.run("task", "delete", fresh)
	}
	u.streamsFlow()
	u.awaitHealth()
	u.old.run("status")
}
