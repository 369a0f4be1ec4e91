package main

import (
	"os"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
)

func TestMain(m *testing.M) {
	if os.Getenv(workerEnv) != "" {
		serveWorker()
		return
	}
	os.Exit(m.Run())
}

func TestEveryRowRunsOnEverySystem(t *testing.T) {
	common := " -replicas 3 -routers 2 -hosts 12 -tasks-per-host 10 -bin " + t.TempDir()
	for _, c := range []struct {
		args, want string
		times      int
	}{
		{"spread -systems perch,etcd,etcd-keys -peers 30 -changes 40 -burst 10", " heard: p50 ", 3},
		{"writes -loads 8/2/1,2/1/20 -span 100ms", "; delete ", 4},
		{"table -span 200ms", "listed in ", 2},
	} {
		var out strings.Builder
		if err := run(t.Context(), strings.Fields(c.args+common), &out); err != nil || strings.Count(out.String(), c.want) != c.times {
			t.Errorf("%s: %v; want %q %d times in:\n%s", c.args, err, c.want, c.times, &out)
		}
	}
}

func TestWrongAnswersAreCaught(t *testing.T) {
	share := Share{Workload: workload{Hosts: 4, PerHost: 2, Peers: 8, Changes: 1, Rate: 1, Burst: 1}, Net: newSubnet(), End: 4}
	changes := share.Workload.changes()
	id, right := changes[0].ID, share.Net.host(changes[0].To)
	for name, c := range map[string]struct {
		hear func(*Worker)
		ok   bool
	}{
		"right":            {func(w *Worker) { w.hear(0, id, right, 7); w.hear(1, id, right, 7) }, true},
		"wrong place":      {func(w *Worker) { w.hear(0, id, share.Net.host(9), 7) }, false},
		"wrong version":    {func(w *Worker) { w.hear(0, id, right, 8) }, false},
		"versions differ":  {func(w *Worker) { w.hear(0, id, right, 8); w.hear(1, id, right, 7) }, false},
		"twice":            {func(w *Worker) { w.hear(0, id, right, 7); w.hear(0, id, right, 7) }, false},
		"a task that kept": {func(w *Worker) { w.hear(0, id%8+addr.ID(1), share.Net.host(9), 7) }, false},
	} {
		w := &Worker{Share: share}
		_ = w.Expect(0, nil)
		c.hear(w)
		var sightings []Sighting
		err := w.Sightings(0, &sightings)
		var heard, wanted int
		if err == nil {
			_, heard, wanted, err = tally(changes, []uint64{7}, [][]Sighting{sightings}, time.Duration(0))
		}
		if (err == nil) != c.ok || c.ok && (heard != 2 || wanted != 4) {
			t.Errorf("%s: %d of %d heard, error %v", name, heard, wanted, err)
		}
	}
}
