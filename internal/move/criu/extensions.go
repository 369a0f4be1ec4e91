package criu

import (
	"errors"
	"fmt"
	"math/bits"
	"os"
	"slices"

	"golang.org/x/sys/cpu"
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
	if err != nil {
		return k, err
	}
	for _, m := range all {
		if last := len(k.Areas) - 1; last >= 0 && k.Areas[last].End == m.Start && k.Areas[last].Protection == m.Protection && k.Areas[last].Key == m.Key {
			k.Areas[last].End = m.End // since the copies' areas may be cut in different places
		} else if m.Key != 0 {
			k.Areas = append(k.Areas, keyedArea{m.Span, m.Protection, m.Key})
		}
	}
	return k, k.checkExecuteOnly(s.hidden().ExecuteOnlyKey)
}

// checkExecuteOnly takes the key that Linux has taken for the process's execute-only memory, or zero. CRIU maps such
// memory before the copy has any key, so there Linux takes the first for it, and no call can change that afterwards.
func (k protectionKeys) checkExecuteOnly(key int) error {
	const first = 1
	var some, underFirst bool
	for _, a := range k.Areas {
		if a.Protection == unix.PROT_EXEC {
			some, underFirst = true, underFirst || a.Key == first
		}
	}
	if key == 0 && !some || key == first && underFirst {
		return nil
	}
	return errors.New("it has or had execute-only memory, whose protection key a move would change")
}

// checkOpen takes the rights of the process's first thread, in which CRIU reads all of its memory.
func (k protectionKeys) checkOpen(rights uint32, executeOnly int) error {
	const noAccess = 1 // PKEY_DISABLE_ACCESS, the lower of each key's two bits
	for _, a := range k.Areas {
		if rights>>(2*a.Key)&noAccess != 0 && a.Key != uint64(executeOnly) {
			return fmt.Errorf("its first thread has closed protection key %d, so the memory under that key cannot be dumped", a.Key)
		}
	}
	return nil
}

// checkKeys fails if a running tree's protection keys would stop its move in the freeze.
func checkKeys(tree Tree) error {
	view := &hiddenView{tree: tree}
	return tree.eachProcess(func(pid int, process status) error {
		s := subject{descriptor: descriptor{pid: pid}, view: view}
		k, err := readKeys(s)
		if err == nil {
			err = k.checkOpen(s.hidden().KeyRights, s.hidden().ExecuteOnlyKey)
		}
		if err != nil && !isEnding(pid) {
			return fmt.Errorf("process %q: %w", process.name, err)
		}
		return view.err
	})
}

func allocateKeys(s subject, k protectionKeys) error {
	return trace.VisitKeepingVectors(s.pid, func(g trace.Guest) error { return k.without(s.hidden().ExecuteOnlyKey).allocate(g) })
}

// without leaves out the key that Linux has taken for execute-only memory, which no call may name.
func (k protectionKeys) without(key int) protectionKeys {
	k.Allocated &^= 1 << key
	k.Areas = slices.DeleteFunc(slices.Clone(k.Areas), func(a keyedArea) bool { return a.Key == uint64(key) })
	return k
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

// hasUsedTiles reports whether a thread's signal frames have room for AMX's tiles. If the copy's had none, a return from a
// handler that began at the source would restore only the registers of SSE.
func hasUsedTiles(s subject) (bool, error) {
	if !cpu.X86.HasAMXTile {
		return false, nil
	}
	features, err := s.hidden().FrameFeatures()
	return features&trace.TileData != 0, err
}

func useTiles(s subject, _ bool) error {
	if err := permitTiles(s, true); err != nil {
		return err
	}
	return trace.TouchTiles(s.pid)
}

// checkProcessorState is for a tree that has its brake on.
func checkProcessorState(tree Tree) error {
	return tree.eachProcess(func(pid int, _ status) error {
		for _, c := range tree.brake.noted(pid).Saved.Threads {
			if c.UsesNewRegisters() {
				return errors.New("a thread is using registers that CRIU does not carry, such as AMX's tiles")
			}
		}
		return nil
	})
}
