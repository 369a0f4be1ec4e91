package main

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"perch.example/perch/tests/internal/queue"
	"perch.example/perch/tests/internal/scripts"
)

// checks plans the steps vet and lint, for every module.
func (p *plan) checks() error {
	modules, err := lines("git", "ls-files", "go.mod", "*/go.mod", ":!*/testdata/*")
	if err != nil {
		return err
	}
	for _, file := range modules {
		dir := filepath.Dir(file)
		for _, job := range []*queue.Job{
			p.background("vet:"+dir, "go", "vet", "-tags", "faults", "./..."),
			p.background("lint:"+dir, "golangci-lint", "run", "--build-tags", "faults", "./..."),
		} {
			job.Dir = dir
			p.offer(job)
		}
	}
	return nil
}

// The harness and tests/ spend their time in other processes or in single-threaded simulation, where the race detector
// sees little.
var notRaced = regexp.MustCompile(`^(harness|tests)(/|$)`)

// goTests plans the steps tests, race, kubernetes, benchmarks and current-runc-tests.
func (p *plan) goTests() error {
	suites := []suite{
		{step: "tests", module: ".", timeout: 30 * time.Minute, strict: true},
		{step: "race", module: ".", flags: []string{"-race"}, only: func(dir string) bool { return !notRaced.MatchString(dir) }},
		{step: "kubernetes", module: "kubernetes", strict: true},
		{step: "benchmarks", module: "benchmarks", strict: true},
	}
	if p.root {
		suites = append(suites, suite{
			step: "current-runc-tests", module: ".", env: p.withCurrentRunc(),
			only: func(dir string) bool { return dir == "tests/containers" },
		})
	}
	for _, s := range suites {
		if err := p.addSuite(s); err != nil {
			return err
		}
	}
	return nil
}

// faultScripts plans the steps faults, guards, container-faults and current-runc-faults, which play the lists in
// tests/faults. The step scripts plays every script, and only if it is named.
func (p *plan) faultScripts() error {
	if !p.root {
		return nil
	}
	listed := map[string]*queue.Job{}
	for _, step := range []struct {
		name, list string
		env        []string
	}{
		{"faults", "ci", nil},
		{"guards", "guards", nil},
		{"container-faults", "containers", nil},
		{"current-runc-faults", "containers", p.withCurrentRunc()},
	} {
		list, err := scripts.Choose(p.checkout, step.list)
		if err != nil {
			return err
		}
		for _, script := range list {
			job := p.scriptJob(step.name, script, step.env)
			listed[script.Name] = job
			// A script is listed only once it has held on crowded cores.
			if script.Cores == 0 {
				job.Need = p.times.need(job.Name, queue.Medium)
			}
			if p.times[job.Name].seconds >= longScript.Seconds() {
				job.Stage, job.Need.Slots = longScriptStage, max(job.Need.Slots, queue.Medium.Slots)
			}
			p.offer(job)
		}
	}
	if len(p.choice) == 0 {
		return nil
	}

	all, err := scripts.Choose(p.checkout, "all")
	if err != nil {
		return err
	}
	backups := p.test("build:old-backups", queue.Medium, "tests/faults/testdata/make-old-backups", p.tool("perch-0.3"))
	backups.Env = []string{"OLD_BACKUPS=" + scripts.OldBackups()}
	backups.After = []*queue.Job{p.buildReleases}
	backups.Estimate = 11 * time.Minute
	for _, script := range all {
		job := p.scriptJob("scripts", script, append(p.withKubernetes(), "NODE="+filepath.Join(p.programs, "node/bin/node")))
		if as, isListed := listed[script.Name]; isListed {
			job.Need, job.Estimate = as.Need, as.Estimate
		}
		if strings.Contains(script.Text, "OLD_BACKUPS") {
			job.After = append(job.After, backups)
		}
		p.offer(job)
	}
	return nil
}

func (p *plan) scriptJob(step string, script scripts.Script, env []string) *queue.Job {
	job := script.Job(p.tool("perch"), p.cores)
	job.Name = step + ":" + script.Name
	job.Estimate = p.times.estimate(job.Name)
	job.After = []*queue.Job{p.buildPerch, p.buildReleases}
	job.Env = slices.Concat(job.Env, env, []string{
		"RELEASE=" + p.tool("perch-0.3"), "RELEASE_04=" + p.tool("perch-0.4"),
		"RELEASE_05=" + p.tool("perch-0.5"), "RELEASE_06=" + p.tool("perch-0.6"), "RELEASE_07=" + p.tool("perch-0.7"),
	})
	return job
}

// audits plans the steps audit and record-checker. They judge deadlines under load, and starve some of their own cores
// on purpose, so nothing else runs on those.
func (p *plan) audits() error {
	audit := func(name string, cores int, flags ...string) *queue.Job {
		job := p.test("audit:"+name, queue.Alone(cores), append([]string{p.tool("audit"), "-perch", p.tool("perch"), "-seed", "1"}, flags...)...)
		job.Judge = judgeAudit
		return job
	}
	jobs := []*queue.Job{audit("streams", 8)}
	if p.root {
		jobs = append(jobs,
			audit("sockets", 8, "-tasks", "sockets"),
			audit("disks", 8, "-disks"),
			audit("criu", 16, "-tasks", "criu"),
			p.test("record-checker", queue.Alone(8), "tests/checker/run", p.tool("perch"), "9", "-seconds", "15", "-faults", "store"))
	}
	for _, job := range jobs {
		job.After = []*queue.Job{p.buildPerch}
		p.offer(job)
	}
	return nil
}

// judgeAudit accepts exit code 2, which means that no promise was seen to break, but that the machine was starved or a
// promise was not tried. A panic gives that code too, so the verdict must say the same.
func judgeAudit(code int, output string) queue.Verdict {
	if code == 2 && slices.Contains(strings.Split(output, "\n"), "Verdict: inconclusive") {
		return queue.Verdict{Outcome: queue.Skipped, Note: "inconclusive"}
	}
	return queue.ByExitCode(code)
}

// installations plans the steps upgrade, packaging and kubernetes-drain.
func (p *plan) installations() error {
	upgrade := p.test("upgrade", queue.Alone(4), "tests/upgrade", "-v")
	upgrade.After = []*queue.Job{p.buildPerch, p.buildReleases}
	upgrade.Env = []string{"PERCH_TEST_BINARY=" + p.tool("perch")}
	upgrade.Judge = p.judgeUpgrade
	p.offer(upgrade)

	// The next two build for themselves, as a user would. These fill Go's cache first, so that they hold their cores
	// for less long.
	var static []*queue.Job
	for _, build := range []struct{ name, dir, pkg, arch string }{
		{"amd64", ".", "./cmd/perch", "amd64"},
		{"arm64", ".", "./cmd/perch", "arm64"},
		{"kubernetes", "kubernetes", "./cmd/perch-kubernetes", ""},
	} {
		job := p.background("build:static:"+build.name, "go", "build", "-C", build.dir, "-o", "/dev/null", build.pkg)
		job.Env = []string{"CGO_ENABLED=0", "GOARCH=" + build.arch}
		static = append(static, job)
	}
	packaging := p.test("packaging", queue.Alone(4), "packaging/check")
	packaging.After = []*queue.Job{static[0], static[1]}
	p.offer(packaging)
	if p.root {
		drain := p.test("kubernetes-drain", queue.Alone(4), "tests/kubernetes/run")
		drain.After = []*queue.Job{static[0], static[2]}
		drain.Env = p.withKubernetes()
		p.offer(drain)
	}
	return nil
}

// judgeUpgrade makes sure, as root, that the tests which skip in the step tests have run here.
func (p *plan) judgeUpgrade(code int, output string) queue.Verdict {
	if code != 0 || !p.root {
		return queue.ByExitCode(code)
	}
	for name, outcome := range testOutcomes(output) {
		if outcome == queue.Skipped && !p.maySkip.MatchString(name) {
			return queue.Verdict{Outcome: queue.Failed, Note: name + " was skipped"}
		}
	}
	if !strings.Contains(output, "--- PASS: TestUpgrade") {
		return queue.Verdict{Outcome: queue.Failed, Note: "no test of the upgrade ran"}
	}
	return queue.Verdict{Outcome: queue.Passed}
}

// judgeReleases forgives a copy of the source that has no history. The jobs that cannot do without it fail themselves.
func judgeReleases(code int, output string) queue.Verdict {
	if code == 3 {
		return queue.Verdict{Outcome: queue.Skipped, Note: output}
	}
	return queue.ByExitCode(code)
}
