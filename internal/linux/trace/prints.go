package trace

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Any stop ends a blocking write that is half done, which then returns a short count. Programs write the rest, but Python drops it
// if its output is unbuffered. So such a process is not stopped while it waits in a long write. One that begins between the look
// and the stop is still cut short. See journal/bugs/stop-cuts-a-print-short.md.

// ErrPrinting passes once the process's reader has caught up.
var ErrPrinting = errors.New("an unbuffered Python waits in a long write to its output, and would drop the rest if it were stopped")

// AwaitPrint returns ErrPrinting if a process is such a one, and stays so for a while. One that has ended is not.
func AwaitPrint(pid int) error {
	const timeout = 20 * time.Millisecond // The rest of its task may be stopped, and its reader with that.
	if !isUnbufferedPython(pid) {
		return nil
	}
	for deadline := time.Now().Add(timeout); isPrinting(pid); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			return ErrPrinting
		}
	}
	return nil
}

func isUnbufferedPython(pid int) bool {
	program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid))
	if !strings.HasPrefix(filepath.Base(program), "python") {
		return false
	}
	environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid))
	command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	isFlag := func(word string) bool {
		return strings.HasPrefix(word, "-") && !strings.HasPrefix(word, "--") && strings.Contains(word, "u")
	}
	return bytes.Contains(environment, []byte("PYTHONUNBUFFERED=")) || slices.ContainsFunc(strings.Split(string(command), "\x00"), isFlag)
}

func isPrinting(pid int) bool {
	const atomicSize = 4096 // This is PIPE_BUF.
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", pid))
	return slices.ContainsFunc(threads, func(path string) bool {
		call, _ := os.ReadFile(path)
		var number, fd, data, size uint64
		_, err := fmt.Sscan(string(call), &number, &fd, &data, &size) // That fails for a thread that runs.
		return err == nil && number == unix.SYS_WRITE && (fd == 1 || fd == 2) && size > atomicSize
	})
}
