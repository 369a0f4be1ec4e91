package kernelstate

var sighandTable = table{
	name: "sighand_struct",
	rules: []rule{
		compared("action[].sa.sa_handler action[].sa.sa_restorer", "They are addresses in the process's own memory."),
	},
}
