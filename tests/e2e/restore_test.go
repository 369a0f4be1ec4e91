package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/router"
	"perch.example/perch/internal/testkit/testnet"
)

// A lostHistory is what happened after a backup, and the store is about to forget.
type lostHistory struct {
	tasks   map[addr.ID]client.Task
	deleted []addr.ID
	lastID  addr.ID
	// revision is above every version and incarnation.
	revision addr.Revision
	// nameless says that the store goes back to before the names, and before the deletion of deleted[0].
	nameless bool
}

// diverge moves and creates 100 tasks each, some onto a new host, deletes some and restarts a host.
func (s *busySite) diverge(old []addr.ID) lostHistory {
	s.newNode("host-new", "host", "host", "--name", "host-new", "--rack", "rack-2")
	s.eventually("the new host registers", func() bool { return len(s.records(0, "host", "list", "--name", "host-new")) == 1 })
	s.move("host-2", old[:50]...)
	s.move("host-new", old[50:100]...)
	created := slices.Concat(s.create(50, "host-1"), s.create(50, "host-new"))
	s.talkTo(created[0], created[99])
	h := lostHistory{deleted: []addr.ID{old[100], s.create(1, "host-1")[0]}}
	must(s.api.DeleteTasks(s.ctx, client.DeleteRequest{IDs: h.deleted}))
	for i, id := range slices.Concat(old[:100], created) {
		must(s.api.NameTask(s.ctx, client.NameRequest{ID: id, NewName: fmt.Sprintf("n%d-%x.since", i, uint64(i)*0x9e3779b97f4a7c15)}))
	}
	s.restartHost("host-3")
	h.tasks, h.lastID = s.tasks(), h.deleted[1]
	h.revision = must(s.api.Status(s.ctx, must(s.api.Leader(s.ctx)))).Replica.Revision
	return h
}

func (s *busySite) incarnation(name string) uint64 {
	for h, err := range s.api.ListHosts(s.ctx, client.HostFilter{Name: name}) {
		return must(h, err).Incarnation
	}
	return 0
}

func (s *busySite) restartHost(name string) {
	before := s.incarnation(name)
	s.end(s.node(name), syscall.SIGTERM)
	s.launch(s.node(name))
	s.eventually(name+" registers again", func() bool { return s.incarnation(name) > before })
}

// expectWhole reopens the store, and checks that it has found everything, and repeats nothing.
func (s *busySite) expectWhole(h lostHistory) {
	s.Helper()
	s.run("store", "reconcile", "--wait", "1m")
	s.contains(s.exits(exitRefused, "task", "create").stderr, "perch store reopen")
	s.contains(s.exits(exitRefused, "drain", "host-3").stderr, "perch store reopen")
	if h.nameless {
		for _, id := range h.deleted {
			s.contains(s.run("task", "get", id.String()), "unknown")
			s.run("task", "delete", id.String())
		}
	}
	s.contains(s.run("store", "reopen"), "0 lost tasks")
	s.awaitHealth()
	now := s.tasks()
	for id, was := range h.tasks {
		if h.nameless {
			was.Name = ""
		}
		if is := now[id]; is.Host != was.Host || is.Epoch != was.Epoch || is.Kind != was.Kind || is.Name != was.Name || is.Version <= h.revision {
			s.Fatalf("before the loss, at revision %d: %+v\nafter it: %+v", h.revision, was, is)
		}
	}
	if len(now) != len(h.tasks) {
		s.Fatalf("%d tasks became %d; %v were deleted", len(h.tasks), len(now), h.deleted)
	}
	fresh := s.create(1, "host-new")[0]
	if fresh <= h.lastID {
		s.Fatalf("%v was issued again", fresh)
	}
	s.talkTo(fresh) // a miss, so the routers have followed
	s.run("drain", "host-3")
	if s.restartHost("host-3"); s.incarnation("host-3") <= uint64(h.revision) {
		s.Fatalf("incarnation %d may have been issued before", s.incarnation("host-3"))
	}
	s.run("drain", "host-new", "host-2") // so the hosts obey the new orders
	s.streamsFlow()
}

// awaitBackup returns the directory of a router's continuous backup, once that has a revision.
func (s *busySite) awaitBackup(revision addr.Revision) string {
	dir := filepath.Join(s.nodeDir(s.role("router")[0]), "data", router.BackupDir)
	s.eventually("the router's backup is current", func() bool {
		var saved struct{ Revision addr.Revision }
		return json.Unmarshal([]byte(s.try("", "backup", "verify", dir, "--json").stdout), &saved) == nil && saved.Revision >= revision
	})
	return dir
}

func (s *busySite) loseStore() []node {
	replicas := s.role("replica")
	for _, n := range replicas {
		s.end(n, syscall.SIGKILL)
		s.check(os.RemoveAll(filepath.Join(s.nodeDir(n), "data")))
	}
	return replicas
}

func (s *busySite) restore(file string, replicas []node) {
	for _, n := range replicas {
		s.run(slices.Concat([]string{"store", "restore", file}, n.Command[2:])...)
	}
	for _, n := range replicas {
		s.launch(n)
	}
}

// moveStore points cluster.yaml at new machines.
func (s *busySite) moveStore() []node {
	s.check(cluster.SaveReplicas(s.Cluster, testnet.Locators(3)))
	var replicas []node
	for _, at := range must(cluster.Load(s.Cluster)).Replicas {
		replicas = append(replicas, node{Locator: at.String(), Command: []string{
			"perch", "store", "--listen", at.String(), "--data-dir", s.TempDir(), "--runtime-dir", s.TempDir(),
		}})
	}
	return replicas
}

func TestField15RestoreFindsTasksWhereTheyRun(t *testing.T) {
	s := upBusy(t)
	old := s.create(110, "host-0")
	s.talkTo(old[0], old[49], old[50], old[99], old[109])
	file := filepath.Join(t.TempDir(), "backup")
	s.contains(s.run("backup", "save", file), "111 tasks")
	s.contains(s.exits(exitFailed, "backup", "save", file).stderr, "never replaces")
	s.contains(s.run("backup", "verify", file), "111 tasks")
	h := s.diverge(old)

	continuous := s.awaitBackup(h.revision)
	replicas := s.loseStore()
	s.streamsFlow()
	s.restore(s.copyDir(continuous), replicas)
	s.expectWhole(h)

	// The saved backup lacks all that, and a whole timeline too.
	h.tasks, h.nameless = s.tasks(), true
	for id, task := range h.tasks {
		h.lastID, h.revision = max(h.lastID, id), max(h.revision, task.Version)
	}
	s.restore(file, s.loseStore())
	s.run("store", "reconcile", "--wait", "1m")
	const missed = "127.0.0.1:9"
	s.contains(s.exits(exitFailed, "store", "reconcile", missed, "--wait", "1s").stderr, "host")
	s.awaitStatus(missed)
	s.contains(s.exits(exitRefused, "store", "reopen").stderr, missed)
	s.run("host", "off", missed)
	s.expectWhole(h)
}

func TestAVouchThatLosesCommitsRepeatsNothing(t *testing.T) {
	s := upBusy(t)
	old := s.create(110, "host-0")
	s.talkTo(old[0], old[50], old[109])
	s.awaitHealth()
	stale := s.role("replica")[0]
	s.end(stale, syscall.SIGKILL)
	h := s.diverge(old)
	for _, n := range s.role("replica") {
		if n.Name != stale.Name {
			s.end(n, syscall.SIGKILL)
			s.check(os.RemoveAll(s.nodeDir(n)))
		}
	}
	for _, n := range s.role("replica") {
		s.launch(n)
	}
	s.awaitStatus("vouch")
	s.run("store", "vouch", stale.Locator, "--accept-data-loss")
	h.nameless = true
	s.expectWhole(h)
}

func TestRestoreOntoNewMachinesInMidDrainWithASilentHost(t *testing.T) {
	s := upBusy(t)
	moving, stranded := s.create(200, "host-0"), s.create(1, "host-3")[0]
	s.talkTo(moving[:20]...)
	file := filepath.Join(t.TempDir(), "backup")
	s.run("backup", "save", file)
	epoch := s.tasks()[stranded].Epoch
	silent := s.node("host-3")
	s.run("cordon", silent.Name)
	s.signal(silent, syscall.SIGSTOP)
	defer func() { _ = syscall.Kill(silent.PID, syscall.SIGCONT) }()
	drain := s.start("drain", "host-0", "--json")
	for range 40 {
		drain.line()
	}
	s.loseStore()

	s.restore(file, s.moveStore())
	s.awaitStatus("--take-over")
	s.eventually("the store waits for the host", func() bool {
		return strings.Contains(s.try("", "store", "reconcile", "--take-over", "--wait", "1s").stderr, silent.Name)
	})
	s.awaitStatus("1 host, among them " + silent.Name)
	s.contains(s.exits(exitFailed, "store", "reconcile", "--wait", "200ms").stderr, silent.Name)
	s.streamsFlow()
	early := s.try("", "task", "get", moving[0].String(), "--json", "--patience", "200ms")

	s.run("host", "off", silent.Name)
	s.run("store", "reconcile", "--wait", "1m")
	s.run("store", "reopen")
	// The backup has it on a host that it has left. Nothing has moved since the restore.
	if now := s.records(0, "task", "get", moving[0].String())[0]; now.Host == "host-0" || early.code != exitRefused && parseRecord(s.shell, early.stdout).Host != now.Host {
		t.Fatalf("the task is on %s, and while a host was silent the store said %+v", now.Host, early)
	}
	lost := s.records(0, "task", "list", "--state", "lost")
	if len(lost) != 1 || lost[0].Address != stranded.String() {
		t.Fatalf("want only %v lost: %+v", stranded, lost)
	}
	s.run("task", "restart", stranded.String())
	if again := s.tasks()[stranded]; again.Epoch <= epoch+1 {
		t.Fatalf("want it restarted at an epoch that it cannot have had: %+v", again)
	}
	s.talkTo(stranded)
	s.signal(silent, syscall.SIGCONT)
	s.eventually("the host that was given up is fenced", func() bool { return !silent.alive() })
	s.run("drain", "--rack", "rack-0")
	s.streamsFlow()
	s.awaitHealth()
}

func TestABadBackupRestoresNothing(t *testing.T) {
	s := up(t)
	file, data := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	s.run("backup", "save", file)
	replica := s.node("replica-0")
	s.exits(exitFailed, slices.Concat([]string{"store", "restore", file}, replica.Command[2:])...) // it holds data

	disk := []string{"--listen", replica.Locator, "--data-dir", data, "--runtime-dir", t.TempDir()}
	other := filepath.Join(t.TempDir(), "other")
	s.run("keygen", other, "--replicas", replica.Locator)
	s.contains(s.exits(exitFailed, append([]string{"store", "restore", file, "--cluster", other}, disk...)...).stderr, "the backup is of cluster")

	unlisted := []string{"store", "restore", file, "--listen", "127.0.0.1:1", "--data-dir", data, "--runtime-dir", t.TempDir()}
	s.contains(s.exits(exitFailed, unlisted...).stderr, "the same cluster.yaml")

	s.contains(s.exits(exitFailed, append([]string{"store", "restore", file, "--store-id", "7"}, disk...)...).stderr, "not 7")
	content := must(os.ReadFile(file))
	content[len(content)/2] ^= 1
	s.check(os.WriteFile(file, content, 0o600))
	s.contains(s.exits(exitFailed, "backup", "verify", file).stderr, "damaged")
	s.contains(s.exits(exitFailed, append([]string{"store", "restore", file}, disk...)...).stderr, "damaged")
	if left := must(os.ReadDir(data)); len(left) > 0 {
		t.Errorf("a refused restore left %v", left)
	}
}

func TestAnOldStoreThatTurnsUpAfterARestoreHalts(t *testing.T) {
	s := upBusy(t)
	s.talkTo(s.create(1, "host-0")...)
	file, oldCluster, old := filepath.Join(t.TempDir(), "backup"), s.copyDir(s.Cluster), s.role("replica")
	s.run("backup", "save", file)
	for _, n := range old {
		s.end(n, syscall.SIGKILL)
	}
	s.restore(file, s.moveStore())
	s.run("store", "reconcile", "--take-over", "--wait", "1m")
	s.run("store", "reopen")
	s.awaitHealth()

	for _, n := range old {
		args := slices.Clone(n.Command[1:])
		args[slices.Index(args, "--cluster")+1] = oldCluster
		s.start(args...)
	}
	s.eventually("the old store halts", func() bool {
		return strings.Contains(s.try("", "status", "--cluster", oldCluster).stdout, "a router is ahead of the store")
	})
	s.exits(exitRefused, "task", "create", "--cluster", oldCluster, "--patience", "200ms")
	s.run("drain", "host-0")
	s.streamsFlow()
}

func TestARestoreDrillLeavesTheLiveClusterAlone(t *testing.T) {
	s := upBusy(t)
	task := s.create(1, "host-0")[0]
	s.talkTo(task)
	file, drill := filepath.Join(t.TempDir(), "backup"), s.copyDir(s.Cluster)
	s.run("backup", "save", file)
	spare := testnet.Locators(1)
	s.check(cluster.SaveReplicas(drill, spare))
	flags := []string{"--cluster", drill, "--listen", spare[0].String(), "--data-dir", t.TempDir(), "--runtime-dir", t.TempDir()}
	s.run(append([]string{"store", "restore", file}, flags...)...)
	s.start(append([]string{"store"}, flags...)...)
	s.contains(s.exits(exitFailed, "store", "reconcile", "--cluster", drill).stderr, "was serving the fleet")
	s.contains(s.exits(exitFailed, "store", "reconcile", "--take-over", "--cluster", drill).stderr, "was serving the fleet")
	s.move("host-1", task)
	s.streamsFlow()
	s.awaitHealth()
}

func TestAfterARestoreAPausedHostKeepsItsTasksAndStopsNoOthers(t *testing.T) {
	s := upBusy(t)
	held, free := s.create(3, "host-3"), s.create(1, "host-0")[0]
	s.talkTo(held[0], free)
	before, paused := s.tasks()[held[0]], s.node("host-3")
	s.signal(paused, syscall.SIGSTOP)
	defer func() { _ = syscall.Kill(paused.PID, syscall.SIGCONT) }()
	s.restore(s.copyDir(s.awaitBackup(s.tasks()[free].Version)), s.loseStore())
	s.eventually("the other hosts rejoin", func() bool {
		c, err := s.api.Reconcile(s.ctx, client.ReconcileRequest{})
		return err == nil && c != nil && c.SilentCount == 1 && c.Answered == 0
	})
	s.run("store", "reopen", "--leave-silent")
	s.move("host-1", free)
	s.contains(s.exits(exitRefused, "task", "delete", held[0].String()).stderr, "has not rejoined since the store was restored")

	s.signal(paused, syscall.SIGCONT)
	s.run("store", "reconcile", "--wait", "1m")
	if after := s.tasks()[held[0]]; after.Host != before.Host || after.Epoch != before.Epoch || after.Kind != before.Kind {
		t.Fatalf("%+v became %+v", before, after)
	}
	s.run("drain", "host-3")
	s.streamsFlow()
	s.awaitHealth()
}

func TestARehearsalIsAnotherCluster(t *testing.T) {
	s := upBusy(t)
	task, followed := s.create(1, "host-0")[0], t.TempDir()
	s.start("backup", "follow", followed)
	s.run("task", "name", task.String(), "web")
	s.run("task", "create", "--count", "40")
	tasks := fmt.Sprint(" ", len(s.tasks()))
	s.eventually("the backup follows", func() bool { return strings.Contains(s.try("", "backup", "verify", followed).stdout, tasks+" tasks") })
	spare, copied, own := testnet.Locators(1), s.copyDir(s.Cluster), filepath.Join(t.TempDir(), "own")
	s.check(cluster.SaveReplicas(copied, spare))
	s.run("keygen", own, "--replicas", spare[0].String())
	flags := []string{"--listen", spare[0].String(), "--data-dir", t.TempDir(), "--runtime-dir", t.TempDir()}
	s.contains(s.exits(exitFailed, append([]string{"store", "restore", followed, "--rehearse", "--cluster", copied}, flags...)...).stderr, "keys of its own")
	s.run(append([]string{"store", "restore", followed, "--rehearse", "--cluster", own}, flags...)...)
	s.start(append([]string{"store", "--cluster", own}, flags...)...)
	s.run("store", "reconcile", "--cluster", own, "--wait", "1m")
	s.contains(s.run("store", "reopen", "--cluster", own), tasks+" lost tasks")
	s.contains(s.run("task", "get", "web", "--cluster", own), task.String())
	s.move("host-1", task)
	s.awaitHealth()
}
