package files

import (
	"encoding/binary"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A deletionGuard lets go of a file in memory as soon as the task deletes it. The sender's mapping or descriptor would
// otherwise keep its pages until the next round. They count against the task's limit, so a task that then used the room
// which it had made would be killed.
type deletionGuard struct {
	mu     sync.Mutex
	events *os.File // an inotify instance, or nil
	fd     int      // of events
	held   map[int]*heldFile
	// mapped has the file of each mapping, by its first byte.
	mapped map[*byte]*heldFile
}

// A heldFile is the sender's holds on one inode.
type heldFile struct {
	watch    int
	open     *os.File
	mappings map[*byte][]byte
}

// hold returns nil if the file cannot be watched. It needs mu.
func (g *deletionGuard) hold(f *os.File) *heldFile {
	if g.events == nil {
		fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
		if err != nil {
			return nil
		}
		g.events, g.fd = os.NewFile(uintptr(fd), "inotify"), fd
		g.held, g.mapped = map[int]*heldFile{}, map[*byte]*heldFile{}
		go g.listen(g.events)
	}
	watch, err := unix.InotifyAddWatch(g.fd, fdPath(int(f.Fd())), unix.IN_ATTRIB) // which reports the loss of a name
	if err != nil {
		return nil
	}
	if g.held[watch] == nil {
		g.held[watch] = &heldFile{watch: watch, mappings: map[*byte][]byte{}}
	}
	return g.held[watch]
}

// unwatch ends the watch on a file that is no longer held. It needs mu.
func (g *deletionGuard) unwatch(h *heldFile) {
	if h.open == nil && len(h.mappings) == 0 && g.held[h.watch] == h {
		_, _ = unix.InotifyRmWatch(g.fd, uint32(h.watch)) // It may have ended with its file.
		delete(g.held, h.watch)
	}
}

// guardOpen covers a descriptor until the result is called, which must be before its Close. Once the file is deleted, the
// descriptor reads as if it had been emptied, and the next round finds that it has gone.
func (g *deletionGuard) guardOpen(f *os.File) (done func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	h := g.hold(f)
	if h == nil {
		return func() {}
	}
	h.open = f
	h.emptyIfDeleted()
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		h.open = nil
		g.unwatch(h)
	}
}

// guardMapping covers a mapping of an open file until forget, and reports whether it can.
func (g *deletionGuard) guardMapping(f *os.File, m []byte) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	h := g.hold(f)
	if h == nil {
		return false
	}
	if now, err := fstatRaw(f); err != nil || now.Nlink == 0 { // It was deleted before the watch began.
		g.unwatch(h)
		return false
	}
	h.mappings[&m[0]], g.mapped[&m[0]] = m, h
	return true
}

// guards reports whether a mapping that guardMapping was given still shows its file.
func (g *deletionGuard) guards(m []byte) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.mapped[&m[0]] != nil
}

// forget comes before any mapping is unmapped.
func (g *deletionGuard) forget(m []byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if h := g.mapped[&m[0]]; h != nil {
		delete(h.mappings, &m[0])
		delete(g.mapped, &m[0])
		g.unwatch(h)
	}
}

// close follows the end of every hold. The guard may be used again.
func (g *deletionGuard) close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if events := g.events; events != nil {
		go func() { _ = events.Close() }() // which waits for the kernel's readers, for some milliseconds
	}
	g.events, g.held, g.mapped = nil, nil, nil
}

func (g *deletionGuard) listen(events *os.File) {
	var buf [4096]byte
	for {
		n, err := events.Read(buf[:])
		if err != nil { // It has been closed.
			return
		}
		g.mu.Lock()
		for rest := buf[:n]; len(rest) > 0 && g.events == events; rest = rest[unix.SizeofInotifyEvent:] { // A file's events have no name.
			g.hear(int(int32(binary.NativeEndian.Uint32(rest))), binary.NativeEndian.Uint32(rest[4:]))
		}
		g.mu.Unlock()
	}
}

func (g *deletionGuard) hear(watch int, mask uint32) {
	if mask&unix.IN_Q_OVERFLOW != 0 {
		for _, h := range g.held {
			g.release(h)
		}
	}
	if h := g.held[watch]; h != nil {
		g.release(h)
	}
}

// release is for a file whose attributes have changed. A mapping cannot tell whether it has a name, so it goes anyway. Its
// addresses stay reserved for a comparison that is under way, which finds no pages there.
func (g *deletionGuard) release(h *heldFile) {
	for first, m := range h.mappings {
		// Ignore errors: the mapping is then let go in the next round.
		_, _ = unix.MmapPtr(-1, 0, unsafe.Pointer(first), uintptr(len(m)), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_FIXED)
		delete(g.mapped, first)
	}
	clear(h.mappings)
	h.emptyIfDeleted()
	g.unwatch(h)
}

func (h *heldFile) emptyIfDeleted() {
	if h.open == nil {
		return
	}
	if now, err := fstatRaw(h.open); err != nil || now.Nlink > 0 {
		return
	}
	// Ignore errors: the file is then let go once it has been sent.
	if empty, err := unix.MemfdCreate("deleted", unix.MFD_CLOEXEC); err == nil {
		_ = unix.Dup3(empty, int(h.open.Fd()), unix.O_CLOEXEC)
		_ = unix.Close(empty)
	}
}

func fstatRaw(f *os.File) (s unix.Stat_t, err error) {
	err = unix.Fstat(int(f.Fd()), &s)
	return s, err
}
