package kernelstate

import (
	"bytes"
	"slices"
	"sync"
)

// A plan says how to list a process's entries on one kernel, and what to copy ahead for each batch of them.
type plan struct {
	schema                                          *schema
	process, thread, area, descriptor, given, watch *layout
	release                                         release
	pids                                            pidReader

	task struct {
		leader, pid, flags, files, ioContext place
		owned                                [len(ownedMembers)]place
	}
	vma  struct{ start, end, flags, file place }
	file struct{ inode, operations, private, flags, mode, sock, watches place }
	fds  struct{ table, capacity, files, closeOnExec place }
	item struct{ node, left, right, file, descriptor, events, data, ready, set, sibling, root place }

	idle idleTest

	inodeSize, socketSize, sockSize int
}

func newPlan(c *compiler) (*plan, error) {
	s := scope{compiler: c}
	p := &plan{
		process: c.layout("process"), thread: c.layout("task_struct"), area: c.layout("vm_area_struct"),
		descriptor: c.layout("descriptor"), given: c.layout("given"), watch: c.layout("epitem"), pids: newPIDReader(s),
		inodeSize: c.layout("inode").size, socketSize: c.layout("socket").size, sockSize: c.layout("tcp6_sock").size,
	}
	p.release = c.kernel.release
	task, vma, file, fds, item := s.of("task_struct"), s.of("vm_area_struct"), s.of("file"), s.of("fdtable"), s.of("epitem")
	p.task.leader, p.task.pid, p.task.files = task.member("group_leader"), task.member("thread_pid"), task.member("files")
	p.task.flags, p.task.ioContext = task.member("flags"), task.member("io_context")
	p.vma.start, p.vma.end = vma.member("vm_start"), vma.member("vm_end")
	p.vma.flags, p.vma.file = vma.member("vm_flags"), vma.member("vm_file")
	for i, name := range ownedMembers {
		p.task.owned[i] = task.member(name)
	}
	p.file.inode, p.file.private, p.file.flags = file.member("f_inode"), file.member("private_data"), file.member("f_flags")
	p.file.operations = file.member("f_op")
	p.file.mode, p.file.sock = s.of("inode").member("i_mode"), s.of("socket").member("sk")
	p.fds.table, p.fds.capacity = s.of("files_struct").member("fdt"), fds.member("max_fds")
	p.fds.files, p.fds.closeOnExec = fds.member("fd"), fds.member("close_on_exec")
	p.item.node, p.item.left, p.item.right = item.member("rbn"), item.member("rbn.rb_left"), item.member("rbn.rb_right")
	p.item.file, p.item.descriptor = item.member("ffd.file"), item.member("ffd.fd")
	p.item.events, p.item.data, p.item.ready = item.member("event.events"), item.member("event.data"), item.member("rdllink")
	p.item.set, p.item.sibling, p.file.watches = item.member("ep"), item.member("fllink"), file.member("f_ep")
	p.item.root, p.idle = s.of("eventpoll").member("rbr.rb_root.rb_node"), newIdleTest(s)
	if c.err != nil {
		return nil, c.err
	}
	var err error
	p.schema, err = newSchema(c.layouts)
	return p, err
}

// write makes the entries, in the order of their keys.
func (r *Reader) write(w *walker, pid int, threads []uint64, earlier Earlier) error {
	p := r.plan
	w.earlier, w.earlierEntries = earlier.entries, earlier.entries
	leader := w.value(threads[0], p.task.leader)
	w.leader = object{leader, bytes.Clone(w.read(leader, p.thread.size))}
	w.pidNamespace, w.pidLevel = p.pids.namespace(w, p.task.pid.in(w.leader.raw))
	w.entry(Key{Class: Process}, p.process, leader)
	p.listDescriptors(w)
	areas := r.beginAreas(w, pid, earlier)
	p.writeThreads(w, threads)
	if err := r.finishAreas(w, areas); err != nil {
		return err
	}
	var readers sync.WaitGroup
	r.readSetsAhead(w, earlier, &readers)
	r.writeDescriptors(w, earlier)
	readers.Wait()
	w.earlier = nil // Watches are not met in order.
	for _, set := range w.epolls {
		p.writeWatches(w, set, earlier)
	}
	if w.options.NotesShares {
		p.noteShares(w)
	}
	for i := 1; i < len(w.out.entries); i++ {
		if w.out.entries[i-1].key.compare(w.out.entries[i].key) >= 0 {
			w.key = w.out.entries[i].key
			w.obstacle(Unreadable, "it changed while it was read")
			w.out.entries = w.out.entries[:i]
			w.out.files = slices.DeleteFunc(w.out.files, func(f File) bool { return f.entry >= i })
		}
	}
	return nil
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
		const exiting, ringWorker = 4, 0x10 // These are PF_EXITING and PF_IO_WORKER. Such a thread runs none of the program.
		if w.value(thread.address, p.task.flags)&(exiting|ringWorker) == 0 {
			w.entry(thread.key, p.thread, thread.address)
		}
	})
}
