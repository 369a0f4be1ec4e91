package kernelstate

var fsTable = table{
	name: "fs_struct",
	rules: []rule{
		derived("root", "root", "A directory is known by its name.", pathAt("root")),
		derived("pwd", "pwd", "A directory is known by its name.", pathAt("pwd")),
		ignored("users", aCount),
		ignored("path_seq seq_upper", aLock),
	},
}
