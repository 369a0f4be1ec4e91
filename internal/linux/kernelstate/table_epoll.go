package kernelstate

import "slices"

var epollTable = table{
	name: "eventpoll",
	rules: []rule{
		derived("watches", "rbr", "Each watch has an entry.", noteWatches),
		carried("rdllist ovflist", "They list the watches that have an event to report. An edge must not be lost."),
		ignored("file refs", "They lead back to the set's file, and to the sets that watch it."),
		ignored("gen loop_check_depth", "They last for one search for loops."),
		ignored("user init_owned", "They say whom this host charges for the watches."),
		ignored("napi_id", "It names a queue of this host's network card."),
	},
}

var watchTable = table{
	name: "epitem",
	rules: []rule{
		derived("ffd.file", "ffd.file", "The watched file is known by its first descriptor.", watchedFile),
		live("event.events", "A one-shot watch clears them when it fires."),
		carried("rdllink next ovflist_next", "They say that the watch has an event to report."),
		presence("ws", "It is there for EPOLLWAKEUP."),
		carried("pwqlist", "A watch on a signalfd waits for the signals of the process that added it."),
		ignored("ep", aMember),
	},
}

func watchedFile(scope) link {
	return link{number: func(w *walker, _ object) uint64 { return uint64(w.watch.Original) }}
}

func noteWatches(s scope) link {
	root := s.member("rbr.rb_root.rb_node")
	return link{number: func(w *walker, o object) uint64 {
		first := root.in(o.raw)
		if first != 0 && !slices.ContainsFunc(w.epolls, func(set epollSet) bool { return set.root == first }) {
			w.epolls = append(w.epolls, epollSet{address: o.address, descriptor: w.key.Number, root: first})
		}
		return 0
	}}
}
