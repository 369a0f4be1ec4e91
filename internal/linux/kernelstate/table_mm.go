package kernelstate

var mmTable = table{
	name: "mm_struct",
	rules: []rule{
		exceptBits("flags", passingMemoryFlags, "Those bits note what the kernel has done with this memory. Dumpability is compared by itself."),
		followed("exe_file", "mapped file", "It is what /proc/self/exe leads to."),
		exceptBits("context.flags", always(1<<2), "MM_CONTEXT_LOCK_LAM notes that there has been a second thread. It only keeps addresses from being tagged."),
		derived("context.pkey_allocation_map", "context.pkey_allocation_map",
			"On a processor without protection keys, a call that asks for one fails, and yet leaves a bit here.", protectionKeys),
		compared("context.vdso", "It is an address in the process's own memory."),
		derived("vdso", "context.vdso_image", "The process holds addresses of the vDSO's functions, so its code must be the same.", vdsoDigest),
		derived("aio", "ioctx_table", "A context is known by the address of its ring.", aioContexts),
		refused("pinned_vm", "some of its pages are pinned for a device"),
		carried("pgd", "The page tables lead to the memory's contents, and hold guard markers."),
		ignored("mm_mt map_count total_vm locked_vm data_vm exec_vm stack_vm", "They follow from the areas, each of which has an entry."),
		ignored("mmap_base mmap_legacy_base mmap_compat_base mmap_compat_legacy_base",
			"They are random, and say only where the kernel starts to look for room. No call can set them."),
		ignored("def_vma_flags", "It is another name for def_flags."),
		ignored("mm_count mm_users", aCount),
		ignored("mmlist lru_gen owner", aMember),
		ignored("pgtables_bytes hiwater_rss hiwater_vm rss_stat hugetlb_usage ksm_merging_pages ksm_rmap_items ksm_zero_pages", statistics),
		ignored("mm_cid pcpu_cid nr_cpus_allowed max_nr_cid mm_cid_next_scan sched_cache_grp numa_next_scan numa_scan_offset numa_scan_seq",
			"They are the scheduler's working state."),
		ignored("vma_writer_wait mm_lock_seq dup_waited dup_gave_up", aLock),
		ignored("tlb_flush_pending tlb_flush_batched tlb_flush_batch_pending tlb_flush_batch_flushed "+
			"context.ctx_id context.tlb_gen context.next_trim_cpumask context.global_asid "+
			"context.asid_transition", "They keep this host's TLBs right."),
		ignored("ahead_gaps ahead_count ahead_debt", "They are a cache for the search for room."),
		ignored("futex.phash futex_phash futex_phash_new futex_ref futex_batches futex_atomic", "It is the table in which waiting threads are found. Its size changes only speed."),
		ignored("mm_id futex.unique_id futex_unique_id", "They are the host's names for the address space."),
		ignored("binfmt", "It is the loader of the executable, which is compared."),
		ignored("user_ns", "It is the user namespace at the last exec. Those of the threads are compared."),
		ignored("uprobes_state", "It belongs to the host's tracing. The area that it adds would show."),
	},
}

// passingMemoryFlags are MMF_VM_MERGEABLE, VM_HUGEPAGE, HUGE_ZERO_FOLIO, HAS_UPROBES, RECALC_UPROBES, MULTIPROCESS and
// HAS_PINNED. Before Linux 6.18 the third was bit 23, and bit 18 had no use.
func passingMemoryFlags(r release) uint64 {
	mask := uint64(dumpableBits | 1<<16 | 1<<17 | 1<<18 | 1<<19 | 1<<20 | 1<<26 | 1<<27)
	if !r.atLeast(6, 18) {
		mask |= 1 << 23
	}
	return mask
}

// PassingMemoryFlags returns the bits of mm_struct's flags that only note what this kernel has done with the memory.
func (r *Reader) PassingMemoryFlags() uint64 { return passingMemoryFlags(r.plan.release) }

// protectionKeys tells such a processor by execute_only_pkey, which on any other is never zero.
func protectionKeys(s scope) link {
	keys, _ := s.optional("context.pkey_allocation_map") // They take CONFIG_X86_INTEL_MEMORY_PROTECTION_KEYS.
	ofCode, _ := s.optional("context.execute_only_pkey")
	return link{number: func(_ *walker, o object) uint64 { return min(ofCode.in(o.raw), 1) * keys.in(o.raw) }}
}

func vdsoDigest(s scope) link {
	image := s.of("vdso_image")
	pointer, data, size := s.member("context.vdso_image"), image.member("data"), image.member("size")
	return link{text: func(w *walker, o object) []byte {
		address := pointer.in(o.raw)
		sum := VDSOSum(w.read(w.value(address, data), int(w.value(address, size))))
		return sum[:]
	}}
}
