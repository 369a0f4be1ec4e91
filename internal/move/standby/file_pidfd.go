//go:build amd64

package standby

import (
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A processFile is a pidfd of one of the task's own processes, as Go and Python keep for each child.
type processFile struct {
	// ID is the process's own.
	ID int
}

func claimsProcessFile(r *fileRecord) bool { return r.Magic == unix.PID_FS_MAGIC }

func (f *processFile) read(s *Source, r *fileRecord) error {
	lines, err := s.infoLines(r.fd(), "Pid:")
	if err != nil {
		return err
	}
	pid, _ := strconv.Atoi(strings.Join(lines, "")) // It is -1 once the process has been collected.
	for _, other := range s.tree.stopped {
		if other.pid == pid {
			f.ID = other.id()
			return nil
		}
	}
	return refuse("descriptor %d is a pidfd of a process that has ended, or is not the task's", r.FD)
}

func (f *processFile) open(table *descriptorTable, d *descriptor) int {
	return table.create(unix.SYS_PIDFD_OPEN, uint64(f.ID), d.Flags&unix.PIDFD_THREAD)
}

func (*processFile) fill(*Standby, *descriptor) error { return nil }
