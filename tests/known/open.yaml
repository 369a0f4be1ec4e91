# The bugs that are still open, worst first within each kind. A bug leaves this list when its fix is merged.
# After a change, `go test ./tests/known -update` rewrites the known issues of README.md, so links are relative to that.
#
#   - name: plain-words
#     kind: lost data                  # or: wrong answer, crash or hang, hole, other promise
#     text: The trigger, what happens, and any way round.
#     scripts: [script]
#     tests:                           # exact Go tests, which call known.Fails with this name
#       - {package: internal/store, name: TestSomething}
bugs:
  - name: undeclared-directory-stays-behind
    kind: lost data
    text: >-
      A program has only looked a file up, in an undeclared directory. After a move it reads the target's file of that name.
    scripts: [undeclared-directory-stays-behind]
  - name: programs-of-0-4-move-without-their-files
    kind: lost data
    text: >-
      After a finished upgrade, a drain moves a program that 0.4 started. The dry run and the drain exit 0, and the program then lacks the row that it had synced to its file.
    scripts: [programs-of-0-4-move-without-their-files]
  - name: one-reverted-replica-loses-commits
    kind: lost data
    text: >-
      If a replica's machine is reverted to a snapshot with its memory, it can make a majority with one that lags, and later commits vanish. Reboot a reverted machine before it reaches the network.
    tests:
      - {package: internal/store/replica, name: TestARevertedReplicaMakesNoMajorityWithOneThatLags}
  - name: processor-state-may-not-move
    kind: lost data
    text: >-
      On a processor with protection keys and AMX, a moved Node.js died at its first `fetch`, and so did a program that uses AMX. That state is now carried, but this has never run on such a processor, where alone the script can fail. Try a move there before you rely on it.
    scripts: [holds-node-fetches-after-a-move]
  - name: dry-run-gives-one-path-to-two-tasks
    kind: wrong answer
    text: >-
      A dry run gives one target to two programs with the same volume path, and exits 0. The drain moves one, and is refused the other.
    scripts: [dry-run-gives-one-path-to-two-tasks]
  - name: tmpfs-filled-in-mid-move-escapes-the-limit
    kind: wrong answer
    text: >-
      Of a container's 33 MiB in a tmpfs, the 32 written during the copy no longer count against it.
    scripts: [tmpfs-filled-in-mid-move-escapes-the-limit]
  - name: move-changes-the-start-time-of-a-process
    kind: wrong answer
    text: >-
      A process's start time in `/proc/PID/stat` becomes that of the restore, so a lock that names its holder by id and start time looks stale.
    scripts: [move-changes-the-start-time-of-a-process]
  - name: move-cuts-a-walk-of-a-tree-short
    kind: wrong answer
    text: >-
      GNU `find` is moved while deep in a volume. It gives up with an error after 2,000 of 4,000 files.
    scripts: [move-cuts-a-walk-of-a-tree-short]
  - name: move-makes-tail-repeat-a-log
    kind: wrong answer
    text: >-
      After a move, `tail -F` takes its log for a new one when that is next touched, and ships every line again.
    scripts: [move-makes-tail-repeat-a-log]
  - name: criu-move-changes-a-socket-pairs-peer
    kind: wrong answer
    text: >-
      After a live move, `SO_PEERCRED` on a socket pair, or on a Unix connection within one user, names root and another process.
    scripts: [criu-move-changes-a-socket-pairs-peer]
  - name: move-still-disturbs-a-program
    kind: wrong answer
    text: >-
      A live move resets CPU time, ends `epoll_wait` with `EINTR`, drops an unreported ICMP error, and hides the freeze's file events from watches.
    scripts: [move-still-disturbs-a-program]
  - name: cut-off-router-names-a-deleted-task
    kind: wrong answer
    text: >-
      A router is cut off with one host. `db` is deleted and created again, and 4 s later that router still gives the dead address.
    scripts: [cut-off-router-names-a-deleted-task]
  - name: precopy-keeps-a-new-mapping-from-merging
    kind: wrong answer
    text: >-
      During one move, 143 and 227 calls of `mremap` across an old mapping and a new neighbour failed.
    scripts: [precopy-keeps-a-new-mapping-from-merging]
  - name: small-tmpfs-loses-a-pipes-link-and-a-socket
    kind: wrong answer
    text: >-
      In a container's small tmpfs, a named pipe's two hard links become two pipes, and a closed socket's file is gone.
    scripts: [small-tmpfs-loses-a-pipes-link-and-a-socket]
  - name: move-brings-back-a-file-that-podman-made
    kind: wrong answer
    text: >-
      A container renames or removes `/etc/mtab`. After a live move it is back.
    scripts: [move-brings-back-a-file-that-podman-made]
  - name: drain-in-mid-upgrade-moves-no-program
    kind: crash or hang
    text: >-
      No program moves by CRIU between a host of 0.4 and one of 0.5, in either direction. So the drain that the upgrade's steps prescribe for the last old host never ends.
    scripts: [drain-in-mid-upgrade-moves-no-program]
  - name: rebooted-majority-waits-for-all
    kind: crash or hang
    text: >-
      If the replicas that have not rebooted are no majority, as with one of three dead and one rebooted, the store waits for every replica. One with a clock past the certificates' end counts as absent, and so does one with a full disk that has not rebooted. Mend it, start an empty one at its address, or [vouch](docs/operations.md#bad-disks).
    scripts: [one-dead-and-one-rebooted]
  - name: going-back-in-mid-move-leaves-a-program-frozen
    kind: crash or hang
    text: >-
      Before `upgrade finish`, a source's agent is stopped cleanly during a freeze and started at 0.4. The move aborts and the task is listed as running, but its program has not answered 35 s later.
    scripts: [going-back-in-mid-move-leaves-a-program-frozen]
  - name: root-task-reaches-the-keys
    kind: hole
    text: >-
      On a host that has `mover: criu` and lacks `CAP_SYS_RESOURCE`, a program under `perch run` is root by default, so that it can move. It can then [read other copies of the keys](docs/security.md#programs-under-perch-run). Pass `--user`, or give the host that capability.
    scripts: [run-can-open-a-copy-of-the-keys-under-criu]
  - name: restore-revives-an-ended-peering
    kind: hole
    text: >-
      If a peering ended after the backup, and every host has rebooted, a restore lets those two tenants reach each other again. Check the peerings after a restore.
    tests:
      - {package: internal/store/state, name: TestARestoreRevivesNoEndedPeering}
  - name: sqlite-moves-only-cold
    kind: other promise
    text: >-
      A task that has an SQLite database open is refused a live move, and holds up its drain. Drain with `--allow-cold`, or close the database. An encrypted database outside WAL mode is not recognised, and may refuse writes after a live move until it is opened again.
    scripts: [sqlite-moves-only-cold]
    tests:
      - {package: tests/namespaces, name: TestAnOpenDatabaseLosesNoCommitToAMove}
  - name: replaced-image-file-stops-a-drain
    kind: other promise
    text: >-
      A container has a file of its image open or mapped that it has since replaced or deleted, as after a package's upgrade. The dry run exits 0, but the dump fails, and the container had not moved after 20 s of a drain.
    scripts: [replaced-image-file-stops-a-drain]
  - name: cold-move-empties-a-containers-tmpfs
    kind: other promise
    text: >-
      A cold move drops a container's tmpfs mounts, `/dev/shm` and edits of `/etc/hosts`. `docs/files.md` says that those are copied, and that it holds for cold moves too.
    scripts: [cold-move-empties-a-containers-tmpfs]
  - name: podman-move-leaves-a-log-with-its-own-path
    kind: other promise
    text: >-
      A `k8s-file` log at a `--log-opt path` is not copied, so `podman logs` is empty after the move.
    scripts: [podman-move-leaves-a-log-with-its-own-path]
  - name: going-back-orphans-a-moved-program
    kind: other promise
    text: >-
      Before `upgrade finish`, a program moves between upgraded hosts, which then go back to 0.4. It can no longer move, and it runs on after its task is deleted.
    scripts: [going-back-orphans-a-moved-program]
  - name: ipv4-server-refuses-its-own-task
    kind: other promise
    text: >-
      A task that calls its own TCP or UDP server on 0.0.0.0 by its own name is refused.
    scripts: [ipv4-server-refuses-its-own-task]
  - name: tenants-pod-with-a-liveness-probe-never-moves
    kind: other promise
    text: >-
      A pod with a TCP, HTTP or gRPC startup or liveness probe is refused its move, if its tenant is no peer of `default`. Use exec probes, or `perch tenant peer TENANT default`.
    scripts: [tenants-pod-with-a-liveness-probe-never-moves]
  - name: restore-in-mid-upgrade-strands-hosts
    kind: other promise
    text: >-
      A host of 0.4 cannot follow a store that 0.5 has restored. Its tasks take no new stream, and cannot be drained. If you lose the store in mid-upgrade, [go back](docs/upgrades.md#going-back) first.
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
  - name: hot-task-storm-outlasts-its-moves
    kind: other promise
    text: >-
      A hot task's retransmissions outlast its moves by 8 to 16 s, with a third of the CPU to spare. It holds with more.
    scripts: [hot-task-storm-outlasts-its-moves]
  - name: tcp-sleeps-after-a-long-freeze
    kind: other promise
    text: >-
      After a freeze or an outage of many seconds, a task's TCP can wait up to 5 s more, also beyond a gateway. No byte is lost.
    scripts: [tcp-sleeps-after-a-long-freeze, tcp-beyond-a-gateway-sleeps]
  - name: checkpoint-delivers-a-message-again
    kind: other promise
    text: >-
      A Go task moves with an unread message. Its target reads it and dies before the source hears that it runs. The copy that is restarted from the checkpoint gets the same message.
    scripts: [checkpoint-delivers-a-message-again]

# These scripts break an assumption of docs/guarantees.md, and show what then happens.
beyond_assumptions: [disks-go-back-in-time, full-link-stalls-a-stream]
