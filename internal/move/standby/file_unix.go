//go:build amd64

package standby

import (
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/sockets"
)

// This file reads a Unix socket. file_unix_make.go makes it, and file_unix_node.go has its name in the file system.

// A unixSocket is of any type. Its peer, if it has one, is the task's too or has been closed.
type unixSocket struct {
	Type uint64
	// File and Peer tell the source's open files apart. Peer is zero if there is none, or if that has been closed.
	File, Peer uint64
	HasPeer    bool
	// IsPaired says that a datagram socket is an end of a pair, or has a peer that has been closed.
	IsPaired bool
	// An accepted socket has the very name of its listener.
	Name, PeerName unixName
	// Node is nil unless the socket was itself bound to a path.
	Node      *socketNode
	Listening bool
	Backlog   uint64
	// HasHadClient says that a datagram socket was once connected to, which changes its state for good.
	HasHadClient bool
	Shutdown     uint64
	// IsReset says that its peer was closed with unread data, and that the program has yet to hear of that.
	IsReset bool
	// AwaitsRoom says that its owner waits for SIGIO to write. Release 0.7 passes over it.
	AwaitsRoom bool
	// SendBuffer is zero unless the program has chosen it.
	SendBuffer uint64
	Options    []socketOption
	Unread     []unixMessage

	// The rest is found at the target. listener is the one through which it was connected.
	fd             int
	all            *unixIndex
	peer, listener *unixSocket
}

// A unixName is a struct sockaddr_un of just the right length, and the source's address of that.
type unixName struct {
	ID    uint64
	Bytes []byte
}

// path returns "" for an abstract name, and for none.
func (n unixName) path() string {
	const familySize = 2
	return unix.ByteSliceToString(n.Bytes[min(familySize, len(n.Bytes)):])
}

// A unixMessage is from the open file of some socket, or from zero if that had no name and is not the task's.
type unixMessage struct {
	From uint64
	Data []byte
}

// unixOptions are those that are read by getsockopt, since kernels keep them in different places.
var unixOptions = []knownOption{
	{unix.SOL_SOCKET, unix.SO_PASSCRED, 0}, {unix.SOL_SOCKET, unix.SO_PASSSEC, 0}, {unix.SOL_SOCKET, unix.SO_PASSPIDFD, 0},
	{unix.SOL_SOCKET, unix.SO_PASSRIGHTS, 1},
}

func claimsUnix(r *fileRecord) bool {
	return r.Magic == unix.SOCKFS_MAGIC && r.Socket.Family == unix.AF_UNIX
}

func (u *unixSocket) read(s *Source, r *fileRecord) error {
	const closed = 1 << 0 // This is SOCK_DEAD.
	socket := &r.Socket
	*u = unixSocket{
		Type: socket.Type, File: r.Address, Peer: socket.UnixPeerFile, HasPeer: socket.UnixPeer != 0,
		Name: unixName{ID: socket.UnixName}, PeerName: unixName{ID: socket.UnixPeerName},
		Listening: socket.State == unix.BPF_TCP_LISTEN, Backlog: socket.Backlog, Shutdown: socket.Shutdown, IsReset: socket.Error != 0,
		Options: append(socket.commonOptions(s.engine.tick), socket.unconnectedOptions(false)...),
	}
	u.IsPaired = u.Peer == 0 || u.Name.ID == 0 && u.PeerName.ID == 0
	u.HasHadClient = u.Type == unix.SOCK_DGRAM && !u.HasPeer && socket.State == unix.BPF_TCP_ESTABLISHED
	if socket.Options.Locks&sendBufferLock != 0 {
		u.SendBuffer = socket.Options.SendBuffer
	}
	switch {
	case u.Listening && socket.Queued != 0:
		return refuse("descriptor %d is a Unix listener with a connection that waits", r.FD)
	case u.HasPeer && u.Peer == 0 && socket.UnixPeerFlags&closed == 0:
		return refuse("descriptor %d is a Unix connection that has yet to be accepted", r.FD)
	case u.Peer != 0 && !s.treeHas(u.Peer):
		return refuse("descriptor %d is a socket whose other end is outside the task", r.FD)
	}
	if err := borrow(s.pidfd, r.fd(), func(own int) error { return u.ask(s, own) }); err != nil {
		return err
	}
	if err := u.readWriter(s, r); err != nil {
		return err
	}
	if socket.Queued == 0 {
		return nil
	}
	return u.readQueue(s, r)
}

func (u *unixSocket) readWriter(s *Source, r *fileRecord) error {
	if r.Flags&unix.O_ASYNC == 0 {
		return nil
	}
	return borrow(s.pidfd, r.fd(), func(own int) error {
		may, err := sockets.MayAwaitSignal(own)
		if may {
			u.AwaitsRoom, err = s.fileAt(r).AwaitsRoom()
		}
		return err
	})
}

// ask reads what takes a copy of the descriptor.
func (u *unixSocket) ask(s *Source, own int) (err error) {
	if u.Name.ID != 0 {
		if u.Name.Bytes, err = readName(unix.SYS_GETSOCKNAME, own); err != nil {
			return err
		}
	}
	if u.PeerName.ID != 0 {
		if u.PeerName.Bytes, err = readName(unix.SYS_GETPEERNAME, own); err != nil {
			return err
		}
	}
	u.Options = append(u.Options, askOptions(own, unixOptions)...)
	if u.Name.path() != "" && !u.isConnection() {
		u.Node, err = readSocketNode(s, own, u.Name.path())
	}
	return err
}

// isConnection reports whether the socket must be made together with its peer. Any other is connected later, by its peer's name.
func (u *unixSocket) isConnection() bool {
	return u.HasPeer && (u.Type != unix.SOCK_DGRAM || u.IsPaired)
}

func readName(call uintptr, fd int) ([]byte, error) {
	name, size := make([]byte, unix.SizeofSockaddrAny), uint32(unix.SizeofSockaddrAny)
	if _, _, errno := unix.Syscall(call, uintptr(fd), uintptr(unsafe.Pointer(&name[0])), uintptr(unsafe.Pointer(&size))); errno != 0 {
		return nil, os.NewSyscallError("getsockname", errno)
	}
	return name[:size], nil
}

func (u *unixSocket) readQueue(s *Source, r *fileRecord) error {
	all, err := s.fileAt(r).UnixMessages()
	if err != nil {
		return err
	}
	if len(all) > mostMessages {
		return refuse("descriptor %d has %d unread messages", r.FD, len(all))
	}
	u.Unread = make([]unixMessage, len(all))
	for i, m := range all {
		isOwn := m.Sender != 0 && (m.Sender == u.Peer || s.treeHas(m.Sender))
		switch {
		case m.HasCredentials:
			return refuse("descriptor %d has an unread message with its sender's credentials", r.FD)
		case u.isConnection() && m.Sender != u.Peer:
			return refuse("descriptor %d has an unread datagram from before it was connected", r.FD)
		case isOwn:
			u.Unread[i].From = m.Sender
		case m.SenderHasName && !u.isConnection():
			return refuse("descriptor %d has an unread datagram from a named socket that the task lacks", r.FD)
		}
		if u.Type == unix.SOCK_STREAM {
			u.Unread[i].Data = make([]byte, m.Size)
		} else if u.Unread[i].Data, err = s.readMessage(r, m, i == 0); err != nil {
			return err
		}
	}
	if u.Type == unix.SOCK_STREAM {
		return u.readStream(s, r)
	}
	return nil
}

// readStream fills in the messages, of which the first may have been read in part. They keep their bounds, so that the copy's
// take no more of their sender's room.
func (u *unixSocket) readStream(s *Source, r *fileRecord) error {
	var size int
	err := borrow(s.pidfd, r.fd(), func(own int) (err error) {
		size, err = unix.IoctlGetInt(own, unix.SIOCINQ)
		return os.NewSyscallError("ioctl", err)
	})
	if err != nil {
		return err
	}
	data, err := s.peekAt(r, size)
	if err != nil {
		return err
	}
	for i := range slices.Backward(u.Unread) {
		start := max(len(data)-len(u.Unread[i].Data), 0)
		data, u.Unread[i].Data = data[:start], data[start:]
	}
	return nil
}
