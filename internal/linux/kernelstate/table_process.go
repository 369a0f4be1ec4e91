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
		derived("parent", "real_parent", "It shows a namespace that the process has made or entered for itself.", parentNamespaces),
		derived("dumpable", "", "Newer kernels keep it in the task's exec_state, and older ones in the flags of its memory.", dumpable),
		derived("xstate_permission", "", "It says which registers the processor has and the process may use, such as AMX's.", xstatePermission),
	},
}

var parentTable = table{
	name: "parent's nsproxy", structure: "nsproxy", refines: "nsproxy",
	rules: []rule{
		ignored("time_ns time_ns_for_children", "Every move gives the process a time namespace of its own."),
		ignored("pid_ns_for_children", "It says nothing of a child that the parent already has."),
	},
}

// parentNamespaces leads to those of the parent's first thread. Any of its threads may be the one that adopts a child.
func parentNamespaces(s scope) link {
	parent, leader, namespaces, each := s.member("real_parent"), s.member("group_leader"), s.member("nsproxy"), s.layout(parentTable.name)
	return link{children: func(w *walker, o object) {
		if !w.options.Contained {
			w.child(each, w.value(w.value(parent.in(o.raw), leader), namespaces))
		}
	}}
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
