package trace

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"perch.example/perch/internal/base/spare"
)

func TestAnUnbufferedPythonIsNotStoppedInALongPrint(t *testing.T) {
	const size, python = 1_000_000, "/usr/bin/python3"
	if _, err := os.Stat(python); err != nil || os.Geteuid() != 0 {
		t.Skip("needs root and Python")
	}
	printer := exec.CommandContext(t.Context(), python, "-u", "-c", "print(999_999 * 'A')")
	output := must(printer.StdoutPipe())
	must(0, printer.Start())
	defer func() { _ = printer.Wait() }() // Its count of bytes is the verdict.
	for deadline := time.Now().Add(time.Minute); !isPrinting(printer.Process.Pid) && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	err := spare.Thread(func() error {
		frozen, err := Freeze(printer.Process.Pid, Code{})
		if err == nil {
			frozen.Thaw()
		}
		return err
	})
	if got := len(must(io.ReadAll(output))); got != size || !errors.Is(err, ErrPrinting) {
		t.Errorf("it has printed %d bytes of %d, and its stop gave %v", got, size, err)
	}
}
