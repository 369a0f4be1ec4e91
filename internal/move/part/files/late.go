package files

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

// A gap is the time in which a program could reach a new mount that its recorder had yet to mark.
type gap struct{ from, to time.Time }

// doubt returns a function that fails while a mount has a file that last changed in the gap, since nothing says who
// changed it. Only a move calls that, because a walk would keep the mount from being removed.
func (g gap) doubt(top string) func() error {
	changed := sync.OnceValue(func() []string { return g.changes(top) })
	return func() error {
		for _, path := range changed() {
			if info, err := os.Lstat(path); err == nil && g.saw(info) {
				return fmt.Errorf("%s changed as soon as it was mounted; touch it if it is not the program's", path)
			}
		}
		return nil
	}
}

func (g gap) saw(info fs.FileInfo) bool {
	changed := time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix())
	return !changed.Before(g.from) && !changed.After(g.to)
}

func (g gap) changes(top string) (paths []string) {
	mount, err := lstat(top)
	if names, _ := os.ReadDir(top); err != nil || len(names) == 0 && inMemory(top) { // its root was made as it was mounted
		return nil
	}
	_ = filepath.Walk(top, func(path string, info fs.FileInfo, err error) error {
		if err != nil { // its removal was heard
			return nil
		}
		if info.IsDir() {
			if s, err := lstat(path); err != nil || s.mount != mount.mount {
				return filepath.SkipDir
			}
		}
		if g.saw(info) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// unrecorded returns the writable mounts in which the program may have made changes that were not heard.
func (h history) unrecorded() []watchedMount {
	all := h.blind
	for _, m := range h.late {
		if m.blind = m.doubt(); m.blind != nil {
			all = append(all, m)
		}
	}
	return all
}
