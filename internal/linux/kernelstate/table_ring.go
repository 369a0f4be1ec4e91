package kernelstate

import "slices"

const ringName = "[io_uring]"

// ringTable leaves whatever a ring can be given, and every list of requests, to the rule that it must be empty.
var ringTable = table{
	name: "io_ring_ctx",
	rules: []rule{
		live("cached_sq_head cached_cq_tail", "They count its requests. A copy's are equal, so a request that has not ended shows."),
		carried("rings rings_rcu sq_array sq_sqes sq_region ring_region ring_pages sqe_pages n_ring_pages n_sqe_pages", "They are its memory."),
		ignored("cqe_cached cqe_sentinel", "They cache a place in that memory."),
		ignored("node_cache imu_cache rsrc_node_cache apoll_cache netmsg_cache rw_cache cmd_cache uring_cache futex_cache submit_state "+
			"nr_req_allocated locked_free_list locked_free_nr io_buffers_cache msg_cache", "They are caches of free objects, or last for one call."),
		derived("armed_polls", "cancel_table cancel_table_locked", "The counters miss a poll that gives several results.", armedPolls),
		ignored("cancel_seq", "It lasts for one cancellation."),
		ignored("work_head work_list cq_wait_nr cq_last_tm_flush poll_activated", "They last for one wait, or note that there has been one."),
		exceptBits("int_flags", always(1<<9), "IO_RING_F_POLL_ACTIVATED notes that it has been polled, which the next poll does again."),
		ignored("hybrid_poll_time", "It is an estimate of how long this host's disk takes."),
		usually("napi_track_mode", 0xff, "That stands for none, and older kernels have napi_enabled instead."),
		ignored("rsrc_node", "It stands for its registered files and buffers, whose tables must be empty."),
		ignored("refs ref_comp", aCount),
		ignored("tctx_list hash_map", "They list the threads that have used it, which its next use does again."),
		ignored("user mm_account", "They say whom this host charges for its memory."),
		ignored("fallback_work no_restart_until", aDeferral),
		ignored("napi_busy_poll_dt napi_ht", "They are the host's setting, and the queues of its network cards."),
		ignored("io_bl_xa.xa_flags personalities.xa_flags zcrx_ctxs.xa_flags hpage_acct.xa_flags", "They are the same in every ring."),
	},
}

// armedPolls counts the buckets that hold a request which waits for a file. Older kernels have two tables of them.
func armedPolls(s scope) link {
	type hashTable struct{ buckets, bits place }
	tables := []hashTable{{s.member("cancel_table.hbs"), s.member("cancel_table.hash_bits")}}
	if buckets, ok := s.optional("cancel_table_locked.hbs"); ok {
		tables = append(tables, hashTable{buckets, s.member("cancel_table_locked.hash_bits")})
	}
	bucket := s.of("io_hash_bucket")
	size, list := bucket.size(), bucket.member("list")
	return link{number: func(w *walker, o object) (armed uint64) {
		for _, t := range tables {
			for i := range 1 << t.bits.in(o.raw) {
				if w.value(t.buckets.in(o.raw)+uint64(i*size), list) != 0 {
					armed++
				}
			}
		}
		return armed
	}}
}

// registeredRings objects if a thread can reach a ring without a descriptor. The rest of what it keeps is made again at need.
func registeredRings(s scope) link {
	pointer, registered := s.member("io_uring"), s.of("io_uring_task").member("registered_rings")
	return link{number: func(w *walker, o object) uint64 {
		at := pointer.in(o.raw)
		if at != 0 && slices.Max(w.read(registered.address(at), int(registered.Width/8))) != 0 {
			w.obstacle(Unsupported, "the thread has registered a ring")
		}
		return 0
	}}
}
