package e2e

import (
	"os"
	"os/exec"
	"testing"

	"perch.example/perch/tests/internal/binary"
)

// `perch run` has its program's limits. An early collection, with a worker for each of many cores, starts many threads.
func TestPerchStartsUnderLimitsOnMemoryOnAnyNumberOfCores(t *testing.T) {
	t.Parallel()
	for _, limit := range []string{"-v 2000000", "-d 250000"} {
		cmd := exec.CommandContext(t.Context(), "sh", "-c", "ulimit "+limit+` && exec "$0" version`, binary.Path)
		cmd.Env = append(os.Environ(), "GOMAXPROCS=128", "GOGC=5")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("under ulimit %s: %v\n%.300s", limit, err, out)
		}
	}
}
