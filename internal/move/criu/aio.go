package criu

import (
	"fmt"
	"time"

	"perch.example/perch/internal/linux/hidden"
)

// CRIU carries a context of the kernel's asynchronous I/O with the events that it has, but not the requests that are under way.
// The copy would wait for their events for ever, and would lack their data. So a freeze waits for them.

// checkNoAIOPoll fails for a request that need never end.
func checkNoAIOPoll(first hidden.Thread, process status) error {
	contexts, err := first.AIOContexts()
	for _, c := range contexts {
		if c.Polls {
			return withRemedy(fmt.Errorf("process %q polls a descriptor with io_submit, which cannot be carried", process.name), "move it cold")
		}
	}
	return err
}

// awaitAIO waits until a stopped process has no request under way.
func awaitAIO(first hidden.Thread, process status) error {
	const timeout = 2 * time.Second // A disk that takes longer should not keep the task frozen.
	if err := first.AwaitAIO(timeout); err != nil {
		return withRemedy(fmt.Errorf("process %q: %w", process.name, err), "try again")
	}
	return nil
}
