# The bugs that are still open, worst first within each kind. A bug leaves this list when its fix is merged.
# After a change, `go test ./tests/known -update` rewrites the end of README.md. Links are relative to the README.
#
#   - name: plain-words
#     kind: lost data                  # or: wrong answer, crash or hang, hole, other promise
#     text: The trigger, what happens, and any way round.
#     scripts: [script]
#     stock: [test]                    # files of tests/stock/open
#     tests:                           # exact Go tests, which call known.Fails with this name
#       - {package: internal/store, name: TestSomething}
bugs:
  - name: undeclared-directory-stays-behind
    kind: lost data
    text: >-
      A directory in which a program has only looked files up stays behind, so after a move it reads the target's files. Declare it with `perch run --volume`.
    scripts: [undeclared-directory-stays-behind]
  - name: move-can-still-cut-a-transfer-short
    kind: lost data
    text: >-
      A blocked `write` that is partly done returns a short count if its mover is killed just as it stops that thread, or if the thread then gets no processor for 10 s. So do [a few rare calls](journal/bugs/stop-cuts-a-transfer-short.md#what-remains) at any live move, such as `recvmsg` with `MSG_WAITALL` and room for descriptors. A program that ignores the count loses the rest. Write the rest, as after any signal.
    tests:
      - {package: internal/linux/trace, name: TestATransferSurvivesATracerThatEndsAtOnce}
      - {package: internal/linux/trace, name: TestAStopCutsNoRareTransferShort}
  - name: one-reverted-replica-loses-commits
    kind: lost data
    text: >-
      If a replica's machine is reverted with its memory, it can make a majority with one that lags, and later commits vanish. That takes an [uptime that does not show the revert](docs/reference/guarantees.md#4-a-commit-is-on-a-majority-and-stays). Reboot a reverted machine before it reaches the network.
    tests:
      - {package: internal/store/replica, name: TestARevertedReplicaMakesNoMajorityWithOneThatLags}
  - name: slow-client-deletes-a-restarted-container
    kind: lost data
    text: >-
      A containerd client hears that a cold move has stopped its container, and begins to delete it only after the move has aborted. It then deletes the restarted container. Under overlayfs its files are kept for a week in `/var/lib/perch-salvage`, unless it has restarted again first. Label such containers `perch.example/cold=forbid`.
    scripts: [containerd-slow-client-deletes-a-restarted-container]
  - name: agents-stop-fails-a-probe-that-may-fail-only-once
    kind: lost data
    text: >-
      Up to two TCP, HTTP or gRPC probes can fail as a node's agent stops or pauses. New pods get a liveness `failureThreshold` of at least 3. A static pod, or one made before 0.8 or while no controller ran, keeps a lower one, and kubelet can restart it. Raise that, or drain the node first.
    scripts: [stopped-agent-restarts-a-pod-that-kept-its-threshold]
  - name: cold-move-empties-a-containers-tmpfs
    kind: lost data
    text: >-
      A cold move drops a container's tmpfs mounts, `/dev/shm` and edits of `/etc/hosts`, as a restart does, even if it aborts after the stop. Keep such files in a volume.
    scripts:
      - cold-move-empties-a-containers-tmpfs
      - aborted-cold-move-empties-a-tmpfs
      - cold-move-needs-a-tmpfs-twice-on-the-target
      - cold-move-overfills-a-tmpfs-with-its-images-files
  - name: files-get-new-inode-numbers
    kind: lost data
    text: >-
      A moved file has new device and inode numbers. A task that is seen to keep an open file's numbers is refused a live move, but the search misses closed files and an interpreter's objects. Such a program can take its own file for another, so a log shipper can send its log again, `find -L -xdev` can skip directories, and a program that keys its locks by those numbers can lose data. Move such tasks cold.
    scripts: [move-misleads-an-interpreter-about-its-log, walk-that-follows-links-skips-directories]
  - name: late-writer-is-still-missed
    kind: lost data
    text: >-
      A process outside a task writes to the source's stale copy of its file if it opens that file during the freeze or later. Stop such writers before a move.
    tests:
      - {package: internal/move/part/files, name: TestAWriterThatComesAfterTheFreezesLookLosesNothing}
  - name: reverted-witness-loses-a-commit
    kind: lost data
    text: >-
      If fewer than three routers run, one's machine is reverted with its memory, and a replica returns with an old disk, commits that were made while another replica was away can vanish. Run three routers, and reboot a reverted machine before it reaches the network.
    tests:
      - {package: internal/store/replica, name: TestARevertedWitnessOfTwoRevivesNoBrokenPin}
  - name: old-disks-serve-unnoticed
    kind: lost data
    text: >-
      If most replicas' disks are rolled back and no node remembers a later commit, later commits vanish without warning. A disk from when the store had one replica and no host can also confirm writes alone. Restore a backup instead, and destroy such images.
    scripts: [disks-go-back-in-time, old-disk-without-hosts-serves-alone]
  - name: move-can-still-lose-a-podman-cp
    kind: lost data
    text: >-
      A `podman cp` that is given on a move's target can succeed, and lose its file if the move then aborts. So can one on the source that meets the freeze, under a storage driver other than overlay, or if the agent restarts meanwhile. Copy files after the move.
    tests:
      - {package: tests/containers, name: TestACopyOnTheTargetFailsOrIsKept}
  - name: podman-cp-into-a-machines-directory-stays-behind
    kind: lost data
    text: >-
      If a Podman container mounts the machine's own `/dev/shm`, `/tmp` or a like directory, a `podman cp` into it at the end of a move can succeed and stay on the source. Copy files after the move.
    tests:
      - {package: tests/containers, name: TestACopyIntoAMachinesDirectoryFailsOrIsKept}
  - name: deadline-leaves-very-slow-targets
    kind: lost data
    text: >-
      If every target needs over four fifths of the time that a deadline leaves for a live move, the task can be restarted, and miss the deadline. Name its target in a plan, or give more time.
    tests:
      - {package: internal/store/driver, name: TestADeadlineWaitsForTargetsThatNeedNearlyAllOfItsTime}
  - name: move-changes-the-start-time-of-a-process
    kind: wrong answer
    text: >-
      After a live move a process's CPU time starts from zero, and its start time in `/proc/PID/stat` is that of the restore, so a lock or a handle that names a process by id and start time looks stale. A JVM with a child is therefore refused. Linux [can set neither](journal/bugs/move-still-disturbs-a-program.md).
    scripts: [move-changes-the-start-time-of-a-process, move-still-disturbs-a-program]
  - name: cut-off-router-names-a-deleted-task
    kind: wrong answer
    text: >-
      A router that is cut off from the store goes on giving a deleted task's address, even after a new task has taken the name. If you remove it with `--stopped` while it runs, it gives living tasks' old names too.
    scripts: [cut-off-router-names-a-deleted-task, router-removed-as-stopped-gives-old-names]
  - name: precopy-keeps-a-new-mapping-from-merging
    kind: wrong answer
    text: >-
      While memory is copied ahead, a new mapping does not merge with an older neighbour at once, so an `mremap` across both can fail. So can one within that mapping, if `mprotect` has divided it before its first write.
    scripts: [precopy-keeps-a-new-mapping-from-merging]
  - name: move-ends-a-timed-wait
    kind: wrong answer
    text: >-
      A live move ends `sigtimedwait`, `epoll_pwait2`, `semtimedop`, `io_getevents` and a socket's calls with `EINTR` if they have a timeout, as any stop does. It does so to `epoll_wait` if that is inlined or called through musl's `syscall`, has yet to sleep, is woken beside a first thread that waits for a disk, or if the mover is killed as it stops the task. Repeat the call. A wait that goes on can end 50 ms late, or more on a crowded host.
    scripts: [holds-runtimes-timers-through-moves]
    tests:
      - {package: internal/linux/trace, name: TestAStopEndsNoOtherTimedWait}
  - name: move-hides-the-freezes-file-events
    kind: wrong answer
    text: >-
      A change to watched files during a freeze aborts the move. But a watch still misses opens and reads then, changes to a copied tmpfs or layer or on a server, and a removal from a directory in which the task has a socket or a deleted file. During the copy, `IN_CLOSE_WRITE` can come after later events.
    tests:
      - {package: tests/memory, name: TestAWatchHearsOfTheFreezesChanges}
  - name: unix-peer-that-has-ended-becomes-another
    kind: wrong answer
    text: >-
      If the process that made a Unix connection has given up that user and another for good, or root while it keeps capabilities, or has ended and a thread has since been given its id, `SO_PEERCRED` names another process after a live move. The user and group are right.
    tests:
      - {package: tests/memory, name: TestAUnixConnectionStillNamesAProcessThatHasGivenUpTwoUsers}
  - name: move-loses-a-late-signal
    kind: wrong answer
    text: >-
      A signal that is sent to a task's process id, as by `kill` or plain runc, is lost if the source has released the task, or does so within about a millisecond (10 ms in a task of 1,000 processes). So is one that is sent to a single thread late in a freeze, and a `SIGURG`, `SIGCHLD`, `SIGTRAP`, `SIGSTOP` or `SIGCONT` at any time in one. Send it through containerd or Podman, which wait for the move's end.
    tests:
      - {package: internal/move/standby, name: TestASignalAfterTheLastRoundIsCarried}
  - name: criu-parts-a-mapping-from-its-descriptor
    kind: wrong answer
    text: >-
      CRIU moves forked processes that share over 1 MiB, in all, of written pages in a private mapping of an open file. An `flock` or an OFD lock that is first taken on that file afterwards ends when its descriptor is closed, though the mapping should keep it. Keep the descriptor open.
    tests:
      - {package: tests/memory, name: TestAWrittenMappingOfAFamilyKeepsALockThatIsTakenAfterTheMove}
  - name: move-forgets-a-timers-last-overruns
    kind: wrong answer
    text: >-
      If a live move comes between a POSIX timer's signal and the call of `timer_getoverrun` for it, that call can give 0. It does so if the timer is due again, shares its signal, counts processor time or is a relative one of `CLOCK_REALTIME`, and under CRIU if it signals a later thread. Read `si_overrun` instead.
    tests:
      - {package: internal/move/standby, name: TestADueTimerKeepsTheOverrunsOfItsLastSignal}
  - name: move-ties-a-due-timer-to-the-time-of-day
    kind: wrong answer
    text: >-
      A periodic timer of `CLOCK_REALTIME` that was given a relative time, and is due in a freeze, follows later steps of that clock. Use `CLOCK_MONOTONIC` for periods.
    tests:
      - {package: internal/move/standby, name: TestADueRelativeTimerIgnoresTheTimeOfDay}
  - name: move-changes-what-wait-tells
    kind: wrong answer
    text: >-
      After a live move, `wait` reports none of the resources that a child used before it. A `wait` for any child can also give those that have ended in another order, as POSIX allows. Linux [can set neither](journal/bugs/move-disturbs-timers-and-waits.md).
    tests:
      - {package: internal/move/standby, name: TestAZombieKeepsItsUseOfResources}
      - {package: internal/move/standby, name: TestWaitGivesTheElderChildFirst}
  - name: round-delays-a-close
    kind: wrong answer
    text: >-
      A live move holds each of a running task's files for a moment, as a reader of `/proc/PID/fdinfo` does. A `close` in that moment takes effect late, so a program that binds the same port again at once can get `EADDRINUSE`. Try again. A socket that is closed without `EPOLL_CTL_DEL` can then still report an event. A dry run does the same.
    tests:
      - {package: internal/move/standby, name: TestAPortIsFreeOnceItIsClosedDuringARound}
  - name: move-closes-a-lucene-index
    kind: wrong answer
    text: >-
      A moved file has a new time of birth, which a running program may take for another file. A JVM with an open Lucene index is therefore refused a live move. Move such tasks cold.
    scripts: [move-closes-a-lucene-index]
  - name: move-gives-a-port-to-a-first-ipv4-socket
    kind: wrong answer
    text: >-
      After a move or an agent's restart, an IPv4 UDP socket that first writes to a peer can take that peer's answers from an unconnected IPv6 socket with the same port, as when the task had not used IPv4 before. Connect that socket, or use two ports.
    scripts: [move-gives-a-port-to-a-first-ipv4-socket]
  - name: slow-move-counts-as-a-failed-eviction
    kind: wrong answer
    text: >-
      The eviction of a pod whose move takes over 230 s is answered 429, and the move goes on. So the descheduler takes another pod too, unless it has `EvictionsInBackground`. For a client that ignores `Retry-After`, that is 20 s. [No other answer is right](journal/bugs/eviction-that-moves-a-pod-counts-as-failed.md).
    scripts: [slow-move-counts-as-a-failed-eviction]
    tests:
      - {package: kubernetes/internal/controller, name: TestOneCallEvictsAPodWhoseMoveTakesFiveMinutes}
  - name: checkpoint-delivers-a-message-again
    kind: wrong answer
    text: >-
      A Go task moves with an unread message, reads it, and its host dies before the move's other host hears that it runs. `restart --from-checkpoint` then delivers that message again. Make such messages safe to repeat, or restart afresh.
    scripts: [checkpoint-delivers-a-message-again]
  - name: late-answer-to-a-closed-twin-changes-a-udp-sockets-port
    kind: wrong answer
    text: >-
      A task sends to one peer from UDP sockets of both families on one port, and closes the first. A late datagram for that one changes the other's source port, so a connected peer hears no more until it writes. Give each socket its own port.
    scripts: [late-answer-to-a-closed-twin-changes-a-udp-sockets-port]
  - name: move-tears-a-line-of-a-proc-file
    kind: wrong answer
    text: >-
      A task that has read part of a line in `/proc` can get the rest of another after a live move, if that line has changed, or if the file is not a common one such as `smaps` or `status`. Nearby lines can be skipped or repeated.
    tests:
      - {package: tests/memory, name: TestAMoveTearsNoLineWithACounter}
  - name: move-sends-udp-flows-to-other-workers
    kind: wrong answer
    text: >-
      After a live move, the clients of a UDP port with `SO_REUSEPORT` reach other workers if its sockets are in several containers, if a connected socket was bound before them, or if the source's kernel chooses among them unlike Linux 7.3.
    scripts: [move-sends-udp-flows-of-two-containers-to-other-workers, move-sends-udp-flows-past-an-older-connected-socket]
  - name: move-to-a-larger-host-overruns-a-table-of-processors
    kind: wrong answer
    text: >-
      After a move to a host with more processors, a program that has a slot for each can be told that it runs on one beyond its table.
    scripts: [move-to-a-larger-host-overruns-a-table-of-processors]
  - name: woken-gateway-repeats-a-request
    kind: wrong answer
    text: >-
      If one of several gateways stalls and wakes, a server that has sent SYN cookies can still read a first request twice: if the SYN took another gateway and the task has since moved or its agent restarted, or if the gateway stalled while it was sending that segment. Give the server a backlog that fits its bursts.
    scripts: [woken-gateway-that-missed-the-syn-repeats-a-request]
    tests:
      - {package: internal/agent, name: TestAGatewayThatHasStalledSendsNoAcknowledgedSegment}
  - name: criu-binds-the-ports-of-a-few-connections
    kind: wrong answer
    text: >-
      After a move by CRIU, a connection keeps its ephemeral port from other destinations if it has two descriptors, goes over loopback, or is opening or closing. With a very small range of ports, a `connect` can then fail.
    scripts: [criu-binds-the-ports-of-connections-with-two-descriptors]
  - name: answer-comes-from-another-service-of-the-same-pod
    kind: wrong answer
    text: >-
      If one UDP socket asks two Services that lead to the same pod and port, both answers seem to come from the later one. That takes a cluster with tenants, a socket that is bound to the pod's address, or a Service's external address. Use a socket for each Service.
    scripts: [answer-comes-from-another-service-among-tenants]
  - name: shared-directory-copied-into-itself
    kind: wrong answer
    text: >-
      Two hosts share one kernel and a task's directory. If that is replaced as the copy begins, and the source's mover dies just then, the target writes copies in it until the abort. Give such hosts separate directories.
    tests:
      - {package: internal/move/part/files, name: TestATargetLeavesAReplacedDirectoryAloneThoughTheSourceHasDied}
  - name: move-changes-small-settings
    kind: wrong answer
    text: >-
      After a live move, a connection can read `IPV6_V6ONLY` as set and `TCP_FASTOPEN_CONNECT` as clear, and a mapped memfd has lost its name. [A few other settings](docs/reference/moves.md#what-a-program-can-notice) change too.
    scripts: [move-changes-small-settings]
  - name: divided-area-stays-apart
    kind: wrong answer
    text: >-
      An area that `mprotect` had divided at a live move may never become one again, so an `mremap` across it fails. That takes a very large closed part.
    scripts: [move-keeps-a-large-closed-part-apart]
  - name: deep-handler-reads-a-wrong-clock
    kind: wrong answer
    text: >-
      A signal's handler interrupts a reading of the clock, and has over 128 KiB on its stack at a freeze. The move goes ahead, and that one reading can be wrong by the hosts' difference in uptime.
    scripts: [deep-handler-moves-with-half-a-clock-reading]
  - name: connect-under-a-handler-fails-after-a-move
    kind: wrong answer
    text: >-
      If a signal's handler has interrupted a blocking `connect`, and still runs at a live move, the call fails with `EISCONN`. The connection is made, so take that for success.
    scripts: [connect-under-a-handler-fails-after-a-move]
  - name: probe-standby-makes-an-unready-pod-ready
    kind: wrong answer
    text: >-
      While a node's `perch-services` is down or paused, a TCP or gRPC readiness probe that it had not seen fail passes if a move freezes the pod. So does a gRPC probe of a listening server, if the pod started meanwhile and the agent is away too.
    tests:
      - {package: kubernetes/internal/services, name: TestTheStandbyPassesAnUnseenPodsProbesOnlyWhereItListens}
  - name: restore-displaces-a-socket
    kind: wrong answer
    text: >-
      A move by CRIU takes a Unix path from a service that binds it on the target during the restore, if the task's socket was renamed, has a relative path, has a client waiting, or is a datagram socket with a client in the task or an unread message. Give each its own path.
    scripts: [restore-displaces-a-datagram-socket-with-a-client]
  - name: raw-clock-goes-back
    kind: wrong answer
    text: >-
      In a live move between real hosts, `CLOCK_MONOTONIC_RAW` jumps forward or back by the difference of all that NTP has slewed their clocks, and `rdtsc` becomes the target's. Linux [has no offset for either](journal/hosts-differ.md#clocks). Use `CLOCK_MONOTONIC`.
    stock: [move-sets-the-raw-clock-back]
  - name: move-undoes-a-podman-rename
    kind: wrong answer
    text: >-
      `podman rename` and `ctr container label` succeed on the source from a move's freeze until the old record has gone, a second or two later, and are lost. Repeat them on the target.
    tests:
      - {package: tests/containers, name: TestARenameAfterTheLastRoundFailsOrIsKept}
  - name: inherited-area-takes-in-no-new-mapping
    kind: wrong answer
    text: >-
      After a live move under CRIU, an area that was copied ahead never merges with a later mapping over or beside it, as in the child of a `fork`. An `mremap` across both fails. Standbys are not affected.
    tests:
      - {package: tests/memory, name: TestAnAreaThatWasCopiedAheadTakesInANewMapping}
  - name: change-just-after-the-turn-is-unseen
    kind: wrong answer
    text: >-
      A standby misses an address label, proxy neighbour or IPsec policy that an operator adds to a container's network from 100 ms before its freeze. Both engines miss a change to its cgroups or network during the freeze. Repeat it on the target.
    tests:
      - {package: internal/move/criu, name: TestAFreezeSeesAChangeThatLeavesNoSign}
  - name: pod-move-opens-a-claim-whose-root-is-private
    kind: wrong answer
    text: >-
      If a pod with an `fsGroup` narrows the mode of its shared claim's root, or changes its group, while its twin waits to start, the move widens the modes of the files there. So does the move of such a pod that started before 0.8. Keep private files in a subdirectory.
    scripts: [pod-move-opens-a-claim-whose-root-has-just-changed]
  - name: finisher-changes-a-call
    kind: wrong answer
    text: >-
      A transfer that a live move met partly done can go on with the next file that gets its descriptor's number, if another thread closes that while it waits. A send to a Unix socket is safe from a close after the move, unless it could raise `SIGPIPE` or has further buffers. Such a safe send is not ended by a handler with `SA_RESTART`, nor by the `pthread_cancel` of musl or glibc 2.41, and the others miss a reader's `shutdown`. Shut a socket down, and wait for its thread before you close it.
    scripts: [finisher-sends-to-a-connection-that-took-the-number-earlier]
    tests:
      - {package: internal/linux/trace, name: TestAFinishedTransferEndsAsItsCallWould}
  - name: moved-program-misses-its-name-as-hosts-is-replaced
    kind: wrong answer
    text: >-
      For a moment after the target's `/etc/hosts` is replaced by a rename, a moved program can fail to look up its own host name. Try again, or give every host the same lines for each host's name.
    scripts: [moved-program-misses-names-as-hosts-is-replaced]
  - name: move-in-mid-upgrade-refills-an-emptied-volume
    kind: wrong answer
    text: >-
      While the cluster version is 0.7, a move can fill an emptied Podman volume that has a device from the container's image again. Keep a file in that volume until the upgrade has ended.
    scripts: [move-in-mid-upgrade-refills-an-emptied-volume]
  - name: moved-epoll-wait-takes-the-next-sets-events
    kind: wrong answer
    text: >-
      After a live move, an `epoll_wait` whose descriptor another thread had closed goes on with the next set that has that number, and takes its events. Wake such a thread before you close its set.
    scripts: [moved-epoll-wait-takes-the-next-sets-events]
  - name: signal-in-a-freeze-ends-no-call
    kind: wrong answer
    text: >-
      After a move by CRIU, a signal that came in the freeze, such as an alarm, runs its handler but does not end a blocked `read`, `accept`, `select`, `ppoll`, `pause` or `sigsuspend`. After an aborted move that takes a program that handles `SIGCONT`. Use a timeout or a repeating timer, not a single alarm.
    scripts: [alarm-in-a-freeze-ends-no-call]
  - name: subscriber-hears-a-backend-on-a-node-of-the-last-release
    kind: wrong answer
    text: >-
      While Kubernetes rolls between 0.7 and 0.8, an unconnected UDP socket that comes to a node of 0.7 sees its backend's address for its Service's, until it sends again. Upgrade `perch-services` on every node before you move pods.
    scripts: [subscriber-hears-a-backend-on-a-node-of-the-last-release]
  - name: task-delete-succeeds-just-after-a-move
    kind: wrong answer
    text: >-
      Just after a container of containerd's has moved, and until the source has removed its old copy, `ctr task delete` there succeeds though the container runs on the target. Use `perch task delete`.
    tests:
      - {package: tests/containers, name: TestATaskDeleteFailsOnceItsContainerHasMoved}
  - name: aborted-cold-move-undoes-a-task-delete
    kind: wrong answer
    text: >-
      A `ctr task delete` that is repeated as an aborted cold move restarts the container can succeed, and the task then runs again. Delete it once more.
    scripts: [aborted-cold-move-undoes-a-repeated-task-delete]
  - name: killed-mover-tells-parents-of-its-stops
    kind: wrong answer
    text: >-
      If a mover is killed in a freeze by CRIU, a process with children and a handler for `SIGCHLD` can have a blocked call ended, or a write cut short. Repeat the call.
    scripts: [killed-mover-tells-parents-of-its-stops]
  - name: rebooted-majority-waits-for-all
    kind: crash or hang
    text: >-
      If one replica of three dies within a second of another's reboot, or does not return from a power cut, the store waits for it. So it does if a router restarts in that reboot. A virtual machine that was paused for over a second, or whose peer's uptime jumps, can count as rebooted, and one with a clock past the certificates' end counts as absent. Mend it, start an empty one at its address, or [vouch](docs/reference/operations.md#bad-disks).
    scripts: [one-dead-and-one-rebooted, one-dead-and-one-clock-that-jumps]
  - name: killed-dump-can-still-disturb-a-task
    kind: crash or hang
    text: >-
      If CRIU is killed in a dump, and the task is also sent `SIGCONT` or handles all three stop signals, a sleep can end early and a socket call can fail. With `SIGCONT`, a process of several threads can die, and so, even without it, can one whose seccomp filter kills for one of CRIU's calls.
    tests:
      - {package: internal/move/criu, name: TestASIGCONTAndAKilledCRIUEndNoSleep}
      - {package: internal/move/criu, name: TestATreeOutlivesASIGCONTAndACRIUKilledInItsSecondThread}
  - name: pin-stops-a-sound-majority
    kind: crash or hang
    text: >-
      Two sound replicas of three can wait for a vouch if one was briefly away, and the third died as the routers restarted or stay down, or has a full disk after a power cut.
    scripts: [returning-replica-waits-for-a-dead-ones-router, power-cut-with-a-pin-waits-for-a-full-disk]
  - name: suspended-client-blocks-a-restart
    kind: crash or hang
    text: >-
      After an aborted cold move, a containerd container stays stopped while a client of containerd is suspended with an unread reply, unless that is a `ctr` that only shows things. Resume or end the process that the agent's log names.
    scripts: [suspended-monitor-blocks-a-restart]
  - name: killed-holder-keeps-a-robust-mutex
    kind: crash or hang
    text: >-
      If a process is killed in its freeze, the robust mutexes that it holds in a shared file are never marked as abandoned, so others wait for ever.
    scripts: [killed-holder-keeps-a-robust-mutex]
  - name: podman-rm-deadlocks-with-an-arriving-pod
    kind: crash or hang
    text: >-
      `podman rm --all` on a host at which a pod is arriving can deadlock with its restore. Kill that `podman rm`, and repeat it after the move.
    scripts: [podman-rm-deadlocks-with-an-arriving-pod]
  - name: root-task-reaches-the-keys
    kind: hole
    text: >-
      On a host that has `mover: criu` and lacks `CAP_SYS_RESOURCE`, a program under `perch run` is root by default, so that it can move. It can then [read other copies of the keys](docs/reference/security.md#programs-under-perch-run). Pass `--user`, or give the host that capability.
    scripts: [run-can-open-a-copy-of-the-keys-under-criu]
  - name: restore-admits-a-revoked-machine-until-a-receipt
    kind: hole
    text: >-
      A store that is restored from before a revocation admits that machine until a node with the new key calls it. Restore a router's continuous backup, or give the routers the new `cluster.yaml` first.
    tests:
      - {package: internal/store/state, name: TestARestoredStoreAdmitsNoRevokedMachineBeforeAnyReceipt}
  - name: stopped-agent-keeps-the-shared-certificate
    kind: hole
    text: >-
      If a machine with two hosts changes over while one agent is stopped, the shared `host.pem` works at its address until that agent starts again. Change over while both run.
    tests:
      - {package: internal/store/state, name: TestAChangeOverEndsTheSharedCertificateThoughAnAgentIsStopped}
  - name: network-policy-is-ignored
    kind: hole
    text: >-
      Kubernetes accepts a NetworkPolicy, and nothing enforces it for Perch's pods. Keep them apart by [tenants](docs/reference/tenants.md).
    scripts: [network-policy-is-ignored]
  - name: revoking-a-retired-host-misses-its-gateway
    kind: hole
    text: >-
      Revoking a host that is already retired misses a gateway or Go program with its own certificate on that machine. Revoke before you retire, or revoke each name that the machine joined under.
    tests:
      - {package: internal/store/state, name: TestRevokingARetiredHostEndsItsGatewaysCertificate}
  - name: podman-move-leaves-a-log-with-its-own-path
    kind: other promise
    text: >-
      A Podman container's log in journald, which is the default under systemd, stays in the source's journal, so `podman logs` lacks those lines after a move. A log at a `--log-opt path` moves, but goes on at the usual path. Use `k8s-file`.
    scripts: [podman-move-leaves-a-log-in-journald]
  - name: ipv4-server-refuses-its-own-task
    kind: other promise
    text: >-
      A task that calls its own server on 0.0.0.0 by its own name is refused. Use `NAME.ipv4`. So is a pod whose Service picks that pod itself. Have its server listen on `::`.
    scripts: [ipv4-server-refuses-its-own-task, ipv4-server-is-refused-by-its-own-service]
  - name: sidecar-proxy-never-sees-a-services-address
    kind: other promise
    text: >-
      A service mesh's proxy in a pod is told the address of a Service's backend, and not the ClusterIP. Annotate the Service with `perch.example/translate: "false"`; a pod then cannot move while it has a connection to that.
    scripts: [sidecar-proxy-never-sees-a-services-address]
  - name: readers-of-one-volume-cannot-move
    kind: other promise
    text: >-
      Programs that declare the same `--volume` cannot move, even if they only read it. Install those files on every host, and do not declare them.
    scripts: [readers-of-one-volume-cannot-move]
  - name: addrconfig-client-picks-unreachable-ipv4
    kind: other promise
    text: >-
      Behind gateways that pass only IPv6, a lookup lists an outside name's IPv4 address first, even with `AI_ADDRCONFIG`, and a client that tries no other fails. Ask for IPv6.
    scripts: [addrconfig-client-picks-unreachable-ipv4, lookup-puts-unreachable-ipv4-first]
  - name: jvm-cannot-move-where-tmp-is-shared
    kind: other promise
    text: >-
      A JVM cannot move live between hosts that share `/tmp`, since it locks a file there. Pass `-XX:-UsePerfData`.
    scripts: [jvm-cannot-move-where-tmp-is-shared]
  - name: podman-stand-in-takes-seven-of-the-pids-limit
    kind: other promise
    text: >-
      Under cgroup v2, seven threads of Perch's count against a moved Podman container's `--pids-limit`. Raise the limit by that many.
    tests:
      - {package: internal/runtime/wrapper, name: TestAStandInStaysOutOfTheLimitOnProcesses}
  - name: overload-feeds-itself
    kind: other promise
    text: >-
      An agent that is offered more than it can carry queues the excess, so streams stall for over 2 s. With a fifth of its usual CPU it answers almost nothing, and TCP can go on waiting for half a minute after the load has fallen, or after two moves in a row on starved cores. A drain crawls if the store or routers share overloaded cores, and its own work can overload a source that was nearly full. Nothing is lost. Give the store and routers cores of their own.
    scripts: [short-of-cpu-stalls, paused-rack-under-a-drain, tcp-stays-collapsed-after-the-load-falls]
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
    scripts: [distant-streams-outwait-a-cut]
    tests:
      - {package: internal/agent, name: TestOnePacketFindsAnOpenWayWithinASecond}
      - {package: internal/agent/path, name: TestNoPeerWhoseClockIsBehindLosesItsFirstPacket}
  - name: hot-task-storm-outlasts-its-moves
    kind: other promise
    text: >-
      A task that needs most of a core, on a machine that it shares with its senders' hosts, loses that core to their retries after a move. Its streams then stall for 8 to 16 s. Give its host cores of its own.
    scripts: [hot-task-storm-outlasts-its-moves]
  - name: deadline-misses-a-long-outage
    kind: other promise
    text: >-
      If the replicas' machines reboot during a drain, and every router restarts too, as little as 30 s of the outage comes off its deadline, so it is late. Set the deadline again.
    tests:
      - {package: internal/store/driver, name: TestADeadlineCountsAllOfALongOutage}
  - name: dump-fills-the-first-hole-of-a-tmpfs-file
    kind: other promise
    text: >-
      If an open file in a tmpfs begins with a hole, a live move may allocate that page. Its contents are right.
    scripts: [dump-fills-the-first-hole-of-a-tmpfs-file]
  - name: unwatchable-mount-stops-every-program
    kind: other promise
    text: >-
      While a host has a writable ramfs, or FUSE or NFS that the target does not share, none of its programs can move. Unmount it, or make it read-only.
    scripts: [unwatchable-mount-stops-every-program]
  - name: own-leftovers-leave-no-room-for-a-move-back
    kind: other promise
    text: >-
      The files that a task left on a host take room until its move back commits, so one with over half of a disk cannot return. Delete them first.
    scripts: [own-leftovers-leave-no-room-for-a-move-back]
  - name: watcher-of-opens-moves-only-cold
    kind: other promise
    text: >-
      A task that watches its local files for opens or reads, as with `IN_ALL_EVENTS`, is refused a live move. Watch only for changes, or move it cold.
    scripts: [watcher-of-opens-moves-only-cold]
  - name: podman-move-changes-a-pods-id
    kind: other promise
    text: >-
      A moved Podman pod has a new id. Refer to it by its name.
    scripts: [podman-move-changes-a-pods-id]
  - name: some-containers-never-move
    kind: other promise
    text: >-
      A Podman or containerd container with a user namespace is refused even a cold move. So is one with a terminal under runc alone. Stop it, and start it elsewhere.
    scripts: [container-with-a-user-namespace-never-moves, runc-container-with-a-terminal-never-moves]
  - name: podman-late-dependant-keeps-the-sources-copy
    kind: other promise
    text: >-
      A Podman container with a network of its own is started with `--requires` on one that is moving. The source then keeps its copy of the moved one. Remove the dependant.
    scripts: [podman-late-dependant-keeps-the-sources-copy]
  - name: computing-program-with-static-sqlite-never-moves
    kind: other promise
    text: >-
      A program with SQLite linked statically that calls `stat` on its open database, and then only computes, can be refused a live move until it leaves that function.
    scripts: [computing-program-with-static-sqlite-never-moves]
  - name: pod-that-fails-in-its-copy-and-recovers-stays-unready
    kind: other promise
    text: >-
      A pod that becomes unready while it is copied, and recovers just as it arrives, stays out of its Services for as long as its readiness probe can take to fail, which is 41 s by default.
    scripts: [pod-that-fails-in-its-copy-and-recovers-stays-unready]
  - name: late-collector-orphans-a-moved-pods-secret
    kind: other promise
    text: >-
      If Kubernetes' garbage collector or Perch's controller is away for two minutes from a move's end, or until the pod is deleted, what the pod owns outlasts it, unless that is a pod, Job, ConfigMap, Service or claim.
    scripts: [late-collector-orphans-a-moved-pods-secret]
  - name: unready-host-at-rest-raises-an-alert
    kind: other promise
    text: >-
      A drained host whose agent is scraped but not ready, as after a reboot while it is cut off, raises `PerchHostsDown`. Stop its agent for the maintenance.
    scripts: [unready-host-at-rest-raises-an-alert]
  - name: node-that-has-served-millions-never-moves-live
    kind: other promise
    text: >-
      A current Node is refused a live move once its io_uring has made over 4,194,304 changes to its epoll set, or has a worker thread in the kernel. Restart it, or forbid `io_uring_setup` with seccomp.
    tests:
      - {package: tests/memory, name: TestARingMovesHoweverManyRequestsItHasServed}
  - name: journal-of-a-volume-fills-the-first-disk
    kind: other promise
    text: >-
      A volume's move needs about 1 KiB for each file in the target's `task-data-dir`, even if the volume goes to another disk. Without that room it is refused, as a dry run foretells. Make room there.
    scripts: [journal-of-a-volume-fills-the-first-disk]
  - name: restore-keeps-a-drained-host-from-a-new-address
    kind: other promise
    text: >-
      A drained machine that is down during a restore, and boots at a new IP address, is refused. Run `perch host off` for it.
    scripts: [restore-keeps-a-drained-host-from-a-new-address]
  - name: exec-leaves-a-detached-job
    kind: other promise
    text: >-
      A background job that outlives its `perch exec` is not killed when the task moves. Have the command wait for it.
    scripts: [exec-leaves-a-detached-job]
  - name: move-changes-the-time-of-a-listeners-file
    kind: other promise
    text: >-
      After a live move by CRIU, the file of a bound Unix socket has the time of the move as its modification time.
    scripts: [move-changes-the-time-of-a-listeners-file]
  - name: exec-doubles-an-interrupt
    kind: other promise
    text: >-
      The command of `perch exec` gets each Ctrl-C twice, so a tool may skip its clean end. Stop it with `kill -INT` instead.
    scripts: [exec-doubles-an-interrupt]
  - name: stopped-agent-cuts-off-a-stopping-container
    kind: other promise
    text: >-
      An agent that gets SIGTERM while a cold move is stopping a container exits only when that has ended, and the container has no network meanwhile. Let cold moves end before you restart an agent.
    scripts: [stopped-agent-cuts-off-a-stopping-container]
  - name: tcp-sleeps-after-a-long-freeze
    kind: other promise
    text: >-
      If a move leaves its hosts short of CPU, a TCP upload that uses BBR over a lossy path slows down, and can crawl for up to 5 s after the commit. No byte is lost. Leave hosts spare CPU for moves.
    scripts: [tcp-sleeps-after-a-long-freeze]
  - name: lsof-makes-a-busy-node-unmovable
    kind: other promise
    text: >-
      Running `lsof` on a busy current Node can give its io_uring a lasting worker thread. It is then refused a live move. Restart it, or move it cold.
    scripts: [lsof-makes-a-busy-node-unmovable]
  - name: programs-mover-takes-too-much-memory
    kind: other promise
    text: >-
      The move of a program of 1 GiB takes up to 59 MiB more at its source, where it should take at most 48. Drains of containers have taken 324 to 700 MiB, where they should take 128.
    scripts: [criu-move-holds-a-second-copy]
  - name: move-drops-memory-high-and-limits-on-disks
    kind: other promise
    text: >-
      A move drops `io.latency`, `rdma.max`, `misc.max` or `dmem.max` if that was set on the container's cgroup for several devices or resources. Set it again on the target.
    tests:
      - {package: internal/move/criu, name: TestEveryLimitOfVersion2IsCopied}
  - name: freeze-outlasts-its-forecast
    kind: other promise
    text: >-
      A freeze can last 3 to 20 s where its forecast was under a second. That takes large deleted files or send queues on a slow link, a child that starts during the copy, a file that is rewritten faster than the link, or a target that scans the task's directory on a share while it writes much there. Set `--max-stall`.
    scripts: [child-born-in-the-copy-freezes-its-task-for-seconds, deleted-files-freeze-nginx-far-beyond-its-forecast, full-send-queues-freeze-nginx-far-beyond-its-forecast, file-writer-freezes-far-beyond-its-forecast, fast-writer-of-files-is-frozen-for-its-whole-file]
    tests:
      - {package: internal/move/part/files, name: TestAFreezeLeavesANeighbourAloneAfterManyLookups}
  - name: dry-run-passes-what-freezes-in-vain
    kind: other promise
    text: >-
      A dry run passes some tasks whose live moves abort in the freeze. They have an old signal frame on a waiting stack, or forked workers in swap. Move those cold.
    scripts: [old-signal-frame-keeps-a-waiting-task-from-moving]
    stock: [forked-workers-in-swap-are-refused-a-live-move]
  - name: pod-move-cuts-a-port-forward
    kind: other promise
    text: >-
      A move breaks an open `kubectl port-forward`, after freezing its pod twice in vain.
    scripts: [pod-move-cuts-a-port-forward]
  - name: podman-volume-with-a-subpath-never-moves
    kind: other promise
    text: >-
      A Podman container that mounts a volume's `subpath` moves neither live nor cold. Mount the whole volume.
    scripts: [podman-volume-with-a-subpath-never-moves]
  - name: podman-pod-never-moves-to-a-newer-podman
    kind: other promise
    text: >-
      No Podman pod moves between Podman 4 and Podman 5. Lone containers do.
    scripts: [podman-pod-never-moves-to-a-newer-podman]
  - name: pod-move-uncharges-a-memory-emptydir
    kind: other promise
    text: >-
      After a move, the files in a pod's memory `emptyDir` no longer count against its limit.
    scripts: [pod-move-uncharges-a-memory-emptydir]
  - name: move-loses-a-cookies-window-scale
    kind: other promise
    text: >-
      If a client moves before it has sent data on a connection that its server answered with a SYN cookie, the connection can crawl. No byte is wrong. Give the server a backlog that fits its bursts.
    tests:
      - {package: internal/net/tcpstate, name: TestAClientThatMovesBeforeItSendsKeepsItsWindowScale}
  - name: dead-nodes-pod-blocks-a-drain
    kind: other promise
    text: >-
      The pod of a dead node blocks that node's `kubectl drain`. Delete the pod by force.
    scripts: [dead-nodes-pod-blocks-a-drain]
  - name: hot-server-resumes-late
    kind: other promise
    text: >-
      When a server with thousands of connections moves while its agent is over half full, some requests wait up to about 3 s beyond the commit, and longer if those connections lead to few peers. None is lost.
    scripts: [hot-server-resumes-late]
  - name: fork-of-lazily-freed-memory-keeps-a-task-from-moving
    kind: other promise
    text: >-
      Before Linux 6.11, or under cgroup v1 on a host with swap, a container moves only cold if its processes share more than a sixteenth of its limit in pages that were freed with `MADV_FREE` before a fork. A dry run says so.
    tests:
      - {package: internal/linux/headroom, name: TestACgroupOfVersion1IsReclaimedThoughItsHostHasSwap}
  - name: full-link-stalls-a-stream
    kind: other promise
    text: >-
      While other traffic keeps a host's link full, its streams stall for over 2 s, and its moves can abort. Nothing is lost. Keep links under half full, or reserve a share for Perch.
    scripts: [full-link-stalls-a-stream]
  - name: gateway-repeats-a-datagram
    kind: other promise
    text: >-
      If a gateway stalls or is cut off just after it has sent a task's datagram on, another gateway sends it again, so the outside host gets it twice.
    tests:
      - {package: internal/agent, name: TestADatagramLeavesOnceThoughItsGatewayFallsSilentBeforeItsEcho}
  - name: dry-run-misses-what-only-the-freeze-checks
    kind: other promise
    text: >-
      A dry run passes a JVM whose child is under 5 s old, a container whose input has not ended, and a task with unread data in a pseudo-terminal. If that lasts, the live move aborts. Move it cold.
    scripts: [dry-run-passes-a-jvms-young-child, dry-run-passes-an-interactive-container, dry-run-passes-unread-terminal-data]
  - name: descriptors-in-flight-abort-a-move
    kind: other promise
    text: >-
      Without `CAP_SYS_RESOURCE`, CRIU cannot move a program whose hard limit on descriptors is below the number that its user has in flight in Unix sockets. Lower only the soft limit.
    scripts: [descriptors-in-flight-abort-a-move]
  - name: power-cut-blocks-a-move-back
    kind: other promise
    text: >-
      If a source loses power just after a live move, before it has synced the files that the task left, it refuses the task's return. Delete the file that the message names.
    tests:
      - {package: internal/move/part/files, name: TestATaskMovesBackToASourceThatLostPowerBeforeItsSync}
  - name: linux-6-1-fails-tcp-tests
    kind: other promise
    text: >-
      On Linux 6.1, a connection that waits to be accepted can fail to be carried. Use 6.12 or later.
    stock: [waiting-connection-is-not-carried-on-linux-6-1]
  - name: move-resets-half-closed-new-connections
    kind: other promise
    text: >-
      If a client has sent its request and its end of file to a server whose accept queue is full, the client's move by CRIU can reset that connection, as when it has two descriptors. Give the server a backlog that fits its bursts.
    scripts: [criu-resets-half-closed-connections-with-two-descriptors]
  - name: forked-server-on-a-like-device-cannot-move
    kind: other promise
    text: >-
      Under CRIU, a server with many libraries and forked workers under a tight memory limit aborts its live move in the freeze, unharmed, if its libraries' device number is in use at the target too. A dry run does not foresee that.
    scripts: [forked-server-on-a-like-device-cannot-move-by-criu]
  - name: interrupted-podman-stop-bars-a-cold-move
    kind: other promise
    text: >-
      After an interrupted `podman stop`, a container that serves on cannot move cold.
    scripts: [interrupted-podman-stop-bars-a-cold-move]
  - name: other-runtime-keeps-a-read-only-directory
    kind: other promise
    text: >-
      A host's directory that has moved with a Podman container is read-only on the source until that container has been removed. A bind mount that another program than `perch-runc` makes of it meanwhile stays read-only. Mount it again.
    tests:
      - {package: tests/containers, name: TestAnothersBindMountIsWritableOnceAMoveHasEnded}
  - name: gateways-death-after-its-long-pause-waits-3-s
    kind: other promise
    text: >-
      If an outside host's TCP handshake took over 0.9 s, and a gateway's death then loses that host's first message, it waits for 3 s or more. No byte is lost.
    scripts: [gateways-death-after-its-long-pause-waits-3-s]
  - name: killed-agent-that-goes-back-strands-a-sealed-volume
    kind: other promise
    text: >-
      If an agent is killed within seconds of a Podman container's move, and the next agent there is one of 0.7, the container's files stay read-only on that host. It cannot move back, or restarts read-only if its cold move aborts. Start 0.8 once more, or reboot.
    scripts: [killed-agent-that-goes-back-strands-a-sealed-volume]
  - name: second-syn-resets-a-cookies-connection
    kind: other promise
    text: >-
      If a slow gateway makes a task's SYN reach an outside server twice, and that server is busy enough to answer only one copy by a SYN cookie, the connection is reset. Give the server a backlog that fits its bursts.
    scripts: [second-syn-resets-a-cookies-connection]
  - name: eviction-outdates-a-pods-own-subpath
    kind: other promise
    text: >-
      A pod with a `subPath` of a volume that lists its annotations never moves. Put the annotations in another volume.
    scripts: [eviction-outdates-a-pods-own-subpath]
  - name: cold-move-without-a-majority-runs-its-task-nowhere
    kind: other promise
    text: >-
      If a source's agent restarts in a cold move's stop while it reaches no leader, the task stays stopped until one answers. Nothing is lost.
    scripts: [cold-move-without-a-majority-runs-its-task-nowhere]
  - name: criu-aborts-at-a-shared-partly-acknowledged-segment
    kind: other promise
    text: >-
      After a loss of packets, a move by CRIU can abort in its freeze, unharmed, if a connection is half closed or two processes share it. Repeat it.
    scripts: [criu-aborts-at-a-shared-partly-acknowledged-segment]
  - name: pid-file-in-a-mount-aborts-a-move
    kind: other promise
    text: >-
      A Podman container does not move if its `--conmon-pidfile` lies in a directory that it mounts. Keep that file elsewhere.
    scripts: [pid-file-in-a-mount-aborts-a-move]
  - name: podman-cp-through-the-service-keeps-a-container-from-moving-back
    kind: other promise
    text: >-
      After a `podman cp` through Podman's service, a move can leave the container's volume on the source, and the container cannot move back. Remove that volume.
    scripts: [podman-cp-through-the-service-keeps-a-container-from-moving-back]
  - name: tcp-is-late-after-moves-in-an-outage
    kind: other promise
    text: >-
      If TCP tasks move between the agents of a busy machine while a peer's agent is down, a connection can wait 2 to 5 s after that agent's return. No byte is lost. Leave hosts spare CPU.
    scripts: [holds-packets-under-faults]
  - name: container-whose-pid-files-directory-has-gone-never-moves
    kind: other promise
    text: >-
      A Podman container does not move once the directory of its pid file has been removed. Make it again.
    scripts: [container-whose-pid-files-directory-has-gone-never-moves]
