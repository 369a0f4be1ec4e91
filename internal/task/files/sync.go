package files

import (
	"errors"
	"os"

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
	return f.Sync()
}

// sync puts all that a round has done on stable storage.
func (r *Receiver) sync(final bool) error {
	wholeSystems := len(r.unsynced) > manyFilesInFreeze || !final && len(r.unsynced) > manyFiles
	var jobs errgroup.Group
	jobs.SetLimit(parallelSyncs)
	jobs.Go(r.journal.sync)
	var failed error
	done := map[uint64]bool{}
	for _, at := range r.unsynced {
		failed = errors.Join(failed, unlessDisplaced(at(func(s spot) error {
			now, err := s.stat()
			if err != nil || done[now.mount] || !now.isDir() && !now.isRegular() {
				return err
			}
			f, err := s.open(unix.O_RDONLY)
			if done[now.mount] = wholeSystems; err == nil {
				jobs.Go(func() error { return errors.Join(syncFile(f, wholeSystems), f.Close()) })
			}
			return err
		})))
	}
	clear(r.unsynced)
	return errors.Join(failed, jobs.Wait())
}
