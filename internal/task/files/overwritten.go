package files

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A mapping keeps to the image's file when that is overwritten in the layer, and a restore would map the new one.

const remedyReload = "restart that process, or move it cold"

// checkLoaded fails if a process runs other code than a file of its layer now has.
func (p *pass) checkLoaded(n *name) error {
	if n.channel.upper == "" || p.task.Cold || len(p.mappers[n.inode]) == 0 || p.knows(n) {
		return nil
	}
	marks, _ := pin{link: filepath.Join(n.channel.upper, n.rel)}.xattrs() // or it is not there
	if !slices.ContainsFunc(marks, func(x xattr) bool { return strings.HasSuffix(x.name, ".overlay.origin") }) {
		return nil
	}
	return unlessDisplaced(n.channel.at(n.rel, func(s spot) error {
		f, err := s.open(unix.O_RDONLY)
		if err != nil {
			return err
		}
		defer func() { _ = f.Close() }()
		for _, pid := range p.mappers[n.inode] {
			if stale, err := runsOtherCode(pid, f, n.inode); stale {
				return obstacle(remedyReload, "a process has loaded /%s from its image, and that file has since been overwritten", n.rel)
			} else if err != nil && !absent(err) && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
		return nil
	}))
}

func runsOtherCode(pid int, f *os.File, file inode) (bool, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false, err
	}
	areas, err := process.ProcMaps()
	if err != nil {
		return false, err
	}
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	if err != nil {
		return false, err
	}
	defer func() { _ = memory.Close() }()
	loaded, stored := make([]byte, blockSize), make([]byte, blockSize)
	for _, a := range areas {
		if !a.Perms.Execute || a.Perms.Write {
			continue
		} else if s, _ := stat(fmt.Sprintf("/proc/%d/map_files/%x-%x", pid, a.StartAddr, a.EndAddr)); s.inode != file {
			continue
		}
		for at := a.StartAddr; at < a.EndAddr; at += blockSize {
			n, _ := memory.ReadAt(loaded[:min(a.EndAddr-at, blockSize)], int64(at)) // the rest is beyond its file's end, or unmapped by now
			has, _ := f.ReadAt(stored[:n], a.Offset+int64(at-a.StartAddr))
			if clear(stored[has:n]); !bytes.Equal(loaded[:n], stored[:n]) {
				return true, nil
			}
		}
	}
	return false, nil
}
