package kernelstate

import (
	"cmp"
	"encoding/binary"
	"slices"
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

func (p *plan) writeDescriptors(w *walker, unchanged Unchanged) {
	p.listDescriptors(w)
	var given []uint64
	for _, f := range w.out.files {
		if slices.Contains(w.options.Given, f.FD) {
			given = append(given, f.Address)
		}
	}
	var earlier []File
	if unchanged.Since != nil {
		earlier = unchanged.Since.files
	}
	for batch := range slices.Chunk(w.out.files, batchSize) {
		var kept [batchSize]*File
		unread := make([]uint64, 0, batchSize)
		for i, f := range batch {
			for len(earlier) > 0 && earlier[0].FD < f.FD {
				earlier = earlier[1:]
			}
			if len(earlier) > 0 && earlier[0].sameDescriptor(f) && unchanged.Has(f.FD) {
				kept[i] = &earlier[0]
			} else {
				unread = append(unread, f.Address)
			}
		}
		w.memory.release()
		p.prefetchFiles(w, unread)
		for i := range batch {
			f := &batch[i]
			f.entry, w.descriptor = len(w.out.entries), f
			switch k := (Key{Class: Descriptor, Number: uint64(f.FD)}); {
			case kept[i] != nil:
				w.out.copyEntry(unchanged.Since, unchanged.Since.entries[kept[i].entry])
			case slices.Contains(given, f.Address):
				w.entry(k, p.given, f.Address)
			default:
				w.entry(k, p.descriptor, f.Address)
			}
		}
	}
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
	var watches []EpollWatch
	first := len(w.out.entries)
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
			w.entry(Key{Watch, set.descriptor, uint64(w.watch.FD) << 32}, p.watch, item)
			watches = append(watches, w.watch)
			for _, branch := range [...]uint64{p.item.left.in(raw), p.item.right.in(raw)} {
				if branch != 0 {
					queue = append(queue, branch-p.item.node.address(0))
				}
			}
		}
		if len(watches) > most {
			w.obstacle(Unreadable, "the set has millions of watches, or changed while it was read")
			w.out.entries = w.out.entries[:first]
			return
		}
	}
	// The tree is ordered by the files' addresses, which differ between hosts.
	order := make([]int32, len(watches))
	for i := range order {
		order[i] = int32(i)
	}
	slices.SortFunc(order, func(i, j int32) int {
		a, b := &watches[i], &watches[j]
		return cmp.Or(cmp.Compare(a.FD, b.FD), cmp.Compare(a.Original, b.Original))
	})
	sorted := w.out.entries[first:]
	unsorted := slices.Clone(sorted)
	for i, from := range order {
		sorted[i] = unsorted[from]
		if i > 0 && sorted[i-1].key.item>>32 == sorted[i].key.item>>32 {
			sorted[i].key.item = sorted[i-1].key.item + 1
		}
		w.out.watches = append(w.out.watches, watches[from])
	}
}
