package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"perch.example/perch/internal/testkit/fixture"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func load(t *testing.T, dir string) *Cluster {
	t.Helper()
	c, err := Load(dir)
	check(t, err)
	return c
}

func rotate(t *testing.T, dir string, stages ...Stage) {
	t.Helper()
	for _, stage := range stages {
		check(t, RotateAuthority(dir, stage))
		check(t, RotateKey(dir, stage))
	}
}

// understands reports whether one node accepts another's datagrams and certificate.
func understands(a, b *Cluster) bool {
	mine, theirs := a.keyring.Load(), b.keyring.Load()
	return slices.Contains(mine.keys, theirs.keys[0]) && mine.issuer(theirs.certs[Host]) != nil
}

func TestNeighbouringStagesUnderstandEachOther(t *testing.T) {
	first, dir := written(t)
	check(t, replace(dir, file{keysFile, secret, formatKeys([]Key{newKey(254)})})) // so that the ids wrap
	running, reloads := load(t, dir), 0
	defer running.OnReload(func() { reloads++ })()
	for range 3 {
		start := load(t, dir)
		for _, stage := range []Stage{Add, Promote, Retire} {
			before := load(t, dir)
			rotate(t, dir, stage)
			after := load(t, dir)
			if !understands(before, after) || !understands(after, before) || after.ID() != first.ID() || before.Fingerprint(Host) == after.Fingerprint(Host) {
				t.Fatalf("the stage %s does not follow the last", stage)
			}
			rotate(t, dir, stage) // repeating it changes nothing
			if check(t, running.Reload()); running.Fingerprint(Host) != after.Fingerprint(Host) {
				t.Fatalf("the stage %s was not loaded", stage)
			}
		}
		if now, old := running.keyring.Load(), start.keyring.Load(); slices.Contains(now.keys, old.keys[0]) || running.Trusts(old.authorities[0]) {
			t.Fatal("the old key or authority is still accepted")
		}
	}
	if reloads != 9 {
		t.Errorf("heard of %d reloads", reloads)
	}
}

func TestStagesCannotBeSkipped(t *testing.T) {
	for name, rotate := range map[string]func(string, Stage) error{"key": RotateKey, "authority": RotateAuthority} {
		_, dir := written(t)
		running := load(t, dir)
		before := running.Fingerprint(Host)
		for _, step := range []struct{ refused, next Stage }{{Promote, Add}, {Retire, Promote}, {Add, Retire}} {
			if rotate(dir, step.refused) == nil {
				t.Errorf("%s: %s was allowed before %s", name, step.refused, step.next)
			}
			if check(t, rotate(dir, step.next)); step.next == Add {
				continue // which this node misses
			}
			if err := running.Reload(); err == nil || !strings.Contains(err.Error(), "skipped") || running.Fingerprint(Host) != before {
				t.Errorf("%s: loading %s first gives %v", name, step.next, err)
			}
		}
	}
}

func TestABadReloadKeepsTheOldKeys(t *testing.T) {
	_, other := written(t)
	for name, spoil := range map[string]func(dir string) error{
		"a damaged file":  func(dir string) error { return os.WriteFile(filepath.Join(dir, keysFile), []byte("?"), 0o600) },
		"no keys":         func(dir string) error { return os.Remove(filepath.Join(dir, keysFile)) },
		"no certificate":  func(dir string) error { return os.Remove(filepath.Join(dir, roleFile(Router))) },
		"another cluster": func(dir string) error { check(t, os.RemoveAll(dir)); return os.CopyFS(dir, os.DirFS(other)) },
	} {
		_, dir := written(t)
		running := load(t, dir)
		before := running.Fingerprint(Router)
		if check(t, spoil(dir)); running.Reload() == nil || running.Fingerprint(Router) != before {
			t.Errorf("%s was loaded", name)
		}
	}
}

func TestAPromotionThatWasCutShortIsFinished(t *testing.T) {
	_, dir := written(t)
	rotate(t, dir, Add)
	old, err := os.ReadFile(filepath.Join(dir, roleFile(Replica)))
	check(t, err)
	rotate(t, dir, Promote)
	check(t, replace(dir, file{roleFile(Replica), secret, old}))
	if RotateAuthority(dir, Retire) == nil || Renew(dir) == nil {
		t.Error("went on with a certificate of the old authority")
	}
	rotate(t, dir, Promote, Retire)
	check(t, Renew(dir))
	load(t, dir)
}

// The keys in the fixtures were made for this test, and protect nothing.
func TestClusterDirectoriesOfEveryReleaseOpen(t *testing.T) {
	fixture.Check(t, "cluster", func(t *testing.T, dir string) {
		c, err := Generate(replicas)
		check(t, err)
		check(t, c.Write(dir))
		rotate(t, dir, Add)
		for _, role := range []Role{Admin, Scheduler, Host, Router, Replica} {
			check(t, os.Remove(filepath.Join(dir, roleFile(role))))
		}
	}, func(t *testing.T, dir string) {
		c := load(t, dir)
		if keys, _ := c.DatagramKeys(); !slices.Equal(c.Replicas, replicas) || len(keys) != 2 || !c.Has(Reader) {
			t.Fatalf("loaded %v with %d keys", c.Replicas, len(keys))
		}
		if rotate(t, dir, Promote, Retire); load(t, dir).ID() != c.ID() {
			t.Error("the cluster's ID changed")
		}
	})
}

func TestANodeIsNotStoppedByAClientsOldCertificate(t *testing.T) {
	_, dir := written(t)
	path := filepath.Join(dir, roleFile(Scheduler))
	old, err := os.ReadFile(path)
	check(t, err)
	running := load(t, dir)
	for _, stage := range []Stage{Add, Promote, Retire} {
		check(t, os.Remove(path)) // which the operator's own directory would have had anew
		rotate(t, dir, stage)
		check(t, os.WriteFile(path, old, secret))
		check(t, running.Reload())
	}
	if c := load(t, dir); !c.Has(Host) || c.Has(Scheduler) {
		t.Fatal("the old certificate was not left out")
	}
	for _, role := range []Role{Host, Router, Replica} {
		check(t, os.Remove(filepath.Join(dir, roleFile(role))))
	}
	if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), "before a rotation") {
		t.Fatalf("a client's own directory gives %v", err)
	}
}

func TestARewrittenFileKeepsItsOwnerAndMode(t *testing.T) {
	c, dir := written(t)
	path, owner := filepath.Join(dir, configFile), os.Getuid()
	if owner == 0 {
		owner = 65534
	}
	check(t, errors.Join(os.Chown(path, owner, -1), os.Chmod(path, 0o664)))
	check(t, SaveReplicas(dir, c.Replicas))
	info, err := os.Stat(path)
	if check(t, err); info.Mode() != 0o664 || int(info.Sys().(*syscall.Stat_t).Uid) != owner {
		t.Fatalf("it has the mode %v and %+v", info.Mode(), info.Sys())
	}
}

func TestALinkedFileIsRewrittenWhereItLies(t *testing.T) {
	_, dir := written(t)
	link, safe := filepath.Join(dir, caKeyFile), filepath.Join(t.TempDir(), "authority")
	check(t, errors.Join(os.Rename(link, safe), os.Symlink(safe, link)))
	rotate(t, dir, Add, Promote, Retire)
	if target, err := os.Readlink(link); target != safe {
		t.Fatalf("%s leads to %q: %v", caKeyFile, target, err)
	}
	rotate(t, dir, Add) // which needs the new key
}

func TestAuthoritiesAreReadWholeOrNotAtAll(t *testing.T) {
	_, dir := written(t)
	rotate(t, dir, Add)
	path := filepath.Join(dir, caFile)
	both, err := os.ReadFile(path)
	check(t, err)
	want := load(t, dir).Fingerprint(Host)
	check(t, os.WriteFile(path, append([]byte("\ufeff"), both...), public))
	if load(t, dir).Fingerprint(Host) != want {
		t.Error("a byte order mark hides an authority")
	}
	check(t, os.WriteFile(path, both[:len(both)-40], public))
	if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), "cut short") {
		t.Errorf("a file that is cut short gives %v", err)
	}
}

func TestARouterIsNotStoppedByAFormerHostsCertificate(t *testing.T) {
	_, dir := written(t)
	old, err := os.ReadFile(filepath.Join(dir, roleFile(Host)))
	check(t, err)
	rotate(t, dir, Add, Promote, Retire)
	check(t, withIssued(dir, func() error { return replaceIssued(dir, file{ownFile, secret, old}) }))
	c := load(t, dir)
	if _, err := c.baseTLS(Host); !c.Has(Router) || !errors.Is(err, errForeign) || c.Fingerprint(Host) == c.Fingerprint(Router) {
		t.Errorf("a host there would pass as current, or get the error %v", err)
	}
}
