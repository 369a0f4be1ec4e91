package cli

import (
	"errors"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

func TestANodeThatMayHaveNoCoreCannotBeDumped(t *testing.T) {
	if os.Getenv("PERCH_TEST_NO_CORE") == "" { // a hard limit cannot be raised again
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), "PERCH_TEST_NO_CORE=1")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	if err := errors.Join(unix.Setrlimit(unix.RLIMIT_CORE, new(unix.Rlimit)), heedCoreLimit()); err != nil {
		t.Fatal(err)
	}
	if dumpable, err := unix.PrctlRetInt(unix.PR_GET_DUMPABLE, 0, 0, 0, 0); err != nil || dumpable != 0 {
		t.Errorf("dumpable is %d: %v", dumpable, err)
	}
}
