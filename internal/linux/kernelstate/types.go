package kernelstate

import (
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"github.com/cilium/ebpf/btf"
)

// A kernel is what the tables need to know of one.
type kernel struct {
	types   *btf.Spec
	release release
	tick    time.Duration // the length of a jiffy
	// securityModules are the active ones, in the order in which they were given room in each security blob.
	securityModules []securityModule
}

// A release is a kernel's major and minor version.
type release struct{ major, minor int }

func parseRelease(text string) (release, error) {
	var r release
	if _, err := fmt.Sscanf(text, "%d.%d", &r.major, &r.minor); err != nil {
		return r, fmt.Errorf("read the kernel's release %q: %w", text, err)
	}
	return r, nil
}

func (r release) atLeast(major, minor int) bool {
	return r.major > major || r.major == major && r.minor >= minor
}

// structure returns the first of some structures, separated by "|", that the kernel has, or nil.
func (k kernel) structure(names string) *btf.Struct {
	for name := range strings.SplitSeq(names, "|") {
		found, _ := k.types.AnyTypesByName(name) // The caller reports that there is none.
		for _, t := range found {
			if s, ok := t.(*btf.Struct); ok {
				return s
			}
		}
	}
	return nil
}

// A place is where a member lies in its structure. Both numbers count bits.
type place struct{ Offset, Width uint32 }

// address returns that of the member, in a structure at an address.
func (p place) address(structure uint64) uint64 { return structure + uint64(p.Offset/8) }

// in returns the member's value, or its first 64 bits. A member that is not there, and so has no width, is zero.
func (p place) in(raw []byte) uint64 {
	raw = raw[p.Offset/8:]
	var word uint64
	if len(raw) >= 8 {
		word = binary.LittleEndian.Uint64(raw)
	} else {
		var padded [8]byte
		copy(padded[:], raw)
		word = binary.LittleEndian.Uint64(padded[:])
	}
	return word >> (p.Offset % 8) & (1<<p.Width - 1)
}

func (p place) bytes(raw []byte) []byte { return raw[p.Offset/8:][:p.Width/8] }

func membersOf(t btf.Type) []btf.Member {
	switch t := btf.UnderlyingType(t).(type) {
	case *btf.Struct:
		return t.Members
	case *btf.Union:
		return t.Members
	}
	return nil
}

func widthOf(t btf.Type) uint32 {
	size, _ := btf.Sizeof(t) // Only functions and the like have no size, and no member is one.
	return 8 * uint32(size)
}

func placeOf(m btf.Member, base uint32) place {
	if m.BitfieldSize != 0 {
		return place{base + uint32(m.Offset), uint32(m.BitfieldSize)}
	}
	return place{base + uint32(m.Offset), widthOf(m.Type)}
}

// find returns the place of a member, given its path. It looks inside members that have no name.
func find(t btf.Type, base uint32, path string) (place, bool) {
	name, rest, nested := strings.Cut(path, ".")
	for _, m := range membersOf(t) {
		at := placeOf(m, base)
		switch {
		case m.Name == name && nested:
			return find(m.Type, at.Offset, rest)
		case m.Name == name:
			return at, true
		case m.Name == "":
			if inner, ok := find(m.Type, at.Offset, path); ok {
				return inner, true
			}
		}
	}
	return place{}, false
}

// A scope lets a derivation look up members. A member that it needs and the kernel lacks fails the whole compilation.
type scope struct {
	*compiler
	structure *btf.Struct // nil if the kernel lacks it
	base      uint32      // its offset in the structure that embeds it
}

// of returns the scope of another structure.
func (s scope) of(names string) scope {
	found := s.kernel.structure(names)
	if found == nil {
		s.fail(fmt.Errorf("this kernel has no struct %s", names))
	}
	return scope{compiler: s.compiler, structure: found}
}

func (s scope) size() int {
	if s.structure == nil {
		return 0
	}
	return int(s.structure.Size)
}

// optional returns the first of some members, separated by "|", that the structure has.
func (s scope) optional(paths string) (place, bool) {
	if s.structure == nil {
		return place{}, false
	}
	for path := range strings.SplitSeq(paths, "|") {
		if at, ok := find(s.structure, s.base, path); ok {
			return at, true
		}
	}
	return place{}, false
}

// member is like optional, for a member that must be there.
func (s scope) member(paths string) place {
	at, ok := s.optional(paths)
	if !ok && s.structure != nil {
		s.fail(fmt.Errorf("this kernel's struct %s has no %s", s.structure.Name, paths))
	}
	return at
}
