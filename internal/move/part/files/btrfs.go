package files

import (
	"cmp"
	"fmt"
	"os"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// markBtrfs watches a mount of a subvolume, which fanotify refuses, by way of its file system's top level. It returns the
// id that the events will have.
func (r *Recorder) markBtrfs(m *mountinfo.Info, subvolume [8]byte) (system [8]byte, err error) {
	config, err := unix.Fsopen(m.FSType, unix.FSOPEN_CLOEXEC)
	if err != nil {
		return system, os.NewSyscallError("fsopen", err)
	}
	defer func() { _ = unix.Close(config) }()
	if err := cmp.Or(unix.FsconfigSetString(config, "source", m.Source), unix.FsconfigSetString(config, "subvolid", "5"), unix.FsconfigCreate(config)); err != nil {
		return system, os.NewSyscallError("fsconfig", err)
	}
	top, err := unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return system, os.NewSyscallError("fsmount", err)
	}
	defer func() { _ = unix.Close(top) }()
	if system, err = systemOf(fdPath(top)); err != nil {
		return system, err
	} else if [4]byte(system[:]) != [4]byte(subvolume[:]) { // the rest has the subvolume's number
		return system, fmt.Errorf("%s is no longer its device", m.Source)
	}
	return system, os.NewSyscallError("fanotify_mark", unix.FanotifyMark(r.eventsFD, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, changeEvents|openEvents, atCwd, fdPath(top)))
}
