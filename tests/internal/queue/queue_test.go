package queue

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

func withCores(n int) *Queue {
	var cores []int
	for core := range n {
		cores = append(cores, core)
	}
	return newQueue(cores)
}

// play runs jobs on a fake clock, each for exactly its estimate, and returns when each started.
func play(t *testing.T, q *Queue, jobs ...*Job) map[string]int {
	t.Helper()
	start := time.Unix(1, 0)
	now, started := start, map[string]int{}
	q.waiting = slices.Clone(jobs)
	for len(q.waiting) > 0 {
		for _, p := range q.place(now) {
			started[p.job.Name] = int(now.Sub(start).Seconds())
		}
		for _, s := range q.sets {
			if s.free() < 0 {
				t.Fatalf("the cores %v have %d jobs too many", s.cores, -s.free())
			}
		}
		var next *Job
		end := func(job *Job) time.Time { return q.running[job].Add(job.Estimate) }
		for job := range q.running {
			if next == nil || end(job).Before(end(next)) {
				next = job
			}
		}
		if next == nil {
			t.Fatalf("%s never starts", q.waiting[0].Name)
		}
		now = end(next)
		q.release(next)
	}
	return started
}

func job(name string, need Need, seconds int, after ...*Job) *Job {
	return &Job{Name: name, Need: need, Estimate: time.Duration(seconds) * time.Second, After: after}
}

func TestJobsStartInTurn(t *testing.T) {
	build := job("build", Background, 5)
	for name, c := range map[string]struct {
		cores int
		jobs  []*Job
		want  map[string]int // in seconds
	}{
		"four light jobs share a set, longest first": {
			4, []*Job{job("a", Light, 1), job("b", Light, 2), job("c", Light, 3), job("d", Light, 4), job("e", Light, 5)},
			map[string]int{"a": 2, "b": 0, "c": 0, "d": 0, "e": 0},
		},
		"a small machine gives a wide job all that it has": {
			2, []*Job{job("a", Light, 1), job("b", Light, 2), job("audit", Alone(16), 3)},
			map[string]int{"audit": 0, "b": 3, "a": 3},
		},
		"the background takes no slot": {
			4, []*Job{job("lint", Background, 9), job("a", Alone(4), 1)},
			map[string]int{"lint": 0, "a": 0},
		},
		"a stage waits for all of the one before, though cores are free": {
			8, []*Job{job("test", Light, 9), {Name: "lint", Stage: -2, Estimate: 3 * time.Second}, {Name: "script", Need: Light, Stage: -1, Estimate: 4 * time.Second}},
			map[string]int{"lint": 0, "script": 3, "test": 7},
		},
		"only a job that ends in time passes a wide one": {
			8, []*Job{
				build, job("first", Alone(4), 10), job("audit", Alone(8), 20, build),
				job("long", Light, 6, build), job("short", Light, 4, build),
			},
			map[string]int{"build": 0, "first": 0, "short": 5, "audit": 10, "long": 30},
		},
	} {
		t.Run(name, func(t *testing.T) {
			started := play(t, withCores(c.cores), c.jobs...)
			for name, want := range c.want {
				if started[name] != want {
					t.Errorf("%s started at %d s, want %d s", name, started[name], want)
				}
			}
		})
	}
}

func runAll(t *testing.T, ctx context.Context, jobs ...*Job) (map[string]Result, error) {
	t.Helper()
	q, err := New()
	if err != nil {
		t.Fatal(err)
	}
	results := map[string]Result{}
	return results, q.Run(ctx, jobs, func(r Result) { results[r.Job.Name] = r })
}

func shell(name, script string) *Job {
	return &Job{Name: name, Need: Light, Command: []string{"sh", "-c", script}}
}

func TestEveryWayToFailIsAFailure(t *testing.T) {
	forgiving := func(int, string) Verdict { return Verdict{Outcome: Passed} }
	late := shell("late", "sleep 3600")
	late.Limit, late.Judge = time.Millisecond, forgiving
	misplaced := shell("misplaced", "true")
	misplaced.Dir, misplaced.Judge = "/no/such/directory", forgiving
	barren := shell("barren", "true")
	barren.Then = func() ([]*Job, error) { return nil, errors.New("no list") }
	build := shell("build", "true")
	build.Then = func() ([]*Job, error) { return []*Job{shell("built", "echo why; exit 3")}, nil }

	results, err := runAll(t, t.Context(), late, misplaced, barren, build, shell("killed", "kill -KILL $$"))
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"late", "misplaced", "barren", "built", "killed"} {
		if results[name].Outcome != Failed {
			t.Errorf("%s: %+v", name, results[name].Verdict)
		}
	}
	if results["build"].Outcome != Passed || results["built"].Output != "why" {
		t.Errorf("the build gave %+v, and its test printed %q", results["build"].Verdict, results["built"].Output)
	}
}

func TestAJobThatCanNeverStartIsAnError(t *testing.T) {
	orphan := shell("orphan", "true")
	orphan.After = []*Job{shell("absent", "true")}
	if _, err := runAll(t, t.Context(), orphan); err == nil {
		t.Fatal("the queue ended well")
	}
}

func TestAnIsolatedJobHasItsOwnDiskRunAndProcesses(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("namespaces and loop devices need root")
	}
	isolated := shell("isolated", `findmnt -no FSTYPE "$TMPDIR"; ls -A "$TMPDIR"; ls -A /run; echo $PPID`)
	// A script of an open bug is expected to exit 1, as a set-up that fails does.
	broken := shell("broken", "exit 1")
	broken.Env = []string{"MKE2FS_CONFIG=/proc/version"}
	broken.Judge = func(int, string) Verdict { return Verdict{Outcome: Passed} }
	isolated.Isolation, broken.Isolation = OwnDiskAndRun, OwnDiskAndRun

	results, err := runAll(t, t.Context(), isolated, broken)
	if err != nil {
		t.Fatal(err)
	}
	if got := strings.Fields(results["isolated"].Output); !slices.Equal(got, []string{"ext4", "1"}) {
		t.Errorf("the job saw %q", got)
	}
	if results["broken"].Outcome != Failed {
		t.Errorf("a job with no disk gave %+v", results["broken"])
	}
}

func TestStolenTimeIsThatOfTheJobsCores(t *testing.T) {
	const stat = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 10 0 10 70 0 0 0 10 0 0\ncpu1 0 0 0 0 0 0 0 100 0 0\ncpu10 20 0 0 50 0 0 0 30 0 0\nintr 1\n"
	got, err := parseTicks(stat, []int{0, 10})
	if err != nil || got.stolenSince(ticks{}) != 0.2 {
		t.Fatal(got, err)
	}
}

func TestCoreList(t *testing.T) {
	if got := CoreList([]int{8, 9, 0, 1, 2, 5}); got != "0-2,5-5,8-9" {
		t.Fatal(got)
	}
}
