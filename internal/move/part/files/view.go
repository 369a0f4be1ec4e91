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
