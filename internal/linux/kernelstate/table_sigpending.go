package kernelstate

var sigpendingTable = table{
	name: "sigpending",
	rules: []rule{
		live("signal", "Signals come and go."),
		derived("queue", "list", "Each queued signal is compared with all that its handler will be told.", queuedSignals),
	},
}

func queuedSignals(s scope) link {
	queued := s.of("sigqueue")
	head, node, info := s.member("list"), queued.member("list"), queued.member("info")
	return link{stream: liveStream, text: func(w *walker, o object) []byte {
		var all []byte
		for _, address := range w.list(o, head, node) {
			all = append(all, w.read(info.address(address), int(info.Width/8))...)
		}
		return all
	}}
}
