package criu

import (
	"errors"
	"math/bits"
	"os"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/precopy"
)

// Some of a processor's extensions are granted to a process by the kernel, and CRIU does not ask for them again.

// protectionKeys are those of pkey_alloc. V8 takes one as it starts, and fails if it later finds that gone.
type protectionKeys struct {
	// Allocated has a bit for each but the first, which all processes have.
	Allocated uint16
	Areas     []keyedArea `json:",omitempty"`
}

type keyedArea struct {
	precopy.Span
	Protection, Key uint64
}

func readKeys(s subject) (k protectionKeys, err error) {
	if k.Allocated = s.hidden().ProtectionKeys &^ 1; k.Allocated == 0 {
		return k, nil
	}
	all, err := s.mappings()
	for _, m := range all {
		if last := len(k.Areas) - 1; last >= 0 && k.Areas[last].End == m.Start && k.Areas[last].Protection == m.Protection && k.Areas[last].Key == m.Key {
			k.Areas[last].End = m.End // since the copies' areas may be cut in different places
		} else if m.Key != 0 {
			k.Areas = append(k.Areas, keyedArea{m.Span, m.Protection, m.Key})
		}
	}
	return k, err
}

func allocateKeys(s subject, k protectionKeys) error {
	return trace.VisitKeepingVectors(s.pid, k.allocate)
}

// allocate takes all keys up to the highest, since the kernel gives the lowest that is free, and then frees the others.
func (k protectionKeys) allocate(g trace.Guest) (err error) {
	var spare []uint64
	for key := uint64(0); key+1 < uint64(bits.Len16(k.Allocated)); {
		if key, err = g.Call(unix.SYS_PKEY_ALLOC, 0, 0); err != nil {
			return os.NewSyscallError("pkey_alloc", err)
		} else if k.Allocated>>key&1 == 0 {
			spare = append(spare, key)
		}
	}
	for i := 0; i < len(k.Areas) && err == nil; i++ {
		_, err = g.Call(unix.SYS_PKEY_MPROTECT, k.Areas[i].Start, k.Areas[i].Size(), k.Areas[i].Protection, k.Areas[i].Key)
	}
	for i := 0; i < len(spare) && err == nil; i++ {
		_, err = g.Call(unix.SYS_PKEY_FREE, spare[i])
	}
	return err
}

func mayUseTiles(s subject) (may bool, err error) {
	if s.noted != nil { // it has been asked already, and may be frozen by now
		return s.noted.Saved.MayUseTiles, nil
	}
	err = trace.Visit(s.pid, func(g trace.Guest) error {
		may = trace.MayUseTiles(g)
		return nil
	})
	return may, err
}

func permitTiles(s subject, _ bool) error { return trace.Visit(s.pid, trace.PermitTiles) }

// checkProcessorState is for a tree that has its brake on.
func checkProcessorState(tree Tree) error {
	return tree.eachProcess(func(pid int, _ status) error {
		saved := tree.brake.noted(pid).Saved
		if saved.TrapsInstructions {
			return withRemedy(errors.New("a process has forbidden itself RDTSC or CPUID, which a move would allow"), "stop it and start it elsewhere")
		}
		for _, c := range saved.Threads {
			if c.UsesNewRegisters() {
				return errors.New("a thread is using registers that CRIU does not carry, such as AMX's tiles")
			}
		}
		return nil
	})
}
