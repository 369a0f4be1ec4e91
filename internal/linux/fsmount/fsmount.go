// Package fsmount makes file systems that are mounted nowhere, so that no other process can see them.
package fsmount

import (
	"os"

	"golang.org/x/sys/unix"
)

// Detached returns a descriptor for the root of a file system with default options. The caller closes it.
// attributes has flags such as MOUNT_ATTR_RDONLY.
func Detached(fileSystemType string, attributes int) (int, error) {
	config, err := unix.Fsopen(fileSystemType, unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1, os.NewSyscallError("fsopen", err)
	}
	defer func() { _ = unix.Close(config) }()
	if err := unix.FsconfigCreate(config); err != nil {
		return -1, os.NewSyscallError("fsconfig", err)
	}
	root, err := unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, attributes)
	return root, os.NewSyscallError("fsmount", err)
}
