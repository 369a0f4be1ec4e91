//go:build amd64

package standby

import (
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/precopy"
)

// The pages that a process has only read from its files are not sent, since the target has the files. But a copy that had to fault
// each in again would answer its first requests late, and very late if the target has yet to read them from its disk. So the
// standby maps those that its source has, in its first round.

// mostResident bounds the bytes that a round waits for. It is several times what a JVM has.
const mostResident = 128 << 20

// listResident returns such pages at its first call. It passes over a fork, whose elder has brought them into memory.
func (s *Source) listResident() (all []precopy.Span) {
	if s.frozen || s.hasListedResident || s.parent != nil && s.birth.Program == "" {
		return nil
	}
	s.hasListedResident = true
	var size uint64
	for i := range s.areas {
		r := &s.areas[i]
		if r.File.Open == 0 || r.Flags&vmShared != 0 || r.Flags&unix.PROT_READ == 0 || r.System == unix.TMPFS_MAGIC {
			continue
		}
		for _, pages := range s.writes.Resident(precopy.Span{Start: r.Start, End: r.End}) {
			if size+pages.Size() <= mostResident {
				all, size = append(all, pages), size+pages.Size()
			}
		}
	}
	return all
}

// mapResident has the standby read them, so that they count against its own limit. A file may have changed, so any call may fail.
func mapResident(t *Standby, all []precopy.Span) error {
	for _, advice := range []uint64{unix.MADV_WILLNEED, unix.MADV_POPULATE_READ} { // The first starts all the reads at once.
		for _, pages := range all {
			if a := t.areaAt(pages.Start); a != nil && pages.End <= a.End && t.mapped.isMapped(a.File) {
				t.stub.expect(anyOutcome, unix.SYS_MADVISE, pages.Start, pages.Size(), advice)
			}
		}
	}
	return t.stub.run(t.pid)
}

func (f *targetFiles) isMapped(id fileID) bool {
	file := f.all[id]
	return file != nil && file.state == whollyMapped
}
