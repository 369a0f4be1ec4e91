package files

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	securejoin "github.com/cyphar/filepath-securejoin"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// A View is what a container's process has mounted, beside the machine's mounts. It reads both once, at the first need.
type View struct {
	top          string
	ours, theirs func() (mountTable, error)
}

// Mounts are the machine's, as one round sees them. The table grows with the host's containers, and each read of it waits for
// a lock that the whole machine shares, so the round and all its views read it once.
type Mounts struct{ table func() (mountTable, error) }

// NewMounts returns those that the machine has at their first use.
func NewMounts() Mounts { return Mounts{sync.OnceValues(readMounts)} }

// NewView returns the view of a process.
func NewView(pid int, machines Mounts) View {
	return View{top: fmt.Sprintf("/proc/%d/root", pid), ours: machines.table, theirs: sync.OnceValues(func() (mountTable, error) {
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/mountinfo", pid))
		if err != nil {
			return nil, err
		}
		return mountinfo.GetMountsFromReader(bytes.NewReader(text), nil)
	})}
}

// MachinesMount returns the first that the machine has at a path, or nil.
func (v View) MachinesMount(path string) (*mountinfo.Info, error) {
	ours, err := v.ours()
	if at := slices.IndexFunc(ours, func(m *mountinfo.Info) bool { return m.Mountpoint == path }); at >= 0 {
		return ours[at], nil
	}
	return nil, err
}

// CheckMounted fails unless a path still leads to the files that the process has mounted from it, at dest and below. The
// machine may since have replaced the path, or mounted on it. later are where the container's later mounts are.
func (v View) CheckMounted(path, dest string, later []string) error {
	err := v.compare(path, dest, later)
	if _, ended := stat(v.top); absent(ended) || errors.Is(ended, unix.ESRCH) { // as in a cold move
		return nil
	}
	return err
}

func (v View) compare(path, dest string, later []string) error {
	top := v.top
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
	ours, err := v.ours()
	theirs, theirErr := v.theirs()
	if err := errors.Join(err, theirErr); err != nil {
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
		machines := unseen == nil && (isKernels(theirs.of(seen)) || !seen.isDir() && !seen.isRegular())
		if seen.inode != found.inode && !machines && !covered(at) {
			return obstacle("put them back, or restart the container", "%s no longer leads to the files that the container has at %s", filepath.Join(path, rel), at)
		}
	}
	return nil
}
