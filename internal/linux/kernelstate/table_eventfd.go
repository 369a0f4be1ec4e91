package kernelstate

var eventfdTable = table{
	name: "eventfd_ctx",
	rules: []rule{
		live("count", "Reading and writing change it."),
		ignored("id", "It is the host's name for the object."),
	},
}
