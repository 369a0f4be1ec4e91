package criu

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

// A standby leaves every file on NFS to CRIU. This file finds, before the freeze, those at which CRIU would fail.

// sillyName is what NFS's client renames a file to when it is deleted while it is open.
var sillyName = regexp.MustCompile(`^\.nfs[0-9a-f]{16,}$`)

func checkFilesOnNFS(tree Tree) error { return checkServedFiles(tree, "nfs", "nfs4") }

// checkServedFiles looks at the open files on some types of file system.
func checkServedFiles(tree Tree, types ...string) error {
	all, err := mountinfo.PidMountInfo(tree.viewer()) //nolint:staticcheck // its successor only leaves the file to be opened
	if err != nil {
		return err
	}
	served, isOther := map[uint64]bool{}, mountinfo.FSTypeFilter(types...)
	for _, m := range all {
		if skip, _ := isOther(m); !skip {
			served[uint64(m.ID)] = true
		}
	}
	if len(served) == 0 {
		return nil
	}
	return eachDescriptor(tree, func(d descriptor) error {
		if !strings.HasPrefix(d.name, "/") {
			return nil
		}
		var file unix.Statx_t
		err := unix.Statx(unix.AT_FDCWD, d.link(), unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &file)
		if err != nil || !served[file.Mnt_id] { // It has been closed, or the dump meets that failure.
			return nil
		}
		return d.checkServed(procPath(tree.viewer(), "root"))
	})
}

func (d descriptor) checkServed(root string) error {
	if sillyName.MatchString(filepath.Base(strings.TrimSuffix(d.name, deletedMark))) {
		return mover.Obstacle{Reason: "it is a deleted file on NFS, which the source's host would remove", Remedy: "close it, or move it cold"}
	}
	const ownersRights = 6 // The bits of the link's mode that show the descriptor's rights are so far above R_OK and W_OK.
	err := unix.Faccessat2(unix.AT_FDCWD, root+d.name, d.access()>>ownersRights&(unix.R_OK|unix.W_OK), unix.AT_EACCESS)
	if errors.Is(err, unix.EACCES) {
		reason := fmt.Sprintf("the server of %s does not let root open it, as CRIU must", d.name)
		return mover.Obstacle{Reason: reason, Remedy: "export it with no_root_squash, or move it cold"}
	}
	return nil
}
