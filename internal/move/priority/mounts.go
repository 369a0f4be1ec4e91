package priority

// HurryForMounts is [Hurry] for the time in which a mover reads a table of mounts, or changes its own mounts.
//
// Both take one lock that the whole kernel shares, and a freeze takes it about twenty times in turn. The kernel grants that lock
// to a waiter before the waiter has a core, so each light mover in the queue would hold up the freeze until it had run.
// journal/mount-lock.md has the measurements.
func HurryForMounts() (relax func()) { return Hurry() }
