//go:build amd64

package standby

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"reflect"
	"sync"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
	"perch.example/perch/internal/linux/trace"
)

// A contextRecord is what the kernel has saved of a thread that is not on a processor.
type contextRecord struct {
	// OnProcessor is first, so that it speaks for the rest of a stopped thread's record.
	OnProcessor uint64 `kernel:"on_cpu"`
	Address     uint64 `kernel:"(address)"`
	// Registers are a struct pt_regs, which is the start of what ptrace gives.
	Registers [21]uint64 `kernel:"(registers)"`
	FSBase    uint64     `kernel:"thread.fsbase"`
	GSBase    uint64     `kernel:"thread.gsbase"`
	DS        uint64     `kernel:"thread.ds"`
	ES        uint64     `kernel:"thread.es"`
	FS        uint64     `kernel:"thread.fsindex"`
	GS        uint64     `kernel:"thread.gsindex"`
	KeyRights uint64     `kernel:"thread.pkru"`
	// A call such as ppoll puts the thread's own mask aside until it returns.
	Mask         uint64 `kernel:"blocked"`
	MaskAside    uint64 `kernel:"saved_sigmask"`
	HasMaskAside uint64 `kernel:"(bit)restore_sigmask"`
	Restart      restartBlock
	// Vectors has room for all but AMX's tiles.
	Vectors [2816 / 8]uint64 `kernel:"(vectors)"`
}

// loadContexts returns the iterator of such records, and how many bytes of their vectors it fills. That is the size of the
// kernel's copy, whose end may be that of a page.
func loadContexts(b *peek.Builder) (*ebpf.Program, int, error) {
	type sizeRecord struct {
		Size uint64 `kernel:"(fpu)fpstate.size"`
	}
	sizes, err := loadIterator[sizeRecord](b, overThreads)
	if err != nil {
		return nil, 0, err
	}
	own, err := readOne[sizeRecord](sizes, os.Getpid())
	if err := errors.Join(err, sizes.Close()); err != nil {
		return nil, 0, err
	}
	size := min(int(own.Size), len(bytesOf(&new(contextRecord).Vectors)))
	program, err := (&emitter{Builder: b, vectorsSize: int32(size)}).load(overThreads, reflect.TypeFor[contextRecord]())
	return program, size, err
}

// generalState is all of a thread's context that is cheap to set.
type generalState struct {
	Registers unix.PtraceRegs
	Mask      uint64
}

func (r *contextRecord) general() generalState {
	g := generalState{Mask: r.Mask}
	if r.HasMaskAside != 0 {
		g.Mask = r.MaskAside
	}
	regs := &g.Registers
	copy(bytesOf(regs), bytesOf(&r.Registers))
	const selector = 0xffff // With FRED the kernel keeps more above them.
	regs.Cs, regs.Ss = regs.Cs&selector, regs.Ss&selector
	regs.Fs_base, regs.Gs_base, regs.Ds, regs.Es, regs.Fs, regs.Gs = r.FSBase, r.GSBase, r.DS, r.ES, r.FS, r.GS
	return g
}

// A contextChange has those parts of a thread's context that the target lacks.
type contextChange struct {
	ID int
	// General has the bytes of a generalState, and Vectors is packed. KeyRights goes with Vectors.
	General, Vectors []byte
	KeyRights        uint32
	Deadline         deadline
}

// registerKind carries the threads' registers and masks of signals. Most threads of a large process sleep through its move,
// so theirs are read from the kernel and set in the rounds, and the freeze sends only what differs from that.
type registerKind struct{}

func (registerKind) send(s *Source) error {
	records, err := s.listContexts()
	if err != nil {
		return err
	}
	reader := contextReader{source: s, offsets: sync.OnceValues(func() (Clocks, error) { return clockOffsets(s.pid) })}
	found := 0
	for i := range records {
		th := s.threads.byAddress[records[i].Address]
		switch {
		case th == nil:
		case s.frozen:
			found++
			err = reader.addStopped(th, &records[i])
		case th.tid != s.pid: // The standby's first thread runs the stub until the end.
			reader.addIfAsleep(th, &records[i])
		}
		if err != nil {
			return err
		}
	}
	if s.frozen && found != len(s.threads.byAddress) {
		return errors.New("a thread has ended in the freeze")
	}
	return s.putNow(reader.changes)
}

// A contextReader gathers a round's changes.
type contextReader struct {
	source *Source
	// offsets are those of the task's clocks.
	offsets func() (Clocks, error)
	changes []contextChange
	packed  []byte
}

func (c *contextReader) addIfAsleep(th *sourceThread, r *contextRecord) {
	general := r.general()
	if r.OnProcessor != 0 || general.Registers.Rax != underWay || general.Registers.Cs != longMode {
		return
	}
	foreseeWait(&general.Registers)
	_ = c.add(th, r, general, deadline{}) // If the thread still has registers that are not carried, the freeze refuses them.
}

func (c *contextReader) addStopped(th *sourceThread, r *contextRecord) error {
	engine, general := c.source.engine, r.general()
	isInCall := int64(general.Registers.Orig_rax) >= 0 && general.Registers.Rax != unix.SYS_RESTART_SYSCALL
	if r.OnProcessor != 0 || !isInCall {
		// Ptrace waits until the thread has left its processor, after which the kernel has saved all.
		regs, err := trace.Thread(th.tid).Resumable()
		if err != nil {
			return err
		}
		if *r, err = readOne[contextRecord](engine.contexts, th.tid); err != nil {
			return err
		}
		general = generalState{regs, r.general().Mask}
	}
	if general.Registers.Cs != longMode {
		return refuse("a thread runs 32-bit code")
	}
	if err := c.source.finishConnect(&general.Registers); err != nil {
		return err
	}
	end, err := engine.describeWait(&general.Registers, &r.Restart, c.offsets)
	if err != nil {
		return err
	}
	return c.add(th, r, general, end)
}

// add notes whatever differs from what has been sent.
func (c *contextReader) add(th *sourceThread, r *contextRecord, general generalState, end deadline) (err error) {
	engine := c.source.engine
	if c.packed, err = engine.vectors.pack(c.packed[:0], bytesOf(&r.Vectors)[:engine.vectorsSize]); err != nil {
		return err
	}
	change := contextChange{ID: th.ID, Deadline: end}
	if general != th.general || end.End != 0 {
		th.general = general
		change.General = bytesOf(&th.general)
	}
	if !bytes.Equal(c.packed, th.vectors) || uint32(r.KeyRights) != th.keyRights {
		th.vectors, th.keyRights = bytes.Clone(c.packed), uint32(r.KeyRights)
		change.Vectors, change.KeyRights = th.vectors, th.keyRights
	}
	if change.General != nil || change.Vectors != nil {
		c.changes = append(c.changes, change)
	}
	return nil
}

// longMode is the code segment of a 64-bit program.
const longMode = 0x33

func (registerKind) receive(t *Standby) error {
	var changes []contextChange
	if err := t.get(&changes); err != nil {
		return err
	}
	standard := make([]byte, t.engine.vectors.size)
	for _, c := range changes {
		th := t.threads[c.ID]
		if th == nil {
			return fmt.Errorf("the stream has registers for thread %d, which the standby lacks", c.ID)
		}
		if err := th.change(t, &c, standard); err != nil {
			return err
		}
	}
	if t.frozen {
		t.threads[t.ownPID].Rseq.register(t.stub) // Until now it ran the stub, and so would have written there.
		if err := t.stub.run(t.pid); err != nil {
			return err
		}
		if err := t.stub.remove(t.pid); err != nil {
			return err
		}
	}
	for _, th := range t.threads {
		if err := th.setGeneral(t.frozen); err != nil {
			return err
		}
	}
	return nil
}

func (th *standbyThread) change(t *Standby, c *contextChange, standard []byte) error {
	if c.Vectors != nil {
		if err := t.engine.vectors.unpack(standard, c.Vectors, c.KeyRights); err != nil {
			return err
		}
		if err := trace.Thread(th.tid).SetVectors(standard); err != nil {
			return refuse("thread %d cannot have its vector registers: %v", th.ID, err)
		}
	}
	if c.General != nil {
		th.general, th.hasGeneral = &fromBytes[generalState](c.General)[0], false
	}
	if c.Deadline.End == 0 {
		return nil
	}
	if err := th.recall(); err != nil {
		return err
	}
	return c.Deadline.resume(t, th.tid, &th.general.Registers)
}

func (th *standbyThread) setGeneral(frozen bool) error {
	if th.general == nil && frozen {
		return fmt.Errorf("the stream has no registers for thread %d", th.ID)
	}
	if th.general == nil || th.hasGeneral {
		return nil
	}
	th.hasGeneral = true
	if err := trace.Thread(th.tid).SetRegisters(&th.general.Registers); err != nil {
		return refuse("thread %d cannot have its registers: %v", th.ID, err)
	}
	return trace.Thread(th.tid).SetMask(th.general.Mask)
}

// recall readies a thread that may have its context for the stub, which leaves the vector registers alone.
func (th *standbyThread) recall() error {
	th.hasGeneral = false
	return trace.Thread(th.tid).SetMask(stubMask)
}
