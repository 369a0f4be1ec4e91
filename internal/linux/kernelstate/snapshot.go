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
	files     []File
	watches   []EpollWatch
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
	key   Key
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

func (s *Snapshot) copyEntry(from *Snapshot, e entry) {
	start := s.ends()
	for in, data := range from.bytesOf(e) {
		s.data[in] = append(s.data[in], data...)
	}
	s.entries = append(s.entries, entry{e.key, s.since(start)})
}

// A Key names an entry in terms that the process itself would use.
type Key struct {
	Class  Class
	Number uint64
	item   uint64
}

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
