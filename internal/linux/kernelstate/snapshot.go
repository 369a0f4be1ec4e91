package kernelstate

import (
	"cmp"
	"fmt"
)

// A Snapshot is what the kernel held of a process. The zero value is ready for [Reader.Take].
type Snapshot struct {
	id      uint64 // random, so that changes are never applied to the wrong snapshot
	schema  *schema
	entries []entry // in the order of their keys
	// data holds the entries' records. A record is its shape's index plus one, in a byte; its masked words; and then its
	// links. A number or a text is a length and bytes. Children are records, and then a zero byte. An entry is children.
	data      [streams][]byte
	obstacles []Difference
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

type entry struct {
	key   key
	spans [streams]span
}

type span struct{ from, to int }

func (s *Snapshot) ends() [streams]int {
	return [streams]int{len(s.data[settledStream]), len(s.data[liveStream])}
}

func (s *Snapshot) since(start [streams]int) (spans [streams]span) {
	for in := range spans {
		spans[in] = span{start[in], len(s.data[in])}
	}
	return spans
}

func (s *Snapshot) bytesOf(e entry) (data [streams][]byte) {
	for in, at := range e.spans {
		data[in] = s.data[in][at.from:at.to]
	}
	return data
}

// A key names an entry in terms that the process itself would use.
type key struct {
	class        class
	number, item uint64
}

type class uint8

const (
	processClass    class = iota
	threadClass           // number is the thread's id in its own PID namespace
	areaClass             // number and item are the area's start and end
	descriptorClass       // number is the descriptor
	watchClass            // number is the set's descriptor; item is the watched one, above 32 bits that tell apart its reuses
	classes
)

func (k key) compare(other key) int {
	if k.class != other.class {
		return cmp.Compare(k.class, other.class)
	}
	if k.number != other.number {
		return cmp.Compare(k.number, other.number)
	}
	return cmp.Compare(k.item, other.item)
}

func (k key) String() string {
	switch k.class {
	case threadClass:
		return fmt.Sprintf("thread[%d]", k.number)
	case areaClass:
		return fmt.Sprintf("area[%x-%x]", k.number, k.item)
	case descriptorClass:
		return fmt.Sprintf("fd[%d]", k.number)
	case watchClass:
		return fmt.Sprintf("fd[%d].watch[%d]", k.number, k.item>>32)
	default:
		return "process"
	}
}
