package criu

import (
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A standby can take no page until runc has made its container, and that takes about as long as a small task's first round.
// So the target reads that round into a buffer meanwhile. See journal/cost-of-a-move.md.

const (
	// maxPrefetch is about what a fast link carries while runc makes a container on a quiet host.
	maxPrefetch = 64 << 20
	// prefetchMargin is more than the buffers between the two movers hold, once the source has flushed them.
	prefetchMargin = 4 << 20
	// prefetchStep is the size of a huge page. The buffer is freed in such steps, as the standby grows.
	prefetchStep = 2 << 20
)

// leastFirstRound returns about how many bytes the first round of some running trees has at least. It counts only each
// tree's largest process, since the others may share its pages.
func leastFirstRound(trees []Tree) (total uint64) {
	for _, tree := range trees {
		var largest uint64
		// Ignore errors: the figure is only a hint, and the round reads the same processes.
		_ = tree.eachProcess(func(_ int, s status) error {
			largest = max(largest, s.resident)
			return nil
		})
		total += largest
	}
	return total
}

// prefetchLimit leaves the end of a first round unread. A source whose round has been read asks for its turn to freeze,
// and other tasks would then wait for this one's container.
func prefetchLimit(firstRound uint64) int {
	margin := prefetchMargin + firstRound/8
	if firstRound <= margin {
		return 0
	}
	return int(min(firstRound-margin, maxPrefetch)) &^ (prefetchStep - 1)
}

// A prefetcher reads a stream into memory until its own reader first asks for a byte. The memory is not on the heap, so
// that each part can be freed as soon as it has been read, and the buffer and the standby together stay within the task's size.
type prefetcher struct {
	from    io.Reader
	buffer  []byte
	stopped atomic.Bool

	mu       sync.Mutex
	progress sync.Cond
	filled   int
	ended    bool  // Nothing more will be added to the buffer.
	failure  error // of from

	// Only the reader uses these, and then the release.
	read, freed int
}

// spareBuffer keeps a mover's buffer for its next arrival. New pages would cost that several times as much as the copy, above
// all in a virtual machine. The kernel may take the pages meanwhile, and counts them as free.
var spareBuffer = make(chan []byte, 1)

func takeBuffer() ([]byte, error) {
	select {
	case buffer := <-spareBuffer:
		return buffer, nil
	default:
	}
	buffer, err := unix.Mmap(-1, 0, maxPrefetch, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, err
	}
	// Ignore errors: either advice only saves time.
	_, _ = unix.Madvise(buffer, unix.MADV_HUGEPAGE), unix.Madvise(buffer, unix.MADV_DONTFORK)
	return buffer, nil
}

func returnBuffer(buffer []byte) {
	select {
	case spareBuffer <- buffer:
	default:
		_ = unix.Munmap(buffer) // It cannot fail for a whole mapping.
	}
}

// prefetch starts to read up to limit bytes, of at most maxPrefetch. The caller reads the whole stream from the result, and then
// calls release.
func prefetch(from io.Reader, limit int) (_ io.Reader, release func()) {
	if limit == 0 {
		return from, func() {}
	}
	buffer, err := takeBuffer()
	if err != nil { // The stream then waits, as it does beyond the limit.
		return from, func() {}
	}
	p := &prefetcher{from: from, buffer: buffer[:limit]}
	p.progress.L = &p.mu
	var filling sync.WaitGroup
	filling.Go(p.fill)
	return p, func() {
		p.stopped.Store(true)
		// After a failure, the last read may last until the step has returned and its stream is closed.
		go func() {
			filling.Wait()
			p.freeUpTo(limit)
			returnBuffer(buffer)
		}()
	}
}

func (p *prefetcher) fill() {
	for filled, ended := 0, false; !ended; {
		n, err := p.from.Read(p.buffer[filled:min(filled+pieceSize, len(p.buffer))])
		filled += n
		ended = err != nil || filled == len(p.buffer) || p.stopped.Load()
		p.mu.Lock()
		p.filled, p.ended, p.failure = filled, ended, err
		p.mu.Unlock()
		p.progress.Signal()
	}
}

func (p *prefetcher) Read(b []byte) (int, error) {
	p.stopped.Store(true)
	unread, err := p.awaitUnread()
	if len(unread) > 0 {
		n := copy(b, unread)
		p.read += n
		p.freeUpTo(p.read - p.read%prefetchStep)
		return n, nil
	}
	p.freeUpTo(len(p.buffer))
	if err != nil {
		return 0, err
	}
	return p.from.Read(b)
}

// awaitUnread returns no bytes only once the buffer will get no more.
func (p *prefetcher) awaitUnread() ([]byte, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.filled == p.read && !p.ended {
		p.progress.Wait()
	}
	return p.buffer[p.read:p.filled], p.failure
}

func (p *prefetcher) freeUpTo(end int) {
	if end > p.freed {
		_ = unix.Madvise(p.buffer[p.freed:end], unix.MADV_FREE) // It cannot fail for private memory that is not locked.
		p.freed = end
	}
}
