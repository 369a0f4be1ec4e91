package kernelstate

// threadTable is for the part of a task that belongs to x86-64.
var threadTable = table{
	name: "thread_struct",
	rules: []rule{
		live("fsbase gsbase fsindex gsindex es ds pkru", "They are registers, which are saved here when the thread leaves a processor."),
		carried("fpu", "It has the floating-point and vector registers. Read them with ptrace."),
		ignored("sp", "It points into the kernel's own stack."),
		ignored("cr2 trap_nr error_code virtual_dr6", "They describe the last fault, whose handler has them in its context. A stop lets the thread enter that."),
		ignored("iopl_warn", "It only keeps a warning from being logged twice."),
	},
}
