package kernelstate

import (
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
			f.isTCP, f.isUnchanged, f.use, w.out.entries[f.entry] = true, true, before[0].use, earlier.entries[before[0].entry]
		default:
			f.before, connections = &before[0], append(connections, f)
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
	for _, f := range connections {
		f.before = nil // Each snapshot would otherwise keep all those before it.
	}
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
				w.earlierEntries = main.earlierEntries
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
			f.Flags = w.value(f.Address, p.file.flags)
			f.Operations, f.Inode = w.value(f.Address, p.file.operations), w.value(f.Address, p.file.inode)
			take(f, p.describeFile(w, f))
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
