package kernelstate

import (
	"cmp"
	"slices"
	"sync"
)

// An epollSet is the address of a set, the root of its tree of watches, and the first descriptor that leads to it.
type epollSet struct{ address, descriptor, root uint64 }

// originalOf returns the first descriptor of a file.
func (w *walker) originalOf(file uint64) int {
	if original, ok := w.originals[file]; ok {
		return original
	}
	return NoDescriptor
}

// writeWatches adds the entries of a set's.
func (p *plan) writeWatches(w *walker, set epollSet, earlier Earlier) {
	if read := w.watchesAhead[set.address]; read != nil && read.set == set && len(read.notes.obstacles) == 0 {
		w.out.entries, w.out.watches = append(w.out.entries, read.notes.entries...), append(w.out.watches, read.notes.watches...)
		return
	}
	w.unsorted.watches, w.unsorted.entries = w.unsorted.watches[:0], w.unsorted.entries[:0]
	if !p.amendWatches(w, set, earlier) && !p.readWatches(w, set) {
		return
	}
	watches, entries := w.unsorted.watches, w.unsorted.entries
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
}

// A setAhead is a set whose watches another thread has read, into a snapshot of their own.
type setAhead struct {
	set   epollSet
	notes Snapshot
}

// readSetsAhead starts on the sets that were large in the earlier snapshot, so that they are read while the connections are.
func (r *Reader) readSetsAhead(main *walker, earlier Earlier, readers *sync.WaitGroup) {
	const leastWatches = 256
	main.watchesAhead = map[uint64]*setAhead{}
	if earlier.Rewatched != nil || len(earlier.watches) < leastWatches {
		return
	}
	counts := map[int]int{}
	for _, watch := range earlier.watches {
		counts[watch.Set]++
	}
	for _, f := range main.out.files {
		if counts[f.FD] < leastWatches || !slices.ContainsFunc(earlier.files, f.sameDescriptor) {
			continue
		}
		address := main.value(f.Address, r.plan.file.private)
		read := &setAhead{set: epollSet{address, uint64(f.FD), main.value(address, r.plan.item.root)}}
		read.notes = Snapshot{generation: main.out.generation, entries: make([]entry, 0, counts[f.FD]), watches: make([]EpollWatch, 0, counts[f.FD])}
		main.watchesAhead[address] = read
		readers.Go(func() {
			err := r.withWalker(&read.notes, main.options, func(w *walker) {
				own := w.originals
				w.originals = main.originals
				r.plan.writeWatches(w, read.set, Earlier{})
				w.originals = own
			})
			if err != nil {
				read.set = epollSet{} // The main walker then reads it.
			}
		})
	}
}

// readWatches reads a set's own tree, and not each file's list of watches, because a watch outlives its descriptor
// for as long as any process has the file.
func (p *plan) readWatches(w *walker, set epollSet) (succeeded bool) {
	const most = 1 << 21
	var loop loopFinder
	for queue := []uint64{set.root - p.item.node.address(0)}; len(queue) > 0; {
		batch := queue[:min(len(queue), batchSize)]
		queue = queue[len(batch):]
		w.memory.release()
		w.memory.prefetch(batch, p.watch.size)
		for _, item := range batch {
			if loop.isBackAt(item) {
				w.obstacle(Unreadable, "the set changed while it was read")
				return true
			}
			if p.item.set.in(w.read(item, p.watch.size)) != set.address {
				w.obstacle(Unreadable, "a watch was freed while it was read")
				continue
			}
			raw := p.addWatch(w, set, item)
			for _, branch := range [...]uint64{p.item.left.in(raw), p.item.right.in(raw)} {
				if branch != 0 {
					queue = append(queue, branch-p.item.node.address(0))
				}
			}
		}
		if len(w.unsorted.watches) > most {
			w.obstacle(Unreadable, "the set has millions of watches")
			return false
		}
	}
	return true
}

// addWatch returns the bytes of its epitem.
func (p *plan) addWatch(w *walker, set epollSet, item uint64) []byte {
	raw := w.read(item, p.watch.size)
	w.watch = EpollWatch{
		Set: int(set.descriptor), FD: int(p.item.descriptor.in(raw)), Original: w.originalOf(p.item.file.in(raw)),
		Events: uint32(p.item.events.in(raw)), Data: p.item.data.in(raw), Ready: p.item.ready.in(raw) != p.item.ready.address(item),
	}
	w.unsorted.entries = append(w.unsorted.entries, w.describe(Key{Watch, set.descriptor, uint64(w.watch.FD) << 32}, p.watch, item))
	w.unsorted.watches = append(w.unsorted.watches, w.watch)
	return raw
}

// amendWatches keeps the earlier watches of the connections that the caller vouches for, and finds the others through their files.
// That costs several times as much for each, so it declines unless they are few.
func (p *plan) amendWatches(w *walker, set epollSet, earlier Earlier) (succeeded bool) {
	const leastShare = 8
	files := w.out.files
	if earlier.Rewatched == nil {
		return false
	}
	wasWhole := !slices.ContainsFunc(earlier.obstacles, func(d Difference) bool { return d.Kind == Unreadable || d.Entry.Class == Watch })
	if earlier.Rewatched(int(set.descriptor)) || !wasWhole {
		return false
	}
	var others []uint64
	isKept := make([]bool, files[len(files)-1].FD+1)
	for i := range files {
		f := &files[i]
		isKept[f.FD] = f.isUnchanged && !earlier.Rewatched(f.FD)
		if !isKept[f.FD] && f.Original == f.FD {
			others = append(others, f.Address)
		}
	}
	if len(others)*leastShare > len(files) {
		return false
	}
	entries := earlier.entries[len(earlier.entries)-len(earlier.watches):]
	for i, watch := range earlier.watches {
		if watch.Set == int(set.descriptor) && watch.Original >= 0 && watch.Original < len(isKept) && isKept[watch.Original] {
			e := entries[i]
			e.key.item = uint64(watch.FD) << 32
			w.unsorted.watches, w.unsorted.entries = append(w.unsorted.watches, watch), append(w.unsorted.entries, e)
		}
	}
	for _, file := range others {
		w.memory.release()
		head := w.value(file, p.file.watches)
		if head == 0 {
			continue
		}
		for _, item := range w.list(object{head, w.read(head, 8)}, place{0, 64}, p.item.sibling) {
			if p.item.set.in(w.read(item, p.watch.size)) == set.address {
				p.addWatch(w, set, item)
			}
		}
	}
	return true
}
