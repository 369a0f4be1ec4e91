//go:build amd64

package standby

import (
	"fmt"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An epollSet has its watches. One that waits for edges reports its file once more after a move, if that is ready.
type epollSet struct{ Watches []epollWatch }

type epollWatch struct {
	FD     int
	Events uint32
	Data   uint64
}

func claimsEpoll(r *fileRecord) bool { return r.isAnonymous("[eventpoll]") }

func (e *epollSet) read(s *Source, r *fileRecord) error {
	lines, err := s.infoLines(r.fd(), "tfd:")
	if err != nil {
		return err
	}
	seen := make(map[int]bool, len(lines))
	for _, line := range lines {
		w, err := parseWatch(line)
		if err != nil {
			return err
		}
		if seen[w.FD] || !s.watchesOwnFile(r.fd(), w.FD) {
			return refuse("epoll set %d watches a file that is no longer descriptor %d", r.FD, w.FD)
		}
		if w.Events&unix.EPOLLERR == 0 { // Every call adds that event.
			return refuse("epoll set %d has a watch of descriptor %d that has fired its one shot", r.FD, w.FD)
		}
		seen[w.FD] = true
		e.Watches = append(e.Watches, w)
	}
	return nil
}

// parseWatch takes a line such as "5 events: 19 data: 5 pos:0 ino:61af sdev:7".
func parseWatch(line string) (epollWatch, error) {
	if fields := strings.Fields(line); len(fields) >= 5 {
		fd, fdErr := strconv.Atoi(fields[0])
		events, eventsErr := strconv.ParseUint(fields[2], 16, 32)
		data, dataErr := strconv.ParseUint(fields[4], 16, 64)
		if fdErr == nil && eventsErr == nil && dataErr == nil {
			return epollWatch{fd, uint32(events), data}, nil
		}
	}
	return epollWatch{}, fmt.Errorf("/proc shows an epoll watch as %q", line)
}

// watchesOwnFile reports whether the file that a set watches under a number is still that descriptor's. The kernel walks
// the set for each call, so the cost of a whole set is the square of its size.
func (s *Source) watchesOwnFile(set, fd int) bool {
	const epollTarget = 7
	slot := [3]uint32{uint32(set), uint32(fd)}
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(s.pid), uintptr(s.pid), epollTarget, uintptr(fd), uintptr(unsafe.Pointer(&slot)), 0)
	return errno == 0 && order == 0
}

func (*epollSet) open(table *descriptorTable, _ *descriptor) int {
	return table.create(unix.SYS_EPOLL_CREATE1, 0)
}

func (e *epollSet) fill(t *Standby, d *descriptor) error {
	for _, w := range e.Watches {
		event := [3]uint32{w.Events, uint32(w.Data), uint32(w.Data >> 32)}
		t.stub.add(unix.SYS_EPOLL_CTL, uint64(d.FD), unix.EPOLL_CTL_ADD, uint64(w.FD), t.stub.place(bytesOf(&event)))
	}
	return nil
}
