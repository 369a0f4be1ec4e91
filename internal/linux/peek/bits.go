package peek

import (
	"errors"
	"fmt"

	"github.com/cilium/ebpf/btf"
)

// FindBit returns the byte that holds a structure's own member of one bit, and that bit's place in it. It is for
// processors that put the lowest bit first.
func (b *Builder) FindBit(structure, name string) (holder Field, shift int32) {
	var in *btf.Struct
	if b.kernel != nil && b.kernel.TypeByName(structure, &in) == nil {
		if m, found := member(in, name); found && m.BitfieldSize == 1 {
			return Field{Offset: int32(m.Offset / 8), Size: 1}, int32(m.Offset % 8)
		}
	}
	b.err = errors.Join(b.err, fmt.Errorf("this kernel's %s has no bit %s", structure, name))
	return Field{}, 0
}
