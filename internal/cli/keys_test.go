package cli

import (
	"strings"
	"testing"

	"perch.example/perch/cluster"
)

func TestARefusedStageChangesNothing(t *testing.T) {
	for _, lines := range [][]string{
		{"add", "promote --force --only authority", "retire --force"},
		{"add --only authority", "promote --force"},
		{"add --only datagram", "promote --force --only datagram", "add"},
	} {
		dir := writeCluster(t)
		for i, line := range lines {
			before, err := cluster.Load(dir)
			if err != nil {
				t.Fatal(err)
			}
			a, _, stderr := newApp("")
			code := a.run(t.Context(), strings.Fields("keys "+line))
			after, err := cluster.Load(dir)
			if err != nil {
				t.Fatal(err)
			}
			if last := i == len(lines)-1; (code != exitOK) != last || (before.Fingerprint(cluster.Host) == after.Fingerprint(cluster.Host)) != last {
				t.Errorf("%q exits %d, with the authority at %s: %s", lines[:i+1], code, after.AuthorityStage(), stderr)
			}
		}
	}
}
