# The bugs that are still open, worst first within each kind. A bug leaves this list when its fix is merged.
# After a change, `go test ./tests/known -update` rewrites docs/known-issues.md.
#
#   - name: plain-words
#     kind: lost data                  # or: wrong answer, crash or hang, hole, other promise
#     text: The trigger, what happens, and any way round.
#     scripts: [script]
#     tests:                           # exact Go tests, which call known.Fails with this name
#       - {package: internal/store, name: TestSomething}
bugs:
  - name: killed-dump-kills-the-task
    kind: lost data
    text: >-
      If CRIU is killed while it dumps a task, the task can die with its memory, since CRIU's own code may be running in its threads. Its files stay on the source. Do not kill CRIU: cancel the move.
    scripts: [killed-dump-kills-the-task]
  - name: rebooted-majority-waits-for-all
    kind: crash or hang
    text: >-
      If the replicas that have not rebooted are no majority, as with one of three dead and one rebooted, the store waits for every replica. One with a clock past the certificates' end counts as absent, and so does one with a full disk that has not rebooted. Mend it, start an empty one at its address, or [vouch](operations.md#bad-disks).
    scripts: [one-dead-and-one-rebooted]
  - name: root-task-reaches-the-keys
    kind: hole
    text: >-
      On a host that has `mover: criu` and lacks `CAP_SYS_RESOURCE`, a program under `perch run` is root by default, so that it can move. It can then [read other copies of the keys](security.md#programs-under-perch-run). Pass `--user`, or give the host that capability.
    scripts: [run-can-open-a-copy-of-the-keys-under-criu]
  - name: restore-in-mid-upgrade-strands-hosts
    kind: other promise
    text: >-
      A host of 0.4 cannot follow a store that 0.5 has restored. Its tasks take no new stream, and cannot be drained. If you lose the store in mid-upgrade, [go back](upgrades.md#going-back) first.
    scripts: [restore-in-mid-upgrade-strands-hosts]
  - name: overload-feeds-itself
    kind: other promise
    text: >-
      On hosts that are short of CPU, streams stall for over 2 s, also if only a drain takes the last of it, and a drain crawls if the store or routers share those cores. Nothing is lost, and traffic recovers when the load falls. Leave hosts a third of their CPU, and give the store and routers cores of their own.
    scripts: [short-of-cpu-stalls]
  - name: tcp-waits-for-a-timer
    kind: other promise
    text: >-
      When a server with hundreds of new connections a second moves on a busy machine, a few of its requests wait for over 100 ms. None breaks. Give its hosts spare CPU.
    scripts: [tcp-through-moves]
  - name: unscraped-off-hosts-hide-a-new-one
    kind: other promise
    text: >-
      While hosts that are off or drained are no longer scraped, `PerchHostsDown` can miss an agent that is down and has never registered. Scrape each host until you retire it.
    scripts: [unscraped-off-hosts-hide-a-new-one]
  - name: second-fault-costs-a-second
    kind: other promise
    text: >-
      Just after an outage, congestion, a spent retry budget or a clock that is seconds behind can cost a stream another second, and so pass the 2 s. Nothing is lost. Keep timeouts above 3 s.
    tests:
      - {package: internal/agent, name: TestOnePacketFindsAnOpenWayWithinASecond}
      - {package: internal/agent/path, name: TestNoPeerWhoseClockIsBehindLosesItsFirstPacket}
  - name: tcp-sleeps-after-a-pause-and-a-restart
    kind: other promise
    text: >-
      If an agent restarts just after a pause of seconds, its tasks' TCP can stall for several times that pause. No byte is lost. Let an agent that was paused run for 15 s before you restart it.
    scripts: [tcp-sleeps-after-a-pause-and-a-restart]
  - name: hot-task-storm-outlasts-its-moves
    kind: other promise
    text: >-
      A hot task's retransmissions outlast its moves by 8 to 16 s, with a third of the CPU to spare. It holds with more.
    scripts: [hot-task-storm-outlasts-its-moves]

# These scripts break an assumption of docs/guarantees.md, and show what then happens.
beyond_assumptions: [disks-go-back-in-time, full-link-stalls-a-stream]
