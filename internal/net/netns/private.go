package netns

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// A Private namespace lasts as long as this process keeps it, and whatever was started in it. It has no name
// in the file system, so even a kill leaves nothing to clean up.
type Private struct {
	// Path names the namespace to other processes.
	Path  string
	calls chan func()
}

// NewPrivate makes a namespace with only its loopback device.
func NewPrivate() (*Private, error) {
	p, ready := &Private{calls: make(chan func())}, make(chan error)
	go func() {
		runtime.LockOSThread() // for good: the thread ends with the goroutine
		p.Path = fmt.Sprintf("/proc/%d/task/%d/ns/net", os.Getpid(), unix.Gettid())
		err := unshare()
		if ready <- err; err == nil {
			for call := range p.calls {
				call()
			}
		}
	}()
	if err := <-ready; err != nil {
		return nil, err
	}
	return p, nil
}

// Do runs f in the namespace, on a thread that lasts until Close. So do the processes that f starts.
func (p *Private) Do(f func() error) error {
	result := make(chan error)
	p.calls <- func() { result <- f() }
	return <-result
}

// Close lets go of the namespace.
func (p *Private) Close() { close(p.calls) }
