package kernelstate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

// A plan says how to list a process's entries on one kernel, and what to copy ahead for each batch of them.
type plan struct {
	schema                                          *schema
	process, thread, area, descriptor, given, watch *layout
	pids                                            pidReader

	task struct{ leader, pid, flags, files, ioContext place }
	vma  struct{ start, end place }
	file struct{ inode, private, mode, sock place }
	fds  struct{ table, capacity, files, closeOnExec place }
	item struct{ node, left, right, file, descriptor place }

	inodeSize, socketSize, sockSize int
}

func newPlan(c *compiler) (*plan, error) {
	s := scope{compiler: c}
	p := &plan{
		process: c.layout("process"), thread: c.layout("task_struct"), area: c.layout("vm_area_struct"),
		descriptor: c.layout("descriptor"), given: c.layout("given"), watch: c.layout("epitem"), pids: newPIDReader(s),
		inodeSize: c.layout("inode").size, socketSize: c.layout("socket").size, sockSize: c.layout("tcp6_sock").size,
	}
	task, vma, file, fds, item := s.of("task_struct"), s.of("vm_area_struct"), s.of("file"), s.of("fdtable"), s.of("epitem")
	p.task.leader, p.task.pid, p.task.files = task.member("group_leader"), task.member("thread_pid"), task.member("files")
	p.task.flags, p.task.ioContext = task.member("flags"), task.member("io_context")
	p.vma.start, p.vma.end = vma.member("vm_start"), vma.member("vm_end")
	p.file.inode, p.file.private = file.member("f_inode"), file.member("private_data")
	p.file.mode, p.file.sock = s.of("inode").member("i_mode"), s.of("socket").member("sk")
	p.fds.table, p.fds.capacity = s.of("files_struct").member("fdt"), fds.member("max_fds")
	p.fds.files, p.fds.closeOnExec = fds.member("fd"), fds.member("close_on_exec")
	p.item.node, p.item.left, p.item.right = item.member("rbn"), item.member("rbn.rb_left"), item.member("rbn.rb_right")
	p.item.file, p.item.descriptor = item.member("ffd.file"), item.member("ffd.fd")
	if c.err != nil {
		return nil, c.err
	}
	var err error
	p.schema, err = newSchema(c.layouts)
	return p, err
}

// write makes the entries, in the order of their keys.
func (p *plan) write(w *walker, threads, areas []uint64) {
	leader := w.value(threads[0], p.task.leader)
	w.leader = object{leader, bytes.Clone(w.read(leader, p.thread.size))}
	w.pidNamespace, w.pidLevel = p.pids.namespace(w, p.task.pid.in(w.leader.raw))
	w.entry(Key{Class: Process}, p.process, leader)
	p.writeThreads(w, threads)
	p.writeAreas(w, areas)
	p.writeDescriptors(w)
	for _, set := range w.epolls {
		p.writeWatches(w, set)
	}
	for i := 1; i < len(w.out.entries); i++ {
		if w.out.entries[i-1].key.compare(w.out.entries[i].key) >= 0 {
			w.key = w.out.entries[i].key
			w.obstacle(Unreadable, "it changed while it was read")
			w.out.entries = w.out.entries[:i]
		}
	}
}

// prefetchMembers copies ahead what a pointer in each of a batch of structures leads to, and returns those addresses.
func prefetchMembers(w *walker, batch []uint64, pointer place, size int) []uint64 {
	targets := make([]uint64, len(batch))
	for i, address := range batch {
		targets[i] = w.value(address, pointer)
	}
	w.memory.prefetch(targets, size)
	return targets
}

// A listed object is one whose entry is still to be written.
type listed struct {
	key     Key
	address uint64
}

// inBatches calls write for each object, after prefetch for its batch.
func inBatches(w *walker, all []listed, prefetch func(batch []uint64), write func(listed)) {
	var addresses [batchSize]uint64
	for batch := range slices.Chunk(all, batchSize) {
		w.memory.release()
		for i, each := range batch {
			addresses[i] = each.address
		}
		prefetch(addresses[:len(batch)])
		for _, each := range batch {
			write(each)
		}
	}
}

func (p *plan) writeThreads(w *walker, threads []uint64) {
	// The kernel lists threads by age. They are written by id, since an identity is named after its first holder.
	all := make([]listed, 0, len(threads))
	for batch := range slices.Chunk(threads, batchSize) {
		w.memory.release()
		members := make([]uint64, len(batch))
		for i, task := range batch {
			members[i] = p.task.pid.address(task)
		}
		w.memory.prefetch(members, 8)
		for i, pid := range prefetchMembers(w, members, place{0, 64}, p.pids.size(w)) {
			if id := p.pids.number(w, pid); id != 0 { // One that has ended has none.
				all = append(all, listed{Key{Class: Thread, Number: id}, batch[i]})
			}
		}
	}
	slices.SortFunc(all, func(a, b listed) int { return a.key.compare(b.key) })
	inBatches(w, all, func(batch []uint64) {
		w.memory.prefetch(batch, p.thread.size)
		prefetchMembers(w, batch, p.task.ioContext, 16)
	}, func(thread listed) {
		const exiting = 4 // This is PF_EXITING. Such a thread runs no more of the program.
		if w.value(thread.address, p.task.flags)&exiting == 0 {
			w.entry(thread.key, p.thread, thread.address)
		}
	})
}

func (p *plan) writeAreas(w *walker, areas []uint64) {
	for batch := range slices.Chunk(areas, batchSize) {
		w.memory.release()
		w.memory.prefetch(batch, p.area.size)
		for _, area := range batch {
			w.entry(Key{Area, w.value(area, p.vma.start), w.value(area, p.vma.end)}, p.area, area)
		}
	}
}

// An openFile is what the table of descriptors knows of one.
type openFile struct {
	address     uint64
	closeOnExec bool
}

func (p *plan) writeDescriptors(w *walker) {
	const perRead, most = maxRead / 8, 1 << 30
	w.key = Key{Class: Process}
	table := w.value(p.task.files.in(w.leader.raw), p.fds.table)
	capacity := int(min(w.value(table, p.fds.capacity), most))
	files, flags := w.value(table, p.fds.files), w.value(table, p.fds.closeOnExec)
	obstacles := len(w.out.obstacles)
	var all []listed
	var closeOnExec []byte
	for first := 0; first < capacity && len(w.out.obstacles) == obstacles; first += perRead {
		w.memory.release()
		count := min(perRead, capacity-first)
		closeOnExec = append(closeOnExec, w.read(flags+uint64(first/8), (count+7)/8)...)
		pointers := w.read(files+8*uint64(first), 8*count)
		for i := range count {
			file := binary.LittleEndian.Uint64(pointers[8*i:])
			if int64(file) > 0 { // No kernel address is so low. The table was freed, and its capacity may be any number.
				w.obstacle(Unreadable, "its table of descriptors changed while it was read")
				return
			}
			if file != 0 {
				all = append(all, listed{Key{Class: Descriptor, Number: uint64(first + i)}, file})
			}
		}
	}
	var given []uint64
	for _, fd := range all {
		if slices.Contains(w.options.Given, int(fd.key.Number)) {
			given = append(given, fd.address)
		}
	}
	inBatches(w, all, func(batch []uint64) { p.prefetchFiles(w, batch) }, func(fd listed) {
		w.descriptor = openFile{fd.address, closeOnExec[fd.key.Number/8]>>(fd.key.Number%8)&1 != 0}
		if slices.Contains(given, fd.address) {
			w.entry(fd.key, p.given, fd.address)
		} else {
			w.entry(fd.key, p.descriptor, fd.address)
		}
	})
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

// writeWatches reads a set's own tree, and not each file's list of watches, because a watch outlives its descriptor
// for as long as any process has the file.
func (p *plan) writeWatches(w *walker, set epollSet) {
	const most = 1 << 21
	type watch struct {
		descriptor, file uint64
		entry            entry
	}
	var watches []watch
	first := len(w.out.entries)
	for queue := []uint64{set.root - p.item.node.address(0)}; len(queue) > 0; {
		batch := queue[:min(len(queue), batchSize)]
		queue = queue[len(batch):]
		w.memory.release()
		w.memory.prefetch(batch, p.watch.size)
		for _, item := range batch {
			raw := w.read(item, p.watch.size)
			descriptor := p.item.descriptor.in(raw)
			w.entry(Key{Watch, set.descriptor, descriptor << 32}, p.watch, item)
			watches = append(watches, watch{descriptor, w.identities[p.item.file.in(raw)], w.out.entries[len(w.out.entries)-1]})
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
		if a.descriptor != b.descriptor {
			return cmp.Compare(a.descriptor, b.descriptor)
		}
		return cmp.Compare(a.file, b.file)
	})
	sorted := w.out.entries[first:]
	for i, from := range order {
		sorted[i] = watches[from].entry
		if i > 0 && sorted[i-1].key.item>>32 == sorted[i].key.item>>32 {
			sorted[i].key.item = sorted[i-1].key.item + 1
		}
	}
}
