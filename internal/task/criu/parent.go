package criu

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"

	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	"google.golang.org/protobuf/proto"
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

// checkOutlivesParent fails if a dumped process has asked for that signal, which /proc does not show. The parent of a
// restored container is runc, which exits at once.
func checkOutlivesParent(pid int, images Images) error {
	return eachThread(pid, func(_ int, s status) error {
		image, err := os.ReadFile(images.path(fmt.Sprintf("core-%d.img", s.ownID)))
		if err != nil {
			return err
		}
		const sizeAt, entryAt = 8, 12 // after two magic numbers
		if len(image) < entryAt || int(binary.NativeEndian.Uint32(image[sizeAt:])) != len(image)-entryAt {
			return fmt.Errorf("CRIU's image of thread %d is not one entry", s.ownID)
		}
		var entry core.CoreEntry
		if err := proto.Unmarshal(image[entryAt:], &entry); err != nil {
			return fmt.Errorf("read CRIU's image of thread %d: %w", s.ownID, err)
		}
		if entry.GetThreadCore().GetPdeathSig() != 0 {
			return errors.New("the container's first process has asked for a signal at its parent's death, which a move would send")
		}
		return nil
	})
}
