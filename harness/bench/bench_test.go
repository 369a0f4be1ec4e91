package bench

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/harness/faultnet"
	"perch.example/perch/harness/history"
	"perch.example/perch/internal/cli"
)

// commandEnv makes the test binary act as perch. Its value marks every process that descends from that one.
const commandEnv = "PERCH_BENCH_TEST"

func TestMain(m *testing.M) {
	if os.Getenv(commandEnv) != "" {
		os.Exit(cli.Main(Command(), DemoCommand()))
	}
	os.Exit(m.Run())
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// perch is one invocation of the command.
type perch struct {
	*testing.T
	cmd    *exec.Cmd
	tmp    string
	lines  *bufio.Scanner
	output bytes.Buffer
}

func start(t *testing.T, args ...string) *perch {
	t.Helper()
	p := &perch{T: t, cmd: exec.CommandContext(t.Context(), os.Args[0], args...), tmp: t.TempDir()}
	p.cmd.Env = append(os.Environ(), commandEnv+"="+p.tmp, "TMPDIR="+p.tmp)
	pipe, err := p.cmd.StdoutPipe()
	must(t, err)
	p.cmd.Stderr, p.lines = p.cmd.Stdout, bufio.NewScanner(io.TeeReader(pipe, &p.output))
	must(t, p.cmd.Start())
	return p
}

// await reads the output up to a line that holds text.
func (p *perch) await(text string) {
	p.Helper()
	for p.lines.Scan() {
		if strings.Contains(p.lines.Text(), text) {
			return
		}
	}
	p.Fatalf("the output ended without %q:\n%s", text, &p.output)
}

// exits waits for the command, checks its exit code, and returns its output.
func (p *perch) exits(code int) string {
	p.Helper()
	for p.lines.Scan() {
	}
	_ = p.cmd.Wait() // the code is checked below
	if got := p.cmd.ProcessState.ExitCode(); got != code {
		p.Fatalf("exit code %d, want %d:\n%s", got, code, &p.output)
	}
	return p.output.String()
}

// descendants returns the arguments of each living process that the command started, by its pid.
func (p *perch) descendants() map[int][]string {
	found := map[int][]string{}
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		args, _ := os.ReadFile(path)
		if !bytes.HasPrefix(args, []byte("perch-bench\x00")) {
			continue
		}
		var pid int
		_, _ = fmt.Sscanf(path, "/proc/%d/", &pid)
		if env, _ := os.ReadFile(filepath.Join(filepath.Dir(path), "environ")); bytes.Contains(env, []byte(commandEnv+"="+p.tmp+"\x00")) {
			found[pid] = strings.Split(strings.TrimSuffix(string(args), "\x00"), "\x00")[2:]
		}
	}
	return found
}

// process returns the pid of the descendant with this title.
func (p *perch) process(title string) int {
	p.Helper()
	for pid, args := range p.descendants() {
		if slices.Contains(args, title) {
			return pid
		}
	}
	p.Fatalf("no process is called %s", title)
	return 0
}

// memoryDir returns the directory of the run's journals, which need not be under TMPDIR.
func (p *perch) memoryDir() string {
	p.Helper()
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", p.process("replica-0")))
	must(p.T, err)
	for field := range strings.FieldsSeq(string(maps)) {
		if strings.HasSuffix(field, ".journal") {
			return filepath.Dir(filepath.Dir(field))
		}
	}
	p.Fatal("the replica has no journal")
	return ""
}

func (p *perch) leavesNothing(dirs ...string) {
	p.Helper()
	for deadline := time.Now().Add(30 * time.Second); len(p.descendants()) > 0; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			p.Fatalf("processes are left: %v", p.descendants())
		}
	}
	files, _ := filepath.Glob(filepath.Join(p.tmp, "*"))
	for _, path := range append(files, dirs...) {
		if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
			p.Errorf("%s is left", path)
		}
	}
}

// bench runs a scenario to its end, and returns the report.
func bench(t *testing.T, code int, args ...string) *Report {
	t.Helper()
	path := filepath.Join(t.TempDir(), "report.json")
	p := start(t, append([]string{"bench", "--report", path}, args...)...)
	p.exits(code)
	p.leavesNothing()
	return readReport(t, path)
}

func readReport(t *testing.T, path string) *Report {
	t.Helper()
	text, err := os.ReadFile(path)
	must(t, err)
	var r Report
	must(t, json.Unmarshal(text, &r))
	return &r
}

// variant writes testdata/tiny.yaml with some text replaced.
func variant(t *testing.T, oldnew ...string) string {
	text, err := os.ReadFile("testdata/tiny.yaml")
	must(t, err)
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	must(t, os.WriteFile(path, []byte(strings.NewReplacer(oldnew...).Replace(string(text))), 0o600))
	return path
}

func TestSmoke(t *testing.T) {
	dir := t.TempDir()
	r := bench(t, 0, "../../scenarios/smoke.yaml", "--seed", "7", "--plot", dir+"/delay.svg", "--profile", dir+"/cpu")
	for what, ok := range map[string]bool{
		"the seed was replaced":      r.Seed == 7,
		"every message was echoed":   r.Messages.Echoed > 5000 && r.Messages.Echoed == r.Messages.Scheduled,
		"the drain and hops moved":   r.Moves.Committed >= 200+3*2 && len(r.DrainS) == 1,
		"no stream was excused":      r.Streams.Excused == 0,
		"every check was made":       len(r.Unchecked) == 0,
		"the caches were warm":       r.Fleet.CacheEntriesPerHost >= 200,
		"stalls were measured":       r.StallByGroup["busy"].N > 0 && r.StallByGroup["idle"].N > 0,
		"data packets were counted":  r.Load.DataPackets >= 2*uint64(r.Messages.Echoed),
		"the servers' load is there": r.Load.StoreRequestsPerSecondPeak > 0 && r.Load.StoreBytesOut > 0 && r.Load.RouterBytesOut > 0,
		"each role used a CPU":       r.CPU.Store > 0 && r.CPU.Routers > 0 && r.CPU.Hosts > 0,
		"each role used memory":      r.RSS.Store > 1 && r.RSS.Router > 1 && r.RSS.HostProcess > 1,
	} {
		if !ok {
			t.Errorf("not true: %s", what)
		}
	}
	for _, name := range []string{"delay.svg", "cpu/replica-0.pprof", "cpu/router-1.pprof", "cpu/host-0.pprof"} {
		if info, err := os.Stat(filepath.Join(dir, name)); err != nil || info.Size() == 0 {
			t.Errorf("%s is missing or empty", name)
		}
	}
}

func TestDemo(t *testing.T) {
	t.Setenv("PATH", t.TempDir()) // tests/containers plays the part that needs tools
	p := start(t, "demo")
	out := p.exits(0)
	for _, said := range []string{"200 tasks moved", "into the rack", "Left out: the move of a real server"} {
		if !strings.Contains(out, said) {
			t.Errorf("the demo does not say %q:\n%s", said, out)
		}
	}
	p.leavesNothing()
}

// A fault that missed would leave every promise kept, so this looks for the mark of each in the history.
func TestEveryEventLeavesItsMark(t *testing.T) {
	t.Run("plain", func(t *testing.T) { everyEventLeavesItsMark(t, "0") })
	t.Run("crowded", func(t *testing.T) { everyEventLeavesItsMark(t, "2ms") })
}

func everyEventLeavesItsMark(t *testing.T, batch string) {
	keep := filepath.Join(t.TempDir(), "run")
	r := bench(t, 0, "testdata/every-event.yaml", "--keep", keep, "--sample", "2s", "--batch", batch)
	if r.Fleet.Processes != 3 || len(r.Samples) != 6 || r.Samples[0].Hosts.Goroutines == 0 || r.Samples[0].Store.DiskMiB == 0 {
		t.Errorf("%d processes, with the samples %+v", r.Fleet.Processes, r.Samples)
	}
	if q := r.Queues; q.StoreGoroutines == 0 || q.HostHeldKiB == 0 || r.SlowestHostRestart == 0 {
		t.Errorf("the queues were %+v, and the slowest restart took %v s", q, r.SlowestHostRestart)
	}
	_, run, err := LoadHistory(keep)
	must(t, err)
	records := func(node string, kind history.Kind, from, to history.Time) (n int) {
		for _, j := range run.Journals {
			for _, r := range j.Records {
				if r.Kind == kind && r.At > from && r.At < to && j.Node.String() == node {
					n++
				}
			}
		}
		return n
	}
	for node, want := range map[string]int{"host 0": 1, "host 4": 2, "host 7": 2, "host 10": 2, "host 16": 1} {
		if got := records(node, history.Booted, 0, run.End); got != want {
			t.Errorf("%s started %d times, want %d", node, got, want)
		}
	}
	for _, f := range run.Faults {
		node := f.Nodes[0].String()
		if f.Healed == 0 && f.Nodes[0].Index < 16 {
			t.Errorf("%s of %s never healed", f.Kind, node)
		}
		if node != "host 0" && node != "host 9" {
			continue
		}
		// The host's tasks may talk to each other through a cut, so the proof is in what they were kept waiting for.
		third := f.Healed.Sub(f.Start) / 3
		during := records(node, history.Echoed, f.Start.Add(third), f.Healed.Add(-third))
		if after := records(node, history.Echoed, f.Healed, run.End); after == 0 || during > 0 && f.Kind == history.Pause {
			t.Errorf("%s had %d echoes during its %s, and %d after", node, during, f.Kind, after)
		}
	}
	if r.Streams.Excused == 0 || r.Messages.Retransmitted == 0 || len(run.Deleted) < 30 {
		t.Errorf("%d streams excused, %d packets sent again, %d tasks deleted", r.Streams.Excused, r.Messages.Retransmitted, len(run.Deleted))
	}
	if reused := records("host 5", history.Resumed, run.Start.Add(500*time.Millisecond), run.End); reused < 20 {
		t.Errorf("a reused host started %d tasks, want 20", reused)
	}
	start(t, "bench", "judge", keep).exits(0)
}

func TestNoEventsMovesNothing(t *testing.T) {
	if r := bench(t, 0, "testdata/tiny.yaml", "--no-events"); r.Moves.Asked != 0 || r.Quiet.N == 0 || r.Stall.N != 0 {
		t.Errorf("%d moves, %d quiet windows, %d stalls", r.Moves.Asked, r.Quiet.N, r.Stall.N)
	}
}

func TestBatchingIsReportedAndCountsAsDelay(t *testing.T) {
	r := bench(t, 0, variant(t, "hosts: 4", "hosts: 4, processes: 2"), "--batch", "8ms")
	if r.Crowding == nil || *r.Crowding != (Crowding{BatchMs: 8}) || r.Stall.P50 < 4 {
		t.Errorf("the report has %+v, and a median stall of %v ms", r.Crowding, r.Stall.P50)
	}
}

func TestBrokenPromiseExitsOne(t *testing.T) {
	// Nothing can move to a rack that is dead, and no majority is lost to excuse that.
	path := variant(t, "2s", "6s", "events:", "events:\n  - {at: 0s, kill: {nodes: \"rack:0\"}}")
	if r := bench(t, 1, path); r.OK || r.Violations.Unfinished != 20+1 { // the moves, and the drain
		t.Errorf("ok is %v, with %+v", r.OK, r.Violations)
	}
}

func TestBadInputExitsTwo(t *testing.T) {
	const tiny = "testdata/tiny.yaml"
	for want, args := range map[string][]string{
		"no such file":     {"missing.yaml"},
		"line 4":           {variant(t, "routers", "rooters")},
		"unknown flag":     {tiny, "--sede", "1"},
		"cannot write":     {tiny, "--report", filepath.Join(t.TempDir(), "missing", "report.json")},
		"is not empty":     {tiny, "--keep", "testdata"},
		"go together":      {tiny, "--key", "bench.key"},
		"leave none":       {tiny, "--dedicated", "1"},
		"at least":         {tiny, "--random-faults", "-1s"},
		"range of ports":   {"worker", "--listen", "127.0.0.1:7399", "--key", "bench.key", "--ports", "9-1"},
		"history.gob":      {"judge", t.TempDir()},
		"not a node addre": {"worker", "--listen", "0.0.0.0:7399", "--key", "bench.key"},
	} {
		p := start(t, append([]string{"bench"}, args...)...)
		if out := p.exits(2); !strings.Contains(out, want) {
			t.Errorf("%v: the error does not say %q:\n%s", args, want, out)
		}
		p.leavesNothing()
	}
}

// startLong returns a run in mid-flight, with a host that is stopped and so cannot end by itself.
func startLong(t *testing.T, args ...string) *perch {
	path := variant(t, "2s", "10m", "drain: {rack: 1, then: kill}", `pause: {nodes: "host:1"}`)
	p := start(t, append([]string{"bench", path}, args...)...)
	p.await("pause host 1")
	return p
}

func TestSignalsLeaveNothingBehind(t *testing.T) {
	for signal, code := range map[syscall.Signal]int{syscall.SIGINT: 2, syscall.SIGTERM: 2, syscall.SIGKILL: -1} {
		t.Run(signal.String(), func(t *testing.T) {
			p := startLong(t)
			if n := len(p.descendants()); n != 7 {
				t.Errorf("%d processes, want six nodes and the janitor", n)
			}
			memory := p.memoryDir()
			must(t, p.cmd.Process.Signal(signal))
			p.exits(code)
			p.leavesNothing(memory)
		})
	}
}

func TestInterruptDuringSetUpLeavesNothingBehind(t *testing.T) {
	p := start(t, "bench", variant(t, "hosts: 4", "hosts: 40"))
	p.await("start 1 router")
	must(t, p.cmd.Process.Signal(syscall.SIGINT))
	p.exits(2)
	p.leavesNothing()
}

func TestNodeThatDiesByItselfEndsTheRun(t *testing.T) {
	p := startLong(t)
	pid := p.process("router-0")
	must(t, syscall.Kill(pid, syscall.SIGKILL))
	if out := p.exits(2); !strings.Contains(out, "router 0 ended by itself") {
		t.Errorf("the error does not name the router:\n%s", out)
	}
	p.leavesNothing()
}

// startWorkers starts workers on loopback addresses of their own, and returns the flags that reach them.
func startWorkers(t *testing.T, n int) (workers []*perch, flags []string) {
	key := filepath.Join(t.TempDir(), "bench.key")
	start(t, "bench", "key", key).exits(0)
	port, claim, err := faultnet.ClaimLoopback()
	must(t, err)
	t.Cleanup(func() { _ = claim.Close() })
	var addresses []string
	for i := range n {
		// The claimed port is this test's alone, and so is an address made from it.
		addresses = append(addresses, fmt.Sprintf("127.%d.%d.%d:7399", 100+i, port>>8, port&0xff))
		w := start(t, "bench", "worker", "--listen", addresses[i], "--key", key)
		w.await("waiting for a coordinator")
		workers = append(workers, w)
	}
	return workers, []string{"--workers", strings.Join(addresses, ","), "--key", key}
}

func TestWorkersPlayOneScenario(t *testing.T) {
	workers, flags := startWorkers(t, 3)

	stranger := filepath.Join(t.TempDir(), "other.key")
	start(t, "bench", "key", stranger).exits(0)
	if out := start(t, "bench", "testdata/tiny.yaml", flags[0], flags[1], "--key", stranger).exits(2); !strings.Contains(out, "certificate") {
		t.Errorf("with another key:\n%s", out)
	}

	// A coordinator that dies takes its run with it, and the workers serve the next.
	p := startLong(t, append(flags, "--dedicated", "1")...)
	workers[0].process("replica-0")
	workers[2].process("host-1")
	must(t, p.cmd.Process.Kill())
	p.exits(-1)
	for _, w := range workers {
		w.leavesNothing()
	}

	r := bench(t, 0, append(flags, "testdata/tiny.yaml")...)
	if r.Moves.Committed != 20 || len(r.Machines) != 3 || r.ClockErrorMS <= 0 {
		t.Errorf("%d moves on the machines %+v, with a clock error of %v ms", r.Moves.Committed, r.Machines, r.ClockErrorMS)
	}
	for i, w := range workers {
		if m := r.Machines[i]; max(m.OffsetMs, -m.OffsetMs) > m.ErrorMs+0.01 {
			t.Errorf("the workers share a clock, but %+v does not allow for an offset of 0", m)
		}
		must(t, w.cmd.Process.Signal(syscall.SIGTERM))
		w.exits(0)
		w.leavesNothing()
	}
}

func TestTheJanitorRemovesOnlyWhatItMade(t *testing.T) {
	parent := t.TempDir()
	precious := filepath.Join(parent, "perch-bench-precious")
	must(t, os.Mkdir(precious, 0o700))
	t.Setenv("PERCH_BENCH_JANITOR", "1") // once enough to make any command remove its arguments
	start(t, "version", precious).exits(2)
	start(t, "bench", "janitor", parent, precious).exits(0)
	if left, _ := filepath.Glob(filepath.Join(parent, "*")); !slices.Equal(left, []string{precious}) {
		t.Errorf("the directory holds %q", left)
	}
}

func TestHogsRunAtOrdinaryPriorityAndNodesAtTheReportedOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "report.json")
	p := start(t, "bench", "--report", path, variant(t, "2s", "4s", "events:", "events:\n  - {at: 0s, hog: {loops: 2}}"))
	p.await("drained")
	nices := func(pid int) (all []int) {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		must(t, err)
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			attr, err := unix.SchedGetAttr(id, 0)
			must(t, err)
			all = append(all, int(attr.Nice))
		}
		return slices.Compact(all)
	}
	hog, host := nices(p.process("hog")), nices(p.process("host-0"))
	if own := nices(p.cmd.Process.Pid); !slices.Equal(own, host) {
		t.Errorf("the coordinator has nice %v among hosts at %v", own, host)
	}
	p.exits(0)
	p.leavesNothing()
	if r := readReport(t, path); !slices.Equal(hog, nices(os.Getpid())) || !slices.Equal(host, []int{r.Nice}) {
		t.Errorf("the loops had nice %v and a host %v; the report says %d", hog, host, r.Nice)
	}
}

func TestRealSocketsAreCarried(t *testing.T) {
	if os.Geteuid() != 0 {
		if out := start(t, "bench", "testdata/tcp.yaml").exits(2); !strings.Contains(out, "needs root") {
			t.Errorf("the error does not say what is missing:\n%s", out)
		}
		t.Skip("network namespaces need root")
	}
	r := bench(t, 0, "testdata/tcp.yaml")
	// The kill may catch a task in mid-move, which is then rightly lost.
	if r.Moves.Committed == 0 || r.Moves.Asked < 12+3 || r.Freeze.N == 0 || r.StallByGroup["new"].N == 0 || r.Streams.Opened < 500 || r.CPU.Tasks == 0 {
		t.Errorf("%+v, with %d freezes, %+v and %+v", r.Moves, r.Freeze.N, r.Streams, r.CPU)
	}
	if r.Streams.Excused == 0 || r.Messages.Echoed == r.Messages.Scheduled {
		t.Errorf("the tasks of a killed host lived on: %+v, %+v", r.Streams, r.Messages)
	}
}
