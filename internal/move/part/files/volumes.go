package files

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// maxLinks is how many the kernel follows in one path.
const maxLinks = 40

const remedyDeclare = "start it with perch run --volume for each of its directories, by the path that it uses, or keep them on storage that the hosts share"

// Volumes are the directories that were declared a program's, by absolute paths that may pass through symbolic links.
type Volumes []string

// NewVolumes fails unless each path leads to a directory that could be a program's.
func NewVolumes(paths []string) (all Volumes, err error) {
	for _, given := range paths {
		path, err := filepath.Abs(given)
		if err != nil {
			return nil, err
		}
		meant, err := stat(given)
		if err != nil {
			return nil, err
		}
		mounts, err := readMounts()
		if err != nil {
			return nil, err
		}
		real, _ := follow(path)
		switch found, _ := lstat(real); {
		case !meant.isDir():
			return nil, fmt.Errorf("%s is not a directory", given)
		case found.inode != meant.inode:
			return nil, fmt.Errorf("%s goes up from a symbolic link; give it without the dots", given)
		case real == "/" || isKernels(mounts.of(found)):
			return nil, fmt.Errorf("%s is the machine's own", given)
		}
		all = append(all, path)
	}
	return all, nil
}

// follow returns where an absolute path leads, or nothing, and every symbolic link on the way.
func follow(path string) (real string, links []string) {
	real = "/"
	for rest := strings.Split(path, "/"); len(rest) > 0; {
		next := filepath.Join(real, rest[0])
		s, err := lstat(next)
		if rest = rest[1:]; err == nil && s.kind() != unix.S_IFLNK {
			real = next
			continue
		}
		target, err := os.Readlink(next)
		if err != nil || len(links) == maxLinks {
			return "", links
		} else if filepath.IsAbs(target) {
			real = "/"
		}
		links, rest = append(links, next), append(strings.Split(target, "/"), rest...)
	}
	return real, links
}

// locate returns the directories to which the volumes now lead, and the links on the way.
func (v Volumes) locate() (dirs, links []string) {
	for _, path := range v {
		real, passed := follow(path)
		if links = append(links, passed...); real != "" {
			dirs = append(dirs, real)
		}
	}
	return dirs, links
}

// Declare says which directories are the program's.
func (r *Recorder) Declare(v Volumes) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.volumes = v
}

// madeDirs returns the directories that the program has made or renamed in common ones.
func (h history) madeDirs() (own []string) {
	leadsToUsed := map[string]bool{}
	for dir := range h.dirs {
		for ; !leadsToUsed[dir]; dir = filepath.Dir(dir) {
			leadsToUsed[dir] = true
		}
	}
	for dir, d := range h.dirs {
		for name, u := range d.names {
			if path := filepath.Join(dir, name); d.common && u.has(changed) && name != "." {
				s, err := lstat(path)
				renamed := err != nil && leadsToUsed[path] // since it was heard of
				if (renamed || s.isDir()) && (u.has(made|placed) && !isAnyones(path) || !h.dirs[path].common && !isCommon(path)) {
					own = append(own, path)
				}
			}
		}
	}
	return own
}

// isAnyones reports whether a common directory is made by whichever program first needs it, as ~/.cache is.
func isAnyones(dir string) bool {
	if !isTemporary(dir) && !strings.Contains(dir, "/.") && !within(dir, "/run") {
		return false
	}
	s, _ := lstat(dir)
	return s.isDir() && isCommon(dir)
}

// ownDirs returns the directories that are wholly the program's, and the mounts in them. The links that lead to its
// volumes count as read, so the target gets them or is refused. So do the common directories that it has made.
func (p *pass) ownDirs(h history) []string {
	own, links := h.volumes.locate()
	own = append(own, h.madeDirs()...)
	for dir, d := range maps.Clone(h.dirs) {
		for name, u := range d.names {
			if path := filepath.Join(dir, name); d.common && u.has(made) && isAnyones(path) {
				h.add(path, ".", read)
			}
		}
	}
	for _, link := range links {
		h.add(filepath.Dir(link), filepath.Base(link), read)
	}
	for _, m := range p.mounts {
		if withinAny(m.Mountpoint, own) && !p.task.Recorder.ignores(m) && shown(m) {
			own = append(own, m.Mountpoint)
		}
	}
	return own
}

// isInstalled reports whether a path is one of which each machine has its own, and where no program keeps data.
func isInstalled(path string) bool { return isSystems(path) && !withinAny(path, dataDirs) }

// checkLink fails if a link among a program's own files leads to a directory that a move would leave behind, as a
// database's tablespace does. A file that it leads to counts as read, and so do the links on its way.
func (p *pass) checkLink(link string) error {
	real, way := follow(link)
	s, err := lstat(real)
	if err != nil {
		return nil
	}
	m := p.mounts.of(s)
	stays := !withinAny(real, p.own) && !isInstalled(real) && !p.task.Recorder.ignores(m)
	if scratch := isTemporary(real) || slices.Contains(scratchDirs, real); stays && s.isDir() && !scratch && !isRemote(m) {
		return obstacle(remedyDeclare, "%s leads to %s, which is not among the program's volumes", link, real)
	} else if stays && s.isRegular() {
		way = append(way, real)
	}
	if slices.ContainsFunc(way, func(path string) bool { return withinAny(path, []string{"/proc", "/sys"}) }) { // as by /dev/stdout
		return nil
	}
	for _, path := range way {
		if s, err := lstat(path); err == nil && !withinAny(path, p.own) && !isInstalled(path) && !p.task.Recorder.ignores(p.mounts.of(s)) {
			p.linked[path] = true
		}
	}
	return nil
}
