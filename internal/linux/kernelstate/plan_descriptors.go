package kernelstate

import (
	"cmp"
	"encoding/binary"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// listDescriptors reads the table of descriptors into the snapshot's files.
func (p *plan) listDescriptors(w *walker) {
	const perRead, most = maxRead / 8, 1 << 30
	w.key = Key{Class: Process}
	table := w.value(p.task.files.in(w.leader.raw), p.fds.table)
	capacity := int(min(w.value(table, p.fds.capacity), most))
	files, flags := w.value(table, p.fds.files), w.value(table, p.fds.closeOnExec)
	obstacles := len(w.out.obstacles)
	for first := 0; first < capacity && len(w.out.obstacles) == obstacles; first += perRead {
		w.memory.release()
		count := min(perRead, capacity-first)
		closeOnExec, pointers := w.read(flags+uint64(first/8), (count+7)/8), w.read(files+8*uint64(first), 8*count)
		for i := range count {
			address := binary.LittleEndian.Uint64(pointers[8*i:])
			if int64(address) > 0 { // No kernel address is so low. The table was freed, and its capacity may be any number.
				w.obstacle(Unreadable, "its table of descriptors changed while it was read")
				w.out.files = w.out.files[:0]
				return
			}
			if address == 0 {
				continue
			}
			original, isDuplicate := w.originals[address]
			if !isDuplicate {
				original = first + i
				w.originals[address] = original
			}
			w.out.files = append(w.out.files, File{FD: first + i, Original: original, Address: address, CloseOnExec: closeOnExec[i/8]>>(i%8)&1 != 0})
		}
	}
}

// writeDescriptors leaves alone the connections that are unchanged, and has helpers read the others if there are many.
func (r *Reader) writeDescriptors(w *walker, earlier Earlier) {
	files, first := w.out.files, len(w.out.entries)
	w.out.entries = append(w.out.entries, make([]entry, len(files))...)
	var connections []*File
	var given []int
	for _, f := range files {
		if slices.Contains(w.options.Given, f.FD) {
			given = append(given, f.Original)
		}
	}
	before := earlier.files
	for i := range files {
		f := &files[i]
		f.entry, f.isGiven = first+i, slices.Contains(given, f.Original)
		for len(before) > 0 && before[0].FD < f.FD {
			before = before[1:]
		}
		switch {
		case len(before) == 0 || !before[0].isTCP || !before[0].sameDescriptor(*f):
		case earlier.Unchanged != nil && earlier.Unchanged(f.FD):
			f.isTCP, f.use, w.out.entries[f.entry] = true, before[0].use, earlier.entries[before[0].entry]
		default:
			connections = append(connections, f)
		}
	}
	r.help(w, connections)
	var rest []*File
	for i := range files {
		if w.out.entries[first+i].key.Class != Descriptor {
			rest = append(rest, &files[i])
		}
	}
	r.plan.describeFiles(w, rest, func(f *File, e entry) { w.out.entries[f.entry] = e })
}

// help writes the entries of some files on several threads. It passes over a file with an obstacle, or whose entry depends on
// those before it.
func (r *Reader) help(main *walker, files []*File) {
	const leastShare, mostThreads = 128, 4
	threads := min(len(files)/leastShare, runtime.GOMAXPROCS(0), mostThreads)
	if threads < 2 {
		return
	}
	var helpers sync.WaitGroup
	for share := range slices.Chunk(files, (len(files)+threads-1)/threads) {
		helpers.Go(func() {
			notes := Snapshot{generation: main.out.generation}
			_ = r.withWalker(&notes, main.options, func(w *walker) { // Without one, the files are left to the main walker.
				w.leader, w.pidNamespace, w.pidLevel = main.leader, main.pidNamespace, main.pidLevel
				w.earlier, w.identities, w.isHelper, w.needsOrder = main.earlier, main.identities, true, false
				r.plan.describeFiles(w, share, func(f *File, e entry) {
					// What was read for one file may be kept for the next, so nothing after a failure is trusted.
					if !w.needsOrder && len(notes.obstacles) == 0 && len(w.epolls) == 0 {
						main.out.entries[f.entry] = e
					}
				})
			})
		})
	}
	helpers.Wait()
}

// describeFiles passes the entries of some files to take.
func (p *plan) describeFiles(w *walker, files []*File, take func(*File, entry)) {
	var addresses [batchSize]uint64
	for batch := range slices.Chunk(files, batchSize) {
		for i, f := range batch {
			addresses[i] = f.Address
		}
		w.memory.release()
		p.prefetchFiles(w, addresses[:len(batch)])
		for _, f := range batch {
			l := p.descriptor
			if f.isGiven || p.reopensGiven(w, f) {
				l = p.given
			}
			w.descriptor, f.Flags = f, w.value(f.Address, p.file.flags)
			take(f, w.describe(Key{Class: Descriptor, Number: uint64(f.FD)}, l, f.Address))
		}
	}
}

// reopensGiven reports whether a file is another opening of a pipe that the process was given.
func (p *plan) reopensGiven(w *walker, f *File) bool {
	inode := w.value(f.Address, p.file.inode)
	if w.value(inode, p.file.mode)&unix.S_IFMT != unix.S_IFIFO {
		return false
	}
	for _, given := range w.out.files {
		if given.FD > unix.Stderr {
			break
		}
		if given.isGiven && w.value(given.Address, p.file.inode) == inode {
			return true
		}
	}
	return false
}

func (f *File) sameDescriptor(other File) bool {
	return f.FD == other.FD && f.Original == other.Original && f.Address == other.Address && f.CloseOnExec == other.CloseOnExec
}

// prefetchFiles takes every socket for the largest kind, since its kind is known only once it has been copied.
func (p *plan) prefetchFiles(w *walker, files []uint64) {
	w.memory.prefetch(files, p.descriptor.size)
	sockets := make([]uint64, 0, batchSize)
	for i, inode := range prefetchMembers(w, files, p.file.inode, p.inodeSize) {
		if isSocket(w.value(inode, p.file.mode)) {
			sockets = append(sockets, w.value(files[i], p.file.private))
		}
	}
	w.memory.prefetch(sockets, p.socketSize)
	prefetchMembers(w, sockets, p.file.sock, p.sockSize)
}

// An epollSet is the root of a set's tree of watches, and the first descriptor that leads to the set.
type epollSet struct{ descriptor, root uint64 }

// originalOf returns the first descriptor of a file.
func (w *walker) originalOf(file uint64) int {
	if original, ok := w.originals[file]; ok {
		return original
	}
	return NoDescriptor
}

// writeWatches reads a set's own tree, and not each file's list of watches, because a watch outlives its descriptor
// for as long as any process has the file.
func (p *plan) writeWatches(w *walker, set epollSet) {
	const most = 1 << 21
	watches, entries := w.unsorted.watches[:0], w.unsorted.entries[:0]
	for queue := []uint64{set.root - p.item.node.address(0)}; len(queue) > 0; {
		batch := queue[:min(len(queue), batchSize)]
		queue = queue[len(batch):]
		w.memory.release()
		w.memory.prefetch(batch, p.watch.size)
		for _, item := range batch {
			raw := w.read(item, p.watch.size)
			w.watch = EpollWatch{
				Set: int(set.descriptor), FD: int(p.item.descriptor.in(raw)), Original: w.originalOf(p.item.file.in(raw)),
				Events: uint32(p.item.events.in(raw)), Data: p.item.data.in(raw), Ready: p.item.ready.in(raw) != p.item.ready.address(item),
			}
			entries = append(entries, w.describe(Key{Watch, set.descriptor, uint64(w.watch.FD) << 32}, p.watch, item))
			watches = append(watches, w.watch)
			for _, branch := range [...]uint64{p.item.left.in(raw), p.item.right.in(raw)} {
				if branch != 0 {
					queue = append(queue, branch-p.item.node.address(0))
				}
			}
		}
		if len(watches) > most {
			w.obstacle(Unreadable, "the set has millions of watches, or changed while it was read")
			return
		}
	}
	// The tree is ordered by the files' addresses, which differ between hosts. Plain numbers sort several times as fast.
	order := make([]uint64, len(watches))
	for i, watch := range watches {
		order[i] = uint64(uint32(watch.FD))<<32 | uint64(i)
	}
	slices.Sort(order)
	for len(order) > 0 {
		reuses := 1
		for reuses < len(order) && order[reuses]>>32 == order[0]>>32 {
			reuses++
		}
		slices.SortFunc(order[:reuses], func(a, b uint64) int { return cmp.Compare(watches[uint32(a)].Original, watches[uint32(b)].Original) })
		for reuse, from := range order[:reuses] {
			e := entries[uint32(from)]
			e.key.item += uint64(reuse)
			w.out.entries, w.out.watches = append(w.out.entries, e), append(w.out.watches, watches[uint32(from)])
		}
		order = order[reuses:]
	}
	clear(entries)
	w.unsorted.watches, w.unsorted.entries = watches, entries
}
