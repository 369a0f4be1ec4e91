package kernelstate

var credTable = table{
	name: "cred", shared: true,
	rules: []rule{
		derived("groups", "group_info", "The list has no fixed length.", groups),
		derived("security", "security", "Each security module has a part of the blob.", credSecurity),
		derived("apparmor", "", "A label is compared by its name.", apparmorLabel),
		followed("user_ns", "user_namespace", "It says what the ids and capabilities mean."),
		followed("session_keyring", "keyring", "A runtime gives each container one."),
		ignored("user ucounts", "They count what the user holds on this host, and follow from the ids."),
		ignored("usage non_rcu", aCount),
	},
}

// ownerCredTable is for credentials that an object has kept from its maker.
var ownerCredTable = table{
	name: "owner's cred", structure: "cred", shared: true,
	rest: "Only the ids are ever asked for: by firewalls, by SO_PEERCRED, and before SIGIO is sent.",
	rules: []rule{
		compared("uid euid fsuid gid egid fsgid", "They say who the maker was."),
		derived("groups", "group_info", "The list has no fixed length.", groups),
	},
}

var keyringTable = table{
	name: "keyring", structure: "key", shared: true,
	rest: "The runtime names the keyring, and the host numbers it.",
	rules: []rule{
		compared("uid gid perm keys.nr_leaves_on_tree", "They say who may use it, and whether a key has been added."),
	},
}

var userNamespaceTable = table{
	name: "user_namespace", shared: true,
	rest: "It counts and links what the namespace holds on this host.",
	rules: []rule{
		compared("level owner group flags uid_map gid_map projid_map",
			"They give ids their meaning. A map of over five ranges is behind a pointer, and so never equal."),
	},
}

func groups(s scope) link {
	info := s.of("group_info")
	pointer, count, first := s.member("group_info"), info.member("ngroups"), info.member("gid")
	return link{text: func(w *walker, o object) []byte {
		address := pointer.in(o.raw)
		return w.read(first.address(address), 4*int(w.value(address, count)))
	}}
}
