package criu

import (
	"slices"

	"github.com/checkpoint-restore/go-criu/v8/rpc"
	"github.com/moby/sys/mountinfo"
)

// masks reports whether a mount hides a file behind the null device of a /dev.
func masks(m, dev *mountinfo.Info) bool { return m.Root == "/null" && deviceOf(m) == deviceOf(dev) }

// keepMasks has a dump take those of the container's own /dev for what they are. runc would restore them as the machine's.
func keepMasks(pid int, options *rpc.CriuOpts) error {
	mounts, err := mountinfo.PidMountInfo(pid) //nolint:staticcheck // its successor only leaves the file to be opened
	dev := slices.IndexFunc(mounts, func(m *mountinfo.Info) bool { return m.Mountpoint == "/dev" && m.FSType == "tmpfs" && m.Root == "/" })
	options.ExtMnt = slices.DeleteFunc(options.ExtMnt, func(external *rpc.ExtMountMap) bool {
		return dev >= 0 && slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool { return m.Mountpoint == external.GetKey() && masks(m, mounts[dev]) })
	})
	return err
}
