package trace

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/sockets"
)

// A blocking transfer, such as a write to a pipe, returns only when it is whole, unless a signal's handler or an error ends it. But
// any stop ends it too, with a short count, and a program that has no handler may drop the rest. This file tells which calls
// a stop has cut short, and what remains of them. finisher_amd64.go has the thread do that.
//
// A call that has ended short by itself just as its thread stopped looks the same. Its remainder meets the same cause again.

// A transfer is a call that moves bytes, in the terms that all such calls share.
type transfer struct {
	Call
	isOutput bool
	// buffers are the whole call's. That of sendfile has only a size.
	buffers []buffer
	// vectorAt is their address, unless the call takes one buffer in its registers.
	vectorAt uint64
	// flags are those of a call that takes only sockets.
	flags uint64
	// control is the control data that it has sent, as far as that applies to the rest too.
	control buffer
	// hasControlRoom says that a receive may take control data, and has had none so far.
	hasControlRoom bool
	// isRepeatable says that the call has consumed nothing, so that it can simply be made again.
	isRepeatable bool
}

// A buffer is a struct iovec.
type buffer struct{ start, size uint64 }

// A message is a struct msghdr.
type message struct{ _, _, vectorAt, count, control, controlSize, _ uint64 }

const (
	// mostBytes is the kernel's MAX_RW_COUNT, at which it ends any transfer.
	mostBytes = 1<<31 - 4096
	// plainFlags mean the same for the rest of a transfer as for the whole.
	plainFlags = unix.MSG_WAITALL | unix.MSG_NOSIGNAL | unix.MSG_MORE | unix.MSG_EOR | unix.MSG_DONTROUTE | unix.MSG_CMSG_CLOEXEC |
		unix.MSG_CONFIRM | unix.MSG_TRUNC
	// fileFlags are those of pwritev2 and preadv2 that mean nothing but for a file on a disk.
	fileFlags = unix.RWF_HIPRI | unix.RWF_DSYNC | unix.RWF_SYNC | unix.RWF_APPEND | unix.RWF_NOAPPEND
)

// withoutOffset returns the plain form of a call that takes an offset. The finisher has no room for their arguments, and an offset
// means nothing to the descriptors that it serves.
func withoutOffset(c Call) Call {
	switch {
	case c.Number == unix.SYS_PREAD64:
		c.Number = unix.SYS_READ
	case c.Number == unix.SYS_PWRITE64:
		c.Number = unix.SYS_WRITE
	case c.Number == unix.SYS_PREADV, c.Number == unix.SYS_PREADV2 && uint32(c.Args[5])&^fileFlags == 0:
		c.Number = unix.SYS_READV
	case c.Number == unix.SYS_PWRITEV, c.Number == unix.SYS_PWRITEV2 && uint32(c.Args[5])&^fileFlags == 0:
		c.Number = unix.SYS_WRITEV
	}
	return c
}

// transferIn returns a transfer without buffers for any other call.
func transferIn(c Call, m *memory) (transfer, error) {
	const mostBuffers = 1024
	c = withoutOffset(c)
	t, count := transfer{Call: c, isOutput: true}, uint64(0)
	switch c.Number {
	case unix.SYS_WRITE, unix.SYS_READ:
		t.buffers = []buffer{{c.Args[1], c.Args[2]}}
	case unix.SYS_SENDTO, unix.SYS_RECVFROM:
		t.buffers, t.flags = []buffer{{c.Args[1], c.Args[2]}}, uint64(uint32(c.Args[3]))
	case unix.SYS_SENDFILE:
		t.buffers = []buffer{{0, c.Args[3]}}
	case unix.SYS_GETRANDOM:
		t.buffers = []buffer{{c.Args[0], c.Args[1]}}
	case unix.SYS_WRITEV, unix.SYS_READV:
		t.vectorAt, count = c.Args[1], uint64(uint32(c.Args[2]))
	case unix.SYS_SENDMSG, unix.SYS_RECVMSG:
		var header message
		if err := m.read(c.Args[1], bytesOf(&header)); err != nil {
			return t, err
		}
		if c.Number == unix.SYS_SENDMSG {
			t.control = buffer{header.control, header.controlSize}
		} else if header.control != 0 { // The kernel has overwritten the size of that room with what it has used.
			if header.controlSize != 0 {
				return t, nil
			}
			t.hasControlRoom = true
		}
		t.vectorAt, count, t.flags = header.vectorAt, header.count, uint64(uint32(c.Args[2]))
	}
	t.flags &^= unix.MSG_FASTOPEN // The first bytes have made the connection.
	t.isOutput = !slices.Contains([]uint64{unix.SYS_READ, unix.SYS_READV, unix.SYS_RECVFROM, unix.SYS_RECVMSG, unix.SYS_GETRANDOM}, c.Number)
	if count == 0 || count > mostBuffers {
		return t, nil
	}
	t.buffers = make([]buffer, count)
	return t, m.read(t.vectorAt, unsafe.Slice(&bytesOf(&t.buffers[0])[0], count*unix.SizeofIovec))
}

func sizeOf(buffers []buffer) (size uint64) {
	for _, b := range buffers {
		size += min(b.size, mostBytes)
	}
	return size
}

// isShort reports whether the call has more to do after some bytes.
func (t *transfer) isShort(done uint64) bool { return done < min(sizeOf(t.buffers), mostBytes) }

// putRest gives a frame, which is to lie at an address, the calls for all that follows some bytes. They have the transfer's
// number. The first ends a buffer, and the second has all later ones.
func (t *transfer) putRest(done uint64, f *finisherFrame, at uint64) {
	later := t.buffers
	for done >= later[0].size {
		done, later = done-later[0].size, later[1:]
	}
	f.buffer, later = buffer{later[0].start + done, later[0].size - done}, later[1:]
	fd, laterAt := t.Args[0], t.vectorAt+uint64(len(t.buffers)-len(later))*unix.SizeofIovec
	bufferAt, messagesAt := at+uint64(unsafe.Offsetof(f.buffer)), at+uint64(unsafe.Offsetof(f.messages))
	first, second := &f.pieces[0], &f.pieces[1]
	f.number, first.size, second.size = t.Number, f.buffer.size, sizeOf(later)
	firstFlags := t.flags
	if second.size > 0 { // Only the last byte is urgent.
		firstFlags &^= unix.MSG_OOB
	}
	switch t.Number {
	case unix.SYS_SENDFILE: // It has advanced its offset.
		first.args = [4]uint64{fd, t.Args[1], t.Args[2], f.buffer.size}
	case unix.SYS_GETRANDOM:
		first.args = [4]uint64{f.buffer.start, f.buffer.size, t.Args[2]}
	case unix.SYS_WRITEV, unix.SYS_READV:
		first.args, second.args = [4]uint64{fd, bufferAt, 1}, [4]uint64{fd, laterAt, uint64(len(later))}
	case unix.SYS_SENDMSG, unix.SYS_RECVMSG:
		f.messages = [2]message{
			{vectorAt: bufferAt, count: 1, control: t.control.start, controlSize: t.control.size},
			{vectorAt: laterAt, count: uint64(len(later)), control: t.control.start, controlSize: t.control.size},
		}
		first.args, second.args = [4]uint64{fd, messagesAt, firstFlags}, [4]uint64{fd, messagesAt + unix.SizeofMsghdr, t.flags}
	default:
		first.args = [4]uint64{fd, f.buffer.start, f.buffer.size, t.flags}
	}
}

// A readiness is what the finisher waits for before each call. It does not wait if events is zero.
type readiness struct {
	events uint16
	// fatal are the events at which the first call would have returned its count, and left the error for the program's next.
	fatal uint32
	// timeout is zero if there is none.
	timeout unix.Timespec
}

// blocking reports whether a thread's transfer is one that only ends when it is whole. If its descriptor cannot be examined,
// another thread has closed that, and so nothing remains to be done. It also sets the fields that depend on the kind of socket.
func (t *transfer) blocking(tid int) (_ readiness, isWhole bool) {
	if t.Number == unix.SYS_GETRANDOM {
		return readiness{}, true
	}
	fd := int(int32(t.Args[0]))
	file, err := describeFile(tid, fd)
	if err != nil {
		return readiness{}, false
	}
	kind, isSendfile := file.Mode&unix.S_IFMT, t.Number == unix.SYS_SENDFILE
	switch {
	case isEndlessDevice(&file), isSendfile && kind == unix.S_IFREG: // These never wait, but look for a signal after each page.
		return readiness{}, true
	case !isBlocking(tid, fd):
		return readiness{}, false
	case isSendfile: // Its input may have ended, so it must not wait first. Into a pipe it only ever sends what fits.
		return readiness{}, kind == unix.S_IFSOCK
	case kind == unix.S_IFSOCK:
		return t.blockingSocket(tid, fd)
	}
	return readiness{events: unix.POLLOUT}, t.isOutput && (kind == unix.S_IFIFO || isTerminal(&file))
}

func (t *transfer) blockingSocket(tid, theirs int) (r readiness, isWhole bool) {
	known := uint64(plainFlags | unix.MSG_PEEK)
	if t.isOutput { // A Unix socket marks nothing until the call is whole, and TCP marks each part in any case.
		known |= unix.MSG_OOB
	}
	if t.flags&^known != 0 || !t.isOutput && t.flags&unix.MSG_WAITALL == 0 {
		return r, false
	}
	fd, err := borrowFrom(tid, theirs)
	if err != nil {
		return r, false
	}
	defer func() { _ = unix.Close(fd) }()
	option := func(name int) int {
		value, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, name) // Every socket has these.
		return value
	}
	r, timeoutName := readiness{events: unix.POLLOUT, fatal: unix.POLLERR | unix.POLLHUP}, unix.SO_SNDTIMEO
	if !t.isOutput {
		r, timeoutName = readiness{events: unix.POLLIN, fatal: unix.POLLERR}, unix.SO_RCVTIMEO
	}
	if !t.isOutput && option(unix.SO_RCVLOWAT) > 1 { // Too few bytes may remain to make it ready.
		r = readiness{}
	}
	isUnix := option(unix.SO_DOMAIN) == unix.AF_UNIX
	if t.isOutput && isUnix && (t.sendsAtOnce(tid) || roomEndsOwner(fd)) { // TCP's would take a reset's error, which its first call would have left.
		r = readiness{}
	}
	timeout, err := unix.GetsockoptTimeval(fd, unix.SOL_SOCKET, timeoutName)
	if err != nil {
		return r, false
	}
	r.timeout = unix.NsecToTimespec(timeout.Nano())
	isStream := option(unix.SO_TYPE) == unix.SOCK_STREAM && option(unix.SO_PROTOCOL) != unix.IPPROTO_SCTP // SCTP keeps its messages apart.
	if isUnix {                                                                                           // Its control data goes with the first byte, whereas TCP's is for all of them.
		t.control = buffer{}
	}
	if !t.isOutput && t.flags&unix.MSG_PEEK != 0 {
		offset, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF) // TCP has it only since Linux 6.9.
		t.isRepeatable = err != nil || offset < 0                                // Otherwise the offset has advanced, and the rest follows on from there.
		return r, isStream && !isUnix                                            // A Unix socket's peek never waits for more.
	}
	return r, isStream && (!isUnix || !t.hasControlRoom) // Without that room, the rest would drop any descriptors that come with it.
}

// sendsAtOnce reports whether the rest of a send to a Unix socket must wait in the call itself, which holds its socket as the first call did.
// ppoll holds only the number, which another thread may close and give to the next connection.
//
// A call that has yet to send a byte raises SIGPIPE where the first would have returned its count, so that signal must be harmless.
// See journal/bugs/finisher-sends-to-the-next-connection.md.
func (t *transfer) sendsAtOnce(tid int) bool {
	if hasThreads(tid, 1) {
		return false
	}
	if t.flags&unix.MSG_NOSIGNAL != 0 {
		return true
	}
	var ignored uint64
	return scanProc(procPath(tid, "status"), "SigIgn", "%x", &ignored) == nil && ignored&(1<<(unix.SIGPIPE-1)) != 0
}

// roomEndsOwner reports whether a socket's signal of room would end its owner. The stop has armed that signal. A send disarms it as
// it sleeps, but ppoll does not. See journal/bugs/aborted-move-kills-a-blocked-writer-by-sigio.md.
func roomEndsOwner(fd int) bool {
	flags, _ := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0) // It cannot fail for an open descriptor. F_GETOWN only seems to, with -1, for a group.
	if owner, _ := unix.FcntlInt(uintptr(fd), unix.F_GETOWN, 0); owner == 0 || flags&unix.O_ASYNC == 0 {
		return false
	}
	may, err := sockets.MayAwaitSignal(fd)
	return err == nil && !may
}

// describeFile asks no file server.
func describeFile(tid, fd int) (file unix.Statx_t, err error) {
	err = unix.Statx(unix.AT_FDCWD, procPath(tid, "fd/", fd), unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &file)
	return file, err
}

// isEndlessDevice is true of /dev/zero, /dev/full, /dev/random and /dev/urandom.
func isEndlessDevice(file *unix.Statx_t) bool {
	return file.Mode&unix.S_IFMT == unix.S_IFCHR && file.Rdev_major == 1 && slices.Contains([]uint32{5, 7, 8, 9}, file.Rdev_minor)
}

// isTerminal is true of consoles, serial lines, /dev/tty and both ends of a pseudo-terminal.
func isTerminal(file *unix.Statx_t) bool {
	return file.Mode&unix.S_IFMT == unix.S_IFCHR && slices.Contains([]uint32{4, 5, 136}, file.Rdev_major)
}

func isBlocking(tid, fd int) bool {
	var flags int
	return scanProc(procPath(tid, "fdinfo/", fd), "flags", "%o", &flags) == nil && flags&unix.O_NONBLOCK == 0
}

// borrowFrom returns a copy of one of a thread's descriptors.
func borrowFrom(tid, fd int) (int, error) {
	var pid int
	if err := scanProc(procPath(tid, "status"), "Tgid", "%d", &pid); err != nil {
		return -1, err
	}
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return -1, err
	}
	defer func() { _ = unix.Close(process) }()
	return unix.PidfdGetfd(process, fd, 0)
}

// scanProc reads a field, other than the first, from a file of /proc.
func scanProc(path, field, format string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	_, value, _ := bytes.Cut(text, []byte("\n"+field+":\t"))
	_, err = fmt.Sscanf(string(value), format, into)
	return err
}
