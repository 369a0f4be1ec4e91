//go:build amd64

package standby

import (
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// A processRecord is what a process's threads share.
type processRecord struct {
	Fixed    processFixed
	Layout   memoryLayout
	Limits   [16][2]uint64 `kernel:"signal.rlim"`
	Handlers [64][4]uint64 `kernel:"sighand.action"`

	Umask          uint64 `kernel:"fs.umask"`
	MemoryFlags    uint64 `kernel:"mm.flags"`
	Dumpable       uint64 `kernel:"exec_state.dumpable|mm.flags"`
	SignalFlags    uint64 `kernel:"signal.flags"`
	Alarms         alarmRecord
	Pending        uint64 `kernel:"signal.shared_pending.signal"`
	OOMScore       uint64 `kernel:"signal.oom_score_adj"`
	OOMFloor       uint64 `kernel:"signal.oom_score_adj_min"`
	Membarrier     uint64 `kernel:"mm.membarrier_state|"`
	ProtectionKeys uint64 `kernel:"mm.context.pkey_allocation_map|"`
	IsSubreaper    uint64 `kernel:"(bit)signal>signal_struct:is_child_subreaper"`
	// NextID is where its PID namespace will look for a free id.
	NextID      uint64 `kernel:"nsproxy.pid_ns_for_children.idr.idr_next"`
	AIO         uint64 `kernel:"mm.ioctx_table|"`
	TableSize   uint64 `kernel:"files.fdt.max_fds"`
	NextTimerID uint64 `kernel:"signal.next_posix_timer_id"`
	Address     uint64 `kernel:"(address)"`
}

// processFixed is what no kind carries, so the standby must have the same from its start.
type processFixed struct {
	Terminal        uint64 `kernel:"signal.tty"`
	PinnedPages     uint64 `kernel:"mm.pinned_vm"`
	FutureAreaFlags uint64 `kernel:"mm.def_flags"`
	ExecuteOnlyKey  uint64 `kernel:"mm.context.execute_only_pkey|"`
	Segments        uint64 `kernel:"mm.context.ldt|"`
}

// A memoryLayout is in the order of struct prctl_mm_map.
type memoryLayout struct {
	StartCode        uint64 `kernel:"mm.start_code"`
	EndCode          uint64 `kernel:"mm.end_code"`
	StartData        uint64 `kernel:"mm.start_data"`
	EndData          uint64 `kernel:"mm.end_data"`
	StartBreak       uint64 `kernel:"mm.start_brk"`
	Break            uint64 `kernel:"mm.brk"`
	StartStack       uint64 `kernel:"mm.start_stack"`
	StartArguments   uint64 `kernel:"mm.arg_start"`
	EndArguments     uint64 `kernel:"mm.arg_end"`
	StartEnvironment uint64 `kernel:"mm.env_start"`
	EndEnvironment   uint64 `kernel:"mm.env_end"`
}

const (
	dumpableBits = 3
	// These are the bits of /proc/PID/coredump_filter, which every JVM sets.
	dumpFilterShift, dumpFilterBits = 2, 0x1ff << 2
	// noHugePages is MMF_DISABLE_THP.
	noHugePages = 1 << 24
	// stoppedByJobControl is SIGNAL_STOP_STOPPED.
	stoppedByJobControl = 1
)

// A processState is the part of a record that means the same on another host.
type processState struct {
	Fixed                       processFixed
	Layout                      memoryLayout
	Umask, Dumpable, DumpFilter uint64
	NoHugePages, IsSubreaper    bool
	OOMScore, OOMFloor          int16
	// Membarrier has the commands that the process has registered with, and ProtectionKeys a bit for each key.
	Membarrier, ProtectionKeys uint64
	// OtherMemoryFlags has those of PR_SET_MDWE, and any that a new kernel adds.
	OtherMemoryFlags         uint64
	Program, Root, Directory string
}

func (r *processRecord) state(e *Engine, pid int) (p processState, err error) {
	p = processState{
		Fixed: r.Fixed, Layout: r.Layout, Umask: r.Umask, Dumpable: r.Dumpable & dumpableBits, NoHugePages: r.MemoryFlags&noHugePages != 0,
		IsSubreaper: r.IsSubreaper != 0, OOMScore: int16(r.OOMScore), OOMFloor: int16(r.OOMFloor),
		Membarrier: membarrierCommands(r.Membarrier), ProtectionKeys: r.ProtectionKeys,
		DumpFilter:       r.MemoryFlags & dumpFilterBits >> dumpFilterShift,
		OtherMemoryFlags: r.otherMemoryFlags(e),
	}
	if p.Root, err = os.Readlink(procPath(pid, "root")); err != nil {
		return p, err
	}
	if p.Root != "/" {
		return p, refuse("it has changed its root to %s", p.Root)
	}
	if p.Program, err = resolve(pid, procPath(pid, "exe")); err != nil {
		return p, err
	}
	p.Directory, err = resolve(pid, procPath(pid, "cwd"))
	return p, err
}

func (r *processRecord) otherMemoryFlags(e *Engine) uint64 {
	return r.MemoryFlags &^ (dumpableBits | dumpFilterBits | noHugePages | e.states.PassingMemoryFlags())
}

// membarrierCommands takes the kernel's MEMBARRIER_STATE_ flags, of which the even ones say that a registration is complete.
func membarrierCommands(state uint64) (commands uint64) {
	const global, private, withCore, withRseq = 1 << 2, 1 << 4, 1 << 6, 1 << 8 // These are MEMBARRIER_CMD_REGISTER_*.
	for i, command := range []uint64{private, global, withCore, withRseq} {
		commands |= command * (state >> (2 * i) & 1)
	}
	return commands
}

// processKind carries the umask and the layout of memory, and refuses the settings that nothing carries.
type processKind struct {
	// fresh is the standby as it started.
	fresh *processState
	// isExpendable says that it has the highest OOM score in place of its own.
	isExpendable bool
}

type processMessage struct {
	State     processState
	Auxiliary []byte
}

// readProcess renews the source's record, and returns its state.
func (s *Source) readProcess() (state processState, err error) {
	if s.process, err = readOne[processRecord](s.engine.process, s.pid); err != nil {
		return state, err
	}
	err = lastingFailure(s.frozen, func() (err error) { // A running process may change its directory between two reads.
		state, err = s.process.state(s.engine, s.pid)
		return err
	})
	return state, err
}

func (*processKind) send(s *Source) (err error) {
	var m processMessage
	if m.State, err = s.readProcess(); err != nil {
		return err
	}
	if s.process.SignalFlags&stoppedByJobControl != 0 {
		return refuse("job control has stopped it")
	}
	if m.Auxiliary, err = os.ReadFile(procPath(s.pid, "auxv")); err != nil {
		return err
	}
	return s.putNow(m)
}

func (k *processKind) receive(t *Standby) error {
	var m processMessage
	if err := t.get(&m); err != nil {
		return err
	}
	if k.fresh == nil {
		record, err := readOne[processRecord](t.engine.process, t.pid)
		if err != nil {
			return err
		}
		fresh, err := record.state(t.engine, t.pid)
		if err != nil {
			return err
		}
		k.fresh, t.process, t.limits = &fresh, fresh, record.Limits
		t.stub.add(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 1) // See makeHugePages.
	}
	wanted, had := m.State, t.process
	if name := difference(wanted.Fixed, k.fresh.Fixed); name != "" {
		return refuse("it has changed its %s", name)
	}
	if changed := wanted.OtherMemoryFlags ^ k.fresh.OtherMemoryFlags; changed != 0 {
		return refuse("it has changed the flags %#x of its memory", changed)
	}
	t.process = wanted
	if wanted.DumpFilter != had.DumpFilter {
		if err := os.WriteFile(procPath(t.pid, "coredump_filter"), fmt.Appendf(nil, "%#x", wanted.DumpFilter), 0); err != nil {
			return err
		}
	}
	if err := k.giveOOMScore(t, &had); err != nil {
		return refuse("it cannot have its OOM score: %v", err)
	}
	for command := range eachBit(wanted.Membarrier &^ had.Membarrier) { // Each may wait for RCU, which the freeze must not.
		t.stub.add(unix.SYS_MEMBARRIER, 1<<command)
	}
	// This must not wait for the freeze. A reader of the standby's cmdline would reach for its first stack, and so might grow the
	// source's down to there.
	if t.frozen || wanted.Layout != had.Layout {
		const keepProgram = 0xffffffff << 32
		vector := [2]uint64{t.stub.place(m.Auxiliary), keepProgram | uint64(len(m.Auxiliary))}
		layout := slices.Concat(bytesOf(&wanted.Layout), bytesOf(&vector))
		t.stub.add(unix.SYS_PRCTL, unix.PR_SET_MM, unix.PR_SET_MM_MAP, t.stub.place(layout), uint64(len(layout)))
		t.stub.add(unix.SYS_UMASK, wanted.Umask)
	}
	return t.stub.run(t.founder)
}

// giveOOMScore makes the standby the first process that the OOM killer takes, until the freeze. That only aborts its move. The
// rounds still try each of the source's scores, so that one which the standby cannot have is refused early.
func (k *processKind) giveOOMScore(t *Standby, had *processState) error {
	const highest = 1000
	wanted := &t.process
	if wanted.OOMScore != had.OOMScore || wanted.OOMFloor != had.OOMFloor || t.frozen && k.isExpendable {
		k.isExpendable = false
		if err := setOOMScore(t.pid, wanted.OOMScore, wanted.OOMFloor, had.OOMFloor); err != nil {
			return err
		}
	}
	if t.frozen || k.isExpendable {
		return nil
	}
	k.isExpendable = true
	return setOOMScore(t.pid, highest, wanted.OOMFloor, wanted.OOMFloor)
}

// setOOMScore also sets the floor below which the process may not put its score. That is the last score which a writer with
// CAP_SYS_RESOURCE gave it, so the score itself is written without that capability.
func setOOMScore(pid int, score, floor, oldFloor int16) error {
	write := func(value int16) error {
		return os.WriteFile(procPath(pid, "oom_score_adj"), fmt.Append(nil, value), 0)
	}
	if floor != oldFloor {
		if err := write(floor); err != nil {
			return err
		}
	}
	return spare.Thread(func() error {
		header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
		if err := unix.Capget(&header, &sets[0]); err != nil {
			return os.NewSyscallError("capget", err)
		}
		sets[0].Effective &^= 1 << unix.CAP_SYS_RESOURCE
		if err := unix.Capset(&header, &sets[0]); err != nil {
			return os.NewSyscallError("capset", err)
		}
		return write(score)
	})
}

func number(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}
