//go:build faults

package faults

import (
	"cmp"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"perch.example/perch/tests/internal/binary"
	"perch.example/perch/tests/internal/queue"
	"perch.example/perch/tests/internal/scripts"
)

var (
	chosen = flag.String("scripts", "ci", "the scripts to play: ci, containers, guards, open, fixed, all, or names with commas between them")
	perch  = flag.String("perch", "", "the absolute path of the binary to play them on (default: a build of this checkout)")
)

func TestMain(m *testing.M) { os.Exit(binary.Main(m)) }

// TestScripts plays scripts on any binary, each with its cores to itself. CI plays them through tests/ci.
func TestScripts(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the scripts need root")
	}
	checkout, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	list, err := scripts.Choose(checkout, *chosen)
	if err != nil {
		t.Fatal(err)
	}
	q, err := queue.New()
	if err != nil {
		t.Fatal(err)
	}
	var jobs []*queue.Job
	for _, script := range list {
		jobs = append(jobs, script.Job(cmp.Or(*perch, binary.Path), q.Cores()))
	}
	err = q.Run(t.Context(), jobs, func(r queue.Result) {
		t.Run(r.Job.Name, func(t *testing.T) {
			t.Logf("it took %.1f s, with %.0f%% of the time stolen", r.Took.Seconds(), 100*r.Stolen)
			switch r.Outcome {
			case queue.Passed:
				t.Log(r.Note)
			case queue.Skipped:
				t.Skip(r.Note)
			case queue.Failed:
				t.Errorf("%s:\n%s", r.Note, r.Output)
			}
		})
	})
	if err != nil {
		t.Fatal(err)
	}
}
