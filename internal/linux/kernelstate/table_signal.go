package kernelstate

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"
)

var signalTable = table{
	name: "signal_struct",
	rules: []rule{
		exceptBits("flags", always(0x2|0x10|0x20), "SIGNAL_STOP_CONTINUED and SIGNAL_CLD_* are news for the parent, whose snapshot has them if it moves."),
		derived("group", "pids", "The process knows its group by number.", pidAt("pids", 2)),
		derived("session", "", "The process knows its session by number.", pidAt("pids", 3)),
		derived("timers", "posix_timers ignored_posix_timers", "Each POSIX timer is compared. The second list has some of them again.", posixTimers),
		derived("real_timer.is_queued", "real_timer", "It may fire in either copy at any moment, so it counts as set until its signal is taken.", alarmIsDue),
		presence("it[].expires", "It says whether ITIMER_PROF or ITIMER_VIRTUAL is set. Its value counts from the process's start."),
		carried("cputimer posix_cputimers", "They have the deadlines of timers of processor time, which starts again on a new host."),
		ignored("live nr_threads quick_threads thread_head", "They follow from the threads, each of which has an entry."),
		ignored("curr_target", "It only spreads signals among threads that are all willing to take them."),
		ignored("has_child_subreaper", "It follows from the process's ancestors, which are compared themselves or do not move."),
		ignored("multiprocess exec_step", "They last for a part of one call."),
		ignored("autogroup tick_dep_mask prog_cpu_slot", "They are the scheduler's working state."),
		ignored("utime stime cutime cstime gtime cgtime prev_cputime nvcsw nivcsw cnvcsw cnivcsw min_flt maj_flt cmin_flt cmaj_flt "+
			"inblock oublock cinblock coublock maxrss cmaxrss ioac sum_sched_runtime pacct stats", statistics),
	},
}

func alarmIsDue(s scope) link {
	isSet, isNew := s.optional("real_timer.is_queued")
	if !isNew {
		isSet = s.member("real_timer.state")
	}
	timer, base, running := s.member("real_timer"), s.member("real_timer.base"), s.of("hrtimer_clock_base").member("running")
	pending, q := s.member("shared_pending.signal"), newQueueReader(s, "shared_pending.list")
	return link{stream: liveStream, number: func(w *walker, o object) uint64 {
		// A timer that fires leaves its queue before it sends its signal, so the rest must be read afresh, and in this order.
		if isSet.in(o.raw) != 0 || w.fresh(running.address(base.in(o.raw))) == timer.address(o.address) {
			return 1
		}
		if w.fresh(pending.address(o.address))>>(unix.SIGALRM-1)&1 == 0 {
			return 0
		}
		w.memory.forget(o.address)
		now := object{o.address, w.read(o.address, len(o.raw))}
		for _, queued := range w.list(now, q.head, q.node) {
			if w.value(queued, q.signal) != uint64(unix.SIGALRM) {
				continue
			}
			if q.isTimersOwn(w, queued) { // Any other sender's would have come before it.
				return 0
			}
			break
		}
		return 1
	}}
}

func posixTimers(s scope) link {
	timer, each := s.of("k_itimer"), s.layout("k_itimer")
	head, node, id := s.member("posix_timers"), timer.member("list"), timer.member("it_id")
	return link{children: func(w *walker, o object) {
		timers := w.list(o, head, node)
		slices.SortFunc(timers, func(a, b uint64) int { return cmp.Compare(w.value(a, id), w.value(b, id)) })
		for _, address := range timers {
			w.child(each, address)
		}
	}}
}
