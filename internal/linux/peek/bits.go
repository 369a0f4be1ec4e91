package peek

import (
	"errors"
	"fmt"
	"strings"

	"github.com/cilium/ebpf/btf"
)

// Bits are a part of a byte. Shift counts from the lowest bit.
type Bits struct {
	Holder      Field
	Shift, Mask int32
}

// FindBits finds a member that lies within one byte of a structure, or of a structure embedded in that. It is for
// processors that put the lowest bit first.
func (b *Builder) FindBits(structure, path string) Bits {
	var outer *btf.Struct
	if b.kernel != nil && b.kernel.TypeByName(structure, &outer) == nil {
		if bits, found := bitsIn(outer, path); found {
			return bits
		}
	}
	b.err = errors.Join(b.err, fmt.Errorf("this kernel's %s has no bits %s", structure, path))
	return Bits{}
}

func bitsIn(in btf.Type, path string) (Bits, bool) {
	var offset, width btf.Bits
	for name := range strings.SplitSeq(path, ".") {
		m, found := member(in, name)
		if !found {
			return Bits{}, false
		}
		in, offset, width = m.Type, offset+m.Offset, m.BitfieldSize
	}
	if size, err := btf.Sizeof(in); width == 0 && err == nil {
		width = btf.Bits(8 * size)
	}
	return Bits{Field{Offset: int32(offset / 8), Size: 1}, int32(offset % 8), 1<<width - 1}, width > 0 && offset%8+width <= 8
}
