// Package lines keeps a move from tearing a line of a file in /proc that its task has read in part.
//
// The copy of such a file can only be given an offset, and its text has other lengths. So the source says what remains of the line,
// and the target moves the offset to the nearest place where its own text goes on so.
package lines

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/hidden"
)

// A Place is where a reader is in a line. It is zero if that is not known.
type Place struct {
	IsKnown bool
	// Rest ends with the newline, and is empty at a line's start.
	Rest []byte
}

// plainFiles have the same text whoever reads them, as do those in net. Others, such as cgroup, go by their reader's namespaces, and
// the target's search would leave the mover's text in them.
var plainFiles = []string{
	"cpuinfo", "diskstats", "interrupts", "maps", "meminfo", "numa_maps", "smaps", "smaps_rollup", "status", "vmstat",
}

// Find takes any open file of a stopped process, and the path by which that process knows it.
func Find(name string, file hidden.File) (Place, error) {
	isPlain := slices.Contains(plainFiles, path.Base(name)) || path.Base(path.Dir(name)) == "net"
	if !isPlain || !strings.Contains(name, "/proc/") {
		return Place{}, nil
	}
	rest, isKnown, err := file.RestOfLine()
	return Place{isKnown, rest}, err
}

// reach is how far an offset may move, in either direction.
const reach = 8 << 10

// Resume is for a place that is known. It takes a descriptor of the restored file, which has the source's offset.
// It leaves that if the text nearby has no such place.
func (p Place) Resume(fd int) error {
	offset, err := unix.Seek(fd, 0, io.SeekCurrent)
	if err != nil {
		return os.NewSyscallError("lseek", err)
	}
	start := max(offset-reach, 0)
	text, err := readAt(fd, start, offset+reach-start)
	if err != nil || start+int64(len(text)) < offset { // Its reader meets that failure too, or else the file's end.
		return nil
	}
	_, err = unix.Seek(fd, start+int64(p.nearest(text, int(offset-start))), io.SeekStart)
	return os.NewSyscallError("lseek", err)
}

// nearest returns the place in a text that is nearest to some index, or that index if there is none.
func (p Place) nearest(text []byte, index int) int {
	fits := func(at int) bool {
		if len(p.Rest) == 0 {
			return at > 0 && at <= len(text) && text[at-1] == '\n'
		}
		return at >= 0 && at < len(text) && bytes.HasPrefix(text[at:], p.Rest)
	}
	for distance := range len(text) {
		for _, at := range []int{index + distance, index - distance} {
			if fits(at) {
				return at
			}
		}
	}
	return index
}

// readAt reads on after a short count, since such a file gives about a page at a time.
func readAt(fd int, start, size int64) ([]byte, error) {
	text := make([]byte, size)
	for filled := 0; filled < len(text); {
		n, err := unix.Pread(fd, text[filled:], start+int64(filled))
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil || n == 0 {
			return text[:filled], err
		}
		filled += n
	}
	return text, nil
}
