package kernelstate

var nsproxyTable = table{
	name: "nsproxy", shared: true,
	rules: []rule{
		identity("uts_ns ipc_ns mnt_ns pid_ns_for_children net_ns time_ns time_ns_for_children cgroup_ns",
			"The runtime makes the namespaces. What is in them is not the process's, and needs checks of its own."),
	},
}
