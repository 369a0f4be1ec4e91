//go:build amd64

package standby

import (
	"errors"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/watches"
)

// A fileWatcher is an inotify descriptor. Nothing but a change to a file can put an event in a queue, so one that has unread
// events is refused. The copy gets its watches last, so that it does not hear the standby being made.
//
// The source's watches go on hearing while it is frozen. The caller must abort if they hear anything: see
// [SourceTree.HasFileEvents].
type fileWatcher struct {
	// Watches are in the order of their numbers, and Next is the number that the next will have.
	Watches []fileWatch
	Next    int
}

type fileWatch struct {
	Number int
	Mask   uint32
	Path   string
}

// A watchedInode is a device and a number.
type watchedInode [2]uint64

func claimsFileWatcher(r *fileRecord) bool { return r.isAnonymous("inotify") }

// foresee finds the paths of the watched files, which may take a search of the task's root.
func (*fileWatcher) foresee(s *Source, r *fileRecord) error {
	if s.watchers == nil {
		s.watchers = map[int]bool{}
	}
	s.watchers[r.fd()] = true
	info, _ := os.ReadFile(procPath(s.pid, "fdinfo/%d", r.FD)) // If it has been closed since, it watches nothing.
	marks := watches.Parse(string(info))
	if slices.ContainsFunc(marks, func(m watches.Mark) bool { return m.Mask&watches.LookingEvents != 0 }) {
		return refuse("descriptor %d watches for opens or reads, and so would hear its own move", r.FD)
	}
	return s.findWatched(marks)
}

// findWatched adds what it can to the source's watchedPaths. It does not search in the freeze, nor twice for one file.
func (s *Source) findWatched(marks []watches.Mark) error {
	if s.watchedPaths == nil {
		s.watchedPaths = map[watchedInode]string{}
	}
	var mounts []*mountinfo.Info
	root, unopened := procPath(s.pid, "root"), map[uint64]map[uint64]watchedInode{}
	for _, m := range marks {
		inode := watchedInode{m.Device, m.Inode}
		path, hasSought := s.watchedPaths[inode]
		if s.leadsTo(path, m) {
			continue
		}
		if mounts == nil {
			var err error
			if mounts, err = mountinfo.PidMountInfo(s.pid); err != nil { //nolint:staticcheck // its successor only leaves the file to be opened
				return err
			}
		}
		s.watchedPaths[inode] = ""
		m.EachLink(root, mounts, func(link string) {
			if path, _ := os.Readlink(link); s.leadsTo(path, m) { // Otherwise that mount does not show it.
				s.watchedPaths[inode] = path
			}
		})
		if s.watchedPaths[inode] != "" || s.frozen || hasSought && path == "" {
			continue
		}
		if unopened[m.Device] == nil {
			unopened[m.Device] = map[uint64]watchedInode{}
		}
		unopened[m.Device][m.Inode] = inode
	}
	for _, mount := range mounts {
		wanted, top := unopened[unix.Mkdev(uint32(mount.Major), uint32(mount.Minor))], strings.TrimSuffix(root+mount.Mountpoint, "/")
		if info, err := os.Stat(top); err == nil && info.IsDir() {
			top += "/" // The search would not follow the link that is a process's root.
		}
		watches.FindInodes(top, wanted, func(path string, inode watchedInode) {
			s.watchedPaths[inode] = "/" + strings.Trim(path[len(root):], "/")
		})
	}
	return nil
}

// leadsTo goes by the mount's device, since an overlay may give a file that of its layer.
func (s *Source) leadsTo(path string, m watches.Mark) bool {
	var file, dir unix.Stat_t
	if path == "" || unix.Lstat(procPath(s.pid, "root%s", path), &file) != nil || file.Ino != m.Inode {
		return false
	}
	return file.Dev == m.Device || unix.Stat(procPath(s.pid, "root%s", path[:strings.LastIndex(path, "/")+1]), &dir) == nil && dir.Dev == m.Device
}

func (w *fileWatcher) read(s *Source, r *fileRecord) error {
	info, err := os.ReadFile(procPath(s.pid, "fdinfo/%d", r.FD))
	if err != nil {
		return err
	}
	marks := watches.Parse(string(info))
	if err := s.tree.fileEvents.add(s.pidfd, r.fd()); err != nil {
		return err
	}
	if s.tree.HasFileEvents() {
		return refuse("it has yet to read of changes to files that it watches")
	}
	if err := s.findWatched(marks); err != nil {
		return err
	}
	for _, m := range marks {
		path := s.watchedPaths[watchedInode{m.Device, m.Inode}]
		if path == "" || m.Mask&watches.LookingEvents != 0 {
			return refuse("descriptor %d watches for opens or reads, or a file that no known path leads to", r.FD)
		}
		w.Watches = append(w.Watches, fileWatch{m.Watch, m.Mask, path})
	}
	slices.SortFunc(w.Watches, func(a, b fileWatch) int { return a.Number - b.Number })
	w.Next, err = s.fileAt(r).NextWatch()
	return err
}

func (*fileWatcher) open(table *descriptorTable, _ *descriptor) int {
	return table.create(unix.SYS_INOTIFY_INIT1, 0)
}

// fill keeps a copy of the descriptor, which the standby closes if it is only a guest there.
func (w *fileWatcher) fill(t *Standby, d *descriptor) error {
	own, err := unix.PidfdGetfd(t.pidfd, d.FD, 0)
	if err != nil {
		return os.NewSyscallError("pidfd_getfd", err)
	}
	t.watchers = append(t.watchers, emptyWatcher{w, own})
	return nil
}

// An emptyWatcher is one of a standby's that has yet to get its watches.
type emptyWatcher struct {
	*fileWatcher
	own int
}

// fileWatchKind gives them those, once no process of the tree will touch a file again.
type fileWatchKind struct{}

func (fileWatchKind) sendAll(*SourceTree) error { return nil }

func (fileWatchKind) receiveAll(tree *StandbyTree) (failure error) {
	for _, t := range tree.all {
		for _, w := range t.watchers {
			if failure == nil {
				failure = w.start(t)
			}
		}
		t.closeWatchers()
	}
	return failure
}

func (t *Standby) closeWatchers() {
	for _, w := range t.watchers {
		closeDescriptor(w.own)
	}
	t.watchers = nil
}

func (w emptyWatcher) start(t *Standby) error {
	const setNext = 0x40044900 // This is INOTIFY_IOC_SETNEXTWD.
	for _, watch := range w.Watches {
		if err := unix.IoctlSetInt(w.own, setNext, watch.Number); err != nil {
			return refuse("this kernel cannot number a watch: %v", err)
		}
		if err := openInRoot(t.pid, watch.Path, unix.O_NOFOLLOW, func(link string) error { return watch.start(t, w.own, link) }); err != nil {
			return err
		}
	}
	if w.Next == 0 {
		return nil
	}
	return os.NewSyscallError("ioctl", unix.IoctlSetInt(w.own, setNext, w.Next))
}

// start refuses if another has changed the file since it arrived.
func (w fileWatch) start(t *Standby, own int, link string) error {
	number, err := unix.InotifyAddWatch(own, link, w.Mask|unix.IN_UNMOUNT) // Every watch hears that, and a mask may not be empty.
	if err != nil || number != w.Number {
		return refuse("%s cannot be watched as number %d: %v", w.Path, w.Number, err)
	}
	_, isChanged := t.tree.changedDirectories.Load(w.Path)
	if err := (watches.Search{Since: t.filesArrivedAt.UnixNano(), Mask: w.Mask, RestoredHere: isChanged}).Check(link); err != nil {
		return refuse("%v", err)
	}
	return nil
}

// fileEvents has copies of a frozen source's inotify descriptors.
type fileEvents struct {
	mu  sync.Mutex
	all []unix.PollFd
}

func (e *fileEvents) add(pidfd, fd int) error {
	own, err := unix.PidfdGetfd(pidfd, fd, 0)
	if err != nil {
		return os.NewSyscallError("pidfd_getfd", err)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.all = append(e.all, unix.PollFd{Fd: int32(own), Events: unix.POLLIN})
	return nil
}

// AwaitsFileEvents reports whether the stopped tree has yet to read of changes to its files, so that it would be refused if it were
// frozen now. It is only a hint.
func (tree *SourceTree) AwaitsFileEvents() bool {
	defer tree.fileEvents.close()
	for _, s := range tree.all {
		for fd := range s.watchers {
			if name, _ := os.Readlink(procPath(s.pid, "fd/%d", fd)); name == "anon_inode:inotify" {
				_ = tree.fileEvents.add(s.pidfd, fd) // The freeze meets any failure.
			}
		}
	}
	return tree.HasFileEvents()
}

// close must come before the source runs again, since a copy would keep a descriptor that it closes in its epoll sets.
func (e *fileEvents) close() {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, each := range e.all {
		closeDescriptor(int(each.Fd))
	}
	e.all = nil
}

// HasFileEvents reports whether the frozen tree's watches have heard of a change, which its standbys may have missed. The caller
// should ask once the task's files have been sent, and then until the release. It is safe for concurrent use.
func (tree *SourceTree) HasFileEvents() bool {
	e := &tree.fileEvents
	e.mu.Lock()
	defer e.mu.Unlock()
	for len(e.all) > 0 {
		ready, err := unix.Poll(e.all, 0)
		if !errors.Is(err, unix.EINTR) {
			return ready != 0
		}
	}
	return false
}
