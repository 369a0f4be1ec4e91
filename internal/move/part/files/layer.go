package files

import (
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// hasMark reports whether the kernel has given a file of an overlay's upper directory one of its marks.
func hasMark(upper, rel, mark string) (has bool, err error) {
	err = root{path: upper, trusted: true}.at(rel, func(s spot) error {
		now, err := s.stat()
		if err != nil {
			return err
		}
		return s.pinned(now.kind(), func(file pin, _ status) error {
			all, err := file.xattrs()
			has = slices.ContainsFunc(all, func(x xattr) bool { return strings.HasSuffix(x.name, ".overlay."+mark) })
			return err
		})
	})
	return has, err
}

// clearRuntimes removes the links and directories that the target's runtime has put in a layer, and that the container has
// removed from its own. It follows the first round, since the mount points are made after that.
func (r *Receiver) clearRuntimes() error {
	for _, p := range r.places {
		if p.upper != "" && r.rounds == 1 && !r.task.Cold {
			if err := r.clearUnsent(p, ""); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Receiver) clearUnsent(p *place, dir string) error {
	return root{path: p.upper, trusted: true}.at(dir, func(upper spot) error {
		return upper.each(func(child spot) error {
			rel := filepath.Join(dir, child.name)
			now, err := child.stat()
			if err == nil && now.isDir() {
				err = r.clearUnsent(p, rel)
			}
			if err != nil || r.arrived[filepath.Join(p.path, rel)] != nil || !now.isDir() && now.kind() != unix.S_IFLNK {
				return err
			} else if images, err := hasMark(p.upper, rel, "origin"); err != nil || images {
				return err
			}
			return p.at(rel, func(s spot) error {
				if now.isDir() && s.each(func(spot) error { return errFound }) != nil {
					return nil
				}
				r.changing(p, s)
				return s.remove(now.isDir())
			})
		})
	})
}
