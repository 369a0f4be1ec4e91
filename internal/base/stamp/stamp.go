// Package stamp times the parts of a freeze, across the processes that share it. It is for developers, and does nothing
// unless $PERCH_STAMPS names a file. Sorting that file gives the time line; see journal/freeze.md.
package stamp

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"
)

var file = sync.OnceValue(func() *os.File {
	f, _ := os.OpenFile(os.Getenv("PERCH_STAMPS"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	return f
})

// Open opens the file now, which the first stamp otherwise does.
func Open() { file() }

// At notes that something has just happened, after the time in microseconds.
func At(event string) {
	if file() != nil {
		_, _ = fmt.Fprintln(file(), time.Now().UnixMicro(), event)
		dieIfAsked(event)
	}
}

// dieIfAsked lets a test kill a process at any event. $PERCH_STAMPS_KILL names a file that has the event's beginning, and
// perhaps a delay on a second line. The one process that removes the file is killed. If the second line is "hold", the
// step waits instead, for as long as a file exists that it makes by adding ".held" to that name.
func dieIfAsked(event string) {
	path := os.Getenv("PERCH_STAMPS_KILL")
	if path == "" {
		return
	}
	text, err := os.ReadFile(path)
	wanted, later, _ := strings.Cut(string(text), "\n")
	if err != nil || wanted == "" || !strings.HasPrefix(event, wanted) || os.Remove(path) != nil {
		return
	}
	if later == "hold" {
		holdWhileExists(path + ".held")
		return
	}
	die := func() { _ = syscall.Kill(os.Getpid(), syscall.SIGKILL) }
	if delay, err := time.ParseDuration(later); err == nil {
		time.AfterFunc(delay, die)
		return
	}
	die()
}

func holdWhileExists(path string) {
	for err := os.WriteFile(path, nil, 0o600); err == nil; _, err = os.Stat(path) {
		time.Sleep(time.Millisecond)
	}
}

// WantsLogs reports whether $PERCH_STAMPS_LOGS asks for other programs' detailed logs too, which slow them.
func WantsLogs() bool { return file() != nil && os.Getenv("PERCH_STAMPS_LOGS") != "" }

// Detail is At for one of many small steps, which are noted only with such logs.
func Detail(event string) {
	if WantsLogs() {
		At(event)
	}
}

// KeepLog copies such a log next to the stamps, under the time of its last line.
func KeepLog(path string) {
	if !WantsLogs() {
		return
	}
	text, _ := os.ReadFile(path)
	if info, err := os.Stat(path); err == nil {
		_ = os.WriteFile(fmt.Sprint(file().Name(), ".", info.ModTime().UnixMicro()), text, 0o600)
	}
}
