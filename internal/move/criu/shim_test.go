package criu

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"perch.example/perch/internal/runtime/runc"
)

// runc notes the shim's input and output as the container's, at some moment before its request. The container's next move
// reconnects only the pipes in that note.
func TestTheShimKeepsItsStdioWhileItWaits(t *testing.T) {
	line, theirs, err := socketPair()
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command("/bin/sh", "-c", fmt.Sprintf(shim, runc.LineFD, "true", ""), "criu", "swrk", "3")
	cmd.ExtraFiles = runc.WithLine(theirs)
	must(0, errors.Join(cmd.Start(), theirs.Close()))
	defer func() { _, _ = line.Close(), cmd.Wait() }()
	must(line.Read(make([]byte, 64)))
	for process := must(procfs.NewProc(cmd.Process.Pid)); must(process.Stat()).State != "S"; {
		time.Sleep(time.Millisecond)
	}
	for _, fd := range []string{"fd/0", "fd/1", "fd/2"} {
		if name := must(os.Readlink(procPath(cmd.Process.Pid, fd))); name != os.DevNull {
			t.Errorf("its %s is %s", fd, name)
		}
	}
}
