package e2e

import "testing"

func TestDialNeedsOnlyAHostsFiles(t *testing.T) {
	s := upBusy(t)
	keys := s.copyDir(s.Cluster, "cluster.yaml", "ca.crt", "keys.yaml", "host.pem")
	r := s.try("hello\n", "stream", s.create(1, "host-0")[0].String(), "--cluster", keys)
	if r.code != 0 || r.stdout != "hello\n" || r.stderr != "" {
		t.Fatalf("%+v", r)
	}
}
