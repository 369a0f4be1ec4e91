//go:build amd64

package standby

import (
	"encoding/binary"
	"errors"

	"golang.org/x/sys/cpu"
)

// The floating-point and vector registers come in components, which XSAVE lays out differently on each kind of processor,
// and differently again in the kernel's own copy. So they travel packed: the legacy area, a bit for each further
// component that is in use, and those components in order.

const (
	// The legacy area has x87's registers, MXCSR and SSE's registers. The header with the bits follows it.
	legacySize, controlAt, x87At, sseAt, headerAt, extendedAt = 416, 24, 32, 160, 512, 576

	x87Component, sseComponent, keysComponent = 0, 1, 9
	legacyComponents                          = 1<<x87Component | 1<<sseComponent
	// isCompacted is a bit of XCOMP_BV, the header's second word.
	isCompacted = 1 << 63
)

// A component is as this host's processor describes it. Its offset is in the standard form, which ptrace takes.
type component struct {
	size, offset int
	isAligned    bool
}

type vectorLayout struct {
	components [63]component
	// enabled has those that a program may use, and size is that of the standard form.
	enabled uint64
	size    int
}

// cpuid is in assembly.
func cpuid(leaf, subleaf uint32) (eax, ebx, ecx uint32)

// enabledComponents returns XCR0.
func enabledComponents() uint64

func readVectorLayout() (*vectorLayout, error) {
	if !cpu.X86.HasOSXSAVE {
		return nil, errors.New("its processor lacks XSAVE")
	}
	const leaf = 0xd
	_, size, _ := cpuid(leaf, 0)
	l := &vectorLayout{enabled: enabledComponents(), size: int(size)}
	for i := 2; i < len(l.components); i++ {
		size, offset, flags := cpuid(leaf, uint32(i))
		l.components[i] = component{size: int(size), offset: int(offset), isAligned: flags&2 != 0}
	}
	return l, nil
}

// pack appends the registers in the kernel's copy of a thread's. That copy lacks the rights to protection keys.
func (l *vectorLayout) pack(packed, saved []byte) ([]byte, error) {
	inUse, form := binary.NativeEndian.Uint64(saved[headerAt:]), binary.NativeEndian.Uint64(saved[headerAt+8:])
	packed = append(packed, saved[:legacySize]...)
	legacy := packed[len(packed)-legacySize:]
	const firstX87Control, firstControl = 0x37f, 0x1f80
	if inUse>>x87Component&1 == 0 { // The bytes of a component that is not in use are stale.
		clear(legacy[:controlAt])
		clear(legacy[x87At:sseAt])
		binary.NativeEndian.PutUint16(legacy, firstX87Control)
	}
	if inUse>>sseComponent&1 == 0 {
		clear(legacy[sseAt:])
	}
	if inUse>>sseComponent&1 == 0 && form&isCompacted != 0 {
		binary.NativeEndian.PutUint64(legacy[controlAt:], firstControl)
	}
	further := inUse & l.enabled &^ (legacyComponents | 1<<keysComponent)
	packed = binary.NativeEndian.AppendUint64(packed, further)
	next := extendedAt
	for i := range eachBit((form | inUse) &^ (legacyComponents | isCompacted)) {
		c := l.components[i]
		at := c.offset
		if form&isCompacted != 0 {
			if c.isAligned {
				next = (next + 63) &^ 63
			}
			at, next = next, next+c.size
		}
		if further>>i&1 == 0 {
			continue
		}
		if at+c.size > len(saved) {
			return nil, refuse("a thread is using registers that are not carried, such as AMX's tiles")
		}
		packed = append(packed, saved[at:at+c.size]...)
	}
	return packed, nil
}

// unpack fills the standard form, of which it leaves the components that are not in use as they were.
func (l *vectorLayout) unpack(standard, packed []byte, keyRights uint32) error {
	copy(standard, packed[:legacySize])
	further, rest := binary.NativeEndian.Uint64(packed[legacySize:]), packed[legacySize+8:]
	if lacking := further &^ l.enabled; lacking != 0 {
		return refuse("this host's processor lacks the registers %#x", lacking)
	}
	for i := range eachBit(further) {
		c := l.components[i]
		rest = rest[copy(standard[c.offset:c.offset+c.size], rest):]
	}
	if l.enabled>>keysComponent&1 != 0 {
		further |= 1 << keysComponent
		binary.NativeEndian.PutUint32(standard[l.components[keysComponent].offset:], keyRights)
	}
	binary.NativeEndian.PutUint64(standard[headerAt:], further|legacyComponents)
	return nil
}
