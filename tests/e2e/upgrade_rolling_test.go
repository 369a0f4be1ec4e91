package e2e

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/version"
	"perch.example/perch/tests/internal/binary"
)

// A rollout is a busy cluster whose nodes change release one at a time. Its operator keeps the earlier release's command.
type rollout struct {
	*busySite
	operator *shell
	kept     []addr.ID // tasks that must never be lost
	names    int
}

const patient = "--patience=2m"

func upOn(t *testing.T, release string) *rollout {
	sh := newShell(t)
	sh.binary = release
	r := &rollout{busySite: makeBusy(upIn(sh)), operator: new(*sh)}
	r.kept = r.create(60, "")
	r.talkTo(r.kept[0], r.kept[15], r.kept[30], r.kept[45], r.kept[59])
	return r
}

// restart runs a node on a release, which the site's commands are of from then on.
func (r *rollout) restart(n node, release string) {
	r.binary = release
	if n.Role == "host" {
		r.operator.run("drain", n.Name, patient)
		r.restartHost(n.Name)
		r.operator.run("uncordon", n.Name, patient)
	} else {
		r.end(r.node(n.Locator), syscall.SIGTERM)
		r.launch(n)
	}
	r.works()
}

// works checks traffic, creations, DNS and moves, and that every node is still there afterwards.
func (r *rollout) works() {
	r.Helper()
	r.awaitHealth()
	r.names++
	name := fmt.Sprint("task-", r.names)
	address := r.operator.run("task", "create", "--quiet", "--name", name, patient)
	r.awaitName(name, address)
	r.eventually("a task moves", func() bool { return r.try("", "move", name, patient).code == 0 })
	r.run("task", "delete", name, patient)
	r.awaitName(name, "none")
	r.streamsFlow()
	r.awaitHealth()
	tasks := r.tasks()
	for _, id := range r.kept {
		if tasks[id].Epoch != 1 {
			r.Fatalf("task %v is now %+v", id, tasks[id])
		}
	}
}

// rollReplicas has each release lead the other through a drain.
func (r *rollout) rollReplicas(from, to string) {
	last := r.leader()
	for _, n := range r.role("replica") {
		if n.Locator != last.Locator {
			r.restart(n, to)
		}
	}
	for _, release := range []string{from, to} {
		r.binary = to
		r.run("drain", "--rack", "rack-0", patient)
		r.run("uncordon", "--rack", "rack-0", patient)
		r.works()
		r.restart(last, release)
	}
}

func (r *rollout) roll(role, to string) {
	for _, n := range r.role(role) {
		r.restart(n, to)
	}
}

func (r *rollout) rollBack(from, to string) {
	r.roll("host", to)
	r.roll("router", to)
	r.rollReplicas(from, to)
}

// heldBack waits, since a busy node may not have answered in time.
func (s *site) heldBack(by string) {
	s.Helper()
	s.eventually("the refusal names "+by, func() bool {
		return strings.Contains(s.exits(exitRefused, "upgrade", "finish", patient).stderr, by)
	})
	s.awaitStatus(by)
}

func (s *site) finishUpgrade() {
	s.Helper()
	s.eventually("the upgrade is finished", func() bool { return s.try("", "upgrade", "finish", patient).code == 0 })
}

func TestUpgradeRollsFromTheLastRelease(t *testing.T) {
	const release = "0.7"
	old := binary.Release(t, release)
	r := upOn(t, old)
	if _, err := r.api.FinishUpgrade(r.ctx); client.ReasonOf(err) != client.WrongState {
		t.Fatalf("finishing under a leader of %s gives %v", release, err)
	}
	r.rollReplicas(old, binary.Path)
	r.heldBack("router " + r.role("router")[0].Locator + " (" + release + ")")
	r.roll("router", binary.Path)
	r.heldBack("host host-2 (" + release + ")")
	r.roll("host", binary.Path)
	r.awaitStatus("every node supports")

	// Each role can go back, and then holds the version back again.
	for _, role := range []string{"host", "router", "replica"} {
		n := r.role(role)[0]
		r.restart(n, old)
		if _, err := r.api.FinishUpgrade(r.ctx); client.ReasonOf(err) != client.WrongState {
			t.Fatalf("finishing after %s went back gives %v", n.Name, err)
		}
		r.restart(n, binary.Path)
	}

	away := r.node("host-3")
	r.run("drain", away.Name, patient)
	r.end(away, syscall.SIGKILL)
	r.finishUpgrade()
	r.awaitStatus("Cluster version " + version.Latest.String())
	r.contains(r.operator.try("", away.Command[1:]...).stderr, "a node of release "+release+" cannot join")
	r.launch(away)
	r.works()

	// What the two releases wrote in turn is all there after a crash.
	before := r.tasks()
	r.restartAll(slices.Concat(r.role("replica"), r.role("router")), syscall.SIGKILL)
	if after := r.tasks(); !maps.Equal(before, after) {
		t.Errorf("the tasks were\n%v\nand are\n%v", before, after)
	}
	r.works()

	router := r.role("router")[0]
	r.end(router, syscall.SIGTERM)
	r.operator.start(router.Command[1:]...)
	r.awaitStatus("refused until upgraded: router " + router.Locator + " (" + release + ")")
	r.streamsFlow()
}

func TestUpgradeToTheNextReleaseCanBeTakenBack(t *testing.T) {
	next := binary.Release(t, "next")
	r := upOn(t, binary.Path)
	r.rollReplicas(binary.Path, next)
	r.roll("router", next)
	r.roll("host", next)
	r.heldBack(fmt.Sprintf("host sender (%v)", version.Latest)) // which is this process
	r.rollBack(next, binary.Path)
	r.awaitStatus("Cluster version " + version.Latest.String())
}
