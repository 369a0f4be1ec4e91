package store_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/store"
)

func TestARevocationNeedsTheSeedOnAMajorityOfReplicas(t *testing.T) {
	t.Parallel()
	var renewed []byte
	c := newCluster(t, 3, 1, func(cfg *store.Config) {
		dir := filepath.Join(t.TempDir(), "cluster")
		check(t, cfg.Cluster.Write(dir))
		renewed = must(os.ReadFile(filepath.Join(dir, "replica.pem")))
		old, _, _ := bytes.Cut(renewed, []byte("-----BEGIN PERCH KEY SEED"))
		check(t, os.WriteFile(filepath.Join(dir, "replica.pem"), old, 0o600))
		cfg.Cluster = must(cluster.Load(dir))
	})
	renew := func(i int) {
		keys := c.configs[i%3].Cluster
		check(t, os.WriteFile(filepath.Join(keys.Dir(), "replica.pem"), renewed, 0o600))
		check(t, keys.Reload())
	}
	revoke := func() error { return errorOf(c.RevokeHost(c.ctx, client.RevokeRequest{Name: "h0"})) }

	first := c.leader()
	renew(first)
	if err := revoke(); client.ReasonOf(err) != client.WrongState || !strings.Contains(err.Error(), "perch keys renew") {
		t.Fatalf("with the seed on one replica of three: %v", err)
	}
	renew(first + 1)
	check(t, c.stores[(first+2)%3].Close())
	c.eventually(func() bool { return revoke() == nil })
}
