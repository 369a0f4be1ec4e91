package kernelstate

var lockTable = table{
	name: "file_lock",
	rules: []rule{
		ignored("c.flc_owner c.flc_file c.flc_pid", "Only the locks of this file or this process are listed, and the flags say which."),
		exceptBits("c.flc_flags", always(0x80), "FL_SLEEP says only that the caller would have waited."),
		ignored("c.flc_list c.flc_link_cpu c.flc_blocked_member", aMember),
		ignored("c.flc_blocked_requests", "It lists who waits. A stopped thread waits again when it resumes."),
		refused("fl_ops fl_lmops", "a file server keeps the lock"),
		ignored("fl_u", "It is used only with fl_ops."),
	},
}

// locks leads to those that a file holds, and then those that the process holds on its inode. The kernel keeps each
// owner's in the order of their ranges.
func locks(s scope) link {
	context, lock, each := s.of("file_lock_context"), s.of("file_lock"), s.layout("file_lock")
	inode, pointer, files := s.member("f_inode"), s.of("inode").member("i_flctx"), s.of("task_struct").member("files")
	flocks, ranges, leases, size := context.member("flc_flock"), context.member("flc_posix"), context.member("flc_lease"), context.size()
	node, owner, file := lock.member("c.flc_list"), lock.member("c.flc_owner"), lock.member("c.flc_file")
	return link{children: func(w *walker, o object) {
		address := w.value(inode.in(o.raw), pointer)
		if address == 0 {
			return
		}
		lists := object{address, w.read(address, size)}
		held := append(w.sharedList(lists, flocks, node), w.sharedList(lists, ranges, node)...)
		for _, holder := range [...]uint64{o.address, files.in(w.leader.raw)} {
			for _, address := range held {
				if w.value(address, owner) == holder {
					w.child(each, address)
				}
			}
		}
		for _, address := range w.sharedList(lists, leases, node) { // A lease begins as a lock does.
			if w.value(address, file) == o.address {
				w.obstacle(Unsupported, "the file has a lease")
			}
		}
	}}
}

// sharedList is list for one that other processes change, as they do the locks of a shared file, or of the one inode that every
// eventfd has. An entry that has been removed leads to itself or astray, and the walk then starts again.
func (w *walker) sharedList(o object, head, node place) []uint64 {
	const tries = 8
	end := head.address(o.address)
	if first := head.in(o.raw); first == end || first == 0 {
		return nil
	}
	for range tries {
		var all []uint64
		last, next := end, w.fresh(end)
		for next != end && next != last && int64(next) < 0 && len(all) < maxListLength { // No kernel address is positive.
			all = append(all, next-node.address(0))
			last, next = next, w.fresh(next)
		}
		if next == end {
			return all
		}
	}
	w.obstacle(Unreadable, "the list does not end")
	return nil
}
