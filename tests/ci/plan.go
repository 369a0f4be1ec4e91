package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"perch.example/perch/tests/internal/queue"
)

// jobLimit ends a job that has no limit of its own, or whose limit has failed.
const jobLimit = 35 * time.Minute

// Most jobs are of stage 0. Two kinds go before them (journal/ci.md).
const (
	// buildStage keeps compilers from tests. Even at the lowest priority they slow them, through the kernel's locks and
	// the hypervisor.
	buildStage = -2
	// longScriptStage gives a half-empty machine to the scripts that have the least room under their own time limits.
	longScriptStage = -1
	// longScript is a third of a script's usual limit.
	longScript = 20 * time.Second
)

// A plan is the jobs of one run.
type plan struct {
	options
	jobs []*queue.Job

	checkout string
	// tools is a directory for what is built.
	tools string
	// self is this program's binary.
	self  string
	cores int
	root  bool
	times times
	// maySkip matches the names of the tests that may skip as root.
	maySkip *regexp.Regexp

	buildPerch, buildReleases *queue.Job
}

// newPlan plans a run in the current directory, which must be the top of the checkout.
func newPlan(o options, tools string, cores int) (*plan, error) {
	p := &plan{options: o, tools: tools, cores: cores, root: os.Geteuid() == 0}
	var err error
	if p.checkout, err = os.Getwd(); err != nil {
		return nil, err
	}
	if p.self, err = os.Executable(); err != nil {
		return nil, err
	}
	if p.times, err = readTimes(timesFile); err != nil {
		return nil, err
	}
	if p.maySkip, err = readExcuses(".ci/may-skip"); err != nil {
		return nil, err
	}
	p.buildPerch = p.background("build:perch", "go", "build", "-buildvcs=false", "-o", tools+"/", "./cmd/perch", "./tests/audit")
	p.buildReleases = p.background("build:releases", "tests/releases", tools)
	p.buildReleases.Judge = judgeReleases

	for _, step := range []func() error{p.checks, p.goTests, p.fuzzing, p.faultScripts, p.audits, p.installations} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return p, nil
}

// background returns a job that reads no clock.
func (p *plan) background(name string, command ...string) *queue.Job {
	return &queue.Job{Name: name, Command: command, Need: queue.Background, Stage: buildStage, Estimate: p.times.estimate(name)}
}

// test returns a job that has cores, and as root its own disk and /run.
func (p *plan) test(name string, need queue.Need, command ...string) *queue.Job {
	job := &queue.Job{Name: name, Command: command, Need: need, Estimate: p.times.estimate(name), Limit: jobLimit}
	if p.root {
		job.Isolation = queue.OwnDiskAndRun
	}
	return job
}

// offer adds a job to the plan if it is chosen.
func (p *plan) offer(job *queue.Job) {
	for _, chosen := range p.chosen(job) {
		p.add(chosen)
	}
}

// chosen returns a job as many times as it is to run.
func (p *plan) chosen(job *queue.Job) []*queue.Job {
	if !p.choice.has(job.Name) {
		return nil
	}
	jobs := []*queue.Job{job}
	for job.Need != queue.Background && len(jobs) < p.repeat {
		again := *job
		jobs = append(jobs, &again)
	}
	return jobs
}

// add adds a job to the plan, with those that it waits for.
func (p *plan) add(job *queue.Job) {
	if slices.Contains(p.jobs, job) {
		return
	}
	p.jobs = append(p.jobs, job)
	for _, earlier := range job.After {
		p.add(earlier)
	}
}

// tool returns the path of something that the run builds.
func (p *plan) tool(name string) string { return filepath.Join(p.tools, name) }

// withCurrentRunc returns an environment in which a recent runc comes before the machine's. Its moves are CRIU's, since
// standbys carry many of those with the machine's runc.
func (p *plan) withCurrentRunc() []string {
	return []string{"PATH=" + filepath.Join(p.programs, "runc") + ":" + os.Getenv("PATH"), "PERCH_ENGINE=criu"}
}

func (p *plan) withKubernetes() []string {
	return []string{"PATH=" + os.Getenv("PATH") + ":" + filepath.Join(p.programs, "kubernetes/bin")}
}

// lines runs a command, and returns the lines that it prints.
func lines(command ...string) ([]string, error) {
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", cmd, err)
	}
	return strings.FieldsFunc(string(out), func(r rune) bool { return r == '\n' }), nil
}
