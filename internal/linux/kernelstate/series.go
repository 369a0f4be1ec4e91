package kernelstate

import (
	"math"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Members are matched by name, which is enough between kernels of one series. This file has what it takes between series,
// where one number may mean two things.

// A numbering says where one kernel keeps the flags of a word.
type numbering struct {
	// passing has the bits that are not compared.
	passing uint64
	// bits has the place of each flag whose meaning is known, in an order that is the same for every kernel.
	bits []int
}

// absent is the place of a flag that a kernel lacks, or keeps elsewhere.
const absent = 64

// meaning returns a value that is the same on every kernel for the same flags. A bit of no known meaning gives one that only
// the same bit gives, under the same numbering.
func (n numbering) meaning(word uint64) (known uint64) {
	rest, scheme := word&^n.passing, uint64(0)
	for i, bit := range n.bits {
		known |= word >> bit & 1 << i
		rest &^= 1 << bit
		scheme = mix(scheme, uint64(bit))
	}
	if rest == 0 {
		return known
	}
	return known | (mix(scheme, rest)|1)<<len(n.bits)
}

// jiffies compares times that the kernel counts in its ticks, whose length differs between kernels.
func jiffies(members string, ifLacking time.Duration) rule {
	return rule{members: members, why: "They count the kernel's ticks, and are compared as times.", usual: uint64(ifLacking), inTicks: true}
}

// value returns the member's in a record. A time is in nanoseconds, but for those that stand for "never" or "off".
func (f *field) value(words [streams][]byte) uint64 {
	raw := f.At.in(words[f.Stream])
	if f.Tick == 0 || raw>>(f.At.Width-1) != 0 || raw > math.MaxInt64/f.Tick {
		return raw
	}
	return raw * f.Tick
}

// Tick returns the length of the running kernel's jiffy.
func Tick() (time.Duration, error) {
	var tick unix.Timespec
	err := unix.ClockGetres(unix.CLOCK_MONOTONIC_COARSE, &tick)
	return time.Duration(tick.Nano()), os.NewSyscallError("clock_getres", err)
}
