// Package peek builds BPF programs that read the running kernel's structures by their members' names. It imports nothing
// of Perch.
package peek

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"weak"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/btf"
	"golang.org/x/sys/unix"
)

// A Builder gathers a program's instructions, and the names that the kernel lacks.
type Builder struct {
	cache  *btf.Cache
	kernel *btf.Spec // nil if it has no BTF
	code   asm.Instructions
	err    error
}

// license is one without which the kernel lets a program read nothing.
const license = "Dual MIT/GPL"

// last has the types that were read last, for as long as their memory is not wanted.
var last struct {
	sync.Mutex
	cache weak.Pointer[btf.Cache]
}

// KeepTypes keeps the kernel's types in memory, once something has read them, until release is called.
func KeepTypes() (release func()) {
	cache := lastCache()
	return func() {
		runtime.KeepAlive(cache)
		cache = nil
	}
}

func lastCache() *btf.Cache {
	last.Lock()
	defer last.Unlock()
	cache := cmp.Or(last.cache.Value(), btf.NewCache())
	last.cache = weak.Make(cache)
	return cache
}

// KernelTypes returns those that builders use, which the caller must not change.
func KernelTypes() (*btf.Spec, error) {
	b := NewBuilder()
	return b.kernel, b.err
}

// NewBuilder reads the kernel's types, which takes tens of milliseconds. Load reports a failure.
func NewBuilder() *Builder {
	b := &Builder{cache: lastCache()}
	last.Lock() // so that they are read once
	defer last.Unlock()
	b.kernel, b.err = b.cache.Kernel()
	return b
}

// Add appends instructions.
func (b *Builder) Add(code ...asm.Instruction) { b.code = append(b.code, code...) }

// Call appends a call of one of the kernel's own functions.
func (b *Builder) Call(name string) {
	if b.kernel == nil {
		return
	}
	var function *btf.Func
	var id btf.TypeID
	err := b.kernel.TypeByName(name, &function)
	if err == nil {
		id, err = b.kernel.TypeID(function)
	}
	b.err = errors.Join(b.err, err)
	b.Add(asm.Instruction{OpCode: asm.OpCode(asm.JumpClass).SetJumpOp(asm.Call), Src: asm.PseudoKfuncCall, Constant: int64(id)})
}

// Load gives the kernel the instructions so far, as a tracing program. The builder can then make another.
func (b *Builder) Load(name string, how ebpf.AttachType, to string) (*ebpf.Program, error) {
	return b.load(&ebpf.ProgramSpec{Name: name, Type: ebpf.Tracing, AttachType: how, AttachTo: to})
}

// LoadCallable is like Load, for a program that runs in its caller's thread. It needs Linux 5.14.
func (b *Builder) LoadCallable(name string) (*ebpf.Program, error) {
	return b.load(&ebpf.ProgramSpec{Name: name, Type: ebpf.Syscall, Flags: unix.BPF_F_SLEEPABLE})
}

// LoadPlain is like [Builder.LoadCallable], for instructions that need none of the kernel's types.
func LoadPlain(name string, code asm.Instructions) (*ebpf.Program, error) {
	return ebpf.NewProgram(&ebpf.ProgramSpec{Name: name, Type: ebpf.Syscall, Flags: unix.BPF_F_SLEEPABLE, License: license, Instructions: code})
}

// LoadFilter is like LoadPlain, for a program that is attached to a socket.
func LoadFilter(name string, code asm.Instructions) (*ebpf.Program, error) {
	return ebpf.NewProgram(&ebpf.ProgramSpec{Name: name, Type: ebpf.SocketFilter, License: license, Instructions: code})
}

func (b *Builder) load(spec *ebpf.ProgramSpec) (*ebpf.Program, error) {
	spec.Instructions, spec.License = b.code, license
	b.code = nil
	if b.err != nil {
		return nil, b.err
	}
	all := &ebpf.CollectionSpec{Programs: map[string]*ebpf.ProgramSpec{spec.Name: spec}}
	loaded, err := ebpf.NewCollectionWithOptions(all, ebpf.CollectionOptions{Cache: b.cache})
	if err != nil {
		return nil, err
	}
	return loaded.Programs[spec.Name], nil
}

// A Field is so many bytes, at an offset from a pointer.
type Field struct{ Offset, Size int32 }

// Copy copies a field of what R3 points to onto the stack, and into R3. Behind a nil pointer it finds zeros.
func (b *Builder) Copy(to int16, f Field) {
	done := fmt.Sprint("copied-", len(b.code))
	b.Add(
		asm.Mov.Imm(asm.R1, 0), asm.StoreMem(asm.RFP, to, asm.R1, asm.DWord), asm.JEq.Imm(asm.R3, 0, done),
		asm.Mov.Reg(asm.R1, asm.RFP), asm.Add.Imm(asm.R1, int32(to)), asm.Mov.Imm(asm.R2, f.Size), asm.Add.Imm(asm.R3, f.Offset),
		asm.FnProbeReadKernel.Call(),
		asm.LoadMem(asm.R3, asm.RFP, to, asm.DWord).WithSymbol(done),
	)
}

// Read fills a word of the stack, and R3, with a member of the structure that a register points to.
func (b *Builder) Read(to int16, from asm.Register, structure string, names ...string) {
	b.Add(asm.Mov.Reg(asm.R3, from))
	for _, f := range b.Find(structure, names...) {
		b.Copy(to, f)
	}
}

// Has reports whether a structure has a member.
func (b *Builder) Has(structure, name string) bool { return b.way(structure, name) != nil }

// Size returns a structure's, or zero if the kernel has no such structure.
func (b *Builder) Size(structure string) uint32 {
	var found *btf.Struct
	if b.kernel == nil || b.kernel.TypeByName(structure, &found) != nil {
		return 0
	}
	return found.Size
}

// MemberSize returns the bytes of a structure's own member, or zero if it has none of that name.
func (b *Builder) MemberSize(structure, name string) int {
	var in *btf.Struct
	if b.kernel == nil || b.kernel.TypeByName(structure, &in) != nil {
		return 0
	}
	m, has := member(in, name)
	if !has {
		return 0
	}
	size, _ := btf.Sizeof(m.Type) // It is zero if it is not known.
	return size
}

// Find returns the way to the first of some members that a structure has.
func (b *Builder) Find(structure string, names ...string) []Field {
	for _, name := range names {
		if way := b.way(structure, name); way != nil {
			return way
		}
	}
	if b.kernel != nil {
		b.err = errors.Join(b.err, fmt.Errorf("this kernel's %s has no %s", structure, names[0]))
	}
	return nil
}

func (b *Builder) way(structure, name string) []Field {
	var in *btf.Struct
	if b.kernel == nil || b.kernel.TypeByName(structure, &in) != nil {
		return nil
	}
	return wayTo(in, name)
}

// FindInModule is Find for a structure of a module, which may be built in. It returns nil if there is no such member.
func (b *Builder) FindInModule(module, structure, name string) []Field {
	if way := b.way(structure, name); way != nil {
		return way
	}
	var in *btf.Struct
	types, err := b.cache.Module(module)
	if err != nil || types.TypeByName(structure, &in) != nil {
		return nil
	}
	return wayTo(in, name)
}

// wayTo returns the pointers that lead to a member, and then its first word. It returns nil if there is none.
func wayTo(in btf.Type, path string) []Field {
	way := []Field{{}}
	for name := range strings.SplitSeq(path, ".") {
		if pointer, ok := btf.As[*btf.Pointer](in); ok {
			in, way = pointer.Target, append(way, Field{})
		}
		m, ok := member(in, name)
		if !ok {
			return nil
		}
		size, err := btf.Sizeof(m.Type)
		if err != nil {
			return nil
		}
		last := &way[len(way)-1]
		in, last.Offset, last.Size = m.Type, last.Offset+int32(m.Offset.Bytes()), int32(min(size, 8))
	}
	return way
}

// member looks in members that have no name too.
func member(in btf.Type, name string) (btf.Member, bool) {
	var members []btf.Member
	switch in := btf.UnderlyingType(in).(type) {
	case *btf.Struct:
		members = in.Members
	case *btf.Union:
		members = in.Members
	}
	for _, m := range members {
		if m.Name == name {
			return m, true
		} else if m.Name != "" {
			continue
		}
		if inner, ok := member(m.Type, name); ok {
			inner.Offset += m.Offset
			return inner, true
		}
	}
	return btf.Member{}, false
}
