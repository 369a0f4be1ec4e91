package criu

import (
	"errors"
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

func TestOnlyKeysThatWouldStayTheSameMove(t *testing.T) {
	const code, data, defaultRights = unix.PROT_EXEC, unix.PROT_READ | unix.PROT_WRITE, 0x55555554
	for name, c := range map[string]struct {
		areas       [][2]uint64 // protections and keys
		executeOnly int
		rights      uint32
		moves       bool
	}{
		"an open key":                       {[][2]uint64{{data, 1}}, 0, 0x55555550, true},
		"a key that forbids writes":         {[][2]uint64{{data, 1}}, 0, 0x55555558, true},
		"a closed key without memory":       {nil, 0, defaultRights, true},
		"a closed key":                      {[][2]uint64{{data, 1}}, 0, defaultRights, false},
		"execute-only memory":               {[][2]uint64{{code, 1}}, 1, defaultRights, true},
		"execute-only memory, then a key":   {[][2]uint64{{code, 1}, {data, 2}}, 1, 0x55555544, true},
		"a key, then execute-only memory":   {[][2]uint64{{code, 2}}, 2, 0x55555550, false},
		"execute-only memory under its key": {[][2]uint64{{code, 1}}, 0, 0x55555550, false},
		"execute-only memory that has gone": {nil, 1, defaultRights, false},
	} {
		var k protectionKeys
		for _, a := range c.areas {
			k.Areas = append(k.Areas, keyedArea{Protection: a[0], Key: a[1]})
		}
		if err := errors.Join(k.checkExecuteOnly(c.executeOnly), k.checkOpen(c.rights, c.executeOnly)); (err == nil) != c.moves {
			t.Errorf("with %s, the checks gave %v", name, err)
		}
	}
}

func TestABarrierIsNeededUnlessTheMachineProtectsAll(t *testing.T) {
	bypass, flush := barriers[0], barriers[2]
	for _, c := range []struct {
		barrier
		state              int
		optional, needless bool
	}{
		{bypass, unix.PR_SPEC_NOT_AFFECTED, false, true},
		{bypass, unix.PR_SPEC_DISABLE, false, true},
		{bypass, unix.PR_SPEC_ENABLE, false, false}, // The mitigation is off.
		{bypass, unix.PR_SPEC_PRCTL | unix.PR_SPEC_ENABLE, true, false},
		{bypass, unix.PR_SPEC_PRCTL | unix.PR_SPEC_DISABLE, true, false},
		{bypass, -1, false, false},
		{flush, unix.PR_SPEC_FORCE_DISABLE, false, false},
		{flush, unix.PR_SPEC_PRCTL | unix.PR_SPEC_DISABLE, true, false},
	} {
		if isOptional(c.state) != c.optional || c.isNeedless(c.state) != c.needless {
			t.Errorf("the %s is misjudged in state %d", c.name, c.state)
		}
	}
}
