//go:build amd64

package standby

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/kernelstate"
	"perch.example/perch/internal/linux/splice"
)

type pipeRecord struct {
	Files   uint64 `kernel:"private_data>pipe_inode_info:files"`
	Number  uint64 `kernel:"f_inode.i_ino"`
	Readers uint64 `kernel:"private_data>pipe_inode_info:readers"`
	Slots   uint64 `kernel:"private_data>pipe_inode_info:max_usage"`
}

// A pipeEnd is an end of a pipe that has no end in another process.
type pipeEnd struct {
	// Pipe tells the source's pipes apart.
	Pipe uint64
	Size int
	// Data is what waits, if this end reads or none does.
	Data []byte

	// reads is known only at the source.
	reads bool
}

func claimsPipe(r *fileRecord) bool {
	return r.Magic == unix.PIPEFS_MAGIC && r.Flags&(unix.O_DIRECT|unix.O_PATH|unix.O_RDWR) == 0
}

// checkPipes refuses a pipe or a FIFO that has an open file which the task lacks. It passes over the runtime's.
func checkPipes(s *Source, records []fileRecord) error {
	files, given := map[uint64]map[uint64]bool{}, map[uint64]bool{}
	for i := range records {
		r := &records[i]
		if files[r.Inode] == nil {
			files[r.Inode] = map[uint64]bool{}
		}
		files[r.Inode][r.Address] = true
		given[r.Address] = given[r.Address] || s.isGiven(r) || s.isReopened(r)
	}
	for i := range records {
		if r := &records[i]; !given[r.Address] && uint64(len(files[r.Inode])) != r.Pipe.Files {
			return refuse("descriptor %d is a pipe with an end outside the task", r.FD)
		}
	}
	return nil
}

func (p *pipeEnd) read(s *Source, r *fileRecord) error {
	p.Pipe, p.Size = r.Inode, int(r.Pipe.Slots)*pageSize
	p.reads = r.Flags&unix.O_WRONLY == 0
	switch {
	case p.reads:
		return borrow(s.pidfd, r.fd(), p.peek)
	case r.Pipe.Readers == 0:
		return borrow(s.pidfd, r.fd(), p.peekAsNextReader)
	}
	return nil
}

// peekAsNextReader is for a pipe that is between two readers.
func (p *pipeEnd) peekAsNextReader(writer int) error {
	if size, err := unix.IoctlGetInt(writer, unix.TIOCINQ); err != nil || size == 0 {
		return os.NewSyscallError("ioctl", err)
	}
	reader, err := unix.Open(ownLink(writer), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("open", err)
	}
	defer closeDescriptor(reader)
	return p.peek(reader)
}

// hasSameEvents is false of an end that writes, since the copy's data may be packed more closely than the source's.
func (p *pipeEnd) hasSameEvents() bool { return p.reads }

func (p *pipeEnd) peek(own int) (err error) {
	p.Data, err = splice.Peek(own)
	return err
}

// A pipeIndex has the descriptors of each pipe's open files, in rising order.
type pipeIndex map[uint64][]*descriptor

func indexPipes(all []descriptor) pipeIndex {
	index := pipeIndex{}
	for i := range all {
		if end, ok := all[i].File.(*pipeEnd); ok {
			index[end.Pipe] = append(index[end.Pipe], &all[i])
		}
	}
	return index
}

// open makes a pipe for its first end, and keeps the opposite end if the source has that. It reaches any further end
// through /proc, as the source must have done. Such an end has O_LARGEFILE.
func (p *pipeEnd) open(table *descriptorTable, d *descriptor) int {
	const largeFile = 0o100000 // Package unix has libc's value, which is zero.
	if table.pipes == nil {
		table.pipes = indexPipes(table.coming)
	}
	ends := table.pipes[p.Pipe]
	if first := ends[0].FD; first != d.FD {
		return table.reopen(first, d.Flags)
	}
	twin := noTwin
	for _, end := range ends {
		if (end.Flags^d.Flags)&unix.O_ACCMODE != 0 && end.Flags&largeFile == 0 {
			twin = end.FD
		}
	}
	return table.createPair(int(d.Flags&unix.O_WRONLY), twin, unix.SYS_PIPE)
}

// resize is the mover's to do. A user who has over a thousand pipes on a host gets small ones, and may not enlarge them.
func (p *pipeEnd) resize(own int) error {
	size, err := unix.FcntlInt(uintptr(own), unix.F_GETPIPE_SZ, 0)
	if err == nil && size != p.Size {
		_, err = unix.FcntlInt(uintptr(own), unix.F_SETPIPE_SZ, p.Size)
	}
	if err != nil && !errors.Is(err, unix.EBUSY) { // Another end has had to enlarge it, or else the witness refuses it.
		return refuse("a pipe cannot have room for %d bytes: %v", p.Size, err)
	}
	return nil
}

func (p *pipeEnd) fill(t *Standby, d *descriptor) error {
	if err := borrow(t.pidfd, d.FD, p.resize); err != nil || len(p.Data) == 0 {
		return err
	}
	own, err := unix.Open(procPath(t.pid, "fd/%d", d.FD), unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("open", err)
	}
	defer closeDescriptor(own)
	waiting, err := unix.IoctlGetInt(own, unix.TIOCINQ)
	if err != nil || waiting == len(p.Data) { // Another end has brought the same data.
		return os.NewSyscallError("ioctl", err)
	}
	if waiting != 0 {
		return refuse("descriptor %d is a FIFO that has other data here", d.FD)
	}
	isEnlarged, err := splice.Fill(own, p.Data)
	if isEnlarged {
		t.tree.enlargedPipes.Store(t.pipeAt(d.FD), true)
	}
	return err
}

// pipeAt returns what tells a descriptor's pipe from the others of the host.
func (t *Standby) pipeAt(fd int) [2]uint64 {
	var status unix.Stat_t
	_ = unix.Stat(procPath(t.pid, "fd/%d", fd), &status) // It cannot fail for a pipe that a stopped process has.
	return [2]uint64{status.Dev, status.Ino}
}

// isOfEnlargedPipe is true of the size of a pipe that could not otherwise have been given its contents.
func (t *Standby) isOfEnlargedPipe(d kernelstate.Difference) bool {
	if d.Entry.Class != kernelstate.Descriptor || d.Member != "object.max_usage" && d.Member != "object.ring_size" {
		return false
	}
	_, isEnlarged := t.tree.enlargedPipes.Load(t.pipeAt(int(d.Entry.Number)))
	return isEnlarged
}
