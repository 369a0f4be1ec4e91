package kernelstate

var filesTable = table{
	name: "files_struct",
	rules: []rule{
		ignored("fdt fdtab close_on_exec_init open_fds_init full_fds_bits_init fd_array",
			"They hold the descriptors, each of which has an entry. The table grows when it must."),
		ignored("next_fd", "It says only where to start looking for the lowest free descriptor."),
		ignored("count", aCount),
		ignored("resize_in_progress", aLock),
	},
}
