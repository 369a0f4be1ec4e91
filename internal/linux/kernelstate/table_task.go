package kernelstate

import "slices"

var taskTable = table{
	name: "task_struct",
	renamed: map[string]string{
		"futex.state": "futex_state", "futex.robust_list": "robust_list", "futex.compat_robust_list": "compat_robust_list",
		"rseq.usrptr": "rseq", "rseq.len": "rseq_len", "rseq.sig": "rseq_sig",
	},
	rules: []rule{
		derived("registered_rings", "io_uring", "It is there once the thread has used a ring.", registeredRings),
		leaders("mm signal sighand fs files cgroups exec_state group_leader", "The process's entry has them once."),
		followed("cred real_cred", "cred", "They say who the thread is."),
		followed("nsproxy", "nsproxy", "It has the thread's namespaces."),
		followed("seccomp.filter", "seccomp_filter", "It is the newest of the thread's filters."),
		followed("mempolicy", "mempolicy", "It is what set_mempolicy set."),
		derived("security", "security", "Each security module has a part of the blob.", taskSecurity),
		compared("clear_child_tid robust_list compat_robust_list futex.robust_list futex.compat_robust_list rseq rseq.usrptr "+
			"syscall_dispatch.selector", "They are addresses in the process's own memory."),
		ignored("set_child_tid", "It is used once, as the thread starts."),
		ignored("pid tgid thread_pid", "They are the host's ids. The thread's own is its entry's key."),
		ignored("real_parent", "The process's entry has it."),
		derived("children", "children", "A child that runs has a snapshot of its own. Of a zombie, all is here that a wait or /proc tells.", children),
		ignored("real_fs", "It is the same as fs, except while the kernel borrows another for a call."),

		exceptBits("flags", always(passingTaskFlags), "Those bits record the thread's past, or last for a part of one call."),
		derived("thread_info.flags", "thread_info.flags", "Kernels number them differently. Some ask for work on the way back to user space, or are a tracer's.", threadFlags),
		exceptBits("thread_info.syscall_work", always(tracedCallWork), "Those bits belong to the host's tracing and auditing."),
		derived("blocked", "blocked saved_sigmask restore_sigmask real_blocked",
			"A call such as ppoll puts the thread's own mask aside until it returns.", blockedSignals),
		carried("stack", "The registers are on the kernel's stack. Read them with ptrace."),
		carried("restart_block", "It has the deadline of an interrupted sleep, by the host's clock, and outlasts the sleep."),
		live("sas_ss_sp sas_ss_size", "SS_AUTODISARM clears them while a handler runs."),
		derived("sas_ss_flags", "sas_ss_flags", "They mean nothing without a stack, and SS_ONSTACK means the same as none.", signalStackFlags),

		carried("user_cpus_ptr cpus_ptr cpus_mask nr_cpus_allowed",
			"A thread inherits them from its runtime, which differs between hosts. Only a choice of its own is to be carried."),
		derived("ioprio", "io_context", "The kernel makes the context when it first needs one, and only its priority is the thread's.", ioPriority),
		derived("slice", "se", "Only a slice that sched_setattr chose is the thread's. The rest is the scheduler's.", customSlice),
		derived("uclamp_req", "uclamp_req", "Only a bound that sched_setattr chose is the thread's, and some kernels have none.", chosenClamps),
		compared("dl.dl_runtime dl.dl_deadline dl.dl_period dl.flags", "They are the parameters of SCHED_DEADLINE."),
		ignored("__state saved_state on_cpu on_rq is_blocked wake_entry wakee_flips wants_idle_core wakee_flip_decay_ts last_wakee "+
			"recent_used_cpu wake_cpu prio rt dl dl_server sched_class sched_task_group throttle_node throttled throttle_skips "+
			"max_allowed_capacity migration_pending migration_disabled migration_flags pushable_tasks sched_contributes_to_load "+
			"sched_migrated sched_task_hot sched_remote_wakeup sched_rt_mutex wake_q thread_info.cpu thread_info.status uclamp "+
			"mm_cid last_mm_cid migrate_from_cpu mm_cid_active ipi_mask tick_dep_mask active_mm scx "+
			"iowait_cpu preferred_llc pref_llc_queued sched_cache_grp",
			"They are the scheduler's working state. The policy, priority and niceness are compared."),
		ignored("rseq.event rseq.ids rseq_event_mask", "The kernel works them out whenever the thread resumes."),
		ignored("mems_allowed cpuset_mem_spread_rotor il_prev il_weight pref_node_fork numa_scan_seq numa_scan_period "+
			"numa_scan_period_max numa_preferred_nid numa_migrate_retry node_stamp last_task_numa_placement last_sum_exec_runtime "+
			"numa_group numa_faults total_numa_faults numa_faults_locality numa_pages_migrated closid rmid",
			"They place the thread among this host's memory and caches."),
		ignored("rcu_read_lock_nesting rcu_read_unlock_special rcu_node_entry rcu_blocked_node rcu_tasks_nvcsw rcu_tasks_holdout "+
			"rcu_tasks_idx rcu_tasks_idle_cpu rcu_tasks_holdout_list rcu_tasks_exit_cpu rcu_tasks_exit_list trc_reader_nesting "+
			"trc_reader_scp trc_ipi_to_cpu trc_reader_special trc_holdout_list trc_blkd_node trc_blkd_cpu", "They are RCU's working state."),
		ignored("in_iowait in_user_fault in_memstall in_eventfd in_thrashing in_nf_duplicate in_lru_fault use_memdelay nameidata "+
			"blocked_on blocked_donor blocker splice_lock journal_info bio_list plug reclaim_state journal_reclaim_left "+
			"journal_reclaim_end capture_control psi_flags tlb_ubc lazy_mmu_state memcg_in_oom memcg_nr_pages_over_high active_memcg "+
			"remote_access_mm throttle_disk pagefault_disabled faults_disabled_mapping task_works posix_cputimers_work "+
			"perf_recursion bpf_ctx bpf_may_goto_state bpf_net_context bpf_init_prog_state trace_recursion",
			"They last for a part of one call or fault."),
		ignored("splice_pipe task_frag cached_requested_key objcg pi_state_cache futex.pi_state_cache", "They are caches."),
		ignored("stats sched_info utime stime gtime prev_cputime vtime nvcsw nivcsw min_flt maj_flt last_switch_count "+
			"last_switch_time ioac acct_rss_mem1 acct_vm_mem1 acct_timexpd delays nr_dirtied nr_dirtied_pause dirty_paused_when "+
			"nr_foreign_dirtied nr_foreign_folios foreign_paused_when sequential_io sequential_io_avg reported_split_lock", statistics),
		ignored("start_time start_boottime", "No call can set them, so every kind of move changes them."),
		ignored("posix_cputimers", "It orders the timers of processor time, which are compared where they are defined."),
		ignored("ptrace parent ptrace_entry ptracer_cred ptrace_message last_siginfo jobctl frozen",
			"The mover traces and freezes the thread. A stop by job control shows in the flags of signal_struct."),
		live("exit_code", "A tracer's stop sets it until the tracer has waited, and the throttle makes such stops in the rounds."),
		ignored("tasks sibling thread_node cg_list", aMember),
		ignored("stack_canary stack_vm_area kstack_offset", "They are of the kernel's own stack."),
		ignored("parent_exec_id self_exec_id user_dumpable", "They record past calls of exec, and how memory was left at an exit."),
		ignored("audit_context sessionid btrace_seq bpf_storage perf_ctx_data utask unwind_info curr_ret_stack curr_ret_depth ret_stack "+
			"ftrace_timestamp ftrace_sleeptime trace_overrun tracing_graph_pause patch_state",
			"They belong to the host's auditing, tracing and patching."),
		ignored("perf_event_ctxp", "A profiler of the host's makes it, and it outlasts its events. Those of the process's own would be descriptors or areas."),
		derived("semaphore_undo", "sysvsem", "Every thread has a list, which matters only if it is not empty.", semaphoreUndo),
		ignored("sysvshm", "It lists the segments that the thread has made. Its end removes only those that nobody has attached, which are not the process's."),
		ignored("__pad", padding),
	},
}

// passingTaskFlags are PF_VCPU, POSTCOREDUMP, FORKNOEXEC, SUPERPRIV, MEMALLOC, USED_MATH, NOFREEZE, MEMALLOC_NOFS,
// RANDOMIZE, MEMALLOC_PIN and BLOCK_TS. A thread that ends has the second just before PF_EXITING.
const passingTaskFlags = 0x1 | 0x8 | 0x40 | 0x100 | 0x800 | 0x2000 | 0x8000 | 0x40000 | 0x400000 | 0x10000000 | 0x20000000

// tracedCallWork is SYSCALL_WORK_SYSCALL_TRACEPOINT, TRACE, AUDIT and EXIT_TRAP.
const tracedCallWork = 1<<1 | 1<<2 | 1<<4 | 1<<6

// threadNumbering has TIF_SSBD, SPEC_IB, SPEC_L1D_FLUSH, NOCPUID, NOTSC, IO_BITMAP and ADDR32. Only a tracer sets TIF_SINGLESTEP
// and TIF_FORCED_TF, and the kernel clears them as that lets go.
func threadNumbering(r release) numbering {
	const forcedTrap = 1 << 24
	if r.atLeast(6, 18) {
		// The low half is the generic flags. Then come TIF_NEED_FPU_LOAD, SPEC_FORCE_UPDATE and SINGLESTEP.
		return numbering{0xffff | 1<<19 | 1<<23 | forcedTrap | 1<<25, []int{16, 17, 18, 20, 21, 22, 27}}
	}
	// These are TIF_NOTIFY_RESUME, SIGPENDING, NEED_RESCHED, SINGLESTEP, USER_RETURN_NOTIFY, UPROBE, PATCH_PENDING,
	// NEED_FPU_LOAD, NOTIFY_SIGNAL, POLLING_NRFLAG and SPEC_FORCE_UPDATE.
	passing := uint64(1<<1 | 1<<2 | 1<<3 | 1<<4 | 1<<11 | 1<<12 | 1<<13 | 1<<14 | 1<<17 | 1<<21 | 1<<23 | forcedTrap)
	if r.atLeast(6, 13) { // TIF_NEED_RESCHED_LAZY took bit 4, and the next two moved up.
		return numbering{passing | 1<<5, []int{6, 9, 10, 15, 16, 22, 29}}
	}
	return numbering{passing, []int{5, 9, 10, 15, 16, 22, 29}}
}

func threadFlags(s scope) link {
	flags, bits := s.member("thread_info.flags"), threadNumbering(s.kernel.release)
	return link{number: func(_ *walker, o object) uint64 { return bits.meaning(flags.in(o.raw)) }}
}

// chosenClamps has 16 bits for each bound on the thread's use of a processor.
func chosenClamps(s scope) link {
	both, has := s.optional("uclamp_req") // It takes CONFIG_UCLAMP_TASK.
	if !has {
		return link{number: func(*walker, object) uint64 { return 0 }}
	}
	bound := s.of("uclamp_se")
	value, isChosen, size := bound.member("value"), bound.member("user_defined"), bound.size()
	return link{number: func(_ *walker, o object) (all uint64) {
		for raw := range slices.Chunk(both.bytes(o.raw), size) {
			all = all<<16 | isChosen.in(raw)*(value.in(raw)+1)
		}
		return all
	}}
}

func blockedSignals(s scope) link {
	blocked, saved, putAside := s.member("blocked"), s.member("saved_sigmask"), s.member("restore_sigmask")
	return link{stream: liveStream, number: func(_ *walker, o object) uint64 {
		if putAside.in(o.raw) != 0 {
			return saved.in(o.raw)
		}
		return blocked.in(o.raw)
	}}
}

func signalStackFlags(s scope) link {
	const modes = 3 // These are SS_ONSTACK and SS_DISABLE.
	flags, size := s.member("sas_ss_flags"), s.member("sas_ss_size")
	return link{stream: liveStream, number: func(_ *walker, o object) uint64 { return min(size.in(o.raw), 1) * (flags.in(o.raw) &^ modes) }}
}

func ioPriority(s scope) link {
	context, priority := s.member("io_context"), s.of("io_context").member("ioprio")
	return link{number: func(w *walker, o object) uint64 { return w.value(context.in(o.raw), priority) }}
}

func customSlice(s scope) link {
	custom, _ := s.optional("se.custom_slice") // Before Linux 6.12 no thread can choose.
	slice := s.member("se.slice")
	return link{number: func(_ *walker, o object) uint64 { return custom.in(o.raw) * slice.in(o.raw) }}
}

func semaphoreUndo(s scope) link {
	list, head := s.member("sysvsem.undo_list"), s.of("sem_undo_list").member("list_proc")
	return link{text: func(w *walker, o object) []byte {
		address := list.in(o.raw)
		return w.once("semaphores", address, func() []byte {
			if w.value(address, head) != head.address(address) {
				w.obstacle(Unsupported, "it has used SEM_UNDO")
			}
			return nil
		})
	}}
}
