package cli

import (
	"errors"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

func TestANodeThatMayHaveNoCoreCannotBeDumped(t *testing.T) {
	zeroed := os.Getenv("PERCH_TEST_NO_CORE")
	if zeroed == "" { // a hard limit cannot be raised again
		for _, settings := range [][]string{{"PERCH_TEST_NO_CORE=hard"}, {"PERCH_TEST_NO_CORE=soft", "GOTRACEBACK=crash"}} {
			cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
			cmd.Env = append(os.Environ(), settings...)
			if out, err := cmd.CombinedOutput(); err != nil {
				t.Errorf("with %v: %v: %s", settings, err, out)
			}
		}
		return
	}
	var limit unix.Rlimit
	if zeroed == "soft" {
		if err := unix.Getrlimit(unix.RLIMIT_CORE, &limit); err != nil {
			t.Fatal(err)
		}
		limit.Cur = 0
	}
	if err := errors.Join(unix.Setrlimit(unix.RLIMIT_CORE, &limit), heedCoreLimit()); err != nil {
		t.Fatal(err)
	}
	if dumpable, err := unix.PrctlRetInt(unix.PR_GET_DUMPABLE, 0, 0, 0, 0); err != nil || dumpable != 0 {
		t.Errorf("dumpable is %d: %v", dumpable, err)
	}
}
