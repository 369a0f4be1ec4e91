package containers

import (
	"flag"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/linux/rlimit"
	"perch.example/perch/tests/internal/binary"
)

var killDelay = flag.Duration("kill-delay", 0, "kill each mover at a random time of up to this long after its step")

const moverWords, supervisorWords = "perch supervise move", "perch supervise {"

// runs reports whether a process of the machine has some words in its command line. Unlike processes, it also looks into
// a program's PID namespace.
func (m *machine) runs(words string) bool {
	return slices.ContainsFunc(must(procfs.AllProcs()), func(p procfs.Proc) bool {
		args, _ := p.CmdLine() // it may have ended
		if !strings.Contains(strings.Join(args, " "), words) {
			return false
		}
		cgroups, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", p.PID))
		return strings.Contains(string(cgroups), filepath.Base(m.Cgroups[0].Path))
	})
}

// withKillableMovers has a machine's movers note their steps, and die at the one that killAt names.
func withKillableMovers(m *machine) {
	m.agent = append([]string{"env", "PERCH_STAMPS=" + m.path("stamps"), "PERCH_STAMPS_KILL=" + m.path("kill")}, m.agent...)
}

// takeSteps returns those that the machine's movers have noted since the last call, each once.
func (m *machine) takeSteps() (steps []string) {
	for line := range strings.Lines(string(must(os.ReadFile(m.path("stamps"))))) {
		_, step, _ := strings.Cut(strings.TrimSpace(line), " ")
		if strings.HasPrefix(step, "round of ") { // whose figures differ each time
			step = "round of"
		}
		if !strings.HasPrefix(step, "agent:") && !slices.Contains(steps, step) {
			steps = append(steps, step)
		}
	}
	m.check(os.Truncate(m.path("stamps"), 0))
	return steps
}

// killAt has the machine's mover die at a step. The result says whether one has.
func (m *machine) killAt(step string) (killed func() bool) {
	if *killDelay > 0 {
		step += fmt.Sprint("\n", rand.N(*killDelay))
	}
	m.write("kill", "%s", step)
	return func() bool { return os.Remove(m.path("kill")) != nil }
}

// holdAt has the machine's mover wait at a step, until release.
func (m *machine) holdAt(step string) (reached, release func()) {
	m.write("kill", "%s\nhold", step)
	held := m.path("kill.held")
	reached = func() {
		m.Helper()
		m.eventually("the mover is at "+step, func() bool { return must(filepath.Glob(held)) != nil })
	}
	return reached, func() { m.check(os.Remove(held)) }
}

const asRoot = "--user=root"

// runProgram starts a program with `perch run`, after some commands of the shell. It has a volume, and serves as server does.
func (m *machine) runProgram(before, confinement string) addr.ID {
	m.run("mkdir", "-p", "/var/lib/data")
	script := strings.NewReplacer("/data/", "/var/lib/data/", "nc -ll", "busybox nc -ll", "-e sh", "-e busybox sh").Replace(server(7)[2])
	m.spawn("run.log", "sh", "-c", before+`; exec "$@" </dev/null`, "sh", binary.Path, "run", "--cluster", m.keys, "--namespace-dir", namespaceDir,
		confinement, "--volume", "/var/lib/data", "--stop-signal", "USR2", "--", "busybox", "sh", "-c", script)
	var id addr.ID
	m.eventually("the program has an address", func() bool {
		log, _ := os.ReadFile(m.path("run.log"))
		line, _, whole := strings.Cut(strings.TrimPrefix(string(log), "perch: running as "), "\n")
		if whole {
			id = must(addr.ParseID(line))
		}
		return whole
	})
	return id
}

func startProgram(t *testing.T, options ...func(*machine)) (*site, addr.ID) {
	s := newSite(t, options...)
	return s, s.a.runProgram(":", asRoot)
}

// A traveller is a task that is moved to and fro, and checked after each try.
type traveller struct {
	*site
	id    addr.ID
	at    *machine
	data  string // the directory of its files
	sh    *shell
	count int

	checkMemory func()
}

func newTraveller(s *site, id addr.ID) *traveller {
	v := &traveller{site: s, id: id, at: s.a, sh: s.dial(id, 7)}
	v.data = v.sh.do("[ -e /var/lib/data/life ] && d=/var/lib/data || d=/data", "$d")
	v.checkMemory = func() {}
	if !s.cold {
		v.checkMemory = v.sh.hoard()
	}
	if !s.oneProcess {
		v.sh.do(fmt.Sprintf("{ sleep 3600; echo woken >>%s/life; } </dev/null >/dev/null 2>&1 & :", v.data), "")
	}
	return v
}

// try asks for one move, waits until no mover is left, and checks the task.
func (v *traveller) try(what string) error {
	v.Helper()
	err := v.moveFirmly(v.id, v.other(v.at))
	v.eventually("the move has ended", func() bool { return v.task(v.id).State != client.TaskMoving })
	if task := v.task(v.id); task.State != client.TaskRunning {
		v.Fatalf("%s: the task is %s: %v", what, task.State, err)
	} else if task.Host != v.at.name {
		v.at = v.other(v.at)
		if last := v.lastChanges(v.id, 1)[0]; v.byStandby && last.Engine != client.Standby {
			v.Fatalf("%s: no standby has carried it: %s", what, last.NotStandby)
		}
	}
	v.eventually(what+": the movers have ended", func() bool {
		return !v.a.runs(moverWords) && !v.b.runs(moverWords) && !v.other(v.at).runs(supervisorWords)
	})
	v.inspect(what)
	v.eventually(what+": no weight is left raised", func() bool { return !v.a.hasRaisedTask() && !v.b.hasRaisedTask() })
	return err
}

// hasRaisedTask reports whether any cgroup of the machine, but for a mover's own, has a freeze's weight.
func (m *machine) hasRaisedTask() (raised bool) {
	top, _ := m.Cgroups.CPU()
	_ = filepath.WalkDir(top.Dir(), func(path string, entry fs.DirEntry, err error) error { // cgroups come and go meanwhile
		if err == nil && entry.IsDir() && !strings.HasPrefix(entry.Name(), "perch-mover-") {
			weight, _ := top.At(strings.TrimPrefix(path, top.Mount)).Weight()
			raised = raised || weight == top.RaisedWeight()
		}
		return nil
	})
	return raised
}

func (v *traveller) inspect(what string) {
	v.Helper()
	if v.cold {
		v.sh = v.dial(v.id, 7)
		v.sh.do(fmt.Sprint("n=", v.count), "")
	}
	v.count++
	got := v.sh.do(fmt.Sprintf("n=$((n+1)); echo $n >>%s/tally", v.data), fmt.Sprintf(`$n $(awk '$1 == NR {n++} END {print n}' %s/tally)`, v.data))
	v.equal(what+": its counts in memory and on disk", got, fmt.Sprint(v.count, v.count))
	v.equal(what+": its stopped processes", v.sh.ask(`$(cat /proc/[0-9]*/stat 2>/dev/null | awk '$3 ~ /[Tt]/ {print $2}')`), "")
	v.equal(what+": the mounts on its processes", v.sh.ask(`$(awk '$5 ~ "^/proc/[0-9]" {print $5}' /proc/self/mountinfo)`), "")
	life := v.sh.ask(fmt.Sprintf("$(cat %s/life)", v.data))
	if v.cold { // each start follows a stop, though a stop's signal may have come twice
		life = strings.ReplaceAll(strings.ReplaceAll(life, " USR2 start", ""), " USR2", "")
	}
	v.equal(what+": its life", life, "start")
}

const live, cold = false, true

func TestAProgramOutlivesItsMoverAtEveryStepOfALiveMove(t *testing.T) {
	killAtEveryStep(t, startProgram, live)
}

func TestAProgramOutlivesItsMoverAtEveryStepOfAColdMove(t *testing.T) {
	killAtEveryStep(t, startProgram, cold)
}

func TestARuncContainerOutlivesItsMoverAtEveryStepOfALiveMove(t *testing.T) {
	killAtEveryStep(t, runtimes["runc"], live, withCRIU)
}

func TestARuncContainerOutlivesItsMoverAtEveryStepOfAColdMove(t *testing.T) {
	killAtEveryStep(t, runtimes["runc"], cold)
}

func TestAContainerdContainerOutlivesItsMoverAtEveryStepOfALiveMove(t *testing.T) {
	killAtEveryStep(t, runtimes["containerd"], live, withCRIU)
}

func TestAContainerdContainerOutlivesItsMoverAtEveryStepOfAColdMove(t *testing.T) {
	killAtEveryStep(t, runtimes["containerd"], cold)
}

// Podman's live moves are the slowest, so three tests share their steps.
func TestAPodmanContainerOutlivesItsMoverAtEveryStepOfALiveMove1Of3(t *testing.T) {
	shard{1, 3}.killAtEveryStep(t, runtimes["podman"], live, withCRIU)
}

func TestAPodmanContainerOutlivesItsMoverAtEveryStepOfALiveMove2Of3(t *testing.T) {
	shard{2, 3}.killAtEveryStep(t, runtimes["podman"], live, withCRIU)
}

func TestAPodmanContainerOutlivesItsMoverAtEveryStepOfALiveMove3Of3(t *testing.T) {
	shard{3, 3}.killAtEveryStep(t, runtimes["podman"], live, withCRIU)
}

func TestAPodmanContainerOutlivesItsMoverAtEveryStepOfAColdMove(t *testing.T) {
	killAtEveryStep(t, runtimes["podman"], cold)
}

func killAtEveryStep(t *testing.T, start func(*testing.T, ...func(*machine)) (*site, addr.ID), cold bool, options ...func(*machine)) {
	shard{1, 1}.killAtEveryStep(t, start, cold, options...)
}

// A shard is one of some parts of a move's steps, counted from 1.
type shard struct{ number, of uint32 }

// has goes by a step's name, since one run may meet a step that another does not.
func (part shard) has(step string) bool {
	return crc32.ChecksumIEEE([]byte(step))%part.of+1 == part.number
}

func (part shard) killAtEveryStep(t *testing.T, start func(*testing.T, ...func(*machine)) (*site, addr.ID), cold bool, options ...func(*machine)) {
	s, id := start(t, append(options, withKillableMovers)...)
	s.cold = cold
	v := newTraveller(s, id)
	v.check(v.try("the first move"))
	leaving, arriving := v.a.takeSteps(), v.b.takeSteps()
	const abortAt = "mover: restored" // the last step at which a target's death aborts the move
	v.other(v.at).killAt(abortAt)
	if err := v.try("an aborted move"); err == nil && *killDelay == 0 {
		v.Fatal("a move has committed, though its target's mover died")
	}
	resuming := slices.DeleteFunc(v.at.takeSteps(), func(step string) bool { return slices.Contains(leaving, step) })
	isOthers := func(step string) bool { return !part.has(step) }
	leaving, arriving, resuming = slices.DeleteFunc(leaving, isOthers), slices.DeleteFunc(arriving, isOthers), slices.DeleteFunc(resuming, isOthers)

	kills := 0
	kill := func(where string, m *machine, step string) {
		killed := m.killAt(step)
		err := v.try(fmt.Sprintf("after a death at %q at the %s", step, where))
		if killed() {
			kills++
		} else if strings.HasPrefix(step, "mover:") { // the other steps depend on what the task holds
			v.Errorf("no mover came to %q at the %s: %v", step, where, err)
		}
	}
	for _, step := range leaving {
		kill("source", v.at, step)
	}
	for _, step := range arriving {
		kill("target", v.other(v.at), step)
	}
	for _, step := range resuming {
		killed := v.other(v.at).killAt(abortAt)
		kill("source of an aborted move", v.at, step)
		killed()
	}
	v.check(v.try("the next move"))
	v.check(v.try("the move back"))
	v.checkMemory()
	v.Logf("%d deaths at %d steps of a source, %d of a target and %d of an abort", kills, len(leaving), len(arriving), len(resuming))
}

func TestAProgramMovesUnderItsOwnLimits(t *testing.T) {
	t.Parallel()
	for name, limit := range map[string]string{
		"address space": "-v 2000000", "data": "-d 250000", "open files": "-n 64", "soft open files": "-Sn 64", "file size": "-f 16",
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			confinement := asRoot
			// CRIU sends descriptors from inside the program. Linux forbids that while all of root's processes, other tests
			// too, have more in flight than the program's limit, unless it has CAP_SYS_ADMIN or the mover can raise the limit.
			if name == "open files" && !rlimit.MayRaise() {
				confinement = "--privileged"
			}
			v := newTraveller(s, s.a.runProgram("ulimit "+limit, confinement))
			option := strings.Fields(limit)[0]
			had := v.sh.ask("$(ulimit " + option + ")")
			s.equal("its limit", had, strings.Fields(limit)[1])
			if plan := s.perch("drain", s.a.name, "--dry-run"); !strings.Contains(plan, "1 live") {
				t.Fatal("the dry run says:", plan)
			}
			for range 2 {
				s.check(v.try("a move"))
				s.equal("its limit", v.sh.ask("$(ulimit "+option+")"), had)
			}
			v.checkMemory()
		})
	}
}
