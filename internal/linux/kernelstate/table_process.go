package kernelstate

// processTable leads from the first thread to what all the threads share.
var processTable = table{
	name: "process", structure: "task_struct", rest: "Each thread's own entry has the rest.",
	rules: []rule{
		followed("mm", "mm_struct", "It is the address space."),
		followed("signal", "signal_struct", "It has the limits, timers and signals of the whole process."),
		followed("sighand", "sighand_struct", "It has the handlers."),
		followed("fs", "fs_struct", "It has the root, the directory and the umask."),
		followed("files", "files_struct", "It is the table of descriptors."),
		followed("real_parent", "parent", "It shows a namespace that the process has made or entered for itself."),
		derived("dumpable", "", "Newer kernels keep it in the task's exec_state, and older ones in the flags of its memory.", dumpable),
		derived("xstate_permission", "", "It says which registers the processor has and the process may use, such as AMX's.", xstatePermission),
	},
}

var parentTable = table{
	name: "parent", structure: "task_struct", rest: "The parent is the runtime's or the supervisor's, and does not move.",
	rules: []rule{followed("nsproxy", "nsproxy", "It shows which namespaces the process shares with its parent.")},
}

const dumpableBits = 3

func dumpable(s scope) link {
	if state, ok := s.optional("exec_state"); ok {
		value := s.of("task_exec_state").member("dumpable")
		return link{number: func(w *walker, o object) uint64 { return w.value(state.in(o.raw), value) }}
	}
	mm, flags := s.member("mm"), s.of("mm_struct").member("flags")
	return link{number: func(w *walker, o object) uint64 { return w.value(mm.in(o.raw), flags) & dumpableBits }}
}

func xstatePermission(s scope) link {
	at, ok := s.optional("thread.fpu.perm.__state_perm")
	if !ok { // Since Linux 6.16 the structure follows the task's.
		at = s.of("fpu").member("perm.__state_perm")
		at.Offset += 8 * uint32(s.size())
	}
	return link{number: func(w *walker, o object) uint64 { return w.value(o.address, at) }}
}
