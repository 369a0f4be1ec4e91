// Package rlimit has the rule by which a task's limits on resources meet those of the host that it moves to.
package rlimit

import "golang.org/x/sys/unix"

// FollowsMemory reports whether Linux works out a limit's default from its host's memory. Such a limit is lowered to what
// a target can give, or no task could move to a smaller host. Any other that the target cannot give refuses the move.
func FollowsMemory(resource int) bool {
	return resource == unix.RLIMIT_NPROC || resource == unix.RLIMIT_SIGPENDING
}

// MayRaise reports whether the caller may raise a hard limit.
func MayRaise() bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return err == nil && sets[0].Effective>>unix.CAP_SYS_RESOURCE&1 != 0
}
