package criu

import (
	"math/bits"
	"reflect"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/precopy"
)

// A keyKernel follows pkey_alloc(2), for machines that have no such keys.
type keyKernel struct {
	trace.Guest
	protectionKeys
}

func (k *keyKernel) Call(number uint64, args ...uint64) (uint64, error) {
	switch {
	case number == unix.SYS_PKEY_ALLOC && k.Allocated != 0xfffe:
		key := bits.TrailingZeros16(^(k.Allocated | 1))
		k.Allocated |= 1 << key
		return uint64(key), nil
	case number == unix.SYS_PKEY_MPROTECT && k.Allocated>>args[3]&1 != 0:
		k.Areas = append(k.Areas, keyedArea{precopy.Span{Start: args[0], End: args[0] + args[1]}, args[2], args[3]})
	case number == unix.SYS_PKEY_FREE && k.Allocated>>args[0]&1 != 0:
		k.Allocated &^= 1 << args[0]
	default:
		return 0, unix.EINVAL
	}
	return 0, nil
}

func TestTheSameProtectionKeysAreAllocated(t *testing.T) {
	for _, allocated := range []uint16{0b10, 0b10110, 0xfffe} {
		var target keyKernel
		source := protectionKeys{allocated, []keyedArea{{precopy.Span{Start: 4096, End: 8192}, unix.PROT_READ, 1}}}
		if err := source.allocate(&target); err != nil || !reflect.DeepEqual(target.protectionKeys, source) {
			t.Errorf("%+v became %+v: %v", source, target.protectionKeys, err)
		}
	}
}
