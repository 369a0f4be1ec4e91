# Bugs that only the records admitted

A reading of 0.7's journal and manual found 49 bugs that those admit, and that `tests/known/open.yaml` lacked or understated. Many had only been reasoned.
This entry says what became of 35 of them. Each new script was played with its trigger and without, and each new Go test was seen to lose its symptom without its trigger.
No fix was tried here. The entries in the second column have each cause, and the attempts that were made.

The other 14 were dealt with elsewhere: `garbled-state`, `router-gives-a-wrong-holder`, `move-with-0-6-keeps-its-losses`, `read-only-bind-stays-writable`, `late-writer-is-still-missed`, `cold-move-empties-a-tmpfs`, `upgrade-restarts-pods`,
`rack-drain-under-failures-never-ended`, `checkpoint-repeats-a-message`, `late-datagram-changes-a-port`, `overload-is-understated`, `default-stall-refuses-a-family`, `source-takes-far-more-memory` and `podman-logs-stay-behind`.

A bug is listed under its row's name, unless the row gives another.

## Lost data

| Bug | Admitted in | Outcome |
|---|---|---|
| second-restore-fences-the-original | [its fix](bugs/clone-with-a-task-displaces-a-host-that-the-backup-lacks.md) | Listed. `TestASecondRestoreKeepsTheTasksOfAHostAndOfItsClone`. |
| reverted-witness-loses-a-commit | [pinned-majority](pinned-majority.md) | Listed. `TestARevertedWitnessRevivesNoBrokenPin` shows the model's loss on the replicas' own code. Of three witnesses, one misses the break, one restarts and one is reverted. |
| old-disks-serve-unnoticed | [rival-disks](rival-disks.md) | Listed. `disks-go-back-in-time` already showed one half. `lone-old-disk-serves-alone` holds, since that disk lists a host; `old-disk-without-hosts-serves-alone` shows what is left. |
| shared-directory-copied-onto-itself | [its fix](bugs/storage-was-shared-by-guess.md) | Listed as `shared-directory-copied-into-itself`. `TestATargetLeavesAnOverlappingDirectoryAloneThoughTheSourceHasDied` sees the target write among the task's files. It saw no file lost, so it is listed as a wrong answer. |
| remote-direct-read-escapes | [pinned-pages](pinned-pages.md) | **Not reproduced.** The test machines' kernel has neither NFS nor 9P. By its source, a current kernel's FUSE pins its pages, which a copy sees, so that was not played. It needs a stock guest with a slow NFS server. |
| foreground-deletion-of-a-twin | [its fix](bugs/second-hops-retry-deletes-what-its-twin-owns.md) | Listed. `foreground-deletion-of-a-twin-deletes-a-pods-objects`. The first try used `kubectl delete`, which a policy refuses, so it takes a deletion by UID. |

## Wrong answers

| Bug | Admitted in | Outcome |
|---|---|---|
| raw-clock-goes-back | [hosts-differ](hosts-differ.md#clocks) | **Not reproduced.** One kernel has one drift, so it takes two. `tests/stock/open/move-sets-the-raw-clock-back` is written, and **has never been played**: there was no room on the disk for the guests. The proof in that entry stands. |
| select-ends-late | [independent-tests](independent-tests.md) | Listed. The script of that name: all three calls were 0.67 s late. |
| criu-delays-timers | [its fix](bugs/move-disturbs-timers-and-waits.md) | Listed. The script of that name: 287 ms late, with 300 threads. A periodic timer's slip was not played. |
| small-state-changes-silently | [kernel-state](kernel-state.md), [independent-tests](independent-tests.md) | Listed as `move-changes-small-settings`, whose script shows `IPV6_V6ONLY`, Fast Open and a memfd's name. Its thread ids did not recur. `PR_SET_PTRACER` needs Yama, and the rest was not played. |
| divided-area-stays-apart | [its fix](bugs/move-keeps-a-divided-area-apart.md) | Listed. `move-keeps-a-large-closed-part-apart` and `standby-keeps-a-files-private-pieces-apart`. Forked families were not played. |
| deep-handler-reads-a-wrong-clock | [its fix](bugs/clock-read-under-a-handler.md) | Listed. `deep-handler-moves-with-half-a-clock-reading` shows that the move is not refused. The wrong reading itself takes two kernels. |
| call-fails-after-a-move | [standby-connections](standby-connections.md), [standby-threads](standby-threads.md) | Listed as `connect-under-a-handler-fails-after-a-move`, with that script. A tracer's death within a burst's few microseconds was not played. |
| link-news-is-dropped | [its fix](bugs/agents-restart-leaves-a-link-watcher-unmovable.md) | [Fixed](bugs/link-news-is-dropped.md). |
| other-sqlite-vfs-is-misled | [file-identity](file-identity.md) | A case of `files-get-new-inode-numbers`, which is listed. No harm to Chromium is known, and none was looked for. |
| projected-path-vanishes | [independent-test-of-pods](independent-test-of-pods.md) | Listed. The script of that name. |
| probe-standby-passes-everything | [the manual](../docs/reference/kubernetes.md#probes) | Listed as `probe-standby-makes-an-unready-pod-ready`. `probe-standby-makes-an-unseen-pod-ready` and `probe-standby-makes-a-frozen-pod-ready`. |
| replay-vouches-for-a-name | [its fix](bugs/replay-vouches-for-an-old-name.md) | **No longer happens.** A reply must echo the router's own process. `TestARestartedRouterThatHearsOnlyReplaysGivesNoNames` guards that. |
| restore-displaces-a-socket | [its fix](bugs/criu-took-anothers-unix-socket.md) | Listed. The script of that name. |

## Hangs

| Bug | Admitted in | Outcome |
|---|---|---|
| suspended-client-blocks-a-restart | [its cause](bugs/client-deletes-a-container-in-a-cold-move.md) | Listed. The script of that name. The task reads as running meanwhile. |
| hung-new-mover-is-missed | [flaky-tests](flaky-tests.md) | Listed. `hung-new-mover-outlasts-its-agent`: the task was still moving after 40 s. |
| move-waits-for-containerd | [flaky-tests](flaky-tests.md#a-move-that-waited-two-minutes-for-containerd) | **Not reproduced, and not tried again.** It was seen once, its likely cause is fixed, and some 3,900 tries gave no hang. The other stall was one in 560. |
| pin-adds-a-wait | [pinned-majority](pinned-majority.md) | Already listed, as `pin-stops-a-sound-majority`. `returning-replica-waits-for-a-dead-ones-router` still shows it. |
| finisher-changes-a-call | [its cause](bugs/stop-cuts-a-transfer-short.md#what-remains) | Listed. `finisher-waits-on-a-half-shut-socket`. The timeout and the cancellation were not played. |
| killed-holder-keeps-a-robust-mutex | [its cause](bugs/move-abandons-a-robust-mutex.md) | Listed. The script of that name. |

## Holes

| Bug | Admitted in | Outcome |
|---|---|---|
| files-gain-crius-credentials | [its fix](bugs/move-gives-open-files-more-rights.md) | **Not reproduced.** Two more files that ask for their opener's rights were thought of. A pressure trigger is refused already, and the test machines do not show the kprobes of debugfs. NFS and FUSE need a task that is not root's, which CRIU cannot dump on those machines. |
| network-policy-is-ignored | [the manual](../docs/reference/kubernetes.md) | Listed. The script of that name. |

## Other promises

| Bug | Admitted in | Outcome |
|---|---|---|
| two-seconds-has-more-excuses | [the manual](../docs/reference/guarantees.md) | Listed as `full-link-stalls-a-stream`. That script already showed it: 6.1 s. The other excuses have no script of their own. |
| gateway-repeats-a-datagram | [its fix](bugs/short-pause-repeats-datagrams.md) | Listed. `TestADatagramLeavesOnceThoughItsGatewayFallsSilentBeforeItsEcho` shows one of that entry's two candidates. Which of them the rare repeat was is still unknown. |
| packaged-target-refuses-most-tasks | [the-manual](the-manual.md) | Listed. `dry-run-misses-a-targets-hard-limit`. |
| forecast-is-too-short | [stall-forecast](stall-forecast.md) | Already listed, as `freeze-outlasts-its-forecast` and `ordinary-tasks-get-no-standby`. |
| dry-run-passes-what-freezes-in-vain | [the manual](../docs/reference/real-programs.md) | That name was listed for other causes. These are `dry-run-misses-what-only-the-freeze-checks`, with `dry-run-passes-unread-terminal-data`, `dry-run-passes-a-jvms-young-child` and `dry-run-passes-an-interactive-container`. A slow standby was not played. |
| false-refusals | [flaky-tests](flaky-tests.md) | One is listed, as `descriptors-in-flight-abort-a-move`, with that script. A toggled `TCP_NODELAY` cost no standby in 20 moves. Changing segments cost one in 62, which CRIU then carried; that was for a segment that was not yet attached, and not for a taken slot. A closed socket's wait was not played. |
| linux-6-1-fails-tcp-tests | [where it was seen](bugs/dump-marks-a-queue-as-sent.md) | **Not reproduced,** for want of that kernel. `tests/stock/open/waiting-connection-is-not-carried-on-linux-6-1` runs the test that failed there, and **has never been played**. |
| power-cut-blocks-a-move-back | [its fix](bugs/power-cuts-undid-a-moves-ending.md) | Listed. `TestATaskMovesBackToASourceThatLostPowerBeforeItsSync`. |
