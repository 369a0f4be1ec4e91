package files

import (
	"encoding/binary"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/inodes"
)

// A file's times do not show every change. Two writes in one tick of the clock have one time. A write through a mapping
// sets none if its page is dirty already, and in a tmpfs never does. So a file is read again if the task has it mapped for
// writing, or if it has set off its watch. Otherwise one of these must show that it is unchanged:
//
//   - It had no writer when it was read, and the task has none now. Any that came and went would have set off its watch.
//     That does not hold in an overlay, whose watch hears no unmapping.
//   - It is on a disk, had no writer when it was read, and was old enough then that a new one would change its time.
//   - The same, though it was open for writing, if it was not mapped. Its watch hears the end of a write that had begun.
//
// The kernel says what writers a file has as it is read. A list of the task's holds would not do, since the task then runs.

// coarsest is the longest tick of any file system's clock. It is a variable so that tests need not wait so long.
var coarsest = 2 * time.Second

// minWatched is the size below which a file whose times would do gets a watch only among the first spareWatches.
const minWatched, spareWatches = 64 << 10, 2048

// maxWatches leaves the machine most of its own. The kernel allows at least 8,192.
var maxWatches = sync.OnceValue(func() int {
	text, _ := os.ReadFile("/proc/sys/fs/inotify/max_user_watches")
	limit, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return max(limit/16, 4096)
})

// A watcher tells which files a writer has let go of. Without inotify it watches nothing.
type watcher struct {
	fd    int // or zero, before the first watch
	quiet map[int]bool
}

// anyChange has the events by which a file may come to differ.
const anyChange = unix.IN_MODIFY | unix.IN_ATTRIB | unix.IN_CLOSE_WRITE

// add returns a file's watch, or zero.
func (w *watcher) add(f *os.File, events uint32) int {
	if w.quiet == nil {
		w.quiet = map[int]bool{}
		w.fd, _ = unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	}
	if len(w.quiet) >= maxWatches() {
		return 0
	}
	watch, err := unix.InotifyAddWatch(w.fd, fdPath(int(f.Fd())), events|unix.IN_ONESHOT)
	if err != nil {
		return 0
	}
	w.quiet[watch] = true
	return watch
}

// collect forgets the watches that have been set off.
func (w *watcher) collect() {
	var buf [4096]byte
	for w.fd > 0 {
		n, err := unix.Read(w.fd, buf[:])
		if err != nil {
			return
		}
		for events := buf[:n]; len(events) > 0; events = events[unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(events[12:]):] {
			if binary.NativeEndian.Uint32(events[4:])&unix.IN_Q_OVERFLOW != 0 {
				clear(w.quiet)
			}
			delete(w.quiet, int(int32(binary.NativeEndian.Uint32(events))))
		}
	}
}

func (w *watcher) close() {
	if w.fd > 0 {
		_ = unix.Close(w.fd)
	}
	*w = watcher{}
}

// A copied file is one as the target has it.
type copied struct {
	status                  // from before it was read, with its extended attributes
	target string           // of a symbolic link
	blocks map[int64]*block // each that is not a hole, by its offset
	watch  int
	// settled says that its times will show any change, and idle that they will but for a write that had begun.
	settled, idle bool
	// audible says that its watch alone will.
	audible bool
	// reserved is its room that holds no data.
	reserved extents
	kept     uint64 // as for its name
}

// unchanged reports whether a file is certainly as it was sent.
func (p *pass) unchanged(c *copied, now status) bool {
	if c.inode != now.inode || c.ctime != now.ctime || c.size != now.size || p.mapped[now.inode] {
		return false
	}
	if c.watch == 0 {
		return c.settled && !p.writable[now.inode]
	}
	return p.watcher.quiet[c.watch] && (c.idle || c.audible && !p.writable[now.inode])
}

// isOld reports whether any change from now on will give a file another time.
func (p *pass) isOld(s status) bool {
	return time.Unix(s.ctime.Unix()).Before(p.began.Add(-coarsest))
}

// newCopy returns the record of a regular file that is about to be read, with the evidence that later rounds may go by.
func (p *pass) newCopy(n *name, f *os.File, now status) (_ *copied, err error) {
	c := &copied{status: now}
	if p.final {
		return c, nil
	}
	w, unknown := inodes.Of(int(f.Fd()))
	timed := unknown == nil && !w.InMemory && w.Mappings == 0
	unwritten := unknown == nil && !w.Any()
	if spare := len(p.watcher.quiet) < spareWatches; spare || now.size >= minWatched || !timed || !unwritten || !p.isOld(now) {
		c.watch = p.watcher.add(f, anyChange)
		if c.status, err = fstat(f); err != nil {
			return nil, err
		}
	}
	c.idle = timed && p.isOld(c.status)
	c.settled = c.idle && unwritten
	// Without the kernel's count, only the task's own writers are known.
	c.audible = !n.channel.overlay && (unwritten || unknown != nil && !p.writable[now.inode])
	return c, nil
}
