//go:build amd64

package standby

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// Nobody holds the packets of a connection over loopback, so its two ends go on talking while they are read, and a copy that
// spoke before its peer existed would be reset. But once all that was written has arrived, which on loopback is at once, the
// ends have only acknowledgements left to say. The copies are made as if those had been said, and so are silent.

type (
	loopEnd      struct{ local, remote netip.AddrPort }
	loopProgress struct{ written, received uint64 }
)

func (r *socketRecord) isLoop() bool {
	local, remote := r.ends()
	return remote.Addr() == local.Addr() || remote.Addr().Unmap().IsLoopback()
}

// hasOutlivedLoop reports whether the other end has closed or reset the connection, and this end has nothing left to send. If the
// task still has that other end, it has ended too or is refused.
func (r *socketRecord) hasOutlivedLoop() bool {
	return r.State == unix.BPF_TCP_CLOSE || r.State == unix.BPF_TCP_CLOSE_WAIT && r.Connection.Acked == r.Connection.Written
}

// settleLoop notes one end, and makes its record that of an end which has nothing left to say or hear.
func (r *socketRecord) settleLoop(company *Company) {
	c := &r.Connection
	local, remote := r.ends()
	company.addLoop(loopEnd{local, remote}, loopProgress{c.Written, c.Received})
	c.SendWindow, c.Acked = windowLeft(c.Acked+c.SendWindow, c.Written), c.Written
	c.OwnWindow, c.WindowFrom = windowLeft(c.WindowFrom+c.OwnWindow, c.Received), c.Received
}

func windowLeft(edge, reached uint64) uint64 { return uint64(max(int32(edge-reached), 0)) }

// checkLoops refuses unless each end has its other, which has all that was written.
func checkLoops(all map[loopEnd]loopProgress) error {
	for end, progress := range all {
		other, isOwn := all[loopEnd{end.remote, end.local}]
		if !isOwn || other.received != progress.written {
			return refuse("its connection to its own port %d has data on its way, or an end that the task lacks", end.remote.Port())
		}
	}
	return nil
}
