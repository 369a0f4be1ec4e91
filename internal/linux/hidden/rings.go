package hidden

var (
	ringFlags                  = memberOf("io_ring_ctx", "flags")
	ringEntries                = memberOf("io_ring_ctx", "sq_entries")
	ringSubmitted, ringResults = memberOf("io_ring_ctx", "cached_sq_head"), memberOf("io_ring_ctx", "cached_cq_tail")
	ringRestrictions           = memberOf("io_ring_ctx", "restrictions")
	ringRegistrations          = []*member{
		memberOf("io_ring_ctx", "file_table.data.nr", "nr_user_files"), memberOf("io_ring_ctx", "buf_table.nr", "nr_user_bufs"),
		memberOf("io_ring_ctx", "io_bl_xa.xa_head"), memberOf("io_ring_ctx", "personalities.xa_head"), memberOf("io_ring_ctx", "io_ev_fd"),
	}
	threadsRings, registeredRings = memberOf("task_struct", "io_uring"), memberOf("io_uring_task", "registered_rings")
)

// A Ring is what the kernel keeps of an io_uring.
type Ring struct {
	Flags, Entries uint32
	// These count its requests, and wrap.
	Submitted, Completed uint32
	// Registered says that it has been given files, buffers, credentials, an eventfd or restrictions.
	Registered bool
}

// Ring is for an io_uring.
func (f File) Ring() (Ring, error) {
	at := f.private()
	if at == 0 { // its process has gone
		return Ring{}, f.err
	}
	word := func(m *member) uint32 { return uint32(f.read(at, m)) }
	r := Ring{Flags: word(ringFlags), Entries: word(ringEntries), Submitted: word(ringSubmitted), Completed: word(ringResults)}
	allowed := at + f.offset(ringRestrictions) // two bitmaps
	r.Registered = f.element(allowed, 0)|f.element(allowed, 1) != 0
	for _, m := range ringRegistrations {
		r.Registered = r.Registered || f.read(at, m) != 0
	}
	return r, f.err
}

// HasRegisteredRing reports whether it can reach an io_uring without a descriptor.
func (t Thread) HasRegisteredRing() (has bool, _ error) {
	const slots = 16 // IO_RINGFD_REG_MAX
	w := walk{Probe: t.probe}
	for i, at := 0, w.read(t.address, threadsRings); at != 0 && i < slots; i++ {
		has = has || w.element(at+w.offset(registeredRings), i) != 0
	}
	return has, w.err
}
