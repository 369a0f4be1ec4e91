//go:build amd64

package standby

import "golang.org/x/sys/unix"

// An orphanedSocket is an empty end of a socket pair whose other end has been closed. Every JVM that has used a socket
// keeps one. No other Unix socket is carried yet.
type orphanedSocket struct{ Type uint64 }

func claimsOrphanedSocket(r *fileRecord) bool {
	const bothWays = 3
	socket := &r.Socket
	return r.Magic == unix.SOCKFS_MAGIC && socket.Family == unix.AF_UNIX && socket.Type == unix.SOCK_STREAM && socket.Shutdown == bothWays &&
		socket.Error == 0 && socket.Queued == 0 && socket.UnixName == 0 && socket.UnixPeerName == 0 && socket.UnixPeerSocket == 0
}

func (o *orphanedSocket) read(_ *Source, r *fileRecord) error {
	o.Type = r.Socket.Type
	return nil
}

func (o *orphanedSocket) open(table *descriptorTable, _ *descriptor) int {
	return table.createPair(0, noTwin, unix.SYS_SOCKETPAIR, unix.AF_UNIX, o.Type, 0)
}

func (*orphanedSocket) fill(*Standby, *descriptor) error { return nil }
