//go:build amd64

package standby

import (
	"cmp"
	"net/netip"
	"sync"
)

// Nobody holds the packets of a connection over loopback, so its two ends go on talking while they are read, and a copy that
// spoke before its peer existed would be reset. But once all that was written has arrived, which on loopback is at once, the
// ends have only acknowledgements left to say. The copies are made as if those had been said, and so are silent.

// Loops has the ends of a frozen task's connections to itself. Its zero value is ready, and it is safe for concurrent use.
type Loops struct {
	mu   sync.Mutex
	ends map[loopEnd]loopProgress
}

type (
	loopEnd      struct{ local, remote netip.AddrPort }
	loopProgress struct{ written, received uint64 }
)

func (tree *SourceTree) loops() *Loops { return cmp.Or(tree.options.Loops, &tree.ownLoops) }

func (r *socketRecord) isLoop() bool {
	local, remote := r.ends()
	return remote.Addr() == local.Addr() || remote.Addr().Unmap().IsLoopback()
}

// settle notes one end, and makes its record that of an end which has nothing left to say or hear.
func (l *Loops) settle(r *socketRecord) {
	c := &r.Connection
	local, remote := r.ends()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ends == nil {
		l.ends = map[loopEnd]loopProgress{}
	}
	l.ends[loopEnd{local, remote}] = loopProgress{c.Written, c.Received}
	c.SendWindow, c.Acked = windowLeft(c.Acked+c.SendWindow, c.Written), c.Written
	c.OwnWindow, c.WindowFrom = windowLeft(c.WindowFrom+c.OwnWindow, c.Received), c.Received
}

func windowLeft(edge, reached uint64) uint64 { return uint64(max(int32(edge-reached), 0)) }

// Check follows the freezes of all the trees that share it. It returns a Refusal unless each end has its other, which has all
// that was written.
func (l *Loops) Check() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for end, progress := range l.ends {
		other, isOwn := l.ends[loopEnd{end.remote, end.local}]
		if !isOwn || other.received != progress.written {
			return inKind("descriptors", refuse("its connection to its own port %d has data on its way, or an end that the task lacks", end.remote.Port()))
		}
	}
	return nil
}
