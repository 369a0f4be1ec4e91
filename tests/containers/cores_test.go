package containers

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/harness/sandbox"
	"perch.example/perch/tests/internal/binary"
)

func TestAMachineKeepsToItsCoresAndCountsItsHogs(t *testing.T) {
	need(t)
	ctx, cancel := context.WithTimeout(context.Background(), hung)
	t.Cleanup(cancel)
	var allowed unix.CPUSet
	must(0, unix.SchedGetaffinity(0, &allowed))
	core := 0
	for !allowed.IsSet(core) {
		core++
	}
	// Its cgroups are named after this directory, and other runs have tests of the same name.
	m := must(sandbox.New(filepath.Dir(t.TempDir()), "pinned", binary.Path))
	m.Cores = sandbox.Cores{core}
	t.Cleanup(func() { must(0, m.CutPower(ctx)) })
	err := m.Boot()
	if len(m.Cgroups) == 1 && errors.Is(err, fs.ErrNotExist) {
		t.Skip(err)
	}
	must(0, err)
	if got := must(m.Run(ctx, "taskset", "-c", "0-1023", "nproc")); got != "1" {
		t.Errorf("a process that asked for every core got %s", got)
	}

	spinning, stop := context.WithCancel(ctx)
	defer stop()
	ended := make(chan error, 1)
	go func() { ended <- m.Spin(spinning, "default/hog") }()
	must(0, sandbox.Until(ctx, "the loop's cgroup has worked", func() bool {
		used, _ := m.CPU("default/hog")
		return used > 50*time.Millisecond
	}))
	stop()
	must(0, <-ended)
	if left := must(m.Processes("while :")); len(left) > 0 {
		t.Errorf("%d processes of the loop are left", len(left))
	}
	if hog, all := must(m.CPU("default/hog")), must(m.CPU("")); all < hog {
		t.Errorf("the machine used %v, and its loop %v", all, hog)
	}
}
