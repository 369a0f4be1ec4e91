package kernelstate

import "bytes"

var netlinkTable = table{
	name: "netlink_sock",
	rules: []rule{
		derived("groups", "groups ngroups", "The groups that it has joined are compared, and not the room for them.", netlinkGroups),
		refused("cb_running", "the kernel has yet to give it the rest of a list"),
		ignored("cb dump_done_errno max_recvmsg_len", "They are left from the last list that it was given, or only size the parts of the next."),
		ignored("netlink_rcv netlink_bind netlink_unbind netlink_release module cb_mutex dump_cb_mutex", "They follow from the protocol."),
		ignored("node", aMember),
	},
}

func netlinkGroups(s scope) link {
	groups, count := s.member("groups"), s.member("ngroups")
	return link{text: func(w *walker, o object) []byte {
		if groups.in(o.raw) == 0 {
			return nil
		}
		return bytes.TrimRight(w.read(groups.in(o.raw), int(count.in(o.raw)+7)/8), "\x00")
	}}
}
