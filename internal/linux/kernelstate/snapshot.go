package kernelstate

import (
	"cmp"
	"fmt"
)

// A Snapshot is what the kernel held of a process. The zero value is ready for [Reader.Take].
type Snapshot struct {
	id         uint64 // random, so that changes are never applied to the wrong snapshot
	generation uint32 // one more than that of the earlier snapshot, if it was taken with one
	schema     *schema
	entries    []entry // in the order of their keys
	obstacles  []Difference
	files      []File
	watches    []EpollWatch
	shares     []Share
}

// Obstacles returns what makes the process unequal to any other, such as an undeclared pointer. A dry run needs no
// more than this. [Compare] returns them too.
func (s *Snapshot) Obstacles() []Difference { return s.obstacles }

// A stream holds one kind of member. The two are kept apart so that a running process's are compared as plain bytes.
type stream uint8

const (
	settledStream stream = iota // what changes only when the process asks, and the records' structure
	liveStream
	streams
)

// An entry's bytes never change, so a later snapshot shares those that are the same.
type entry struct {
	key Key
	// data holds its records. A record is its shape's index plus one, in a byte; its masked words; and then its links.
	// A number or a text is a length and bytes. Children are records, and then a zero byte. An entry is children.
	data [streams][]byte
	// versions are the generations of the snapshots in which each stream last changed.
	versions [streams]uint32
}

// An arena keeps many small pieces in few allocations.
type arena struct{ free []byte }

func (a *arena) keep(piece []byte) []byte {
	const chunk = 32 << 10
	if len(piece) > len(a.free) {
		a.free = make([]byte, max(chunk, len(piece)))
	}
	kept := a.free[:len(piece):len(piece)]
	a.free = a.free[copy(kept, piece):]
	return kept
}

// A Key names an entry in terms that the process itself would use.
type Key struct {
	Class  Class
	Number uint64
	item   uint64
}

// AreaKey returns that of the memory area with some bounds.
func AreaKey(start, end uint64) Key { return Key{Area, start, end} }

// A Class says what an entry is of.
type Class uint8

const (
	// Process is the class of the one entry with what the threads share.
	Process Class = iota
	// Thread entries are numbered by the thread's id in its own PID namespace.
	Thread
	// Area entries are numbered by the area's start. Their item is its end.
	Area
	// Descriptor entries are numbered by the descriptor.
	Descriptor
	// Watch entries are numbered by the epoll set's descriptor. Their item is the watched descriptor, above 32 bits that
	// tell apart its reuses.
	Watch
	classes
)

func (k Key) compare(other Key) int {
	if k.Class != other.Class {
		return cmp.Compare(k.Class, other.Class)
	}
	if k.Number != other.Number {
		return cmp.Compare(k.Number, other.Number)
	}
	return cmp.Compare(k.item, other.item)
}

func (k Key) String() string {
	switch k.Class {
	case Thread:
		return fmt.Sprintf("thread[%d]", k.Number)
	case Area:
		return fmt.Sprintf("area[%x-%x]", k.Number, k.item)
	case Descriptor:
		return fmt.Sprintf("fd[%d]", k.Number)
	case Watch:
		return fmt.Sprintf("fd[%d].watch[%d]", k.Number, k.item>>32)
	default:
		return "process"
	}
}
