//go:build amd64

package standby

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/kernelstate"
)

// A pairEnd is an end of a socket pair, by which many event loops hear of signals. The other end is the process's too, or
// has been closed, as in every JVM that has used a socket. No Unix socket with a name is carried yet.
type pairEnd struct {
	Type, Shutdown uint64
	// File and Peer tell the source's open files apart. Peer is zero if that end has been closed.
	File, Peer uint64
	// Unread has the messages that wait here.
	Unread [][]byte

	// peerFD is found at the target.
	peerFD int
}

// These are the bits of Shutdown.
const shutForReading, shutForWriting = 1, 2

func claimsPairEnd(r *fileRecord) bool {
	socket := &r.Socket
	if r.Magic != unix.SOCKFS_MAGIC || socket.Family != unix.AF_UNIX || socket.Error != 0 || socket.UnixName != 0 || socket.UnixPeerName != 0 {
		return false
	}
	isOrphan := socket.Type == unix.SOCK_STREAM && socket.Shutdown == shutForReading|shutForWriting && socket.Queued == 0
	return socket.UnixPeerFile != 0 || isOrphan
}

func (e *pairEnd) read(s *Source, r *fileRecord) error {
	socket := &r.Socket
	*e = pairEnd{Type: socket.Type, Shutdown: socket.Shutdown, File: r.Address, Peer: socket.UnixPeerFile}
	if e.Peer != 0 && !s.treeHas(e.Peer) {
		return refuse("descriptor %d is a socket whose other end is outside the task", r.FD)
	}
	if socket.Queued == 0 {
		return nil
	}
	if int32(socket.PeekOffset) >= 0 || socket.Type != unix.SOCK_STREAM && socket.Queued > 1 { // To read those would change the source.
		return refuse("descriptor %d has unread messages", r.FD)
	}
	return borrow(s.pidfd, r.fd(), func(own int) error { return e.peek(own, int(socket.Queued)) })
}

// peek cuts a stream into as many messages as it came in, though not at the same places, which no reader can tell.
func (e *pairEnd) peek(own, messages int) error {
	size, err := unix.IoctlGetInt(own, unix.SIOCINQ)
	if err != nil {
		return os.NewSyscallError("ioctl", err)
	}
	data := make([]byte, size)
	if n, _, err := unix.Recvfrom(own, data, unix.MSG_PEEK|unix.MSG_DONTWAIT); err != nil || n != size {
		return refuse("only %d of a socket's %d bytes can be read at once: %v", n, size, err)
	}
	for i := range messages {
		e.Unread = append(e.Unread, data[size*i/messages:size*(i+1)/messages])
	}
	return nil
}

func (e *pairEnd) open(table *descriptorTable, d *descriptor) int {
	e.peerFD = noTwin
	for i := range table.coming {
		if peer, isEnd := table.coming[i].File.(*pairEnd); isEnd && peer.File == e.Peer {
			e.peerFD, peer.peerFD = table.coming[i].FD, d.FD
		}
	}
	return table.createPair(0, e.peerFD, unix.SYS_SOCKETPAIR, unix.AF_UNIX, e.Type, 0)
}

// fill writes at once, since the other end may be shut by the calls that follow.
func (e *pairEnd) fill(t *Standby, d *descriptor) error {
	for _, message := range e.Unread {
		err := borrow(t.pidfd, e.peerFD, func(own int) error {
			if n, err := unix.SendmsgN(own, message, nil, nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL); err != nil || n != len(message) {
				return refuse("a socket took %d of its %d unread bytes: %v", n, len(message), err)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if e.Shutdown != 0 && e.Peer != 0 {
		t.stub.add(unix.SYS_SHUTDOWN, uint64(d.FD), e.Shutdown-1) // The call's numbers are one less than the bits.
	}
	return nil
}

// descriptorOf returns the first that has an open file in the frozen source, or noFile.
func (s *Source) descriptorOf(address uint64) int {
	all := s.observation.snapshot.Files()
	if i := slices.IndexFunc(all, func(f kernelstate.File) bool { return f.Address == address }); i >= 0 {
		return all[i].FD
	}
	return noFile
}
