// Package hidden reads what the kernel knows of threads, and neither /proc nor CRIU shows. A BPF iterator copies it
// out, so the threads are not stopped, and need not have been started in any special way.
package hidden

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
)

// A Thread is what a [Probe] finds of one.
type Thread struct {
	// ID is in the caller's PID namespace, and OwnID in its own.
	ID, OwnID int

	// OwnKeys counts what its thread and process keyrings hold, and SessionKeys what its session keyring does.
	OwnKeys, SessionKeys int
	// Session and ParentSession are the session keyrings of itself and its parent, or zero.
	Session, ParentSession int
	// Landlocked says that it is in a Landlock domain, and DeniesWriteExecute that it has set PR_SET_MDWE.
	Landlocked, DeniesWriteExecute bool
	// MemorySetting names the call by which it has asked for something of all its future memory, if it has. HasMemoryPolicy
	// is for set_mempolicy.
	MemorySetting   string
	HasMemoryPolicy bool
	// Continued says that its process has been continued, and that the parent has yet to collect that news.
	Continued bool
	// Stopped says that job control has stopped its process, or begun to. StopSignal is the one that last did.
	Stopped    bool
	StopSignal int
	// OrphanSignal is the one that it has asked for at its parent's death.
	OrphanSignal int
	// ExitSignal is the one that its process's end sends the parent.
	ExitSignal int
	// Unshared says that it has other descriptors than its process's first thread, or another directory and umask.
	Unshared bool
	// TrapsCalls says that it has set PR_SET_SYSCALL_USER_DISPATCH, and HasSegments that its process has an LDT.
	TrapsCalls, HasSegments bool
	// ProtectionKeys has a bit for each that its process has.
	ProtectionKeys          uint16
	Personality, TimerSlack uint64
	// MachineCheckPolicy is that of PR_MCE_KILL, or nil for the machine's.
	MachineCheckPolicy *int
	Settings

	// Restart names the kernel's function that would carry on the thread's last interrupted wait. The rest is that
	// function's data, of which only the part for that kind of call has a meaning. It outlasts Restart.
	Restart string
	// SleepEnd is by SleepClock, and the others by CLOCK_MONOTONIC, all as in the machine's first time namespace.
	SleepClock                  int32
	SleepEnd, PollEnd, FutexEnd time.Duration

	probe   *Probe
	address uint64
}

var addressSpace = memberOf("task_struct", "mm")

// AddressSpace returns the kernel's address of its own.
func (t Thread) AddressSpace() (uint64, error) {
	w := walk{Probe: t.probe}
	at := w.read(t.address, addressSpace)
	return at, w.err
}

var vforkCompletion = memberOf("task_struct", "vfork_done")

// InVfork reports whether its parent waits in vfork for it to end, or to run another program.
func (t Thread) InVfork() (bool, error) {
	w := walk{Probe: t.probe}
	at := w.read(t.address, vforkCompletion)
	return at != 0, w.err
}

// A Probe looks at the threads of one network namespace at a time.
type Probe struct {
	iterator  *link.Iter
	network   *ebpf.Map // has the namespace's inode, for the iterator to read
	reader    peek.Reader
	ways      map[*member][]peek.Field
	taskSize  uint64
	nodeWords int // of a mask of NUMA nodes
	landlock  int // the word of record.Security that holds the domain, or -1 if the kernel has no Landlock
}

// NewProbe takes the inode of a network namespace. It needs CAP_BPF, CAP_PERFMON and a kernel with BTF.
func NewProbe(network uint32) (*Probe, error) {
	b := builder{peek.NewBuilder()}
	chosen, err := ebpf.NewMap(&ebpf.MapSpec{
		Name: "perch_network", Type: ebpf.Array, KeySize: 4, ValueSize: 4, MaxEntries: 1, Contents: []ebpf.MapKV{{Key: uint32(0), Value: network}},
	})
	if err != nil {
		return nil, err
	}
	iterator, err := b.load(chosen)
	if err != nil {
		return nil, errors.Join(err, chosen.Close())
	}
	p := &Probe{iterator: iterator, network: chosen, ways: b.findMembers(), taskSize: uint64(b.Size("task_struct"))}
	p.nodeWords = b.MemberSize("mempolicy", "nodes") / 8
	if p.reader, err = peek.NewReader(); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	if p.landlock, err = p.findLandlock(); err != nil {
		return nil, errors.Join(fmt.Errorf("find where the kernel keeps Landlock domains: %w", err), p.Close())
	}
	return p, nil
}

// ThreadAt takes the kernel's address of a thread in any namespace. The result has only its methods, and none of its fields.
func (p *Probe) ThreadAt(address uint64) Thread { return Thread{probe: p, address: address} }

// Close frees the probe.
func (p *Probe) Close() error {
	return errors.Join(p.iterator.Close(), p.network.Close(), p.reader.Close())
}

// SetNetwork turns the probe to the namespace with an inode. It must not overlap a call of Threads.
func (p *Probe) SetNetwork(network uint32) error { return p.network.Put(uint32(0), network) }

// Threads returns those in the namespace and the caller's own, by their ids.
func (p *Probe) Threads() (map[int]Thread, error) {
	const hasMDWE, stopSignalMask, stopped = 1 << 28, 0xffff, 1 // MMF_HAS_MDWE, JOBCTL_STOP_SIGMASK and SIGNAL_STOP_STOPPED
	const continued = 2                                         // SIGNAL_STOP_CONTINUED
	const dispatches = 1 << 5                                   // SYSCALL_WORK_SYSCALL_USER_DISPATCH
	all := map[int]Thread{}
	err := p.each(func(r *record, restart string) {
		all[int(r.ID)] = Thread{
			ID: int(r.ID), OwnID: int(r.OwnID),
			Stopped: r.Facts[signalFlags]&stopped != 0 || r.Facts[stopping] != 0, OrphanSignal: int(r.Facts[orphanSignal]),
			OwnKeys: int(r.Facts[threadKeys] + r.Facts[processKeys]), Session: int(r.Facts[session]), SessionKeys: int(r.Facts[sessionKeys]),
			ParentSession:      int(r.Facts[parentSession]),
			Landlocked:         p.landlock >= 0 && r.Security[p.landlock] != 0,
			DeniesWriteExecute: r.Facts[memoryFlags]&hasMDWE != 0,
			StopSignal:         int(r.Facts[jobControl] & stopSignalMask),
			MemorySetting:      r.memorySetting(),
			HasMemoryPolicy:    r.Facts[memoryPolicy] != 0, Continued: r.Facts[signalFlags]&continued != 0,
			Restart:    restart,
			SleepClock: int32(r.Facts[sleepClock]), SleepEnd: time.Duration(r.Facts[sleepEnd]),
			PollEnd:  time.Duration(r.Facts[pollSeconds])*time.Second + time.Duration(r.Facts[pollNanoseconds]),
			FutexEnd: time.Duration(r.Facts[futexEnd]),

			ExitSignal: int(r.Facts[exitSignal]), Unshared: r.differ(directories, firstDirectories) || r.differ(descriptors, firstDescriptors),
			TrapsCalls: r.Facts[callWork]&dispatches != 0, HasSegments: r.Facts[segments] != 0, ProtectionKeys: uint16(r.Facts[protectionKeys]),
			Personality: r.Facts[personality], TimerSlack: r.Facts[timerSlack], MachineCheckPolicy: r.machineCheckPolicy(),
			Settings: r.settings(layout()),
			probe:    p, address: r.Address,
		}
	})
	return all, err
}

// differ is false if either thread is ending, and so has none.
func (r *record) differ(own, first int) bool {
	return r.Facts[own] != r.Facts[first] && r.Facts[own] != 0 && r.Facts[first] != 0
}

func (r *record) machineCheckPolicy() *int {
	const chosen, early = 0x80, 1 << 27 // PF_MCE_PROCESS and PF_MCE_EARLY
	switch r.Facts[taskFlags] & (chosen | early) {
	case chosen:
		return new(unix.PR_MCE_KILL_LATE)
	case chosen | early:
		return new(unix.PR_MCE_KILL_EARLY)
	}
	return nil
}

func (r *record) memorySetting() string {
	const locked, mergesAll = 1 << 13, 1 << 30 // VM_LOCKED and MMF_VM_MERGE_ANY
	switch {
	case r.Facts[newAreaFlags]&locked != 0:
		return "mlockall with MCL_FUTURE"
	case r.Facts[memoryFlags]&mergesAll != 0:
		return "PR_SET_MEMORY_MERGE"
	}
	return ""
}

func (p *Probe) each(visit func(r *record, restart string)) error {
	output, err := p.iterator.Open()
	if err != nil {
		return err
	}
	defer func() { _ = output.Close() }()
	for in := bufio.NewReaderSize(output, 32<<10); ; {
		var r record
		if _, err := io.ReadFull(in, unsafe.Slice((*byte)(unsafe.Pointer(&r)), recordSize)); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		restart, err := in.ReadString('\n')
		if err != nil {
			return err
		}
		visit(&r, strings.TrimSpace(restart))
	}
}
