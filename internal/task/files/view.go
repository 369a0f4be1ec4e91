package files

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	securejoin "github.com/cyphar/filepath-securejoin"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// CheckMounted fails unless a path still leads to the files that a container's process has mounted from it, at dest and
// below. The machine may since have replaced the path, or mounted on it. later are where the container's later mounts are.
func CheckMounted(pid int, path, dest string, later []string) error {
	top := fmt.Sprintf("/proc/%d/root", pid)
	err := compareViews(pid, top, path, dest, later)
	if _, ended := stat(top); absent(ended) || errors.Is(ended, unix.ESRCH) { // as in a cold move
		return nil
	}
	return err
}

func compareViews(pid int, top, path, dest string, later []string) error {
	inside := func(dest string) string {
		found, err := securejoin.SecureJoin(top, dest)
		if err != nil {
			return dest
		}
		return filepath.Join("/", found[len(top):])
	}
	covered := func(at string) bool {
		return slices.ContainsFunc(later, func(other string) bool { return within(at, inside(other)) })
	}
	ours, err := readMounts()
	text, unread := os.ReadFile(fmt.Sprintf("/proc/%d/mountinfo", pid))
	theirs, theirErr := mountinfo.GetMountsFromReader(bytes.NewReader(text), nil)
	if err := errors.Join(err, unread, theirErr); err != nil {
		return err
	}
	dest = inside(dest)
	real, _ := resolve(path)
	points := append([]string{""}, ours.under(real)...)
	for _, m := range theirs {
		if rel, ok := below(m.Mountpoint, dest); ok && rel != "" {
			points = append(points, rel)
		}
	}
	for _, rel := range points {
		at := filepath.Join(dest, rel)
		seen, unseen := statAt(atCwd, top+at, cachedOnly)
		found, _ := statAt(atCwd, filepath.Join(real, rel), cachedOnly)
		machines := unseen == nil && (isKernels(mountTable(theirs).of(seen)) || !seen.isDir() && !seen.isRegular())
		if seen.inode != found.inode && !machines && !covered(at) {
			return obstacle("put them back, or restart the container", "%s no longer leads to the files that the container has at %s", filepath.Join(path, rel), at)
		}
	}
	return nil
}

// maxLinkSearch bounds the names that are read in each directory when links are sought.
const maxLinkSearch = 1024

// findLinks returns where the symbolic links lead that lie in the common directories, or one level below them. The kernel
// does not tell which links a program has passed through.
func findLinks(mounts mountTable) map[string]string {
	links := map[string]string{}
	var search func(dir string, deeper bool)
	search = func(dir string, deeper bool) {
		s, err := statAt(atCwd, dir, cachedOnly|unix.AT_SYMLINK_NOFOLLOW)
		if m := mounts.of(s); err != nil || !s.isDir() || isKernels(m) || isRemote(m) {
			return
		}
		f, err := os.Open(dir)
		if err != nil {
			return
		}
		entries, _ := f.ReadDir(maxLinkSearch)
		_ = f.Close()
		for _, e := range entries {
			if path := filepath.Join(dir, e.Name()); e.IsDir() && deeper {
				search(path, false)
			} else if e.Type() == os.ModeSymlink {
				if real, err := filepath.EvalSymlinks(path); err == nil && !isCommon(real) {
					links[path] = real
				}
			}
		}
	}
	for _, dir := range append([]string{"/usr/local"}, commonDirs...) {
		if !within(dir, "/usr") || dir == "/usr/local" {
			search(dir, !isTemporary(dir) && !isSystems(dir) || dir == "/usr/local")
		}
	}
	return links
}

// addLinks counts as read each link that leads to files that the program has changed, so the target gets it or is refused.
func (p *pass) addLinks(h history, own []string) {
	if len(own) > 0 && p.links == nil && !p.hurried {
		p.links = findLinks(p.mounts)
	}
	for link, real := range p.links {
		if slices.ContainsFunc(own, func(dir string) bool { return within(dir, real) || within(real, dir) }) {
			h.add(filepath.Dir(link), filepath.Base(link), read)
		}
	}
}
