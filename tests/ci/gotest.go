package main

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"perch.example/perch/tests/internal/queue"
)

// A suite is one run of `go test ./...`, taken apart so that its tests can be queued one by one.
//
// `go test` itself finds the packages, vets them and builds their test binaries. Its flag -exec hands each binary to
// keepTestBinary instead of running it. The binaries list their own tests, and a job fails unless each test that it was
// given has a verdict. So the jobs run exactly the tests that `go test` would.
type suite struct {
	step   string
	module string
	// only chooses packages by their directories in the module. Without it, all are tested.
	only  func(dir string) bool
	flags []string
	env   []string
	// timeout is each binary's. The default is that of `go test`.
	timeout time.Duration
	// strict lets no test skip as root, except those in .ci/may-skip.
	strict bool
}

// testByTest lists the packages that are too slow for one job, so that each of their tests is a job.
var testByTest = []string{"tests/namespaces", "tests/containers", "tests/e2e", "tests/memory", "harness/bench"}

// shardsOf says into how many jobs a package's tests are dealt, where one job would take over about two minutes. A machine that
// is three times slower would otherwise meet the timeout of `go test`, which is meant for tests that hang.
var shardsOf = map[string]int{
	"race:internal/agent":             4,
	"race:internal/move/part/precopy": 2,
	"race:internal/move/standby":      3,
	"race:internal/store/replica":     2,
}

// judgesDeadlines lists the benchmark's tests that hold real processes to the promise of 2 s, and so get cores of their own,
// as the audits do. Linux shares a core among sessions and cgroups before it heeds a priority, so a neighbour that has
// many of those would starve them. See journal/flaky-tests.md.
var judgesDeadlines = []string{"TestDemo", "TestEveryEventLeavesItsMark", "TestRealSocketsAreCarried", "TestSmoke", "TestWorkersPlayOneScenario"}

// onMachinesRun is the package that keeps the machine's /run. Where that is no tmpfs, CRIU probes the kernel at every
// start, and some test should meet that.
const onMachinesRun = "internal/move/criu"

// A testPackage is a package that has tests.
type testPackage struct {
	importPath string
	// dir is relative to the package's module.
	dir string
	// files are the paths of its test files.
	files []string
}

func listTestPackages(module string) ([]testPackage, error) {
	const format = "{{.Module.Path}} {{.ImportPath}}{{range .TestGoFiles}} {{.}}{{end}}{{range .XTestGoFiles}} {{.}}{{end}}"
	listed, err := lines("go", "list", "-C", module, "-e", "-f", format, "./...")
	if err != nil {
		return nil, err
	}
	var packages []testPackage
	for _, line := range listed {
		words := strings.Fields(line)
		pkg := testPackage{importPath: words[1], dir: filepath.Join(".", strings.TrimPrefix(words[1], words[0]))}
		for _, file := range words[2:] {
			pkg.files = append(pkg.files, filepath.Join(module, pkg.dir, file))
		}
		if len(pkg.files) > 0 {
			packages = append(packages, pkg)
		}
	}
	return packages, nil
}

// addSuite plans the job that builds a suite. The tests follow from it.
func (p *plan) addSuite(s suite) error {
	if !p.choice.mayHave(s.step) {
		return nil
	}
	packages, err := listTestPackages(s.module)
	if err != nil {
		return err
	}
	packages = slices.DeleteFunc(packages, func(pkg testPackage) bool {
		return (s.only != nil && !s.only(pkg.dir)) || !p.choice.mayHave(s.step+":"+pkg.dir)
	})
	if len(packages) == 0 {
		return nil
	}
	patterns := []string{"./..."}
	if s.only != nil || !p.choice.has(s.step) {
		patterns = nil
		for _, pkg := range packages {
			patterns = append(patterns, pkg.importPath)
		}
	}

	// The binaries are linked into place, so they must be built on the same file system.
	kept := p.tool(s.step)
	if err := os.Mkdir(kept, 0o755); err != nil {
		return err
	}
	keep := fmt.Sprintf("'%s' %s '%s'", p.self, keepCommand, kept)
	build := p.background("build:"+s.step, slices.Concat([]string{"go", "test", "-C", s.module, "-count=1", "-exec", keep}, s.flags, patterns)...)
	build.Env = []string{"GOTMPDIR=" + kept, "PERCH_TEST_BINARY=" + p.tool("perch")}
	build.After = []*queue.Job{p.buildPerch}
	build.Then = func() ([]*queue.Job, error) {
		var jobs []*queue.Job
		for _, pkg := range packages {
			more, err := p.packageJobs(s, pkg, filepath.Join(kept, binaryName(filepath.Join(p.checkout, s.module, pkg.dir))))
			if err != nil {
				return nil, err
			}
			jobs = append(jobs, more...)
		}
		return jobs, nil
	}
	p.add(build)
	return nil
}

// packageJobs returns the jobs that run a package's chosen tests.
func (p *plan) packageJobs(s suite, pkg testPackage, binary string) ([]*queue.Job, error) {
	listed, err := os.ReadFile(binary + listSuffix)
	if err != nil {
		return nil, err
	}
	tests := strings.Fields(string(listed))
	name := s.step + ":" + pkg.dir
	if p.choice.has(name) && !slices.Contains(testByTest, pkg.dir) {
		return p.wholePackageJobs(s, pkg, name, binary, tests), nil
	}
	var jobs []*queue.Job
	if shardsOf[name] > 0 { // A shard may have been chosen by its name.
		jobs = p.wholePackageJobs(s, pkg, name, binary, tests)
	}
	for _, test := range tests {
		job := p.goTestJob(s, pkg, name+":"+test, binary, []string{test})
		job.Command = append(job.Command, "-test.run=^"+test+"$")
		job.Need = p.times.need(job.Name, queue.Medium)
		if pkg.dir == "harness/bench" && slices.Contains(judgesDeadlines, test) {
			job.Need = queue.Alone(queue.CoresPerSet)
		}
		jobs = append(jobs, p.chosen(job)...)
	}
	return jobs, nil
}

// wholePackageJobs returns one job for all of a package's tests, or one for each of its shards.
func (p *plan) wholePackageJobs(s suite, pkg testPackage, name, binary string, tests []string) []*queue.Job {
	count := shardsOf[name]
	if count == 0 {
		job := p.goTestJob(s, pkg, name, binary, tests)
		job.Need = p.times.need(name, queue.Medium)
		return p.chosen(job)
	}
	var jobs []*queue.Job
	for i, shard := range deal(tests, count) {
		job := p.goTestJob(s, pkg, fmt.Sprintf("%s:shard-%d", name, i+1), binary, shard)
		job.Command = append(job.Command, "-test.run=^("+strings.Join(shard, "|")+")$")
		job.Need = p.times.need(job.Name, queue.Medium)
		jobs = append(jobs, p.chosen(job)...)
	}
	return jobs
}

// deal gives tests to at most so many shards in turn, since neighbours tend to be alike in length.
func deal(tests []string, count int) [][]string {
	shards := make([][]string, min(count, len(tests)))
	for i, test := range tests {
		shards[i%count] = append(shards[i%count], test)
	}
	return shards
}

func (p *plan) goTestJob(s suite, pkg testPackage, name, binary string, tests []string) *queue.Job {
	job := p.test(name, queue.Light, binary, "-test.v", "-test.paniconexit0", "-test.timeout="+cmp.Or(s.timeout, 10*time.Minute).String())
	job.Dir = filepath.Join(p.checkout, s.module, pkg.dir)
	job.Env = append([]string{"PERCH_TEST_BINARY=" + p.tool("perch")}, s.env...)
	if p.root && pkg.dir == onMachinesRun {
		job.Isolation = queue.OwnDisk
	}
	maySkip := func(test string) bool {
		// The step upgrade runs the tests of that name.
		return !s.strict || !p.root || p.maySkip.MatchString(test) || strings.HasPrefix(test, "TestUpgrade")
	}
	job.Judge = func(code int, output string) queue.Verdict { return judgeGoTests(code, output, tests, maySkip) }
	return job
}

// judgeGoTests judges the verbose output of a binary that was to run some tests.
func judgeGoTests(code int, output string, tests []string, maySkip func(test string) bool) queue.Verdict {
	outcomes := testOutcomes(output)
	var failed, skipped []string
	for test, outcome := range outcomes {
		if outcome == queue.Failed {
			failed = append(failed, test)
		}
		if outcome == queue.Skipped && !maySkip(test) {
			skipped = append(skipped, test)
		}
	}
	slices.Sort(failed)
	slices.Sort(skipped)
	if code != 0 {
		return queue.Verdict{Outcome: queue.Failed, Note: fmt.Sprintf("exit %d %s", code, strings.Join(failed, " "))}
	}
	if len(skipped) > 0 {
		return queue.Verdict{Outcome: queue.Failed, Note: "skipped, and not in .ci/may-skip: " + strings.Join(skipped, " ")}
	}
	passed := 0
	for _, test := range tests {
		if outcomes[test] == "" {
			return queue.Verdict{Outcome: queue.Failed, Note: test + " did not run"}
		}
		if outcomes[test] == queue.Passed {
			passed++
		}
	}
	if passed == 0 {
		return queue.Verdict{Outcome: queue.Skipped}
	}
	if len(tests) == 1 {
		return queue.Verdict{Outcome: queue.Passed}
	}
	return queue.Verdict{Outcome: queue.Passed, Note: fmt.Sprintf("%d of %d tests ran", passed, len(tests))}
}

var verdictLine = regexp.MustCompile(`--- (PASS|FAIL|SKIP): (\S+) \(`)

// testOutcomes returns the outcome of each test and subtest in the output of `go test -v`.
func testOutcomes(output string) map[string]queue.Outcome {
	meaning := map[string]queue.Outcome{"PASS": queue.Passed, "FAIL": queue.Failed, "SKIP": queue.Skipped}
	outcomes := map[string]queue.Outcome{}
	for _, match := range verdictLine.FindAllStringSubmatch(output, -1) {
		outcomes[match[2]] = meaning[match[1]]
	}
	return outcomes
}

const (
	// keepCommand is the first argument by which `go test -exec` reaches keepTestBinary.
	keepCommand = "keep-test-binary"
	listSuffix  = ".tests"
)

// keepTestBinary links a test binary into a directory, and writes the names of its tests beside it. `go test` starts it
// in the directory of the binary's package.
func keepTestBinary(dir, binary string) error {
	packageDir, err := os.Getwd()
	if err != nil {
		return err
	}
	kept := filepath.Join(dir, binaryName(packageDir))
	if err := os.Mkdir(filepath.Dir(kept), 0o755); err != nil {
		return err
	}
	if err := os.Link(binary, kept); err != nil {
		return err
	}
	tests, err := lines(kept, "-test.list=^(Test|Fuzz|Example)")
	if err != nil {
		return err
	}
	return os.WriteFile(kept+listSuffix, []byte(strings.Join(tests, "\n")), 0o644)
}

// binaryName returns a relative path for the test binary of the package in a directory. The file has the name that
// `go test` gives it, since a test may look for its own process by that. Many packages share that name.
func binaryName(packageDir string) string {
	return fmt.Sprintf("%08x/%s.test", crc32.ChecksumIEEE([]byte(packageDir)), filepath.Base(packageDir))
}
