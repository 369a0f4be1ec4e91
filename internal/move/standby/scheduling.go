//go:build amd64

package standby

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// priorities are a thread's claims on processors and disks.
type priorities struct {
	Policy   uint64 `kernel:"policy"`
	Static   uint64 `kernel:"static_prio"`
	RealTime uint64 `kernel:"rt_priority"`
	Disk     uint64 `kernel:"io_context.ioprio"`
	// Slice is the scheduler's own, unless the thread has chosen it. CRIU chooses one for every thread that it restores.
	Slice    uint64 `kernel:"se.slice"`
	HasSlice uint64 `kernel:"se.custom_slice|"`
}

// chosen leaves out what the scheduler has decided.
func (p priorities) chosen() priorities {
	p.Slice *= p.HasSlice
	return p
}

// normalPriority is the kernel's static priority for a niceness of zero.
const normalPriority = 120

// A processorSet is a [unix.CPUSet]. In a record, whatever follows the kernel's smaller set fills the rest.
type processorSet [16]uint64

type affinityRecord struct {
	HasAsked uint64       `kernel:"user_cpus_ptr"`
	Asked    processorSet `kernel:"user_cpus_ptr.bits"`
	Allowed  processorSet `kernel:"cpus_mask"`
	Parents  processorSet `kernel:"real_parent.cpus_mask"`
}

// widestAffinity returns the processors that the mover's cpuset allows, in as many words as the kernel's sets have. It
// changes the calling thread's.
func widestAffinity() ([]uint64, error) {
	var all unix.CPUSet
	all.Fill()
	if err := unix.SchedSetaffinity(0, &all); err != nil {
		return nil, os.NewSyscallError("sched_setaffinity", err)
	}
	var allowed processorSet
	size, _, errno := unix.Syscall(unix.SYS_SCHED_GETAFFINITY, 0, unsafe.Sizeof(allowed), uintptr(unsafe.Pointer(&allowed)))
	if errno != 0 {
		return nil, os.NewSyscallError("sched_getaffinity", errno)
	}
	return allowed[:size/8], nil
}

// chosen returns the bytes of the set that a thread has tied itself to. It returns nothing for a thread that has just
// what its host gave it: its parent's processors, or all that its cpuset allows. The next host gives that thread its own.
func (r *affinityRecord) chosen(widest []uint64) string {
	inherited, unlimited := true, true
	for i, word := range widest {
		inherited = inherited && r.Allowed[i] == r.Parents[i]
		unlimited = unlimited && r.Asked[i]&word == word
	}
	if r.HasAsked == 0 || inherited || unlimited {
		return ""
	}
	var set processorSet
	copy(set[:], r.Allowed[:len(widest)])
	return string(bytesOf(&set))
}

// schedule gives a thread that is like from its own priorities and processors. The mover does that, since to raise a
// priority takes a privilege that the standby may lack.
func (th *thread) schedule(tid int, from *thread) error {
	wanted, had := th.Priorities, from.Priorities
	if wanted.Disk != had.Disk {
		const ofThread = 1 // This is IOPRIO_WHO_PROCESS.
		if _, _, errno := unix.Syscall(unix.SYS_IOPRIO_SET, ofThread, uintptr(tid), uintptr(wanted.Disk)); errno != 0 {
			return refuse("thread %d cannot have its I/O priority: %v", th.ID, errno)
		}
	}
	if wanted.Static != had.Static {
		if err := unix.Setpriority(unix.PRIO_PROCESS, tid, int(wanted.Static)-normalPriority); err != nil {
			return refuse("thread %d cannot have its niceness: %v", th.ID, err)
		}
	}
	if wanted.Policy != had.Policy || wanted.RealTime != had.RealTime {
		priority := int32(wanted.RealTime)
		if _, _, errno := unix.Syscall(unix.SYS_SCHED_SETSCHEDULER, uintptr(tid), uintptr(wanted.Policy), uintptr(unsafe.Pointer(&priority))); errno != 0 {
			return refuse("thread %d cannot have its scheduling policy: %v", th.ID, errno)
		}
	}
	if wanted.Slice != had.Slice {
		// The kernel ignores the slice that the thread has already, even if that is the scheduler's own. So another comes first.
		for _, slice := range []uint64{wanted.Slice / 2, wanted.Slice} {
			attributes := unix.SchedAttr{Policy: uint32(wanted.Policy), Nice: int32(wanted.Static) - normalPriority, Priority: uint32(wanted.RealTime), Runtime: slice}
			if err := unix.SchedSetAttr(tid, &attributes, 0); err != nil {
				return refuse("thread %d cannot have its slice: %v", th.ID, err)
			}
		}
	}
	if th.Affinity == "" {
		return nil
	}
	var set unix.CPUSet
	copy(bytesOf(&set), th.Affinity)
	if err := unix.SchedSetaffinity(tid, &set); err != nil {
		return refuse("thread %d cannot have its processors: %v", th.ID, err)
	}
	var given unix.CPUSet
	if err := unix.SchedGetaffinity(tid, &given); err != nil || given != set {
		return refuse("thread %d can have only some of its processors", th.ID)
	}
	return nil
}
