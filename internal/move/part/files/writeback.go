package files

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// writeBack sends what this machine has cached for remote storage to its server. A move copies none of those files, so the
// target would otherwise read old contents, and the source's late write-back would undo the target's writes. Earlier rounds
// do it too, to leave the freeze little.
func (s *Sender) writeBack() error {
	done := map[uint64]bool{}
	for _, c := range s.channels {
		if c.offer.remote == "" || !c.offer.Writable || c.flags.has(flagReadOnly) || done[c.offer.Dev] {
			continue
		}
		err := withRights(c.offer.owner, func() error { return syncSystemOf(c.path) })
		if displaced(err) { // A program has removed that directory.
			continue
		}
		if err != nil {
			return fmt.Errorf("write what is cached for %s to its server: %w", c.path, err)
		}
		done[c.offer.Dev] = true
	}
	return nil
}

func syncSystemOf(path string) error {
	f, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	return errors.Join(syncFile(f, true), f.Close())
}
