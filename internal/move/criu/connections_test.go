package criu

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/mover/tcprepair"
)

func FuzzParseConnections(f *testing.F) {
	image := packed.AppendBlob(packed.AppendUints(nil, connectionKind, 1, 9, 0, unix.AF_INET6, 1, 1, 2, 3, 0, 0, 0), new(tcprepair.Socket).Append(nil))
	f.Add(packed.AppendUints(image, setKind, 1, 4, 0, 1, 9, 1, 9))
	f.Fuzz(func(t *testing.T, image []byte) {
		all, _ := parseConnections(image)
		for _, lacking := range all {
			if len(openingCalls(lacking, nil)) < len(lacking) {
				t.Error("a descriptor has no call")
			}
		}
	})
}

// stoppedJob returns a process that has finished starting.
func stoppedJob(t *testing.T) int {
	if os.Geteuid() != 0 || !trace.Supported {
		t.Skip("it needs root and x86-64")
	}
	job := exec.Command("sh", "-c", "kill -STOP $$")
	must(0, job.Start())
	t.Cleanup(func() { _, _ = job.Process.Kill(), job.Wait() })
	must(0, unix.Waitid(unix.P_PID, job.Process.Pid, nil, unix.WSTOPPED, nil))
	return job.Process.Pid
}

func TestAStoppedProcessOpensDescriptorsAroundItsGaps(t *testing.T) {
	pid := stoppedJob(t)
	list := func() (kinds []string) {
		for _, d := range must(listDescriptors(pid, status{})) {
			kinds = append(append(kinds, make([]string, d.number-len(kinds))...), d.name[:4])
		}
		return kinds[3:]
	}
	socket := new(tcprepair.Socket)
	must(0, trace.Batch(pid, []trace.Call{trace.NewCall(unix.SYS_CLOSE_RANGE, 3, 1<<20)}))
	must(0, trace.Batch(pid, openingCalls([]reopening{{number: 3, family: unix.AF_INET, socket: socket}, {number: 5}, {number: 7, family: unix.AF_INET6, socket: socket}}, []int{0, 1, 2})))
	if got := list(); !slices.Equal(got, []string{"sock", "", "anon", "", "sock"}) {
		t.Errorf("from 3 on it has %q", got)
	}
	if err := trace.Batch(pid, []trace.Call{trace.NewCall(unix.SYS_GETPID), trace.NewCall(unix.SYS_CLOSE, 4)}); err == nil || !strings.Contains(err.Error(), "bad file") {
		t.Error("a batch whose last call fails gave", err)
	}
}

func TestAConnectionThatWasLeftInRepairIsMended(t *testing.T) {
	pid := stoppedJob(t)
	must(0, trace.Batch(pid, openingCalls([]reopening{{number: 99, family: unix.AF_INET6, socket: new(tcprepair.Socket)}}, must(listNumbers(procPath(pid, "fd"))))))
	must(0, borrow(pid, 99, func(fd int) error {
		must(0, unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON))
		if must(0, endRepairs(Tree{Root: pid})); must(unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_REPAIR)) != 0 {
			t.Error("it is still in repair mode")
		}
		return nil
	}))
}
