package criu

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestAWriteIsFinishedThoughItsMoverDiedJustAfterTheStop(t *testing.T) {
	const size, python = 1_000_000, "/usr/bin/python3"
	if _, err := os.Stat(python); err != nil || os.Geteuid() != 0 {
		t.Skip("it needs root and Python")
	}
	printer := exec.CommandContext(t.Context(), python, "-u", "-c", "print(999_999 * 'A')") // It ignores a short count.
	output := must(printer.StdoutPipe())
	must(0, printer.Start())
	defer func() { _ = printer.Wait() }() // Its count of bytes is the verdict.
	begun := must(output.Read(make([]byte, 1)))

	notes := filepath.Join(t.TempDir(), "brake")
	must(0, (&brake{path: notes}).stopOne(Tree{}, printer.Process.Pid, false))
	next := &brake{path: notes}
	must(0, next.load())
	next.mend(t.Context(), printer.Process.Pid)
	must(0, next.release(printer.Process.Pid))
	if got := begun + len(must(io.ReadAll(output))); got != size {
		t.Errorf("it has printed %d bytes of %d", got, size)
	}
}
