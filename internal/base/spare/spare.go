// Package spare runs code that leaves its thread unfit for any other, as by changing its namespaces or credentials.
package spare

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// Thread runs f on a thread that then ends. That is never the first, which cannot end, and which others take for the process.
func Thread(f func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() != os.Getpid() {
			result <- f()
			return
		}
		defer runtime.UnlockOSThread()
		result <- Thread(f)
	}()
	return <-result
}
