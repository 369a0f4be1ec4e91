//go:build amd64

package standby

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// streamCount is the number of standard streams, which are the first descriptors.
const streamCount = 3

// A givenStream is a standard stream that the task still has from its runtime. The standby keeps the one that its own
// launcher gave it, which leads to the target's logs.
type givenStream struct {
	// SavedFrom is the number that an output had at first, if the task now has it only under a higher one. A shell saves its outputs
	// so while it redirects them.
	SavedFrom int
}

// highestSaved bounds the search for such a descriptor. Shells choose from 10 up, and scripts from 3 to 9.
const highestSaved = 19

// savedStreams returns the first numbers of those outputs, by their descriptors.
func (s *Source) savedStreams() map[int]int {
	saved := map[int]int{}
	for stream := unix.Stdout; stream <= unix.Stderr; stream++ {
		name := s.options.Streams[stream]
		if !strings.HasPrefix(name, "pipe:") || s.leadsToStream(stream) {
			continue
		}
		fd := 0
		for fd <= highestSaved && s.nameOf(fd) != name {
			fd++
		}
		if fd >= streamCount && fd <= highestSaved && s.isInherited(fd, stream) {
			saved[fd] = stream
		}
	}
	return saved
}

// saveStreams adds the calls that make those descriptors, before any other file takes a stream's place.
func saveStreams(table *descriptorTable, all []descriptor) {
	for _, d := range all {
		if given, isGiven := d.File.(*givenStream); isGiven && given.SavedFrom != 0 {
			table.stub.add(unix.SYS_DUP3, uint64(given.SavedFrom), uint64(d.FD), 0)
			table.mark(d.FD, true)
		}
	}
}

// nameOf returns what /proc calls a descriptor, or nothing if that is not open.
func (s *Source) nameOf(fd int) string {
	name, _ := os.Readlink(procPath(s.pid, "fd/%d", fd))
	return name
}

// leadsToStream reports whether a descriptor has the name that the caller has given for its number.
func (s *Source) leadsToStream(fd int) bool {
	return fd < streamCount && s.options.Streams[fd] != "" && s.nameOf(fd) == s.options.Streams[fd]
}

// givenStreams returns the descriptors for which that holds.
func (s *Source) givenStreams() (all []int) {
	for fd := range streamCount {
		if s.leadsToStream(fd) {
			all = append(all, fd)
		}
	}
	return all
}

// keepsStream reports whether the standby should keep the stream that it has inherited. A daemon puts another open file of the
// same name in its place, as nginx does with /dev/null and /dev/stderr, and its children then share that one.
func (s *Source) keepsStream(fd int) bool { return s.leadsToStream(fd) && s.isInherited(fd, fd) }

// isInherited reports whether a descriptor has the same open file as each ancestor that still has a stream.
func (s *Source) isInherited(fd, stream int) bool {
	const sameFile = 0 // This is KCMP_FILE.
	for older := s.parent; older != nil; older = older.parent {
		if !older.leadsToStream(stream) {
			continue
		}
		order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(s.pid), uintptr(older.pid), sameFile, uintptr(fd), uintptr(stream), 0)
		if errno == 0 && order != 0 {
			return false
		}
	}
	return true
}

func (s *Source) isGiven(r *fileRecord) bool {
	return s.keepsStream(r.fd()) || s.observation.saved[r.fd()] != 0 && r.Flags&(unix.O_ACCMODE|unix.O_PATH) == unix.O_WRONLY
}

func (f *givenStream) read(s *Source, r *fileRecord) error {
	f.SavedFrom = s.observation.saved[r.fd()]
	return nil
}

func (*givenStream) open(_ *descriptorTable, d *descriptor) int { return d.FD }

func (*givenStream) fill(*Standby, *descriptor) error { return nil }

// A reopenedStream is a second open file of a given pipe, as a program has that logs to /dev/stdout.
type reopenedStream struct {
	// Given is the descriptor that still has the runtime's.
	Given int
}

// reopenedFrom returns the descriptor of the given pipe that a file writes to, or noFile.
func (s *Source) reopenedFrom(r *fileRecord) int {
	if r.Magic != unix.PIPEFS_MAGIC || r.Flags&(unix.O_ACCMODE|unix.O_PATH) != unix.O_WRONLY {
		return noFile
	}
	name := fmt.Sprintf("pipe:[%d]", r.Pipe.Number)
	for fd, stream := range s.options.Streams {
		if stream == name && s.leadsToStream(fd) {
			return fd
		}
	}
	return noFile
}

func (s *Source) isReopened(r *fileRecord) bool { return s.reopenedFrom(r) != noFile }

func (f *reopenedStream) read(s *Source, r *fileRecord) error {
	f.Given = s.reopenedFrom(r)
	return nil
}

func (f *reopenedStream) open(table *descriptorTable, d *descriptor) int {
	return table.reopen(f.Given, d.Flags)
}

func (*reopenedStream) fill(*Standby, *descriptor) error { return nil }

// closeLackingStreams adds the calls that close those of the first descriptors that the source has closed.
func closeLackingStreams(t *Standby) {
	for fd := range streamCount {
		if !t.changed[fd] {
			t.stub.add(unix.SYS_CLOSE, uint64(fd))
		}
	}
}

// fillStreams adds the calls that leave a new standby with just its first descriptors, whether or not the launcher gave
// them. So whatever it opens for a moment gets the number streamCount, until it has the task's descriptors.
func fillStreams(s *stub) {
	for range streamCount {
		s.add(unix.SYS_EVENTFD2, 0, 0)
	}
	s.add(unix.SYS_CLOSE_RANGE, streamCount, 1<<31, 0)
}
