package criu

import (
	"slices"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/cgroup"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"perch.example/perch/internal/linux/trace"
)

// On a quiet machine, moving a process to a cgroup waits for a grace period of RCU, which is 10 to 30 ms. This file spares a restore that.

// hasFlatCgroups reports whether all of a dumped container is in its own cgroups, with none below them. It then inherits
// those from CRIU, which need not move it. private says that it also needs unshareCgroups.
func hasFlatCgroups(images Images) (flat, private bool) {
	var groups cgroup.CgroupEntry
	if _, err := readImage(images.path("cgroup.img"), &groups); err != nil || len(groups.Sets) == 0 || !trace.Supported {
		return false, false // CRIU meets any failure too
	}
	first := groups.Sets[0].Ctls
	same := func(a, b *cgroup.CgMemberEntry) bool { return proto.Equal(a, b) }
	apart := func(s *cgroup.CgSetEntry) bool { return !slices.EqualFunc(s.Ctls, first, same) }
	nested := func(c *cgroup.CgControllerEntry) bool {
		return len(c.Dirs) > 1 || len(c.Dirs) == 1 && c.Dirs[0].Children != nil
	}
	if slices.ContainsFunc(groups.Sets, apart) || slices.ContainsFunc(groups.Controllers, nested) {
		return false, false
	}
	for _, c := range first {
		if c.CgnsPrefix != nil && int(c.GetCgnsPrefix()) != len(c.GetPath()) {
			return false, false
		}
		private = private || c.CgnsPrefix != nil
	}
	return true, private
}

func unshareCgroups(pid int) error {
	return trace.Intercept(pid, func(c *trace.Caller) error { return c.Insert(unix.SYS_UNSHARE, unix.CLONE_NEWCGROUP) })
}
