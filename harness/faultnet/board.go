// Package faultnet stands between Perch nodes and their real sockets, and applies delay, loss,
// duplication, partitions and the silence of a dead machine without root. It owns the numbering of a
// run's nodes and the fault state that their processes share. Product packages never import it.
package faultnet

import (
	"fmt"
	"math/bits"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// MaxCuts is how many partitions may be in force at once.
const MaxCuts = 64

// A Board holds which nodes are dead and which are cut off, in memory that every process of a run maps.
// A change takes effect everywhere at once and wakes nobody. One process writes; the others only read.
type Board struct {
	file   *os.File
	memory []byte
	cuts   *cutMasks
	nodes  []nodeState

	mu sync.Mutex // serialises the writer's cuts
}

// cutMasks has a bit for each cut.
type cutMasks struct {
	active, oneWay atomic.Uint64
}

type nodeState struct {
	// life is even while the node is up. It rises at each death and each return.
	life atomic.Uint64
	// near and far have a bit for each cut that has the node on that side.
	near, far atomic.Uint64
}

const (
	masksSize = int(unsafe.Sizeof(cutMasks{}))
	stateSize = int(unsafe.Sizeof(nodeState{}))
)

// NewBoard returns a board on which nodes 0 to nodes-1 are up and connected. It has no name in any
// file system, so it cannot be left behind.
func NewBoard(nodes int) (*Board, error) {
	fd, err := unix.MemfdCreate("perch-faults", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the fault board: %w", err)
	}
	file := os.NewFile(uintptr(fd), "perch-faults")
	if err := file.Truncate(int64(masksSize + nodes*stateSize)); err != nil {
		return nil, fmt.Errorf("size the fault board: %w", err)
	}
	return OpenBoard(file)
}

// OpenBoard maps the board whose File was passed to this process, and takes over the file.
func OpenBoard(file *os.File) (*Board, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, fmt.Errorf("open the fault board: %w", err)
	}
	size := int(info.Size())
	if size < masksSize+stateSize {
		return nil, fmt.Errorf("the fault board has %d bytes, too few for one node", size)
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map the fault board: %w", err)
	}
	return &Board{
		file:   file,
		memory: memory,
		cuts:   (*cutMasks)(unsafe.Pointer(&memory[0])),
		nodes:  unsafe.Slice((*nodeState)(unsafe.Pointer(&memory[masksSize])), (size-masksSize)/stateSize),
	}, nil
}

// File returns the descriptor that a child process passes to OpenBoard.
func (b *Board) File() *os.File { return b.file }

// Close releases the descriptor. The mapping stays, since connections that are still winding down read it.
func (b *Board) Close() error { return b.file.Close() }

// Kill silences a node: it sends and receives nothing, and its peers hear nothing of its sockets
// closing. Call it before the signal.
func (b *Board) Kill(n Node) { b.nodes[n].life.Or(1) }

// Revive lets a killed node's address answer again. The Network of its last life stays dead.
func (b *Board) Revive(n Node) {
	if life := b.life(n); !up(life) {
		b.nodes[n].life.Store(life + 1)
	}
}

// Cut loses what near sends to far and, unless oneWay, what far sends to near, until heal is called.
func (b *Board) Cut(near, far []Node, oneWay bool) (heal func(), err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	slot := bits.TrailingZeros64(^b.cuts.active.Load())
	if slot == MaxCuts {
		return nil, fmt.Errorf("more than %d cuts at once", MaxCuts)
	}
	bit := uint64(1) << slot
	for i := range b.nodes {
		b.nodes[i].near.And(^bit)
		b.nodes[i].far.And(^bit)
	}
	for _, n := range near {
		b.nodes[n].near.Or(bit)
	}
	for _, n := range far {
		b.nodes[n].far.Or(bit)
	}
	b.cuts.oneWay.And(^bit)
	if oneWay {
		b.cuts.oneWay.Or(bit)
	}
	b.cuts.active.Or(bit)
	return sync.OnceFunc(func() { b.cuts.active.And(^bit) }), nil
}

func (b *Board) has(n Node) bool { return n >= 0 && int(n) < len(b.nodes) }

func (b *Board) life(n Node) uint64 { return b.nodes[n].life.Load() }

func up(life uint64) bool { return life&1 == 0 }

func (b *Board) anyCut() bool { return b.cuts.active.Load() != 0 }

// lost reports whether a cut loses what from sends to to.
func (b *Board) lost(from, to Node) bool {
	active := b.cuts.active.Load()
	if active == 0 || from == to {
		return false
	}
	f, t := &b.nodes[from], &b.nodes[to]
	outward := f.near.Load() & t.far.Load()
	inward := f.far.Load() & t.near.Load() &^ b.cuts.oneWay.Load()
	return (outward|inward)&active != 0
}
