package kernelstate

import (
	"bytes"
	"fmt"
	"slices"
)

// children lists a thread's, by their ids. Their order only decides which of two zombies a wait takes first, which no call promises.
func children(s scope) link {
	const zombie, continued, endedAsGroup = 0x20, 2, 4 // These are EXIT_ZOMBIE, SIGNAL_STOP_CONTINUED and SIGNAL_GROUP_EXIT.
	signal, cred, pids := s.of("signal_struct"), s.of("cred"), newPIDReader(s)
	head, node, pid, state, code := s.member("children"), s.member("sibling"), s.member("thread_pid"), s.member("exit_state"), s.member("exit_code")
	shared, credentials, name, exitSignal := s.member("signal"), s.member("real_cred"), s.member("comm"), s.member("exit_signal")
	flags, groupCode, leaders := signal.member("flags"), signal.member("group_exit_code"), signal.member("pids")
	user, userGroup := cred.member("uid"), cred.member("gid")
	describe := func(w *walker, child uint64) []byte {
		text := fmt.Appendf(nil, "%d", pids.number(w, w.value(child, pid)))
		own := w.value(child, shared)
		if w.value(own, flags)&continued != 0 {
			text = append(text, " continued"...)
		}
		if w.value(child, state) != zombie {
			return text
		}
		status, who := w.value(child, code), w.value(child, credentials)
		if w.value(own, flags)&endedAsGroup != 0 {
			status = w.value(own, groupCode)
		}
		leader := func(index uint32) uint64 { return pids.number(w, w.value(own, place{leaders.Offset + 64*index, 64})) }
		return fmt.Appendf(text, " (%s) ended with %#x and signal %d as %d:%d in group %d of session %d",
			w.cString(name.address(child)), status, w.value(child, exitSignal), w.value(who, user), w.value(who, userGroup), leader(2), leader(3))
	}
	return link{stream: liveStream, text: func(w *walker, o object) []byte {
		var all [][]byte
		for _, child := range w.list(o, head, node) {
			all = append(all, describe(w, child))
		}
		slices.SortFunc(all, bytes.Compare)
		return bytes.Join(all, []byte(", "))
	}}
}
