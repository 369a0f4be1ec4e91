// Package queue runs many tests at once without letting them starve each other, since a starved machine breaks Perch's
// 2 s bound by itself.
//
// The machine's cores are divided into sets, and each set into slots. A job says how many of each it needs, and is
// pinned to its sets. Jobs start in the order of their size, largest first. One that does not fit yet reserves the sets
// that will be free soonest, and smaller jobs may use those only if they are expected to end in time.
package queue

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	CoresPerSet  = 4
	slotsPerCore = 4
	// coresPerBackgroundJob keeps too many builds from running at once. Each of them can use many cores.
	coresPerBackgroundJob = 4
)

// A Queue holds the jobs that wait for cores, and those that have them.
type Queue struct {
	cores   []int
	sets    []*set
	waiting []*Job
	running map[*Job]time.Time // when each started
}

// A set is some cores, and the jobs that are pinned to them.
type set struct {
	cores []int
	slots int
	jobs  []*Job
}

// New returns a queue for the cores that this process may use.
func New() (*Queue, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, fmt.Errorf("read this process's cores: %w", err)
	}
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return newQueue(cores), nil
}

func newQueue(cores []int) *Queue {
	q := &Queue{cores: cores, running: map[*Job]time.Time{}}
	for chunk := range slices.Chunk(cores, CoresPerSet) {
		// Fewer cores make a set only on a machine that has no more.
		if len(chunk) == CoresPerSet || len(q.sets) == 0 {
			q.sets = append(q.sets, &set{cores: chunk, slots: slotsPerCore * len(chunk)})
		}
	}
	return q
}

// Cores returns the most that one job can be given.
func (q *Queue) Cores() int { return len(q.sets) * len(q.sets[0].cores) }

// Run runs the jobs and all that follow from them, and reports each as it ends. It calls report, and the jobs' own
// functions, from the caller's goroutine. If ctx ends, Run kills the running jobs and returns its error.
func (q *Queue) Run(ctx context.Context, jobs []*Job, report func(Result)) error {
	q.waiting = slices.Clone(jobs)
	ended := make(chan execution)
	for {
		if ctx.Err() == nil {
			for _, p := range q.place(time.Now()) {
				go func() { ended <- execute(ctx, p.job, p.cores) }()
			}
		}
		if len(q.running) == 0 {
			break
		}
		e := <-ended
		q.release(e.Job)
		if ctx.Err() == nil {
			report(q.conclude(e))
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if len(q.waiting) > 0 {
		return fmt.Errorf("the job %s waits for one that is not in the queue", q.waiting[0].Name)
	}
	return nil
}

// conclude judges a job that has ended, and queues those that follow from it.
func (q *Queue) conclude(e execution) Result {
	result, job := e.Result, e.Job
	switch {
	case e.err != nil:
		result.Verdict = Verdict{Failed, e.err.Error()}
	case job.Judge != nil:
		result.Verdict = job.Judge(e.code, e.Output)
	default:
		result.Verdict = ByExitCode(e.code)
	}
	if result.Outcome == Passed && job.Then != nil {
		next, err := job.Then()
		if err != nil {
			result.Verdict = Verdict{Failed, err.Error()}
		}
		q.waiting = append(q.waiting, next...)
	}
	return result
}

// ByExitCode is the verdict on a job that has no judge.
func ByExitCode(code int) Verdict {
	if code != 0 {
		return Verdict{Failed, fmt.Sprint("exit ", code)}
	}
	return Verdict{Outcome: Passed}
}

// A placement is a job that may start, and its cores.
type placement struct {
	job   *Job
	cores []int
}

// place takes the jobs that can start now out of those that wait.
func (q *Queue) place(now time.Time) []placement {
	slices.SortStableFunc(q.waiting, func(a, b *Job) int {
		return cmp.Or(cmp.Compare(q.width(b), q.width(a)), cmp.Compare(b.Estimate, a.Estimate))
	})
	var placed []placement
	var left []*Job
	reserved := map[*set]time.Time{}
	stage := q.stage()
	for _, job := range q.waiting {
		var cores []int
		if job.Stage == stage {
			cores = q.take(job, now, reserved)
		}
		if cores == nil {
			left = append(left, job)
			continue
		}
		q.running[job] = now
		placed = append(placed, placement{job, cores})
	}
	q.waiting = left
	return placed
}

// stage returns the lowest that has a job left.
func (q *Queue) stage() int {
	lowest := math.MaxInt
	for _, job := range slices.AppendSeq(slices.Clone(q.waiting), maps.Keys(q.running)) {
		lowest = min(lowest, job.Stage)
	}
	return lowest
}

// take gives a job its cores. It returns nil if the job must wait.
func (q *Queue) take(job *Job, now time.Time, reserved map[*set]time.Time) []int {
	if slices.ContainsFunc(job.After, func(earlier *Job) bool { return !earlier.ended }) {
		return nil
	}
	if job.Need == Background {
		if q.inBackground() >= max(1, len(q.cores)/coresPerBackgroundJob) {
			return nil
		}
		return q.cores
	}

	var fitting []*set
	for _, s := range q.sets {
		until, isReserved := reserved[s]
		if s.free() >= s.slotsOf(job) && (!isReserved || now.Add(job.Estimate).Before(until)) {
			fitting = append(fitting, s)
		}
	}
	if len(fitting) < q.width(job) {
		q.reserve(job, now, reserved)
		return nil
	}
	slices.SortStableFunc(fitting, func(a, b *set) int { return cmp.Compare(b.free(), a.free()) })
	var cores []int
	for _, s := range fitting[:q.width(job)] {
		s.jobs = append(s.jobs, job)
		cores = append(cores, s.cores...)
	}
	return cores
}

// reserve keeps the sets that will have room soonest for a job. Small jobs would otherwise fill every gap for ever.
func (q *Queue) reserve(job *Job, now time.Time, reserved map[*set]time.Time) {
	open := slices.DeleteFunc(slices.Clone(q.sets), func(s *set) bool { return !reserved[s].IsZero() })
	if len(open) < q.width(job) {
		return
	}
	slices.SortStableFunc(open, func(a, b *set) int { return q.roomAt(a, job, now).Compare(q.roomAt(b, job, now)) })
	chosen := open[:q.width(job)]
	start := q.roomAt(chosen[len(chosen)-1], job, now)
	for _, s := range chosen {
		reserved[s] = start
	}
}

// roomAt returns when a set is expected to have room for a job.
func (q *Queue) roomAt(s *set, job *Job, now time.Time) time.Time {
	at, free := now, s.free()
	byEnd := func(a, b *Job) int { return q.expectedEnd(a, now).Compare(q.expectedEnd(b, now)) }
	for _, other := range slices.SortedFunc(slices.Values(s.jobs), byEnd) {
		if free >= s.slotsOf(job) {
			break
		}
		free += s.slotsOf(other)
		at = q.expectedEnd(other, now)
	}
	return at
}

// expectedEnd gives a job that is overdue a quarter of its time again. If it were expected to end at any moment, the
// sets that are reserved beside it would stand idle until it did.
func (q *Queue) expectedEnd(job *Job, now time.Time) time.Time {
	start := q.running[job]
	if end := start.Add(job.Estimate); end.After(now) {
		return end
	}
	return now.Add(now.Sub(start) / 4)
}

func (q *Queue) release(job *Job) {
	job.ended = true
	delete(q.running, job)
	for _, s := range q.sets {
		s.jobs = slices.DeleteFunc(s.jobs, func(other *Job) bool { return other == job })
	}
}

// width returns the number of sets that a job runs on.
func (q *Queue) width(job *Job) int {
	return min((job.Need.Cores+CoresPerSet-1)/CoresPerSet, len(q.sets))
}

func (q *Queue) inBackground() int {
	count := 0
	for job := range q.running {
		if job.Need == Background {
			count++
		}
	}
	return count
}

func (s *set) slotsOf(job *Job) int { return min(job.Need.Slots, s.slots) }

func (s *set) free() int {
	free := s.slots
	for _, job := range s.jobs {
		free -= s.slotsOf(job)
	}
	return free
}
