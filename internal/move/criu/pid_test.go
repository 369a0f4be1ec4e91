package criu

import (
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"
)

// The race is between processors, so this only makes it likely. It cannot fail by chance.
func TestAProgramsIDIsNotReservedThoughThreadsAreStarting(t *testing.T) {
	if os.Getpid() == 1 && os.Getenv("PERCH_TEST_FIRST_PROCESS") != "" {
		for range 3000 {
			raceForLastPID(t)
		}
		return
	}
	cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), "PERCH_TEST_FIRST_PROCESS=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
	if out, err := cmd.CombinedOutput(); errors.Is(err, os.ErrPermission) {
		t.Skip("a PID namespace needs root")
	} else if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

func raceForLastPID(t *testing.T) {
	if err := os.WriteFile(lastPID, []byte("1"), 0); err != nil {
		t.Fatal(err)
	}
	done := make(chan struct{})
	defer close(done)
	for range 6 {
		go func() {
			runtime.LockOSThread() // so the runtime starts another, and this one ends
			<-done
		}()
	}
	for began, d := time.Now(), rand.N(300*time.Microsecond); time.Since(began) < d; {
		continue
	}
	if err := setLastPID(20_000); err != nil {
		t.Fatal(err)
	}
	if now, err := readNumber(lastPID); err != nil || now < reservedPIDs {
		t.Fatalf("the last id is %d, %v", now, err)
	}
}
