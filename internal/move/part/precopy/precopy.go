// Package precopy copies processes' anonymous memory to another machine while they run.
//
// A [Source] has the kernel note which pages are written, through a userfaultfd that never makes the writer wait, and
// sends those in rounds. A [Stage] keeps them in one large area, the arena, of the CRIU that waits to restore the
// processes. Anonymous memory passes between processes only by a fork, so each one that CRIU forks inherits the arena, and
// [Stage.Inherit] moves its parts into place. No page is then copied in the freeze but those of the last round.
//
// Pages that processes share since a fork are sent once, and stay shared: see pool.go. [CheckSharing] foresees a tree for
// which that would fail, and a [Footprint] compares the size of the restored copy with the source's.
//
// All that a Source does to a process ends with the caller's process.
package precopy

const (
	page = 4 << 10
	huge = 2 << 20
)

// Arena lies above the addresses that V8 and Go choose at random, and below those that the kernel does.
var Arena = Span{0x4400 << 32, 0x5400 << 32}

// A Process is one of those that are copied.
type Process struct {
	// PID is in the caller's PID namespace, and OwnID in its own, which a restore keeps.
	PID, OwnID int
}

// A Layout has what the dump leaves out of each process, by its OwnID.
type Layout map[int]*Memory

// Memory is one process's part of a Layout.
type Memory struct {
	// Areas are in order.
	Areas []Area
	// Guards are the pages that MADV_GUARD_INSTALL has made, in any area.
	Guards []Span
	// Overlay is where a Stage has the process's address zero, for its own versions of pages that others have supplied to
	// its areas. It is zero if the process has its areas to itself.
	Overlay uint64 `json:",omitempty"`
	// Foreign are the pages that others have supplied to its areas, and that it lacks.
	Foreign []Span `json:",omitempty"`
}

// An Area is one that CRIU takes for private and empty.
type Area struct {
	Staged
	// Object is the number of the shared memory that it shows from Offset on, or zero.
	Object, Offset uint64
}

// Staged is a span whose pages are At that address of the arena.
type Staged struct {
	Span
	At uint64
}

func (s Staged) inArena(part Span) Span { return part.shifted(s.At - s.Start) }
