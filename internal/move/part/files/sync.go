package files

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// Above these numbers of files, a round syncs their whole file systems. That waits for other tasks' writes too, so
	// the freeze is slower to choose it.
	manyFiles, manyFilesInFreeze = 128, 4096
	parallelSyncs                = 8
)

// syncFile is a variable so that tests can see what reaches stable storage.
var syncFile = func(f *os.File, wholeSystem bool) error {
	if wholeSystem {
		return os.NewSyscallError("syncfs", unix.Syncfs(int(f.Fd())))
	}
	if err := f.Sync(); !errors.Is(err, unix.EINVAL) { // as on a squashfs, which has nothing to write
		return err
	}
	return nil
}

// A syncer puts files on stable storage. The kernel tells of a failed write only once to descriptors that are opened
// after it, so a syncer uses those that were open before.
type syncer struct {
	many    int                 // see manyFiles
	systems map[uint64]*os.File // by device

	dirty   map[*os.File]bool // of the systems
	named   map[string]func(func(spot) error) error
	written []*os.File
	writes  int
}

func newSyncer() *syncer {
	return &syncer{many: manyFiles, systems: map[uint64]*os.File{}, dirty: map[*os.File]bool{}, named: map[string]func(func(spot) error) error{}}
}

// nearest returns as much of a path as exists.
func nearest(path string) (string, status, error) {
	s, err := lstat(path)
	if dir := filepath.Dir(path); absent(err) && dir != path {
		return nearest(dir)
	}
	return path, s, err
}

// system opens the file system on which a path is or will be. It returns nil for one in memory.
func (y *syncer) system(path string) (*os.File, error) {
	path, _, err := nearest(path)
	if err != nil || inMemory(path) {
		return nil, err
	}
	s, err := stat(path)
	if err != nil || !s.isDir() && !s.isRegular() {
		path = filepath.Dir(path)
		s, err = stat(path)
	}
	if err == nil && y.systems[s.dev] == nil {
		y.systems[s.dev], err = os.Open(path)
	}
	return y.systems[s.dev], err
}

// add notes a directory, or a file that another has written.
func (y *syncer) add(system *os.File, path string, at func(func(spot) error) error) {
	y.dirty[system], y.named[path] = true, at
}

func (y *syncer) addPath(system *os.File, path string) {
	y.add(system, path, func(f func(spot) error) error { return root{path: path, trusted: true}.at("", f) })
}

// addWayTo notes the directories that lead to a path within its file system.
func (y *syncer) addWayTo(system *os.File, path string) {
	inner, _ := stat(path)
	for _, dir := range ancestors(path) {
		if s, err := lstat(dir); err == nil && s.dev == inner.dev {
			y.addPath(system, dir)
		}
	}
}

func (y *syncer) wholeSystems() bool { return len(y.named)+y.writes > y.many }

// take closes a file that was written, once it is synced.
func (y *syncer) take(system, f *os.File) error {
	y.dirty[system], y.written, y.writes = true, append(y.written, f), y.writes+1
	if len(y.written) <= manyFiles {
		return nil
	}
	return y.syncWritten().Wait()
}

func (y *syncer) syncWritten() *errgroup.Group {
	jobs := new(errgroup.Group)
	jobs.SetLimit(parallelSyncs)
	for _, f := range y.written {
		if y.wholeSystems() {
			jobs.Go(f.Close)
		} else {
			jobs.Go(func() error { return errors.Join(syncFile(f, false), f.Close()) })
		}
	}
	y.written = nil
	return jobs
}

// sync deals with all that has been noted.
func (y *syncer) sync() (failed error) {
	jobs := y.syncWritten()
	if y.wholeSystems() {
		clear(y.named)
		delete(y.dirty, nil)
		for system := range y.dirty {
			jobs.Go(func() error { return syncFile(system, true) })
		}
	}
	for _, at := range y.named {
		failed = errors.Join(failed, unlessDisplaced(at(func(s spot) error {
			if now, err := s.stat(); err != nil || !now.isDir() && !now.isRegular() {
				return err
			}
			f, err := s.open(unix.O_RDONLY)
			if err == nil {
				jobs.Go(func() error { return errors.Join(syncFile(f, false), f.Close()) })
			}
			return err
		})))
	}
	clear(y.named)
	clear(y.dirty)
	y.writes = 0
	return errors.Join(failed, jobs.Wait())
}

// commitLogs has each btrfs commit its transaction, which unlike a syncfs waits for no file's data. Until then an fsync is
// only in its log, from which a power cut can bring a file back under its hidden name once the task has removed it.
func (y *syncer) commitLogs() error {
	const startSync, waitSync = 0x80089418, 0x40089416 // BTRFS_IOC_START_SYNC and BTRFS_IOC_WAIT_SYNC
	for _, f := range y.systems {
		var system unix.Statfs_t
		if err := unix.Fstatfs(int(f.Fd()), &system); err != nil {
			return os.NewSyscallError("fstatfs", err)
		}
		if uint32(system.Type) != unix.BTRFS_SUPER_MAGIC || system.Flags&unix.ST_RDONLY != 0 {
			continue
		}
		var transaction uint64
		for _, request := range []uintptr{startSync, waitSync} {
			if _, _, errno := unix.Syscall(unix.SYS_IOCTL, f.Fd(), request, uintptr(unsafe.Pointer(&transaction))); errno != 0 {
				return &fs.PathError{Op: "commit the btrfs of", Path: f.Name(), Err: errno}
			}
		}
	}
	return nil
}

// close gives up on what has not been synced.
func (y *syncer) close() {
	for _, f := range y.written {
		_ = f.Close()
	}
	for _, f := range y.systems {
		_ = f.Close()
	}
	*y = *newSyncer()
}

// syncPaths is for files that no syncer has followed.
func syncPaths(paths []string) error {
	y, systems := newSyncer(), map[string]*os.File{}
	defer y.close()
	for _, path := range paths {
		dir := filepath.Dir(path)
		if _, known := systems[dir]; !known {
			var err error
			if systems[dir], err = y.system(dir); err != nil {
				return err
			}
		}
		y.addPath(systems[dir], path)
		y.addPath(systems[dir], dir)
	}
	return y.sync()
}
