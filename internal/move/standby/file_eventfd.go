//go:build amd64

package standby

import (
	"errors"
	"strconv"

	"golang.org/x/sys/unix"
)

// An eventCounter is an eventfd.
type eventCounter struct {
	Count     uint64
	Semaphore bool
}

func claimsEventCounter(r *fileRecord) bool { return r.isAnonymous("[eventfd]") }

func (e *eventCounter) read(s *Source, r *fileRecord) error {
	counts, err := s.infoLines(r.fd(), "eventfd-count:")
	if err != nil {
		return err
	}
	if len(counts) != 1 {
		return errors.New("/proc does not show an eventfd's count")
	}
	e.Semaphore = r.EventFlags&unix.EFD_SEMAPHORE != 0
	e.Count, err = strconv.ParseUint(counts[0], 16, 64)
	return err
}

func (*eventCounter) hasSameEvents() bool { return true }

func (e *eventCounter) open(table *descriptorTable, _ *descriptor) int {
	return table.create(unix.SYS_EVENTFD2, 0, number(e.Semaphore)*unix.EFD_SEMAPHORE)
}

func (e *eventCounter) fill(t *Standby, d *descriptor) error {
	if e.Count != 0 {
		t.stub.add(unix.SYS_WRITE, uint64(d.FD), t.stub.placeWords(e.Count), 8)
	}
	return nil
}
