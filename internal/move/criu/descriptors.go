package criu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/inodes"
	"perch.example/perch/internal/linux/sockets"
	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/udpports"
	"perch.example/perch/mover/tcprepair"
)

// descriptors is what a restore needs to know of a tree's descriptors, and CRIU's images omit.
type descriptors struct {
	// Loopback has the ports of the connections with both ends in the task.
	Loopback []uint16     `json:"loopback,omitempty"`
	Options  []option     `json:"options,omitempty"`
	Queues   []queue      `json:"queues,omitempty"`
	Files    []socketFile `json:"files,omitempty"`
	Timers   []timer      `json:"timers,omitempty"`
	Spent    []spentSet   `json:"spent,omitempty"`
	// Async are the TCP connections with O_ASYNC and data to send. A target of 0.7 passes over them.
	Async []heldFD `json:"async,omitempty"`
	// Writers are the Unix sockets whose owners wait for SIGIO to write.
	// They, Streams, Owners and Sharing are passed over by such a target too.
	Writers []heldFD        `json:"writers,omitempty"`
	Streams []writtenStream `json:"streams,omitempty"`
	Owners  []ownedFD       `json:"owners,omitempty"`
	Sharing []sharingSocket `json:"sharing,omitempty"`
	// Ports are those of the TCP sockets that CRIU restores.
	Ports map[uint16]boundPort `json:"ports,omitempty"`

	pipes     map[uint32][]pipeState // the named ones, by their inodes
	settings  Settings               // the namespace's
	sets      []descriptor           // that have been looked at for Spent
	root      int                    // the tree's first process
	listed    bool                   // by checkUnsigned
	view      *hiddenView            // of the tree
	survey    *udpports.Survey       // of its shared ports
	rehearsed map[string]bool        // the sets of options that have been tried
	unseen    int                    // what the task's Unix sockets are charged, less the charge for the messages that they show

	datagrams, datagramBytes int // that have been looked at for Queues
}

// borrow lends f a copy of another process's descriptor.
func borrow(pid, theirs int, f func(fd int) error) error {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	defer func() { _ = unix.Close(process) }()
	fd, err := unix.PidfdGetfd(process, theirs, 0)
	if err != nil {
		return os.NewSyscallError("pidfd_getfd", err)
	}
	defer func() { _ = unix.Close(fd) }()
	return f(fd)
}

// lend gives another process a copy of a descriptor while f runs.
func lend(to trace.Guest, ours int, f func(theirs uint64) error) error {
	theirs, err := to.Receive(ours)
	if err != nil {
		return err
	}
	failure := f(theirs)
	_, err = to.Call(unix.SYS_CLOSE, theirs)
	return cmp.Or(failure, err)
}

// namedPipe begins CRIU's name for one, which unlike its path lasts through a rename or a removal.
const namedPipe = "file["

// nameOf returns CRIU's name for the descriptor that a link under /proc stands for.
func nameOf(link string) (string, error) {
	name, err := os.Readlink(link)
	if err != nil || !strings.HasPrefix(name, "/") {
		return name, err
	}
	var file unix.Statx_t
	err = unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_INO|unix.STATX_MNT_ID, &file)
	if err == nil && file.Mode&unix.S_IFMT == unix.S_IFIFO {
		name = fmt.Sprintf("%s%x:%x]", namedPipe, file.Mnt_id, file.Ino)
	}
	return name, os.NewSyscallError("statx", err)
}

// A descriptor is one of another process's.
type descriptor struct {
	pid, number int
	process     *status
	name        string // as CRIU has it
}

func (d descriptor) borrow(f func(fd int) error) error { return borrow(d.pid, d.number, f) }

func (d descriptor) isSocket() bool { return strings.HasPrefix(d.name, "socket:") }

func (d descriptor) isPipe() bool { return strings.HasPrefix(d.name, "pipe:") }

// descriptorsDir is the list that takeConnections leaves uncovered.
func descriptorsDir(pid int) string { return fmt.Sprintf("/proc/%d/task/%[1]d/fd/", pid) }

func (d descriptor) link() string { return descriptorsDir(d.pid) + strconv.Itoa(d.number) }

// blame names it in a failure, unless that only means that it has been closed.
func (d descriptor) blame(err error) error {
	if err == nil || gone(err) || errors.Is(err, unix.EBADF) {
		return nil
	} else if now, _ := nameOf(d.link()); now != d.name { // the number is another descriptor's by now
		return nil
	}
	return fmt.Errorf("descriptor %d of %q: %w", d.number, d.process.name, err)
}

// listDescriptors returns a process's, in order of their numbers.
func listDescriptors(pid int, s status) ([]descriptor, error) {
	numbers, err := listNumbers(descriptorsDir(pid))
	if err != nil {
		return nil, err
	}
	slices.Sort(numbers)
	return nameDescriptors(pid, s, numbers)
}

// listButSockets is listDescriptors for a caller that wants no sockets. It omits them if the kernel can.
func listButSockets(pid int, s status) ([]descriptor, error) {
	numbers, err := inodes.AllButSockets(pid)
	if err != nil {
		return listDescriptors(pid, s)
	}
	return nameDescriptors(pid, s, numbers)
}

func nameDescriptors(pid int, s status, numbers []int) ([]descriptor, error) {
	return spread(numbers, func(share []int) (all []descriptor, err error) {
		dir, _ := unix.Open(descriptorsDir(pid), unix.O_PATH|unix.O_CLOEXEC, 0) // or nameOf meets the failure
		defer func() { _ = unix.Close(dir) }()
		var buffer [32]byte
		for _, number := range share {
			n, _ := unix.Readlinkat(dir, strconv.Itoa(number), buffer[:])
			d := descriptor{pid, number, &s, string(buffer[:max(n, 0)])}
			if !d.isSocket() { // of which there may be very many, so they are spared the whole path
				d.name, err = nameOf(d.link())
			}
			if err == nil {
				all = append(all, d)
			} else if err = d.blame(err); err != nil {
				return nil, err
			}
		}
		return all, nil
	})
}

func findDescriptor(sorted []descriptor, number int) (descriptor, bool) {
	if at, found := slices.BinarySearchFunc(sorted, number, func(d descriptor, number int) int { return d.number - number }); found {
		return sorted[at], true
	}
	return descriptor{}, false
}

// settleDescriptors follows settle, and notes the descriptors too.
func (t *Tree) settleDescriptors() (err error) {
	for i := 0; i < len(t.still) && err == nil; i++ {
		t.still[i].descriptors, err = listDescriptors(t.still[i].pid, t.still[i].status)
	}
	return err
}

// eachDescriptor visits a tree's. If that is running, any may be closed meanwhile.
func eachDescriptor(tree Tree, visit func(descriptor) error) (err error) {
	if tree.still == nil {
		err = tree.settle()
	}
	for _, p := range tree.still {
		if p.descriptors == nil && err == nil {
			p.descriptors, err = listDescriptors(p.pid, p.status)
		}
		for i := 0; i < len(p.descriptors) && err == nil; i++ {
			err = p.descriptors[i].blame(visit(p.descriptors[i]))
		}
	}
	return err
}

// borrowEach spreads some descriptors of one process that cannot run. It lends each to add, which builds up the results.
func borrowEach[R any](all []descriptor, add func(d descriptor, fd int, results []R) ([]R, error)) ([]R, error) {
	return spread(all, func(share []descriptor) (results []R, err error) {
		process, err := openPidfd(share[0].pid)
		if err != nil {
			return nil, err
		}
		defer process.close()
		for _, d := range share {
			fd, err := process.take(d.number)
			if err == nil {
				results, err = add(d, fd, results)
				_ = unix.Close(fd)
			}
			if err != nil {
				return nil, fmt.Errorf("descriptor %d of %q: %w", d.number, d.process.name, err)
			}
		}
		return results, nil
	})
}

// inspect looks at the descriptors of a tree that cannot run, and fails if one holds what CRIU would silently drop.
// input is the name of a pipe that stays behind, or empty.
func inspect(ctx context.Context, tree Tree, input string) (found descriptors, err error) {
	found.root, found.settings, found.view = tree.Root, tree.settings, &hiddenView{tree: tree}
	found.survey = new(udpports.Survey)
	seen := map[string]bool{}
	err = eachDescriptor(tree, func(d descriptor) error {
		if err := found.addOwner(d); err != nil {
			return err
		}
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case d.name == input:
			return d.borrow(checkRead)
		case strings.HasPrefix(d.name, namedPipe):
			return d.borrow(found.checkPipeApart)
		case d.name == epollName:
			return found.addSpent(d)
		case isWatch(d.name):
			return d.borrow(func(fd int) error { return checkNoEvents(fd, false) })
		case d.name == "anon_inode:[timerfd]":
			found.Timers = append(found.Timers, timer{Process: d.process.ownID, FD: d.number})
			return d.borrow(func(fd int) error {
				return found.Timers[len(found.Timers)-1].read(fd, found.view.of(d.pid).File(d.number))
			})
		case d.isSocket() && !seen[d.name]:
			seen[d.name] = true
			return d.borrow(func(fd int) error {
				if err := checkSendsNoUrgent(found.view, d, fd); err != nil {
					return err
				}
				if err := tree.brake.restorePeekOffset(d, fd); err != nil {
					return err
				}
				if err := found.addSegmentSize(found.view, d, fd); err != nil {
					return err
				}
				if err := found.addSharing(d, fd); err != nil {
					return err
				}
				if err := found.addWrites(d, fd); err != nil {
					return err
				}
				return found.add(fd, d.process.ownID, d.number)
			})
		}
		return nil
	})
	found.sortSharing()
	if err == nil && found.unseen != 0 {
		err = errUnseenMessage
	}
	return found, err
}

type pipeState struct {
	device, inode uint64
	unread        int
}

// checkPipeApart fails if CRIU would mix a named pipe's data up with another's. It goes by 32 bits of the inode alone.
func (s *descriptors) checkPipeApart(fd int) error {
	var file unix.Stat_t
	if err := unix.Fstat(fd, &file); err != nil {
		return os.NewSyscallError("fstat", err)
	} else if s.pipes == nil {
		s.pipes = map[uint32][]pipeState{}
	}
	unread, _ := unix.IoctlGetInt(fd, unix.TIOCINQ) // which fails under O_PATH
	for _, other := range s.pipes[uint32(file.Ino)] {
		if (other.device != file.Dev || other.inode != file.Ino) && other.unread+unread > 0 {
			return errors.New("two named pipes have one inode number, and their unread data cannot be told apart")
		}
	}
	s.pipes[uint32(file.Ino)] = append(s.pipes[uint32(file.Ino)], pipeState{file.Dev, file.Ino, unread})
	return nil
}

// checkRead fails if a pipe holds input or may yet be given more, whose loss the program would take for its end.
func checkRead(pipe int) error {
	var copied [2]int
	if err := unix.Pipe2(copied[:], unix.O_CLOEXEC); err != nil {
		return os.NewSyscallError("pipe", err)
	}
	defer func() { _, _ = unix.Close(copied[0]), unix.Close(copied[1]) }()
	// This is a read that takes nothing. A poll would show no end in a named pipe that has never had a writer.
	n, err := unix.Tee(pipe, copied[1], 1, unix.SPLICE_F_NONBLOCK)
	if n > 0 || errors.Is(err, unix.EAGAIN) {
		return errors.New("its unread input would be left behind; give a program that reads none </dev/null")
	}
	return os.NewSyscallError("tee", err)
}

// poll returns a descriptor's present events.
func poll(fd int, wanted int16) (int16, error) {
	events := []unix.PollFd{{Fd: int32(fd), Events: wanted}}
	var err error
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		_, err = unix.Poll(events, 0)
	}
	return events[0].Revents, os.NewSyscallError("poll", err)
}

// add checks one socket, and notes what the restore needs.
func (s *descriptors) add(fd, process, theirs int) error {
	kind, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE)
	if err != nil {
		return err
	}
	if err := s.addUnix(fd, kind); err != nil {
		return err
	}
	if err := checkNoPackets(fd, kind); err != nil {
		return err
	}
	switch kind {
	case unix.SOCK_STREAM:
		if err := checkStream(fd); err != nil {
			return err
		}
		s.Loopback = append(s.Loopback, loopbackPorts(fd)...)
		if mayAwaitRoom(fd) {
			s.Async = append(s.Async, heldFD{Process: process, FD: theirs})
		}
	case unix.SOCK_DGRAM:
		if err := s.addDatagrams(fd, process, theirs); err != nil {
			return err
		}
	}
	return s.addOptions(fd, process, theirs)
}

// checkNoPackets fails if a socket has unread data, and is not of a kind whose queue is carried. CRIU itself refuses a
// netlink socket's, and by now that has been given its linkNews back.
func checkNoPackets(fd, kind int) error {
	family, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
	if err != nil || family == unix.AF_UNIX || family == unix.AF_NETLINK || kind == unix.SOCK_STREAM {
		return os.NewSyscallError("getsockopt", err)
	}
	protocol, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PROTOCOL)
	if err != nil || kind == unix.SOCK_DGRAM && protocol == unix.IPPROTO_UDP {
		return os.NewSyscallError("getsockopt", err)
	}
	unread, err := sockets.Memory(fd, unix.SK_MEMINFO_RMEM_ALLOC)
	if unread > 0 {
		return errors.New("a raw or ICMP socket has unread packets, which cannot be carried")
	}
	return err
}

var errUnheardFailure = errors.New("the program has yet to learn of a connection's failure, which cannot be carried")

// checkStream leaves a socket as it was. Reading SO_ERROR would clear it, and polling does not.
func checkStream(fd int) error {
	switch events, err := poll(fd, unix.POLLPRI); {
	case err != nil:
		return err
	case events&unix.POLLERR != 0:
		return errUnheardFailure
	case events&unix.POLLPRI != 0:
		return errors.New("a connection has urgent data that the program has yet to read")
	}
	// An urgent byte that has been read leaves its mark, at which CRIU would stop counting too.
	if _, err := tcprepair.Unread(fd); !errors.Is(err, unix.EINVAL) { // which a listener gives
		return err
	}
	return nil
}

// checkSendsNoUrgent fails if a socket has an urgent byte to send, which a restore would make an ordinary one.
// No call shows that, and the socket's packets need not, so it is read from the kernel. fd is a copy of d.
func checkSendsNoUrgent(view *hiddenView, d descriptor, fd int) error {
	if queued, _ := unix.IoctlGetInt(fd, unix.SIOCOUTQ); queued == 0 { // The call fails for a socket that has no queue.
		return nil
	}
	if isTCP, err := speaksTCP(fd); err != nil || !isTCP {
		return err
	}
	urgent, err := view.of(d.pid).File(d.number).SendsUrgent()
	if urgent {
		return errors.New("a connection has urgent data on its way")
	}
	return errors.Join(view.err, err)
}

// mayAwaitRoom reports whether a stream socket's owner may be waiting for the SIGIO that says it has room.
func mayAwaitRoom(fd int) bool {
	flags, _ := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0) // It cannot fail for an open descriptor.
	if flags&unix.O_ASYNC == 0 {
		return false
	}
	queued, _ := unix.IoctlGetInt(fd, unix.SIOCOUTQ) // The call fails for a socket that has no queue.
	isTCP, _ := speaksTCP(fd)                        // The other checks meet that failure.
	return queued > 0 && isTCP
}

// speaksTCP is false for a raw socket of that protocol, and for one of another family whose protocol has the same number.
func speaksTCP(fd int) (bool, error) {
	kind, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE)
	if err != nil || kind != unix.SOCK_STREAM {
		return false, os.NewSyscallError("getsockopt", err)
	}
	protocol, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PROTOCOL)
	return protocol == unix.IPPROTO_TCP, os.NewSyscallError("getsockopt", err)
}

// loopbackPorts returns both of a connection over loopback, and none for any other socket.
func loopbackPorts(fd int) []uint16 {
	own, _ := unix.Getsockname(fd)
	peer, _ := unix.Getpeername(fd) // which fails unless it is connected
	if own, peer := sockets.AddressOf(own), sockets.AddressOf(peer); loops(own.Addr(), peer.Addr()) {
		return []uint16{own.Port(), peer.Port()}
	}
	return nil
}
