package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/cli/keycheck"
	"perch.example/perch/internal/node/keyfetch"
	"perch.example/perch/internal/testkit/testnet"
)

// join gives a new machine a directory, by a token.
func (s *busySite) join(name string) (dir, token string) {
	s.Helper()
	dir, token = filepath.Join(s.TempDir(), "cluster"), s.run("host", "token", name)
	if r := s.try(token, "host", "join", "--cluster", dir, "--token", "-"); r.code != 0 {
		s.Fatalf("join exited %d: %s", r.code, r.stderr)
	}
	return dir, token
}

func (s *busySite) startMachine(name, dir string) node {
	before := s.incarnation(name)
	n := s.newNode(name, "host", "host", "--cluster", dir, "--name", name, "--rack", "rack-2")
	s.eventually(name+" registers", func() bool { return s.incarnation(name) > before })
	return n
}

// heard returns how many nodes answer a datagram under a directory's keys.
func (s *busySite) heard(dir string, wait time.Duration) (n int) {
	nodes := make(map[addr.Locator]cluster.Role)
	for _, node := range s.Nodes {
		nodes[must(addr.ParseLocator(node.Locator))] = cluster.Role(node.Role)
	}
	for _, verdict := range must(keycheck.Run(s.ctx, must(cluster.Load(dir)), testnet.Locators(1)[0], nodes, wait)) {
		if verdict != keycheck.Silent {
			n++
		}
	}
	return n
}

// expectShutOut tries all that a machine's files could do, from its old address.
func (s *busySite) expectShutOut(n node, dir, why string) {
	s.Helper()
	keys, at := must(cluster.Load(dir)), must(addr.ParseLocator(n.Locator))
	fetcher := keyfetch.New(keyfetch.Config{Cluster: keys, Role: cluster.Host, From: at, Replicas: func() []addr.Locator { return keys.Replicas }})
	if err := fetcher.Fetch(s.ctx, keys.Grant().Step+1); err == nil || !strings.Contains(err.Error(), why) {
		s.Fatalf("fetching keys: %v", err)
	}
	api := must(client.New(client.Config{Cluster: keys, Role: cluster.Host, From: at, Patience: client.Forever}))
	defer api.Close()
	if _, err := api.GetTask(s.ctx, 1); err == nil || !strings.Contains(err.Error(), why) {
		s.Fatalf("reading a task: %v", err)
	}
	for _, name := range []string{n.Name, "another-name"} {
		if r := s.try("", "host", "--cluster", dir, "--name", name, "--rack", "rack-2", "--listen", n.Locator); r.code == 0 {
			s.Fatalf("it ran again as %s: %s", name, r.stderr)
		}
	}
	if n := s.heard(dir, 300*time.Millisecond); n > 0 {
		s.Fatalf("%d nodes still accept its datagram key", n)
	}
}

func TestARevokedMachineIsShutOut(t *testing.T) {
	s := upBusy(t)
	stolenDir, token := s.join("stolen")
	keptDir, _ := s.join("kept")
	s.contains(s.try(token, "host", "join", "--cluster", s.TempDir(), "--token", "-").stderr, "used by another machine")
	stolen := s.startMachine("stolen", stolenDir)
	s.startMachine("kept", keptDir)
	s.talkTo(s.create(1, "kept")[0], s.create(1, "host-0")[0])
	s.create(1, "stolen")
	if n := s.heard(stolenDir, hung); n != len(s.Nodes) {
		t.Fatalf("only %d nodes heard it beforehand", n)
	}
	spare := s.run("host", "token", "stolen")

	s.contains(s.exits(exitRefused, "host", "revoke", "stolen").stderr, "--force")
	s.contains(s.exits(exitRefused, "host", "revoke", "stolne").stderr, "no host")
	said := s.run("host", "revoke", "stolen", "--force")
	s.contains(said, "1 task lost")
	s.streamsFlow()
	s.run("keys", "check", "--wait", "1m")
	if s.restarted[stolen.Locator].wait() == 0 {
		t.Error("its agent was not fenced")
	}
	s.expectShutOut(stolen, stolenDir, "has been revoked")
	s.contains(s.try(spare, "host", "join", "--cluster", stolenDir, "--token", "-").stderr, "revoked")

	freshDir, _ := s.join("stolen") // its successor takes the name
	s.startMachine("stolen", freshDir)
	s.run("drain", "kept", "host-0", "--to", "stolen")
	s.streamsFlow()
	s.expectShutOut(stolen, stolenDir, "has been revoked")
}

func TestANodeThatMissedARevocationCatchesUp(t *testing.T) {
	s := upBusy(t)
	s.join("stolen")
	awayDir, _ := s.join("away")
	away, router := s.startMachine("away", awayDir), s.role("router")[0]
	s.talkTo(s.create(1, "away")...)
	s.streamsFlow()
	for _, n := range []node{away, router} {
		s.signal(n, syscall.SIGSTOP)
		defer func() { _ = syscall.Kill(n.PID, syscall.SIGCONT) }()
	}
	must(s.api.RevokeHost(s.ctx, client.RevokeRequest{Name: "stolen"}))
	s.end(s.node(must(s.api.Leader(s.ctx)).String()), syscall.SIGKILL)
	var r client.KeyRotation
	s.eventually("the next leader finishes", func() bool { r = must(s.api.KeyRotation(s.ctx)); return r.Done })
	var named string
	for _, n := range r.Behind {
		named += n.String()
	}
	s.contains(named, "host away", "router "+router.Locator, "replica ")
	s.signal(away, syscall.SIGCONT)
	s.signal(router, syscall.SIGCONT)
	s.streamsFlow()
	s.eventually("only the dead replica is behind", func() bool { return must(s.api.KeyRotation(s.ctx)).BehindCount == 1 })
	s.eventually("it could restart without the store", func() bool { return must(cluster.Load(awayDir)).Grant().Step.Oldest() == 1 })
}

func TestARunningFleetChangesOverFromTheSharedCertificate(t *testing.T) {
	s := upBusy(t)
	shared := func() string { return s.copyDir(s.Cluster, "cluster.yaml", "ca.crt", "keys.yaml", "host.pem") }
	stolenDir, changedDir := shared(), shared()
	stolen, changed := s.startMachine("stolen", stolenDir), s.startMachine("changed", changedDir)
	s.talkTo(s.create(1, "changed")...)
	s.run("host", "join", "--cluster", changedDir, "--name", "changed")
	s.check(os.Remove(filepath.Join(changedDir, "host.pem")))
	s.signal(changed, syscall.SIGHUP)
	s.contains(s.run("host", "list", "--name", "changed", "--json"), `"member":"changed"`)

	s.run("host", "revoke", "stolen")
	s.run("keys", "check", "--wait", "1m")
	s.restarted[stolen.Locator].wait()
	s.expectShutOut(stolen, stolenDir, "shared host.pem no longer works")
	s.restartHost("host-3") // which has yet to change over
	s.streamsFlow()

	// The files can still be replaced, and the machine's certificate follows the authority.
	for _, stage := range []string{"add", "promote", "retire"} {
		s.run("keys", stage)
		for _, name := range []string{"ca.crt", "keys.yaml"} {
			s.check(os.WriteFile(filepath.Join(changedDir, name), must(os.ReadFile(filepath.Join(s.Cluster, name))), 0o600))
		}
		s.check(s.keys.Reload())
		s.handOut("stolen")
		s.streamsFlow()
	}
	s.run("drain", "changed")
	s.run("host", "revoke", "changed")
	s.run("keys", "check", "--wait", "1m")
	s.restarted[changed.Locator].wait()
	s.expectShutOut(changed, changedDir, "has been revoked")
	s.streamsFlow()
}

func TestARestoreKeepsARevocationThatItsBackupLacks(t *testing.T) {
	s := upBusy(t)
	stolenDir, _ := s.join("stolen")
	stolen := s.startMachine("stolen", stolenDir)
	s.talkTo(s.create(1, "host-0")...)
	file := filepath.Join(t.TempDir(), "backup")
	s.run("backup", "save", file)
	s.run("host", "revoke", "stolen")
	s.restarted[stolen.Locator].wait()
	laterDir, _ := s.join("later")

	replicas := s.loseStore()
	s.check(os.RemoveAll(filepath.Join(s.Cluster, "issued")))
	s.restore(file, replicas)
	s.eventually("the store has replaced the key again", func() bool {
		r, err := s.api.KeyRotation(s.ctx)
		return err == nil && r.Generation == 2
	})
	s.run("host", "off", "stolen")
	s.run("store", "reconcile", "--wait", "1m")
	s.run("store", "reopen")
	s.run("keys", "check", "--wait", "1m")
	s.expectShutOut(stolen, stolenDir, "has been revoked")
	s.startMachine("later", laterDir) // whose joining was forgotten
	s.run("drain", "host-0", "--to", "later")
	s.streamsFlow()
}

func TestARestoreSparesTheMachineThatTookARevokedName(t *testing.T) {
	s := upBusy(t)
	stolenDir, _ := s.join("reused")
	stolen := s.startMachine("reused", stolenDir)
	drained := s.create(1, "reused")
	file := filepath.Join(t.TempDir(), "backup")
	s.run("backup", "save", file)
	s.run("drain", "reused")
	s.run("host", "revoke", "reused")
	s.restarted[stolen.Locator].wait()
	freshDir, _ := s.join("reused")
	fresh := s.startMachine("reused", freshDir)
	s.run("uncordon", "reused")
	s.talkTo(drained[0], s.create(1, "reused")[0])
	s.streamsFlow()

	s.signal(fresh, syscall.SIGSTOP)
	defer func() { _ = syscall.Kill(fresh.PID, syscall.SIGCONT) }()
	s.restore(file, s.loseStore())
	s.eventually("the store has replaced the key again", func() bool {
		r, err := s.api.KeyRotation(s.ctx)
		return err == nil && r.Generation == 2
	})
	s.signal(fresh, syscall.SIGCONT)
	s.eventually("it rejoins", func() bool {
		return strings.Contains(s.try("", "host", "list", "--name", "reused").stdout, fresh.Locator)
	})
	s.run("store", "reconcile", "--wait", "1m")
	s.contains(s.run("store", "reopen"), "0 lost tasks")
	s.streamsFlow()
}

// The thief has an operator's files from before `perch keys add`, a token, and a machine that has joined.
func TestStolenFilesGainNothingWhileTheKeysAreReplaced(t *testing.T) {
	s := upBusy(t)
	stolen := s.copyDir(s.Cluster, "cluster.yaml", "ca.crt", "keys.yaml", "admin.pem")
	joinedDir, _ := s.join("joined")
	token := s.run("host", "token", "invited")
	for _, stage := range []string{"add", "promote"} {
		s.run("keys", stage)
		s.check(s.keys.Reload())
		s.handOut("")
		for _, dir := range []string{stolen, joinedDir} { // which is no secret
			s.check(os.WriteFile(filepath.Join(dir, "ca.crt"), must(os.ReadFile(filepath.Join(s.Cluster, "ca.crt"))), 0o600))
		}
		s.contains(s.try("", "host", "token", "--cluster", stolen, "stranger").stderr, "the keys are being replaced")
		if stage == "add" { // afterwards the token does not trust the replicas
			s.contains(s.try(token, "host", "join", "--cluster", filepath.Join(t.TempDir(), "cluster"), "--token", "-").stderr, "the keys are being replaced")
		}
		s.join("operators-" + stage)
	}
	renews := func() bool {
		keys := must(cluster.Load(joinedDir))
		s.check(keyfetch.New(keyfetch.Config{Cluster: keys, Role: cluster.Host, Replicas: func() []addr.Locator { return keys.Replicas }}).Fetch(s.ctx, 0))
		return !keys.RenewalDue(time.Now())
	}
	if renews() {
		t.Error("a machine that was not given the new datagram key has a certificate of the new authority")
	}
	s.check(os.WriteFile(filepath.Join(joinedDir, "keys.yaml"), must(os.ReadFile(filepath.Join(s.Cluster, "keys.yaml"))), 0o600))
	if !renews() {
		t.Error("a machine that was given the new datagram key cannot renew its certificate")
	}
}
