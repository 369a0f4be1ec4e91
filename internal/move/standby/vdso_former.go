//go:build amd64

package standby

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/kernelstate"
	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/precopy"
)

// A process holds the addresses of its vDSO's functions, and another kernel has them elsewhere. So there the old image stays
// where it was as plain memory, the former vDSO, in which each function begins with a jump to this kernel's. That lies at a
// new address. To a later move the former vDSO is ordinary memory, so each change of kernel adds one more.
//
// The design is in journal/hosts-differ.md.

const (
	// The new vDSO gets the first of these places that the source does not use.
	firstVDSOPlace, vdsoPlaceSize = parkAddress + 1<<30, 1 << 20
	// A function may be as short as a near jump, so that leads to a longer one in the page before the image.
	nearJumpSize = 5
)

// randomByCall stands for getrandom, whose state in the process has a layout that only its own kernel knows. A library
// that asks for that layout is told that there is none.
var randomByCall = []byte{
	0x48, 0xc7, 0xc0, 0xda, 0xff, 0xff, 0xff, // mov rax, -ENOSYS
	0x49, 0x83, 0xf8, 0xff, 0x74, 7, // cmp r8, -1; je end
	0xb8, 0x3e, 1, 0, 0, 0x0f, 0x05, // mov eax, SYS_getrandom; syscall
	0xc3, // end: ret
}

func farJump(to uint64) []byte {
	return binary.LittleEndian.AppendUint64([]byte{0xff, 0x25, 0, 0, 0, 0}, to) // jmp [the next word]
}

// needsNoKernel is true of the functions that read none of the kernel's data. On a kernel that lacks one its old code runs.
func needsNoKernel(function string) bool {
	return function == "__vdso_sgx_enter_enclave" || strings.HasPrefix(function, "__vdso_futex_robust_")
}

// vdsoFunctions returns an image's by name. It leaves out their other names, which lack the prefix.
func vdsoFunctions(image []byte) (map[string]elf.Symbol, error) {
	file, err := elf.NewFile(bytes.NewReader(image))
	if err != nil {
		return nil, refuse("read a vDSO: %v", err)
	}
	symbols, err := file.DynamicSymbols()
	if err != nil {
		return nil, refuse("read a vDSO's symbols: %v", err)
	}
	functions := map[string]elf.Symbol{}
	for _, s := range symbols {
		isAlias := slices.ContainsFunc(symbols, func(other elf.Symbol) bool { return other.Name == "__vdso_"+s.Name && other.Value == s.Value })
		if elf.ST_TYPE(s.Info) == elf.STT_FUNC && !isAlias {
			functions[s.Name] = s
		}
	}
	return functions, nil
}

// formerSpan is where the source's vDSO lies once it is a former one. Its first page has held the kernel's data.
func (s *sourceVDSO) formerSpan() precopy.Span {
	return precopy.Span{Start: s.Tasks.code().Start - pageSize, End: s.Tasks.code().End}
}

// former returns the contents of that span, for a standby with another vDSO.
func (s *sourceVDSO) former(own *vdso) ([]byte, error) {
	old, err := vdsoFunctions(s.Original)
	if err != nil {
		return nil, err
	}
	replacements, err := vdsoFunctions(own.Image)
	if err != nil {
		return nil, err
	}
	if s.Tasks.code().Start == s.Tasks.Start {
		return nil, refuse("its vDSO has no data before it")
	}
	// CRIU marks the header of a vDSO that it has added, and its next dump would drop any memory with that mark.
	const headerSize = 64
	jumps, image := make([]byte, 0, pageSize), slices.Concat(s.Original[:headerSize], s.Tasks.Image[headerSize:])
	for name, function := range old {
		var code []byte
		switch replacement, has := replacements[name]; {
		case name == "__vdso_getrandom":
			code = randomByCall
		case has && replacement.Version == function.Version:
			code = farJump(own.code().Start + replacement.Value)
		case needsNoKernel(name):
			continue
		default:
			return nil, refuse("this host's vDSO lacks %s", name)
		}
		if function.Size < nearJumpSize || function.Value > uint64(len(image)-nearJumpSize) || len(jumps)+len(code) > pageSize {
			return nil, refuse("its vDSO has no room for a jump in %s", name)
		}
		distance := len(jumps) - (pageSize + int(function.Value) + nearJumpSize)
		copy(image[function.Value:], binary.LittleEndian.AppendUint32([]byte{0xe9}, uint32(distance)))
		jumps = append(jumps, code...)
	}
	return append(jumps[:pageSize], image...), nil
}

// A vdsoChange is what a standby with another vDSO has in the place of its source's.
type vdsoChange struct {
	source *sourceVDSO
	own    vdso
}

// replaceVDSO is for a standby whose own vDSO has been put in the source's free place.
func replaceVDSO(t *Standby, own vdso, source *sourceVDSO) error {
	contents, err := source.former(&own)
	if err != nil {
		return err
	}
	at := source.formerSpan()
	t.stub.add(unix.SYS_MMAP, at.Start, at.Size(), unix.PROT_READ|unix.PROT_EXEC, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_FIXED_NOREPLACE, ^uint64(0))
	if err := t.stub.run(t.pid); err != nil {
		return err
	}
	if _, err := t.memory.WriteAt(contents, int64(at.Start)); err != nil {
		return fmt.Errorf("write the former vDSO: %w", err)
	}
	t.vdso = &vdsoChange{source, own}
	return nil
}

// excuse takes from some differences those that the change has made. If one of its areas is not among them, the source has
// used that address since the move began, and the area is reported. A nil change excuses nothing.
func (c *vdsoChange) excuse(found []kernelstate.Difference) []kernelstate.Difference {
	if c == nil {
		return found
	}
	former := c.source.formerSpan()
	expected := map[kernelstate.Key]kernelstate.Kind{kernelstate.AreaKey(former.Start, former.End): kernelstate.Extra}
	for kind, v := range map[kernelstate.Kind]*vdso{kernelstate.Missing: &c.source.Tasks, kernelstate.Extra: &c.own} {
		for _, a := range v.Areas {
			expected[kernelstate.AreaKey(v.Start+a.Offset, v.Start+a.Offset+a.Size)] = kind
		}
	}
	found = slices.DeleteFunc(found, func(d kernelstate.Difference) bool {
		if kind, is := expected[d.Entry]; is && kind == d.Kind && d.Member == "" {
			delete(expected, d.Entry)
			return true
		}
		return d.IsOfVDSO()
	})
	for key := range expected {
		found = append(found, kernelstate.Difference{Kind: kernelstate.Unsupported, Entry: key, Detail: "it was meant for a vDSO"})
	}
	return found
}

// formerVDSOKind refuses a thread that would go on in the former vDSO and read the data that is no longer beside it. A thread stops
// there only at a system call, and the functions that read clocks return straight after theirs.
type formerVDSOKind struct{}

func (formerVDSOKind) send(*Source) error { return nil }

func (formerVDSOKind) receive(t *Standby) error {
	if t.vdso == nil || !t.frozen {
		return nil
	}
	code := t.vdso.source.Tasks.code()
	for _, th := range t.threads {
		regs := &th.general.Registers
		call := regs.Orig_rax
		if int64(call) < 0 { // It has yet to make the call.
			call = regs.Rax
		}
		readsClock := call == unix.SYS_CLOCK_GETTIME || call == unix.SYS_CLOCK_GETRES || call == unix.SYS_GETTIMEOFDAY
		if regs.Rip < code.Start || regs.Rip >= code.End || readsClock {
			continue
		}
		isFinishing, err := trace.NeedsFinisher(t.pid, []uint64{regs.Rip}) // The finisher reads none of that data.
		if err != nil {
			return err
		}
		if !isFinishing {
			return refuse("thread %d is in the midst of a vDSO that this host's kernel lacks", th.ID)
		}
	}
	return nil
}
