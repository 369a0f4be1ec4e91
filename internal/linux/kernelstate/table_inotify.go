package kernelstate

import (
	"cmp"
	"slices"
)

var inotifyTable = table{
	name: "fsnotify_group",
	rules: []rule{
		live("q_len", "Changes to files raise it. A new copy has no events, since no call can queue one."),
		derived("watches", "marks_list", "Each watch is compared.", inotifyWatches),
		ignored("notification_list", "Its length is q_len."),
		ignored("ops overflow_event", "Every group of inotify's has the same."),
		ignored("max_events", "It is the host's limit on the queue."),
		ignored("memcg user_ns inotify_data.ucounts", "They say whom this host charges for the watches."),
		ignored("private fanotify_data", "They overlay inotify_data."),
		ignored("inotify_data.idr.idr_rt", "It finds a watch by its number."),
		ignored("owner_flags user_waits detach_list detach_count", "They last for a part of one call, or until a removed watch has been freed."),
		presence("fsn_fa", "It is there for O_ASYNC. The file has the owner."),
	},
}

var inotifyWatchTable = table{
	name: "inotify_inode_mark",
	rules: []rule{
		carried("fsn_mark.connector", "It leads to the watched inode, which may have no name that the kernel remembers."),
		ignored("fsn_mark.group fsn_mark.g_list", aMember),
	},
}

func inotifyWatches(s scope) link {
	watch, each := s.of("inotify_inode_mark"), s.layout(inotifyWatchTable.name)
	head, node, number := s.member("marks_list"), watch.member("fsn_mark.g_list"), watch.member("wd")
	return link{children: func(w *walker, o object) {
		all := w.list(o, head, node)
		slices.SortFunc(all, func(a, b uint64) int { return cmp.Compare(w.value(a, number), w.value(b, number)) })
		for _, address := range all {
			w.child(each, address)
		}
	}}
}
