//go:build amd64

package standby

import (
	"encoding/binary"
	"os"

	"golang.org/x/sys/unix"
)

// A chute is a socket pair through which the mover gives a standby open files. The standby could take them by itself only with
// CAP_SYS_PTRACE.
type chute struct {
	stub *stub
	// fd is the standby's end, which its user must close, and own is the mover's.
	fd, own int
}

// chuteRoom is how many files may wait in one. They count against the limit of every other process of root's that passes any.
const chuteRoom = 16

// openChute makes the calls that have been added, and adds one more.
func openChute(t *Standby, tid int) (*chute, error) {
	ends := t.stub.placeWords(0)
	if _, err := t.stub.call(tid, unix.SYS_SOCKETPAIR, unix.AF_UNIX, unix.SOCK_DGRAM, 0, ends); err != nil {
		return nil, err
	}
	kept, other := t.stub.descriptorAt(ends), t.stub.descriptorAt(ends+4)
	own, err := unix.PidfdGetfd(t.pidfd, other, 0)
	if err != nil {
		return nil, os.NewSyscallError("pidfd_getfd", err)
	}
	t.stub.add(unix.SYS_CLOSE, uint64(other))
	return &chute{stub: t.stub, fd: kept, own: own}, nil
}

// pass adds the call that gives the standby a file, as its lowest free descriptor. It returns where that call leaves the number.
func (c *chute) pass(file int) (numberAt uint64, _ error) {
	rights := unix.UnixRights(file)
	if err := unix.Sendmsg(c.own, nil, rights, nil, unix.MSG_DONTWAIT); err != nil {
		return 0, os.NewSyscallError("sendmsg", err)
	}
	control := c.stub.place(rights)
	header := c.stub.placeWords(0, 0, 0, 0, control, uint64(len(rights)), 0) // This is a struct msghdr.
	c.stub.add(unix.SYS_RECVMSG, uint64(c.fd), header, unix.MSG_DONTWAIT)
	return control + unix.SizeofCmsghdr, nil
}

func (c *chute) close() { closeDescriptor(c.own) }

// descriptorAt reads a number that the last calls have left in data that was placed for them.
func (s *stub) descriptorAt(address uint64) int {
	return int(binary.NativeEndian.Uint32(s.shared[address-stubAddress:]))
}
