package files

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A task that watches its files for reads would take a move for a reader. So those are not read while it runs.

// readEvents have the same values for fanotify.
const readEvents = unix.IN_OPEN | unix.IN_ACCESS | unix.IN_CLOSE_NOWRITE

const remedyUnwatch = "watch only for changes, or move it cold"

// listeners has what a task watches for reads. A nil one has nothing.
type listeners struct {
	inodes     map[inode]bool
	everything bool // fanotify has marked a mount or a file system
	mounts     mountTable
}

func listenersAmong(holds []hold, mounts mountTable) (l *listeners) {
	for _, h := range holds {
		if h.watches == "" {
			continue
		}
		info, _ := os.ReadFile(h.watches) // or it has been closed
		for line := range strings.Lines(string(info)) {
			mark := hexFields(line)
			if mark["mask"]&readEvents == 0 {
				continue
			} else if l == nil {
				l = &listeners{inodes: map[inode]bool{}, mounts: mounts}
			}
			const minorBits = 20 // in the kernel's own numbers
			device := unix.Mkdev(uint32(mark["sdev"]>>minorBits), uint32(mark["sdev"]%(1<<minorBits)))
			l.inodes[inode{device, mark["ino"]}] = true
			l.everything = l.everything || mark["ino"] == 0
		}
	}
	return l
}

func hexFields(line string) map[string]uint64 {
	all := map[string]uint64{}
	for field := range strings.FieldsSeq(line) {
		key, value, _ := strings.Cut(field, ":")
		all[key], _ = strconv.ParseUint(value, 16, 64)
	}
	return all
}

// check fails if a file is watched.
func (l *listeners) check(path string, s status) error {
	if l == nil || !s.isDir() && !s.isRegular() {
		return nil
	}
	m := l.mounts.of(s) // an overlay or btrfs gives its files other devices than its own
	if l.everything || l.inodes[s.inode] || l.inodes[inode{unix.Mkdev(uint32(m.Major), uint32(m.Minor)), s.ino}] {
		return obstacle(remedyUnwatch, "the task watches %s for reads, and would be told of the move's", path)
	}
	return nil
}

// checkRoot also looks at the directory above, whose watch tells of all that it holds.
func (l *listeners) checkRoot(path string) error {
	if l == nil {
		return nil
	}
	for _, path := range []string{path, filepath.Dir(path)} {
		s, _ := stat(path)
		if err := l.check(path, s); err != nil {
			return err
		}
	}
	return nil
}
