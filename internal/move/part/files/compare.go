package files

import (
	"hash/maphash"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel does not say which parts of a file were written, so each round hashes all of one that may have been. Through a
// mapping that lasts from round to round, that goes at the speed of memory: see journal/files.md.

const (
	// chunkSize is what a thread takes at a time. Smaller files are read.
	chunkSize = 4 * blockSize
	// The freeze takes a thread for each threadsShare of a file, up to maxThreads.
	threadsShare, maxThreads = 8 * chunkSize, 16
	// maxMappings leaves the process most of the 65,530 that are the kernel's default.
	maxMappings = 8192
)

// A verdict is what a comparison found of a whole block.
type verdict uint8

const (
	unsure    verdict = iota
	same              // as the target has it
	rewritten         // and it has no hole
)

// verdicts has one for each block.
type verdicts []verdict

func (v verdicts) at(offset int64) verdict {
	if i := offset / blockSize; i < int64(len(v)) {
		return v[i]
	}
	return unsure
}

// mapping returns one that has a file's first bytes, or nil. It keeps the file's inode from being reused.
func (p *pass) mapping(n *name, f *os.File, size int64) []byte {
	key := n.key()
	m := p.mappings[key]
	if int64(len(m)) >= size && (!n.channel.inMemory || p.deletions.guards(m)) {
		return m
	}
	if p.unmap(key); len(p.mappings) >= maxMappings {
		return nil
	}
	if m, _ = unix.Mmap(int(f.Fd()), 0, int(2*size), unix.PROT_READ, unix.MAP_PRIVATE); m == nil { // with room to grow
		return nil
	}
	// A running task may punch a hole just after a look has found a page there.
	p.mappings[key] = m
	if n.channel.inMemory && !p.final && (p.holes.cover(m) != nil || !p.deletions.guardMapping(f, m)) {
		p.unmap(key)
	}
	return p.mappings[key]
}

// mayBeCopiedUp reports whether a file's data may still be that of an image. A mapping would go on showing that.
func (n *name) mayBeCopiedUp() bool {
	if n.channel.upper == "" {
		return n.channel.overlay
	}
	partly, err := hasMark(n.channel.upper, n.rel, "metacopy")
	return err != nil || partly
}

func (s *Sender) unmap(key fileKey) {
	if m := s.mappings[key]; m != nil {
		s.deletions.forget(m)
		_ = unix.Munmap(m) // which fails only for what is not mapped
		delete(s.mappings, key)
	}
}

// LetGo ends the sender's hold on the task's mounts, until its next round.
func (s *Sender) LetGo() {
	for key := range s.mappings {
		s.unmap(key)
	}
	s.deletions.close()
}

// compare looks at the blocks of a file that the target has whole, and that are in memory.
func (p *pass) compare(n *name, f *os.File, old *copied, now status) verdicts {
	size, stored := min(old.size, now.size), int64(len(old.blocks))*blockSize
	if sparse := size/64 > stored; size < chunkSize || sparse {
		return nil
	}
	c := comparison{p.seed, p.mapping(n, f, size), old.blocks, n.channel.inMemory, now.stored != old.stored, make(verdicts, size/blockSize)}
	if c.data == nil {
		return nil
	}
	c.data = c.data[:size-size%blockSize]
	threads := int(min(1+size/threadsShare, int64(runtime.NumCPU()), maxThreads))
	if runtime.GOMAXPROCS(max(threads+1, runtime.GOMAXPROCS(0))); !p.final { // a supervisor begins with few
		threads = min(threads, 2)
	}
	var next atomic.Int64
	work := func() {
		for at := next.Add(chunkSize) - chunkSize; at < int64(len(c.data)) && p.ctx.Err() == nil; at = next.Add(chunkSize) - chunkSize {
			c.chunk(at)
			runtime.Gosched() // the rest of the freeze runs beside this
		}
	}
	var others sync.WaitGroup
	for range threads - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
	return c.verdicts
}

type comparison struct {
	seed     maphash.Seed
	data     []byte
	blocks   map[int64]*block
	inMemory bool
	resized  bool // it takes other room than it did, so zeros may have become a hole that is cached
	verdicts verdicts
}

func (c *comparison) chunk(at int64) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		failure := recover()
		if _, truncated := failure.(interface{ Addr() uintptr }); failure != nil && !truncated {
			panic(failure)
		}
	}()
	// Touching a page that is absent would wait for a disk, or fill a hole in a tmpfs.
	var present [chunkSize / pageSize]byte
	data := c.data[at:min(at+chunkSize, int64(len(c.data)))]
	if _, _, errno := unix.RawSyscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), uintptr(unsafe.Pointer(&present))); errno != 0 {
		return
	}
	var pages pageHashes
	for i := 0; i < len(data); i, at = i+blockSize, at+blockSize {
		b, its := c.blocks[at], present[i/os.Getpagesize():(i+blockSize)/os.Getpagesize()]
		switch {
		case b == nil || b.shape != 0 || b.digest == 0 && c.resized && !c.inMemory:
		case slices.ContainsFunc(its, func(state byte) bool { return state&1 == 0 }):
		case pages.hash(c.seed, data[i:i+blockSize]) == b.hash:
			c.verdicts[at/blockSize] = same
		case c.inMemory: // a disk's holes are cached too
			c.verdicts[at/blockSize] = rewritten
		}
	}
}
