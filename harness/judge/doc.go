// Package judge owns the verdict on a run. From a scenario's plan and the recorded history alone it measures every
// message and move, checks each of Perch's promises, and writes the report.
//
// It starts from the plan's schedule and not from what the tasks say they sent, so a message cannot be left out.
//
// # What is measured
//
// A move starts when it is asked for, and ends with its answer, whatever that is. In a drain it starts when the
// harness hears that its begin is saved, or at the task's freeze if that is earlier. It is committed when a majority
// of replicas has synced its commit. So a drain's commit_ms leaves out the commit of each begin. A move that is
// reported both to its caller and by a drain counts once, if the two reports agree.
//
//   - delay, one sample for each scheduled message: From when it was due until its echo reached the sender, less the
//     time for which "moves.freeze" held either end in a move that committed, or that a fault aborted. Without an
//     echo it runs to the end of the run, or to a task's death.
//   - stall, one sample for each move, and stream with an end on that task: The longest delay of the messages that
//     were waiting at the move's start or due up to 2 s after its end, and of the first one due after its end. A
//     stream opened later counts its first message against the task's last move.
//   - resume, one sample for each committed move and such stream: From the commit, or from when the next message was
//     due if none was waiting, until that message's echo. "moves.freeze" is taken off as for a delay.
//   - quiet, one sample for each 2 s window of a stream whose ends never move: The longest delay. With "--no-events"
//     this is the floor that the machine sets.
//
// The headline is the p99 stall of the worst group. Percentiles take the nearest rank above, so the p99 of fewer than
// 100 samples is their maximum. To pool such a group over several seeds:
//
//	go run ./harness/judge/pool seed-*.json
//
// That pools the samples of each group of under 100 streams, and shows the worst run of each larger one.
//
// # Excuses
//
// A message is excused in these cases only:
//
//   - From timing, while a host of one of its tasks (in mid-move, the source or the target) is paused or
//     cut off from other hosts. A cut with "from" counts only if it stands between two of those hosts.
//   - From timing, while the host that sends the message, or its echo, has no current entry for the peer
//     and can reach no router. The entry is read when the message leaves.
//   - From timing, while the source of a move has died with the task frozen, until it runs again, if the
//     store has no majority.
//   - From completeness, if one of its tasks died: its last copy was on, or had been released to, a
//     host that a "kill" event killed. Only the messages after the last echo are excused.
//
// An excuse stops a message's clock, which starts from zero when the fault heals; the delay is the longest stretch
// that had no excuse. A message excused for all its wait gives no sample. A lost majority, a cut from the store, a
// host that "then" strikes, and the death of a host after the move off it has committed excuse nothing.
//
// An abort is put down to a fault if, during the move or the 2 s before it, its source or target was killed, paused
// or named in a cut, a fault on a replica or router began, or there was no majority or no router in reach.
//
// # Violations
//
// Any violation makes "ok" false and the exit code 1.
//
//   - "lost", in checkStreamsSurvive: Scheduled messages that were not both delivered and echoed, and TCP connections
//     that were reset or refused.
//   - "duplicated", "reordered", in checkStreamsSurvive: Messages and echoes that arrived again, or before an earlier
//     one.
//   - late_resume, "stalled", in checkStreamsSurvive: Resumes, and delays on any stream, of over 2 s.
//   - "reset", in checkStreamsSurvive: Streams that broke while both tasks lived.
//   - "misdelivered", in checkRightAddressee: Arrivals at the wrong task, or with a wrong byte.
//   - version_regressed, in checkVersionsRise: Versions that a host took after a higher one, even across a restart.
//   - commit_without_majority, in checkCommitsDurable: Moves answered as committed before a majority had synced them.
//   - commit_lost, in checkCommitsDurable: Committed moves that the final table or a later commit contradicts. All of
//     them, if the store cannot be read at the end though its replicas have been back for 5 s, unless it lost its
//     majority and some disks were bad.
//   - moved_without_majority, in checkNoMoveWithoutMajority: Moves that were asked for, and froze their task or
//     committed, while there was no majority.
//   - "unfinished", in checkMovesFinish: Moves owed by a drain or hop that never committed, drains that never ended,
//     and "migrate" events that committed nothing, if the tasks lived and there was a majority for the last 5 s.
//   - falsely_safe, in checkSafeHostsEmpty: Hosts that ran one of the scenario's tasks after they were called safe to
//     switch off.
//   - task_lost, in checkTasksSurvive: Tasks that do not end running where the store says, though no event killed or
//     deleted them. A frozen copy will do while its move waits for a store that is away.
//   - unasked_task, in checkNoUnaskedTask: Tasks in the final table beyond those that were asked for, as when a
//     repeated request takes effect twice.
//   - two_copies, in checkOneCopy: Times that a task ran in two places at once, or went on twice from one state.
//   - bad_state, in checkStateIntact: Moves after which a task's state failed its hash.
//
// # The report
//
// Keys may be added to the JSON, but none changes its meaning. Each distribution is {"n", "p50", "p99", "p999",
// "max"}, in milliseconds.
//
//   - "scenario", "seed", "ok", warmup_s, "fleet": The run. fleet.cache_entries_per_host is the mean once warm.
//   - "nice": The priority that the nodes ran at: -20 is the package's.
//   - clock_error_ms: How far the machines' clocks may still disagree.
//   - "messages": "scheduled", "sent", "echoed"; "retransmitted" packets; and retransmitted_after_move, those between
//     tasks of which one had begun to move, an upper bound on what moves caused.
//   - "streams", "moves": Streams "opened" and "excused"; moves "asked", and by answer.
//   - stall_ms, quiet_ms, resume_ms: Distributions. stall_ms_by_group and quiet_ms_by_group split the first two, and
//     worst_group names the headline's group.
//   - commit_ms, freeze_ms: From a committed move's start to its answer; from a task's freeze until it ran again,
//     "moves.freeze" included.
//   - single_commit_ms: commit_ms of the moves that no drain made.
//   - drain_s: For each drain, from the request until its last host was safe, or with "when: committed" until its
//     last commit. drains_incomplete counts those that ran to the end of the run.
//   - safe_ms: From each drained host's last commit until it was reported safe.
//   - commit_gap_ms: For each fault on the store, the longest time in which a move waited and none was answered as
//     committed, up to the commit of a move started after the fault.
//   - "violations", "examples": The counts above, and the first three of each kind in words.
//   - "unchecked": Checks that could be made only in part, such as commit_lost when the store is down at the end.
//   - "load": While the clock runs: store_requests_per_s_peak, store_bytes_out, router_bytes_out,
//     busiest_router_packets_per_s_peak, control_bytes_per_host_per_s, data_packets, and via_router, those of them
//     that crossed a router. via_router_share is the ratio. "echoes" and "retries" are what hosts sent besides, to
//     keep routes right.
//   - cpu_s, rss_mib_max: CPU time of each role, and the memory of its largest process.
//   - worst_stalls: Each group's three longest: the stream, task and hosts, and in milliseconds from the move's start
//     when the task was "frozen", "restored" and "resumed", the move "committed" and "answered", and the message
//     "due", "sent", "delivered" and "echoed".
//   - stall_samples_ms: Every stall of each group of under 100 streams.
package judge
