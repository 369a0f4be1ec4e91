//go:build amd64

package standby

import "golang.org/x/sys/unix"

// An area is locked in memory as soon as it is mapped. To lock it in the freeze would walk all its pages, and it could not
// merge with a locked neighbour meanwhile.

const (
	vmLocked, vmLockedOnFault = 1 << 13, 1 << 19
	vmLocks                   = vmLocked | vmLockedOnFault
	// dropPages is MADV_DONTNEED_LOCKED, which works in any area.
	dropPages = unix.MADV_DONTNEED_LOCKED
)

// lockInMemory adds the calls that lock or unlock an area, where the standby has some other flags. The area must have its
// rights already, or a closed one would be filled.
func lockInMemory(t *Standby, a area, oldFlags uint64) {
	const onFault = 1 // MLOCK_ONFAULT
	switch wanted := a.Flags & vmLocks; wanted {
	case oldFlags & vmLocks:
	case 0:
		t.stub.add(unix.SYS_MUNLOCK, a.Start, a.Size())
	case vmLocks:
		t.stub.add(unix.SYS_MLOCK2, a.Start, a.Size(), onFault)
	default:
		fillAndLock(t, a)
	}
}

func fillAndLock(t *Standby, a area) {
	// Every page is made, so huge ones add nothing to its size. See makeHugePages.
	if !t.frozen && !t.process.NoHugePages {
		t.stub.add(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 0)
		defer t.stub.add(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 1)
	}
	// This fails for a part that cannot be filled, and still locks it. The witness finds any area that is not locked.
	t.stub.expect(anyOutcome, unix.SYS_MLOCK, a.Start, a.Size())
	if a.hasFile() && !a.isShared() { // It copies the file's pages, which the source must then have replaced.
		t.mapped.edited = true
	}
}
