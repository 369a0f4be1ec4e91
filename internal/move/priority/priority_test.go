package priority

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/cgroup"
)

// taskVariable makes the test's binary a mover for the task whose cgroup it names.
const taskVariable = "PRIORITY_TEST_TASK"

func TestMain(m *testing.M) {
	if task := os.Getenv(taskVariable); task != "" {
		playMover(task)
		return
	}
	os.Exit(m.Run())
}

// playMover takes one step for each line of its input, and then prints its cgroup.
func playMover(task string) {
	var relax, lower func()
	lines := bufio.NewScanner(os.Stdin)
	for _, step := range []func(){
		Enter,
		func() { relax, lower = Hurry(), Raise([]string{task}) },
		func() { Hurry()() },
		func() { lower() },
		func() { relax() },
		func() { lower = RaiseParents([]string{task}) },
		func() { Raise([]string{task})() },
		func() { lower() },
		func() { lower = Carry() },
		func() { relax = Hurry() },
		func() { lower() },
		func() { relax() },
	} {
		lines.Scan()
		step()
		fmt.Println(own.Path)
	}
	lines.Scan()
}

// A rig is a mover, and a container in a pod.
type rig struct {
	*testing.T
	pod, container, mover cgroup.Cgroup
	process               *exec.Cmd
	step                  func()
}

const podWeight, containerWeight = 30, 70

func newRig(t *testing.T) *rig {
	root, found := top()
	tasks := root.At("/perch-test-" + rand.Text())
	r := &rig{T: t, pod: root.At(filepath.Join(tasks.Path, "pod"))}
	r.container = root.At(filepath.Join(r.pod.Path, "container"))
	if !found || os.MkdirAll(r.container.Dir(), 0o755) != nil {
		t.Skip("this needs cgroups that it may change")
	}
	t.Cleanup(cgroup.Set{r.container, r.pod, tasks}.Remove)
	for _, parent := range []cgroup.Cgroup{tasks, r.pod} {
		_ = os.WriteFile(filepath.Join(parent.Dir(), "cgroup.subtree_control"), []byte("+cpu"), 0) // for version 2
	}
	if r.pod.SetWeight(podWeight) != nil || r.container.SetWeight(containerWeight) != nil {
		t.Skip("these cgroups have no weights")
	}
	r.process = exec.Command(os.Args[0])
	r.process.Env = append(os.Environ(), taskVariable+"="+r.container.Path)
	in, err := r.process.StdinPipe()
	r.must(err)
	out, err := r.process.StdoutPipe()
	r.must(err)
	r.must(r.process.Start())
	t.Cleanup(r.kill)
	r.step = func() {
		fmt.Fprintln(in)
		r.mover = root
		_, err := fmt.Fscanln(out, &r.mover.Path)
		r.must(err)
	}
	r.step()
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) kill() {
	_ = r.process.Process.Kill() // or it has been
	_ = r.process.Wait()
	Sweep()
}

// killAndAwaitSweep allows for another process's sweep, which may come first, and holds the lock until it has finished.
func (r *rig) killAndAwaitSweep() {
	r.kill()
	if dir, err := os.Open(r.mover.Dir()); err == nil {
		r.must(unix.Flock(int(dir.Fd()), unix.LOCK_EX))
		r.must(dir.Close())
	}
	Sweep() // That process may be of release 0.7, which leaves the frozen cgroup.
}

func (r *rig) weight(c cgroup.Cgroup) int {
	r.Helper()
	weight, err := c.Weight()
	r.must(err)
	return weight
}

func (r *rig) taskHas(pod, container int) {
	r.Helper()
	if p, c := r.weight(r.pod), r.weight(r.container); p != pod || c != container {
		r.Errorf("the pod has %d and its container %d, want %d and %d", p, c, pod, container)
	}
}

func TestAFreezeComesFirstOnlyWhileItLasts(t *testing.T) {
	r := newRig(t)
	light, raised := r.weight(r.mover), r.mover.RaisedWeight()
	if light >= raised/2 {
		t.Errorf("a preparation has %d", light)
	}
	r.step()
	r.step() // a brief stop has ended within the freeze
	Sweep()
	r.taskHas(raised, raised)
	if got := r.weight(r.mover); got != raised {
		t.Errorf("in the freeze the mover has %d", got)
	}
	if usual, err := r.container.UsualWeight(); usual != containerWeight {
		t.Errorf("the container's owner seems to have set %d: %v", usual, err)
	}
	r.step()
	r.taskHas(podWeight, containerWeight)
	r.step()
	if got := r.weight(r.mover); got != light {
		t.Errorf("after the freeze the mover has %d, want %d", got, light)
	}
}

func TestAWeightThatTheOwnerSetsInAFreezeStays(t *testing.T) {
	r := newRig(t)
	r.step()
	r.step()
	r.must(r.container.SetWeight(5))
	r.step()
	r.taskHas(podWeight, 5)
}

func TestAKilledMoverLeavesNoWeightRaised(t *testing.T) {
	r := newRig(t)
	r.step()
	r.killAndAwaitSweep()
	r.taskHas(podWeight, containerWeight)
	if _, err := os.Stat(r.mover.Dir()); err == nil {
		t.Error("its cgroup is left")
	}
	if freezer, found := freezerTop(); found {
		if _, err := os.Stat(freezer.At(r.mover.Path).Dir()); err == nil {
			t.Error("its frozen cgroup is left")
		}
	}
}

func TestAStopRaisesEveryParentUntilItEndsOrItsMoverDies(t *testing.T) {
	for _, dies := range []bool{false, true} {
		r := newRig(t)
		tasks, raised := r.pod.At(filepath.Dir(r.pod.Path)), r.mover.RaisedWeight()
		for range 6 { // Another raise has come and gone within the stop.
			r.step()
		}
		r.taskHas(raised, containerWeight)
		if got := r.weight(tasks); got != raised {
			t.Errorf("in the stop the top has %d", got)
		}
		if dies {
			r.killAndAwaitSweep()
		} else {
			r.step()
		}
		r.taskHas(podWeight, containerWeight)
		if got := r.weight(tasks); got != tasks.OrdinaryWeight() {
			t.Errorf("after the stop the top has %d", got)
		}
	}
}

func TestAMoverThatCarriesBytesWeighsMoreAndLeavesAFreezeAlone(t *testing.T) {
	r := newRig(t)
	light, raised := r.weight(r.mover), r.mover.RaisedWeight()
	for range 7 {
		r.step()
	}
	for i, want := range []int{carryFactor * light, raised, raised, light} {
		r.step()
		if got := r.weight(r.mover); got != want {
			t.Errorf("after step %d the mover has %d, want %d", i, got, want)
		}
	}
}

func TestAFrozenCgroupGoesThoughAnOlderReleaseHasSweptItsMover(t *testing.T) {
	r := newRig(t)
	freezer, found := freezerTop()
	if !found {
		return // Version 2 of cgroups needs none.
	}
	frozen := freezer.At(r.mover.Path).Dir()
	Sweep()
	_, err := os.Stat(frozen)
	r.must(err)

	r.must(r.process.Process.Kill())
	_ = r.process.Wait() // It was killed.
	cgroup.Set{r.mover}.Remove()
	r.killAndAwaitSweep()
	if _, err := os.Stat(frozen); err == nil {
		t.Error("it is left")
	}
}
