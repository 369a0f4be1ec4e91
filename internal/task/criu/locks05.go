package criu

import (
	"errors"
	"fmt"
	"io/fs"

	filelock "github.com/checkpoint-restore/go-criu/v8/crit/images/file-lock"
	"golang.org/x/sys/unix"
)

// retakeLocks gives a restored tree the fcntl locks in CRIU's image. A supervisor of 0.5 sends no other list of them.
func retakeLocks(tree Tree, images Images) error {
	const posix = 1 // the kernel's FL_POSIX
	ids, err := tree.ids(false)
	if err != nil {
		return err
	}
	var all []func() error
	err = editEntries(images.path("filelocks.img"), func(e *filelock.FileLockEntry) error {
		s := subject{descriptor: descriptor{pid: ids[int(e.GetPid())], number: int(e.GetFd())}}
		s.name, _ = nameOf(s.link()) // which only a failure quotes
		l := lock{Kind: "POSIX", Write: e.GetType() == unix.F_WRLCK, Start: e.GetStart(), Length: e.GetLen()}
		if e.GetFlag() == posix {
			all = append(all, func() error { return takeLocks(s, []lock{l}) })
		}
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) { // so it has none
		return nil
	}
	for i := 0; i < len(all) && err == nil; i++ {
		err = all[i]()
	}
	if err != nil {
		return fmt.Errorf("restore a lock: %w", err)
	}
	return nil
}
