//go:build amd64

package standby

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// A namedPipe is an end of a FIFO that nothing outside the task has open. The FIFO itself comes with the task's files.
type namedPipe struct {
	Path string
	End  pipeEnd
	// HasHungUp says that a writer has come and gone since this end was opened.
	HasHungUp bool
}

func (r *fileRecord) isPipe() bool {
	return r.Mode&unix.S_IFMT == unix.S_IFIFO && r.Flags&unix.O_PATH == 0
}

func claimsNamedPipe(r *fileRecord) bool {
	return r.isPipe() && storesFiles(r.Magic) && r.Flags&unix.O_DIRECT == 0
}

func (p *namedPipe) read(s *Source, r *fileRecord) (err error) {
	if p.Path, err = resolve(s.pid, procPath(s.pid, "fd/%d", r.FD)); err != nil {
		return err
	}
	if err := p.End.read(s, r); err != nil {
		return err
	}
	p.HasHungUp, err = hasHungUp(s.pidfd, r.fd())
	return err
}

func hasHungUp(pidfd, fd int) (has bool, _ error) {
	err := borrow(pidfd, fd, func(own int) error {
		asked := []unix.PollFd{{Fd: int32(own)}}
		for {
			_, err := unix.Poll(asked, 0)
			if !errors.Is(err, unix.EINTR) {
				has = asked[0].Revents&unix.POLLHUP != 0
				return os.NewSyscallError("poll", err)
			}
		}
	})
	return has, err
}

func (p *namedPipe) hasSameEvents() bool { return p.End.hasSameEvents() }

// open lends an end that writes a reader, since it could not otherwise be opened.
func (p *namedPipe) open(table *descriptorTable, d *descriptor) int {
	s, path, fd := table.stub, table.stub.place([]byte(p.Path)), table.lowest(0)
	lends := d.Flags&unix.O_ACCMODE == unix.O_WRONLY
	if lends {
		s.expect(fd, unix.SYS_OPEN, path, unix.O_RDONLY|unix.O_NONBLOCK)
		fd = table.lowest(1)
	}
	s.expect(fd, unix.SYS_OPEN, path, d.Flags|unix.O_NONBLOCK)
	if lends {
		s.add(unix.SYS_CLOSE, uint64(table.lowest(0)))
	}
	return fd
}

func (p *namedPipe) fill(t *Standby, d *descriptor) error {
	if err := p.End.fill(t, d); err != nil {
		return err
	}
	if p.HasHungUp {
		writer, err := unix.Open(procPath(t.pid, "fd/%d", d.FD), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err != nil {
			return os.NewSyscallError("open", err)
		}
		closeDescriptor(writer)
	}
	has, err := hasHungUp(t.pidfd, d.FD)
	if err == nil && has != p.HasHungUp {
		return refuse("%s has a writer here that the source's lacks, or has lost one", p.Path)
	}
	return err
}
