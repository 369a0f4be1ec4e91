package hidden

import (
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

// Settings are what a thread has asked of x86's kernel by prctl, arch_prctl and their kin.
type Settings struct {
	// StoreBypass, IndirectBranch and L1DFlush are what it has given PR_SET_SPECULATION_CTRL, or zero for the default.
	StoreBypass, IndirectBranch, L1DFlush uint64
	// Filtered says that it is under seccomp, for which a machine may force the first two.
	Filtered bool
	// TrapsInstructions says that it has forbidden itself RDTSC or CPUID.
	TrapsInstructions bool
	// UsesPorts says that it has called ioperm or iopl, and MasksAddresses that its process has ARCH_ENABLE_TAGGED_ADDR.
	UsesPorts, MasksAddresses bool
	// FlushesIO says that it has PR_SET_IO_FLUSHER.
	FlushesIO bool
	// HugePagesIfAdvised says that its process has PR_THP_DISABLE_EXCEPT_ADVISED.
	HugePagesIfAdvised bool
	// CoreCookie and ParentCoreCookie name the groups of PR_SCHED_CORE that it and its parent are in.
	CoreCookie, ParentCoreCookie uint64
	// ExecuteOnlyKey is the protection key that Linux has taken for its process's execute-only memory, or zero.
	ExecuteOnlyKey int
	// KeyRights is its PKRU register, as of when it last left a processor.
	KeyRights uint32
}

// flagLayout has the flags that Linux 6.18 numbered anew. They are macros, so BTF does not have them.
type flagLayout struct{ flushesL1D, trapsInstructions, hugePagesIfAdvised uint64 }

func layoutOf(release string) flagLayout {
	var major, minor int
	_, _ = fmt.Sscanf(release, "%d.%d", &major, &minor) // Every release begins in this way.
	if major > 6 || major == 6 && minor >= 18 {
		return flagLayout{flushesL1D: 1 << 18, trapsInstructions: 1<<20 | 1<<21, hugePagesIfAdvised: 1 << 23}
	}
	return flagLayout{flushesL1D: 1 << 10, trapsInstructions: 1<<15 | 1<<16}
}

var layout = sync.OnceValue(func() flagLayout {
	var system unix.Utsname
	_ = unix.Uname(&system) // It fails only for a bad address.
	if unix.ByteSliceToString(system.Machine[:]) != "x86_64" {
		return flagLayout{}
	}
	return layoutOf(unix.ByteSliceToString(system.Release[:]))
})

func (r *record) settings(l flagLayout) Settings {
	const (
		bypassOff, bypassForced, branchOff, branchForced, bypassUntilExec = 1 << 3, 1 << 4, 1 << 5, 1 << 6, 1 << 7 // PFA_SPEC_*

		flusher = 1<<19 | 1<<20 // PF_MEMALLOC_NOIO and PF_LOCAL_THROTTLE
	)
	s := Settings{
		Filtered:           r.Facts[seccompMode] != 0,
		TrapsInstructions:  r.Facts[threadFlags]&l.trapsInstructions != 0,
		UsesPorts:          r.Facts[portMap] != 0 || r.Facts[portLevel] != 0,
		MasksAddresses:     r.Facts[addressMask] != 0,
		FlushesIO:          r.Facts[taskFlags]&flusher == flusher,
		HugePagesIfAdvised: r.Facts[memoryFlags]&l.hugePagesIfAdvised != 0,
		CoreCookie:         r.Facts[coreCookie],
		ParentCoreCookie:   r.Facts[parentCoreCookie],
		ExecuteOnlyKey:     max(int(int16(r.Facts[executeOnlyKey])), 0),
		KeyRights:          uint32(r.Facts[keyRights]),
	}
	switch flags := r.Facts[atomicFlags]; {
	case flags&bypassForced != 0:
		s.StoreBypass = unix.PR_SPEC_FORCE_DISABLE
	case flags&bypassUntilExec != 0:
		s.StoreBypass = unix.PR_SPEC_DISABLE_NOEXEC
	case flags&bypassOff != 0:
		s.StoreBypass = unix.PR_SPEC_DISABLE
	}
	switch flags := r.Facts[atomicFlags]; {
	case flags&branchForced != 0:
		s.IndirectBranch = unix.PR_SPEC_FORCE_DISABLE
	case flags&branchOff != 0:
		s.IndirectBranch = unix.PR_SPEC_DISABLE
	}
	if r.Facts[threadFlags]&l.flushesL1D != 0 {
		s.L1DFlush = unix.PR_SPEC_ENABLE
	}
	return s
}

// Since Linux 6.16 a thread's struct fpu follows its task_struct, and is no member of it.
var (
	frameFeaturesInTask = memberOf("task_struct", "thread.fpu.fpstate.user_xfeatures")
	frameFeatures       = memberOf("fpu", "fpstate.user_xfeatures")
)

// FrameFeatures returns the XSAVE components that its signal frames have, and that a return from a handler restores.
// Linux adds that of AMX's tiles when the thread first uses them.
func (t Thread) FrameFeatures() (uint64, error) {
	if t.probe == nil { // The thread has gone.
		return 0, nil
	}
	w, at, features := walk{Probe: t.probe}, t.address, frameFeaturesInTask
	if w.ways[features] == nil {
		at, features = at+t.probe.taskSize, frameFeatures
	}
	found := w.read(at, features)
	const always = 0b11 // those of x87 and SSE
	if w.err == nil && found&always != always {
		return 0, fmt.Errorf("this kernel keeps a thread's vector registers in an unknown place, which gave the features %#x", found)
	}
	return found, w.err
}
