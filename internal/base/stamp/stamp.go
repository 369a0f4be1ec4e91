// Package stamp times the parts of a freeze, across the processes that share it. It is for developers, and does nothing
// unless $PERCH_STAMPS names a file. Sorting that file gives the time line; see journal/freeze.md.
package stamp

import (
	"fmt"
	"os"
	"sync"
	"time"
)

var file = sync.OnceValue(func() *os.File {
	f, _ := os.OpenFile(os.Getenv("PERCH_STAMPS"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	return f
})

// At notes that something has just happened, after the time in microseconds.
func At(event string) {
	if file() != nil {
		_, _ = fmt.Fprintln(file(), time.Now().UnixMicro(), event)
	}
}

// WantsLogs reports whether $PERCH_STAMPS_LOGS asks for other programs' detailed logs too, which slow them.
func WantsLogs() bool { return file() != nil && os.Getenv("PERCH_STAMPS_LOGS") != "" }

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
