package files

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// CheckRoot is [View.CheckMounted] for a container's root. It looks from the top of the mount namespace, since the process may
// have called chroot. mounts are where the container's own are.
func CheckRoot(pid int, path string, mounts []string) error {
	namespace, err := os.Open(fmt.Sprintf("/proc/%d/ns/mnt", pid))
	if absent(err) || errors.Is(err, unix.ESRCH) { // as in a cold move
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = namespace.Close() }()
	ours, err := readMounts()
	if err != nil {
		return err
	}
	real, _ := resolve(path)
	points, found := append([]string{""}, ours.under(real)...), map[string]status{}
	for _, rel := range points {
		found[rel], _ = statAt(atCwd, filepath.Join(real, rel), cachedOnly)
	}
	return spare.Thread(func() error {
		if err := unix.Unshare(unix.CLONE_FS); err != nil {
			return os.NewSyscallError("unshare", err)
		}
		if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNS); err != nil {
			return fmt.Errorf("enter the container's mounts: %w", err)
		}
		for _, rel := range points {
			at := filepath.Join("/", rel)
			covers := func(mount string) bool {
				mount, _ = resolve(mount)
				return mount != "" && within(at, mount)
			}
			if seen, _ := statAt(atCwd, at, cachedOnly); seen.inode != found[rel].inode && !slices.ContainsFunc(mounts, covers) {
				return obstacle("put them back, or restart the container", "%s no longer leads to the files that the container has at %s", filepath.Join(path, rel), at)
			}
		}
		return nil
	})
}
