package criu

import (
	"errors"
	"runtime"

	"perch.example/perch/internal/linux/hidden"
)

// A process can ask for a signal at the end of the thread that is its parent, and CRIU restores that wish.

// onLastingThread runs f on a thread that ends only with this process.
func onLastingThread(f func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- f()
		select {}
	}()
	return <-result
}

// checkOutlivesParent fails if a container's first process has asked for that signal. Once restored, its parent is CRIU,
// which exits at once.
func checkOutlivesParent(tree Tree) error {
	return eachHidden(tree, func(t, first hidden.Thread, process status) error {
		if process.ownID == first.OwnID && t.OrphanSignal != 0 {
			return errors.New("the container's first process has asked for a signal at its parent's death, which a move would send")
		}
		return nil
	})
}
