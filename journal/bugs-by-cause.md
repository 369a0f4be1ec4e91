# Bugs by cause

This page lists every entry of [bugs/](bugs), fixed or open, under its main cause. [Known issues](../README.md#known-issues) lists those that are open.

The causes are **model-labelled**: a model read each entry's title and the start of its account of the cause, and chose one label. Nobody has checked them, and many entries would fit a second.

The page is generated. To label a new entry, add a line to [causes.yaml](../tests/known/causes.yaml), and run `go test ./tests/known -update`.

| Cause | Label |
|---|---|
| [A guess stood for a fact](#a-guess-stood-for-a-fact) | `guess` |
| [A rule missed a case](#a-rule-missed-a-case) | `missed-case` |
| [A move left state behind](#a-move-left-state-behind) | `not-carried` |
| [A move disturbed its task](#a-move-disturbed-its-task) | `side-effect` |
| [The platform behaved otherwise than assumed](#the-platform-behaved-otherwise-than-assumed) | `platform` |
| [Two things happened at once](#two-things-happened-at-once) | `race` |
| [A process ended halfway](#a-process-ended-halfway) | `half-done` |
| [The store had lost history](#the-store-had-lost-history) | `lost-history` |
| [A node knew only part](#a-node-knew-only-part) | `partial-view` |
| [Two releases met](#two-releases-met) | `releases` |
| [Something had no bound, or reached one](#something-had-no-bound-or-reached-one) | `limit` |
| [A timer or a retry was wrong](#a-timer-or-a-retry-was-wrong) | `timer` |
| [Input, a message or a page misled](#input-a-message-or-a-page-misled) | `interface` |
| [A test was wrong](#a-test-was-wrong) | `test` |
| [Several causes, or none found](#several-causes-or-none-found) | `several` |

## A guess stood for a fact

A sign was taken for what it usually means, or a failure to look was taken for absence.

- [An aborted `restore` can discard the container of the move's next try](bugs/aborted-restore-discards-the-next-trys-container.md)
- [A move took memory and disk that it had not reserved](bugs/arrival-takes-room-that-it-never-reserved.md)
- [A replica's start deleted files that it had not made](bugs/backup-in-the-data-directory.md)
- [A change to an agent's name, address, mounts or directory lost live tasks](bugs/changed-agent-loses-live-tasks.md)
- [A claim that was named like a ConfigMap was never proved shared](bugs/claim-named-like-a-configmap-is-never-proved-shared.md)
- [A clone took a live host's name, and stopped its programs](bugs/clone-displaces-a-live-host.md)
- [A clone displaced a paused machine](bugs/clone-displaces-a-paused-machine.md)
- [`Conn.Close` reset a peer that was still reading](bugs/close-resets-a-steady-reader.md)
- [A DEL just after a reboot succeeded, and left its task](bugs/cni-del-succeeds-and-leaves-its-task.md)
- [A cold move gave a Podman container the target's secret](bugs/cold-move-swaps-a-podman-secret.md)
- [The continuous backup destroyed backups, and missed its own loss](bugs/continuous-backup-went-by-names.md)
- [The CRIU mover cannot tell a `chmod` of `config.json` from a `cp -p` over it](bugs/criu-cannot-tell-a-chmod-from-a-copy.md)
- [A container of `ctr run --rm --rootfs` was stopped for a cold move](bugs/ctr-rm-with-a-rootfs-moves-cold.md)
- [A deadline assumed 50 MiB/s for files](bugs/deadline-assumed-a-fast-link.md)
- [A deadline kept a crawling target for its cold move](bugs/deadline-keeps-a-crawling-target-for-its-cold-move.md)
- [A deadline waited for a hung target after any failure](bugs/deadline-waits-for-a-hung-target-after-any-failure.md)
- [A program of 150 small processes was refused for its forecast](bugs/default-stall-refuses-a-family.md)
- [A DEL before the agent had started left its task](bugs/del-before-the-agent-leaves-the-task.md)
- [The controller switched off a host whose tasks were no pods](bugs/deleted-node-loses-its-other-tasks.md)
- [A device was known by its name, and a namespace by its path](bugs/device-and-namespace-known-by-name.md)
- [A drain restarted a task for one bad target, while sound ones were never tried](bugs/drain-charges-a-targets-fault-to-the-task.md)
- [A drain gave up on a target that only lacked room](bugs/drain-gives-up-for-a-second-disks-files.md)
- [A drain made SQLCipher lose commits](bugs/drain-makes-sqlcipher-lose-commits.md)
- [An exec has the machine's clocks where a script hides runc's root](bugs/exec-under-a-hidden-root-has-another-clock.md)
- [A `resume` that failed after a failed checkpoint was only logged](bugs/failed-resume-was-only-logged.md)
- [An IPv4 and an IPv6 socket became one flow](bugs/flow-without-a-family.md)
- [A freeze outlasted its forecast](bugs/freeze-outlasts-its-forecast.md)
- [A fresh agent killed a live task that held a deleted task's address](bugs/fresh-agent-kills-a-task-with-a-second-address.md)
- [A fresh agent swallowed another agent's discard](bugs/fresh-sibling-swallows-a-discard.md)
- [An agent that had been given up took a new container](bugs/given-up-agent-takes-a-new-container.md)
- [A task's history, a move's age and the digests gave false evidence](bugs/history-names-the-wrong-host.md)
- [Inherited descriptors kept a small task on its host](bugs/inherited-descriptors-reserve-too-much.md)
- [A connect that was once interrupted kept a task from moving](bugs/interrupted-connect-keeps-a-task-from-moving.md)
- [An interrupted `podman stop` pinned a container](bugs/interrupted-podman-stop-pins-a-container.md)
- [A late answer to a closed twin changes a UDP socket's port (open)](bugs/late-answer-to-a-closed-twin-changes-a-udp-sockets-port.md)
- [A late host stalled its rack's drain](bugs/late-host-stalls-its-racks-drain.md)
- [An agent whose move program was missing for a moment was never restarted](bugs/late-move-program-keeps-the-agent-down.md)
- [A leader that took no new connections kept the lead](bugs/leader-takes-no-connections.md)
- [A list called an unknown task lost](bugs/list-calls-an-unknown-task-lost.md)
- [A lost last acknowledgement dropped a slow reader's messages](bugs/lost-last-ack-drops-messages.md)
- [Writes through a mapping were lost when /proc did not show the mapping rightly](bugs/mapped-writes-escaped-the-list-of-holds.md)
- [Moves lost synced writes that went through a mapping](bugs/mapped-writes-were-passed-over.md)
- [A move committed a volume that the target had changed](bugs/move-commits-a-volume-that-the-target-changed.md)
- [A move killed a worker whose parent caught `SIGIO`](bugs/move-kills-a-worker-whose-parent-catches-sigio.md)
- [A move left the files of an overlay mount behind](bugs/move-leaves-an-overlay-mounts-files-behind.md)
- [A move lost a daemon whose first thread had ended](bugs/move-loses-a-headless-daemon.md)
- [A move stopped a timerfd that was just due](bugs/move-stops-a-timerfd-that-is-due.md)
- [A moved subscriber heard a backend in the place of its Service](bugs/moved-subscriber-hears-a-backend-for-its-service.md)
- [A moved program lost its routes in a link bounce](bugs/moved-task-loses-its-routes-in-a-bounce.md)
- [Moves joined tasks in one directory, and parted those that shared one](bugs/moves-joined-and-parted-tasks.md)
- [A name stood for a file, and an equal file for the same one](bugs/names-stood-for-files.md)
- [A new leader opened all of a slow source's moves at once](bugs/new-leader-opens-every-move.md)
- [No task could move to a machine that had the source's old address](bugs/old-address-on-another-machine.md)
- [A CNI 0.3 DEL succeeded without the cluster's directory](bugs/old-cni-del-succeeds-without-the-cluster.md)
- [An owed `discard` ended a live copy in the same epoch](bugs/owed-discard-kills-a-container-that-came-back.md)
- [An owner that was removed between hops came back](bugs/owner-removed-between-hops-comes-back.md)
- [A parked first thread made another's wait begin again](bugs/parked-first-thread-begins-anothers-wait-again.md)
- [An obstacle that had passed made a drain restart a container](bugs/passed-obstacle-makes-a-drain-restart-a-container.md)
- [A paused drain hid a replica from its spread group](bugs/paused-drain-hides-a-replica-from-its-group.md)
- [A paused sender did not hear of a reset that was lost](bugs/paused-sender-misses-a-lost-reset.md)
- [A paused perch-services had kubelet kill pods](bugs/paused-services-fail-probes.md)
- [Perl's last `stat` stopped a move](bugs/perls-last-stat-stops-a-move.md)
- [A pod's move passed over mounts that it did not know](bugs/pod-move-passes-over-mounts.md)
- [An inspection through Podman's service kept a container from moving](bugs/podman-api-inspect-keeps-a-container-from-moving.md)
- [A `podman cp` through the service keeps a container from moving back](bugs/podman-cp-through-the-service-keeps-a-container-from-moving-back.md)
- [A pull waited for every file system, and ignored a failure](bugs/pull-syncs-every-file-system.md)
- [`host off --if-silent` lost the tasks of a host that a few other hosts reached](bugs/reachable-host-is-called-unreachable.md)
- [The recovery after a power cut deleted files that were not the arrival's](bugs/recovery-deletes-anothers-files.md)
- [A recovery deleted what only looked unfinished](bugs/recovery-deletes-what-looks-unfinished.md)
- [The recovery after a power cut still guessed whose a file was](bugs/recovery-guessed-whose-contents.md)
- [An agent whose name and address both changed left its old programs running](bugs/renamed-and-readdressed-agent-leaves-programs.md)
- [An old container's DEL deleted a newer container's task](bugs/repeated-del-kills-a-newer-container.md)
- [A restore freed the budget of drained hosts](bugs/restore-frees-the-budget.md)
- [A revocation followed only one link between hosts and certificates](bugs/revocation-followed-one-link.md)
- [Revocations and joins went by an address, a flag or a file](bugs/revocation-hit-the-wrong-machine.md)
- [The store did not know which certificate a host had](bugs/revocation-misses-a-certificate-from-before-the-finish.md)
- [A revocation missed a gateway beside a stopped agent](bugs/revocation-misses-a-gateway-beside-a-stopped-agent.md)
- [A revocation missed a gateway that was silent or off (open if the named host is retired)](bugs/revocation-misses-a-silent-gateway.md)
- [A revocation missed an agent without root](bugs/revocation-misses-an-agent-without-root.md)
- [A revocation missed the machine, and old certificates lived on](bugs/revocation-went-by-records.md)
- [Another container's command blocked the cold move of one without an image](bugs/rootfs-client-that-names-a-container-blocks-its-cold-move.md)
- [`perch run` stopped watching its device after a burst of link events](bugs/run-stops-watching.md)
- [A second hop's retry deleted objects of a running pod](bugs/second-hops-retry-deletes-what-its-twin-owns.md)
- [Two JVMs of one user could not move](bugs/second-jvm-pins-the-first.md)
- [After a move to another kernel, later live moves aborted](bugs/second-move-after-a-change-of-kernel.md)
- [A Service's members got one another's answers](bugs/services-members-get-one-anothers-answers.md)
- [`host.pem` outlived the change-over of two hosts in one directory](bugs/shared-certificate-outlives-a-change-over-of-two-hosts.md)
- [A shared UDP port went to the wrong family (open across a move)](bugs/shared-udp-port-goes-to-the-wrong-family.md)
- [A slow start made a deadline restart a task with minutes to spare](bugs/slow-start-makes-a-deadline-restart-a-task.md)
- [A move guessed whether two paths were one storage](bugs/storage-was-shared-by-guess.md)
- [`perch stream` exited 0 with its input unsent](bugs/stream-command-says-done.md)
- [A suspended `ctr events` kept a container stopped](bugs/suspended-client-blocks-a-restart.md)
- [A containerd task whose first container had stopped moved wrongly, or not at all](bugs/task-outlives-its-first-containerd-container.md)
- [A task stayed cold after its deadline was put off](bugs/task-stays-cold-after-its-deadline-is-put-off.md)
- [A throttle queued the requests of a server that sleeps within them](bugs/throttle-queues-a-server-that-sleeps-within-a-request.md)
- [A task that could not move was frozen again and again](bugs/unmovable-task-is-frozen-for-ever.md)
- [A move parted a file from its name, or its descriptors from each other](bugs/unnamed-files-were-split.md)
- [Nodes that no datagram could reach were ready, and were given work](bugs/unreachable-node-looks-ready.md)
- [A log entry that could not be read was skipped in silence](bugs/unreadable-entry-is-skipped.md)
- [An unreadable record was taken for "no namespace"](bugs/unreadable-record-moves-nothing.md)
- [A move froze for 10 s over a closed connection, and aborted](bugs/window-probe-taken-for-a-state.md)

## A rule missed a case

The rule was right, but one caller, one kind of task or one order of events did not go through it.

- [An aborted cold move undid a `ctr task delete`](bugs/aborted-cold-move-undoes-a-task-delete.md)
- [ADD took the address of a task that is no namespace](bugs/add-takes-a-go-tasks-address.md)
- [--allow-cold lifted the default stall of a task that forbids cold moves](bugs/allow-cold-lifts-the-default-stall-of-a-task-that-forbids-it.md)
- [After an upgrade or a restore, another machine could take a live host's name](bugs/another-machine-takes-a-live-name.md)
- [A UDP answer came from another Service of the same pod](bugs/answer-comes-from-another-service-of-the-same-pod.md)
- [`O_ASYNC` on a child's Unix socket froze its container for 31 s](bugs/async-unix-socket-freezes-a-container-for-30-s.md)
- [A container with the least weight never stopped on a busy host](bugs/best-effort-container-on-a-busy-host-never-stops.md)
- [The busiest task left a starved source last](bugs/busiest-task-leaves-last.md)
- [A cancelled check left its mover running](bugs/cancelled-check-leaves-a-mover.md)
- [A cancelled drain gave tasks to a host that was switched off](bugs/cancelled-drain-gives-tasks-to-a-dead-host.md)
- [A cancelled restore kept its copy](bugs/cancelled-restore-keeps-its-copy.md)
- [A change made under a pod's name between hops was accepted, and then undone](bugs/changes-by-name-between-hops-are-undone.md)
- [A source's clean-up was refused by its own gate](bugs/clean-up-kills-a-container-that-has-left.md)
- [`Conn.Close` lost the reply to an unread upload](bugs/close-drops-the-reply.md)
- [`podman cp` wrote to a host's directory that had already been copied](bugs/cold-move-loses-a-podman-cp-into-a-mounted-directory.md)
- [A cold move lost a program whose module the target lacked](bugs/cold-move-loses-a-program-whose-module-the-target-lacks.md)
- [A cold move undid a removal](bugs/cold-move-undoes-a-podman-rm.md)
- [A connected UDP socket lost a Service's answers](bugs/connected-udp-socket-loses-a-services-answers.md)
- [A container could start on files that were still arriving](bugs/container-starts-on-arriving-files.md)
- [Each crash of a program that dials left a lost task](bugs/crashed-dialer-leaves-a-lost-task.md)
- [With the CRIU mover, deleting a task killed its program at once](bugs/criu-deletion-gave-no-sigterm.md)
- [A task was listed with a checkpoint whose process had died](bugs/dead-checkpoint-is-still-listed.md)
- [Dead peers' probes kept live connections asleep](bugs/dead-peers-starve-live-probes.md)
- [A deadline let a task arrive, and forgot tasks whose check had failed](bugs/deadline-misses-arrivals-and-failed-checks.md)
- [A deadline never took back a scheduler's move](bugs/deadline-never-takes-back-a-schedulers-move.md)
- [A deadline threw away a copy that no host could repeat](bugs/deadline-throws-away-a-copy-that-no-host-can-repeat.md)
- [A deadline waited too long for a small task's hung target](bugs/deadline-waits-too-long-for-a-hung-target.md)
- [A deadline waited twice for a hung target](bugs/deadline-waits-twice-for-a-hung-target.md)
- [Connections to a deleted task hung](bugs/deleted-address-hangs.md)
- [Deleted clients left their streams behind](bugs/deleted-clients-leave-streams.md)
- [A deleted sender's acknowledged messages were dropped](bugs/deletion-drops-acknowledged-messages.md)
- [`if_silent` did not tell a scheduler that it was deposed](bugs/deposed-scheduler-is-not-told-by-if-silent.md)
- [A drain dropped the step of a task that had not left](bugs/drain-dropped-a-step-too-soon.md)
- [Every twin went to a node with another image](bugs/drain-sends-every-twin-to-a-node-with-another-image.md)
- [Maintenance by the book raised alerts](bugs/drained-host-raises-an-alert.md)
- [A drain's checks were counted as dropped datagrams](bugs/drains-checks-count-as-drops.md)
- [A dry run blocked Go tasks for want of a mover](bugs/dry-run-blocks-go-tasks-for-want-of-a-mover.md)
- [A dry run passed tasks that their target then refused](bugs/dry-run-checks-less-than-a-move.md)
- [A dry run counts one disk as two](bugs/dry-run-counts-one-disk-as-two.md)
- [A dry run gave one path to two tasks](bugs/dry-run-gives-one-path-to-two-tasks.md)
- [A dry run missed the deadline, and kept checkpoints](bugs/dry-run-misses-deadlines-and-checkpoints.md)
- [A dry run passed tasks that only the freeze refused](bugs/dry-run-misses-what-only-the-freeze-checks.md)
- [A dry run overfilled a second disk](bugs/dry-run-overfills-a-second-disk.md)
- [A dry run used up its request id](bugs/dry-run-uses-up-its-request-id.md)
- [`--end-peerings` did nothing on an open store](bugs/end-peerings-does-nothing-on-an-open-store.md)
- [`perch exec` leaves a detached job (open)](bugs/exec-leaves-a-detached-job.md)
- [`perch exec` left the children of a command that ended well](bugs/exec-leaves-children-of-a-command-that-ends-well.md)
- [A standby's fallback spent a pod's tries](bugs/fallback-spends-a-pods-tries.md)
- [A fenced task's server ran on behind its wrapper script](bugs/fenced-database-runs-on.md)
- [Some calls lacked a term, a tenant or a date's meaning](bugs/fields-reached-only-some-calls.md)
- [A server read a finished request again, after a cut or a gateway's death](bugs/finished-request-arrives-twice.md)
- [An agent that started afresh left given-up programs running](bugs/fresh-agent-leaves-given-up-programs.md)
- [A gateway withheld a connection's first segment, and sent the second](bugs/gateway-lets-a-second-segment-overtake.md)
- [A gone source stopped a limited drain](bugs/gone-source-stops-a-limited-drain.md)
- [A group that was held back moved anyway](bugs/held-group-moves-anyway.md)
- [One host could lose another's tasks through the API](bugs/host-acts-on-another.md)
- [A host could register at a replica's address](bugs/host-takes-a-replicas-address.md)
- [A packet that had waited stayed in the intake until another came](bugs/intake-sleeps-on-a-packet-with-news.md)
- [A standby that was made afresh abandoned a robust mutex](bugs/killed-standby-abandons-a-mutex.md)
- [A label given between hops was dropped](bugs/label-given-between-hops-is-dropped.md)
- [A cordon kept a listener from its own address](bugs/listen-again-fails-under-a-cordon.md)
- [A server on `Listen` could not have its address back](bugs/listener-loses-its-address.md)
- [A move lost the signal that a Unix socket's writer had chosen](bugs/move-loses-a-unix-writers-chosen-signal.md)
- [A move changed what a mapping of an overwritten file shows](bugs/move-swaps-overwritten-data-under-a-mapping.md)
- [A move undid a rename, or a change of labels](bugs/move-undoes-a-podman-rename.md)
- [A moved pod with a dot in its name could not look itself up](bugs/moved-pod-with-a-dot-cannot-resolve-its-host-name.md)
- [A moved pod's Secret outlasted it](bugs/moved-pods-secret-outlasts-it.md)
- [A move's target was listed as empty](bugs/moving-task-is-not-counted.md)
- [TCP hung for two minutes when its way narrowed](bugs/narrowed-way-hangs-tcp.md)
- [A network gave a container another tenant's address](bugs/network-gives-out-another-tenants-address.md)
- [An agent with namespaces ignored a changed rack](bugs/new-rack-is-ignored.md)
- [An old `admin.pem` got the new keys](bugs/old-admin-certificate-gets-the-new-keys.md)
- [A store that was over ten minutes old could not be restored](bugs/old-store-cannot-be-restored.md)
- [One AES-GCM key sealed a whole fleet's datagrams](bugs/one-key-seals-the-fleet.md)
- [A drain called a prefix's only gateway safe](bugs/only-gateway-is-called-safe.md)
- [No pod could be named as an owner while no controller ran](bugs/owning-by-a-pod-needs-the-controller.md)
- [On a packaged host, `perch run`, `exec` and `copies` did not find the agent](bugs/packaged-hosts-commands-miss-their-agent.md)
- [A paused and full stream drops acknowledged messages (open)](bugs/paused-full-stream-drops-acknowledged-messages.md)
- [A paused task waits for a deleted peer (open)](bugs/paused-task-waits-for-a-deleted-peer.md)
- [A pin stops a sound majority (open)](bugs/pin-stops-a-sound-majority.md)
- [A plan moved a task into an excluded rack](bugs/plan-enters-an-excluded-rack.md)
- [Between two hops, a pod did not hear from its owner](bugs/pod-between-hops-belongs-to-nobody.md)
- [A pod's move answered every surprise by deleting the pod](bugs/pod-move-deletes-on-any-surprise.md)
- [A move swapped the file of a projected volume's subPath](bugs/pod-move-swaps-a-projected-subpath.md)
- [A move swapped the files of a read-only subPath](bugs/pod-move-swaps-a-read-only-subpath.md)
- [A Podman container with the machine's `/dev/shm` never moved](bugs/podman-container-with-the-hosts-ipc-never-moves.md)
- [A log that conmon replaced aborted the move](bugs/podman-log-rotation-aborts-a-move.md)
- [A pod with a UDP socket connected to a Service got no standby](bugs/pods-connected-udp-socket-gets-no-standby.md)
- [Pods reached other tenants' pods through `eth1`](bugs/pods-cross-tenants-on-eth1.md)
- [Two processes with one address space were frozen for nothing, or worse](bugs/processes-with-one-address-space.md)
- [A queued drain was judged by other rules than a new one](bugs/queued-drain-had-other-rules.md)
- [A quiet watch fell out of range, or stayed silent for ever](bugs/quiet-watch-falls-out-of-range.md)
- [A rack's new deadline skipped a host that another drain had](bugs/racks-new-deadline-skips-a-host-that-another-drain-has.md)
- [A raised threshold made a pod's second `kubectl apply` fail](bugs/raised-threshold-fails-a-second-apply-of-a-pod.md)
- [Datagrams that a full socket dropped were not counted](bugs/receive-overflow-uncounted.md)
- [Final refusals that the log never saw, and calls without a term](bugs/refusals-that-the-log-never-saw.md)
- [A refused `host off` took effect when it was repeated](bugs/refused-host-off-takes-effect-later.md)
- [A removed router let moves commit with every listed router dead](bugs/removed-router-lets-moves-commit.md)
- [`keys check` passed a node that had not loaded a renewal](bugs/renewal-not-loaded.md)
- [A step that replaced its namespace and then failed got no `discard`](bugs/replaced-namespace-gets-no-discard.md)
- [A replaced node at a new address never got ready](bugs/replaced-node-with-a-new-address-never-gets-ready.md)
- [A replica that restarted at another address stopped all repairs](bugs/replica-at-another-address.md)
- [Replicas that disagreed went on serving](bugs/replicas-that-disagree-serve-on.md)
- [A restart between two hops gave a pod another name for good](bugs/restart-between-hops-gives-a-pod-another-name-for-good.md)
- [A restarted sender's acknowledged messages were dropped](bugs/restart-drops-acknowledged-messages.md)
- [A restart after a move reset the owner of a volume with a device](bugs/restart-resets-the-owner-of-a-moved-volume-with-a-device.md)
- [A gateway that restarts during its drain is listed as safe](bugs/restarted-gateway-is-listed-as-safe.md)
- [A crashed dialer still left a lost task](bugs/restored-dialer-leaves-a-lost-task.md)
- [A key stage that was run too early locked the operator out](bugs/retire-too-early-locks-out.md)
- [A revocation cut off a host and left it listed as active](bugs/revocation-leaves-a-cut-off-host-listed-as-active.md)
- [Room was reserved only on the file system of `task-data-dir`](bugs/room-is-reserved-on-one-disk.md)
- [A leftover `scheduler.pem` stopped a host after a rotation](bugs/rotation-strands-container-hosts.md)
- [Routers' marks piled up in /dev/shm](bugs/routers-marks-pile-up.md)
- [A task's routes were not put back, or were put back unasked](bugs/routes-after-a-link-bounce.md)
- [`perch run` closed its program's descriptors 3 and 4](bugs/run-closes-descriptors-3-and-4.md)
- [A program under `perch run` could open the cluster's keys](bugs/run-could-open-the-keys.md)
- [A program that outlived a rotation left its task behind](bugs/run-outlives-rotation.md)
- [An exec in a moved container of runc alone had the target's clock](bugs/runc-exec-after-a-move-has-another-clock.md)
- [A runtime's commands succeeded for a copy that was then thrown away](bugs/runtime-commands-act-on-a-discarded-copy.md)
- [A second drain overrode the first, and one uncordon lifted two cordons](bugs/second-drain-overrides-the-first.md)
- [Freed memory that a fork had shared aborted every move](bugs/shared-freed-memory-aborts-every-move.md)
- [A source's bad disk was blamed on every target](bugs/sources-bad-disk-is-blamed-on-every-target.md)
- [A standby could not carry a zombie whose parent ignores `SIGCHLD`](bugs/standby-loses-an-ignored-zombie.md)
- [Nothing measured a standby's size](bugs/standby-swells-unmeasured.md)
- [A caller's agent that was short of CPU collapsed](bugs/starved-client-stays-collapsed.md)
- [The address of a server that had exited swallowed packets](bugs/stopped-server-hangs-clients.md)
- [An open `perch stream` held up a rotation of keys](bugs/stream-holds-up-a-rotation.md)
- [Nothing under systemd noticed a stuck node](bugs/stuck-node-is-never-restarted.md)
- [With every node tainted, no controller could start to lift the taints](bugs/tainted-nodes-never-get-a-controller.md)
- [A node's TCP did not leave from its own address](bugs/tcp-leaves-from-another-address.md)
- [A tenant's pod with a network probe never moved](bugs/tenants-twin-is-never-ready.md)
- [A connection through a task's own NAT waited for TCP's timer](bugs/translated-connection-is-not-resent.md)
- [An unknown gRPC method was denied, and not unimplemented](bugs/unknown-method-is-denied.md)
- [Unlabelling the last namespace opened its tenant's pods](bugs/unlabelled-namespace-opens-its-tenants-pods.md)
- [An unready host at rest raises an alert (open)](bugs/unready-host-at-rest-raises-an-alert.md)
- [A drain that only waits ignored its greatest stall](bugs/waiting-drain-ignores-its-max-stall.md)
- [A list and a watch gave a wrong mirror of the hosts](bugs/watch-misses-host-changes.md)
- [A checkpoint that held a zero address could not be read back](bugs/zero-address-cannot-be-read-back.md)

## A move left state behind

The copy lacked something that the source had, or had it in another form.

- [The source's cached writes missed a shared server](bugs/cached-writes-miss-a-shared-server.md)
- [A task's own firewall cut the closed connections that a move rebuilt](bugs/closed-connection-behind-a-firewall.md)
- [A cold move empties a container's tmpfs](bugs/cold-move-empties-a-containers-tmpfs.md)
- [A connect under a signal's handler failed after a move](bugs/connect-under-a-handler-fails-after-a-move.md)
- [A move dropped what a logging binary had yet to read](bugs/containerd-move-drops-what-a-logger-has-yet-to-read.md)
- [What containers shared was split, repeated or dropped](bugs/containers-share-what-criu-splits.md)
- [A moved container lacked part of what its runtime had given it](bugs/copy-lacked-part-of-the-runtimes-state.md)
- [A move by CRIU made timers late](bugs/criu-delays-timers.md)
- [A CRIU move drops a program's keys and lifts its Landlock sandbox](bugs/criu-dropped-keys-and-sandboxes.md)
- [A CRIU move dropped events, senders' names and signing keys in silence](bugs/criu-dropped-more-in-silence.md)
- [CRIU dropped a trigger for pressure](bugs/criu-drops-a-pressure-trigger.md)
- [Whatever CRIU dropped passed, unless it was on a list](bugs/criu-drops-unlisted-state.md)
- [A CRIU move dropped the datagrams that waited unread](bugs/criu-drops-unread-datagrams.md)
- [CRIU dropped what a standby had refused](bugs/criu-drops-what-a-standby-has-refused.md)
- [CRIU gave a user's sockets and pipes to root](bugs/criu-gives-a-users-sockets-and-pipes-to-root.md)
- [A CRIU move left a socket's other directory or hard link dead](bugs/criu-left-a-moved-or-linked-socket-dead.md)
- [A CRIU move left a renamed Unix socket dead](bugs/criu-left-a-renamed-socket-dead.md)
- [A CRIU move left a container's input and some of its processes behind](bugs/criu-left-input-and-processes-behind.md)
- [A CRIU move removed the task's firewall and network settings](bugs/criu-left-the-firewall-behind.md)
- [After a move by CRIU, writes to a closed loopback peer succeeded](bugs/criu-lets-writes-to-a-closed-loopback-peer-succeed.md)
- [A CRIU move cut bytes out after urgent data, and turned a reset into a clean end](bugs/criu-lost-what-a-socket-had-pending.md)
- [A CRIU move broke passed connections, and dropped messages behind an empty one](bugs/criu-lost-what-unix-sockets-held.md)
- [A CRIU move dropped output that the program had written](bugs/criu-move-dropped-output.md)
- [CRIU parted a family's written mapping from its descriptor](bugs/criu-parts-a-mapping-from-its-descriptor.md)
- [A CRIU move reset sockets' options in silence](bugs/criu-reset-socket-options.md)
- [A CRIU move gave a container other volumes, limits and interface](bugs/criu-restored-a-container-with-other-settings.md)
- [A CRIU move shrank the SYN backlog](bugs/criu-shrank-the-syn-backlog.md)
- [A current Node never moved live](bugs/current-node-never-moves-live.md)
- [A drain restarted a program that its target could not start](bugs/drain-restarts-a-program-that-its-target-cannot-start.md)
- [After a live move, `tail -F` repeated its log, and `find` gave up](bugs/files-get-new-inode-numbers.md)
- [A killed mover lost a netlink socket's news of its link](bugs/link-news-is-dropped.md)
- [`SO_LOCK_FILTER` kept a shared UDP port from moving](bugs/locked-filter-keeps-a-shared-udp-port-from-moving.md)
- [A move brought back `/etc/mtab`](bugs/move-brings-back-a-file-that-podman-made.md)
- [A move changed a program's host name](bugs/move-changes-a-programs-host-name.md)
- [`SO_PEERCRED` named root after a move](bugs/move-changes-a-unix-peer.md)
- [A move changes a few small settings](bugs/move-changes-small-settings.md)
- [A move changes the time of a Unix listener's file](bugs/move-changes-the-time-of-a-listeners-file.md)
- [A live move closed a Lucene index](bugs/move-closes-a-lucene-index.md)
- [A move cut bytes out of a spliced pipe](bugs/move-cuts-bytes-out-of-a-spliced-pipe.md)
- [A standby changed timers' signals, and what wait tells](bugs/move-disturbs-timers-and-waits.md)
- [A move dropped what a finished container had left in its pod's /dev/shm](bugs/move-drops-a-finished-containers-shared-memory.md)
- [A mapping that kept a file's lock lost its settings](bugs/move-drops-a-locked-mappings-advice.md)
- [A move dropped the flags `d` and `A` of `chattr`](bugs/move-drops-chattr-flags.md)
- [A move dropped fcntl locks, and gave SQLite two writers](bugs/move-drops-fcntl-locks.md)
- [A move dropped the lines that conmon had yet to log](bugs/move-drops-log-lines-that-conmon-has-yet-to-write.md)
- [A move dropped `memory.high` and limits on disks](bugs/move-drops-memory-high-and-limits-on-disks.md)
- [A moved Node died at its first `fetch`, and so did a program that uses AMX](bugs/move-drops-processor-grants.md)
- [A move dropped what a thread had asked of its processor](bugs/move-drops-processor-settings.md)
- [A move dropped more of a process's state](bugs/move-drops-small-state.md)
- [A live move ended a timed wait, or made it late](bugs/move-ends-a-timed-wait.md)
- [A move forgot the error that followed unread messages](bugs/move-forgets-a-peers-restart.md)
- [A move gave a fault's handler the wrong cause](bugs/move-gives-a-faults-handler-the-wrong-cause.md)
- [A move gave some open files an administrator's rights](bugs/move-gives-open-files-more-rights.md)
- [A move hid a failed write from `fsync`](bugs/move-hides-a-failed-write-from-fsync.md)
- [A watch misses what others do to its files during the freeze](bugs/move-hides-the-freezes-file-events.md)
- [An area that had been divided never became one again](bugs/move-keeps-a-divided-area-apart.md)
- [A move lost the `SIGIO` that a Unix socket's writer waited for](bugs/move-loses-a-unix-writers-sigio.md)
- [A move lost the `SIGIO` that a writer waited for](bugs/move-loses-the-sigio-that-a-writer-waits-for.md)
- [A move made a read-only bind writable](bugs/move-makes-a-read-only-bind-writable.md)
- [A move made a server take its file for another](bugs/move-makes-a-server-take-its-file-for-another.md)
- [After a move, `dlopen` gave another library](bugs/move-makes-dlopen-give-another-library.md)
- [A move made lazily freed memory permanent](bugs/move-makes-lazily-freed-memory-permanent.md)
- [A move opened a container's ended input again](bugs/move-reopens-a-containers-ended-input.md)
- [A move reset a closed connection over loopback, and so pinned its task](bugs/move-resets-a-closed-loopback-connection-and-pins-its-task.md)
- [A move sent UDP flows to other workers](bugs/move-sends-udp-flows-to-other-workers.md)
- [A move turned an urgent byte into an ordinary one](bugs/move-sent-urgent-data-as-ordinary.md)
- [A move shrank a `/dev/shm` that had been enlarged](bugs/move-shrinks-an-enlarged-dev-shm.md)
- [A move silenced a signalfd in an inherited epoll set](bugs/move-silences-a-signalfd-in-an-inherited-epoll-set.md)
- [A move split a descriptor that two containers shared](bugs/move-splits-descriptors-that-two-containers-share.md)
- [A move tears a line of a file in `/proc`](bugs/move-tears-a-line-of-a-proc-file.md)
- [After a move by CRIU, a write to a slow reader timed out](bugs/move-times-out-a-write-to-a-slow-reader.md)
- [A move to a larger host overruns a table of processors](bugs/move-to-a-larger-host-overruns-a-table-of-processors.md)
- [A move used up a proxy's outgoing ports](bugs/move-uses-up-a-proxys-outgoing-ports.md)
- [A moved JVM could not end its children](bugs/moved-jvm-cannot-kill-its-child.md)
- [What a moved pod made under its old UID was collected](bugs/moved-pod-loses-what-it-makes.md)
- [A moved socket reneged on its selective acknowledgements](bugs/moved-socket-reneges.md)
- [Moves broke TCP connections that no mover could see](bugs/moves-break-tcp-connections.md)
- [Moves dropped some of what a task's files have or lead to, and refused for false reasons](bugs/moves-dropped-what-files-depend-on.md)
- [MySQL and a program with a pseudo-terminal never moved, though a dry run passed](bugs/ordinary-things-abort-in-the-freeze.md)
- [A Podman move leaves a log with its own path behind, and changes a pod's id](bugs/podman-move-leaves-a-log-and-a-pods-id.md)
- [A move started a Podman container's `--timeout` again](bugs/podman-move-restarts-a-containers-timeout.md)
- [A moved pod never heard of its new token](bugs/projected-volume-is-swapped-in-silence.md)
- [A restore made four more things only in part](bugs/restore-remakes-things-in-part.md)
- [A UDP socket changed its Service's backend in a move, and kept one that had gone](bugs/services-udp-backend.md)
- [A small tmpfs lost a pipe's link and a socket's file](bugs/small-tmpfs-loses-a-pipes-link-and-a-socket.md)
- [After a live move, SQLite lost commits or turned read-only](bugs/sqlite-does-not-know-its-copy.md)
- [Memory that was copied ahead could arrive in another shape](bugs/staged-memory-changes-its-shape.md)
- [A standby dropped a deleted file's room, and could leave its name](bugs/standby-mishandles-a-deleted-file.md)
- [A TCP sender that moved within its machine during an outage slept on after it](bugs/tcp-slept-after-a-move-within-a-machine.md)
- [A moved socket slept at a shut window](bugs/tcp-stalls-after-an-agents-restart-and-moves.md)
- [After a move, only one thread could link a file from `O_TMPFILE`](bugs/thread-cannot-link-an-unnamed-file-by-its-descriptor.md)
- [A twin differed from the pod that moved into it](bugs/twin-differs-from-its-pod.md)
- [A program reads the target's file in a directory that nobody declared](bugs/undeclared-directory-stays-behind.md)
- [A Unix connection lost its listener's name](bugs/unix-connection-loses-its-listeners-name.md)
- [A carried socket's file seemed new, and lost its ACL](bugs/unusual-tmpfs-announces-an-old-socket-as-new.md)
- [An unusual tmpfs lost a pipe's link and a socket's file](bugs/unusual-tmpfs-loses-a-pipes-link-and-a-socket.md)

## A move disturbed its task

The move's own work, such as a stop, a probe or a second copy, was noticed by the task or its neighbours.

- [A look at a task could harm it, though its move then aborted](bugs/a-look-harms-the-task.md)
- [An aborted move copied huge pages that workers shared](bugs/abort-copies-shared-huge-pages.md)
- [An aborted cold move left failed health checks that ended the container](bugs/aborted-cold-move-leaves-failed-health-checks.md)
- [An aborted move killed a blocked writer by `SIGIO`](bugs/aborted-move-kills-a-blocked-writer-by-sigio.md)
- [One thread's fsync froze its whole task for seconds](bugs/background-fsync-freezes-a-container-for-seconds.md)
- [A handler over the vDSO moved with half a reading](bugs/clock-read-under-a-handler.md)
- [A cold move's stop failed a health check, which ended the container](bugs/cold-moves-stop-fails-a-health-check.md)
- [A move filled a hole in a tmpfs file](bugs/comparison-fills-a-hole-in-a-tmpfs.md)
- [A container that started just after a move kept a read-only directory](bugs/container-started-after-a-move-keeps-a-read-only-directory.md)
- [A copy hid a failed readiness probe on the liveness probe's port](bugs/copy-hides-a-failed-readiness-probe-on-the-liveness-port.md)
- [A copy hid the failure of a probe that may not fail even once](bugs/copy-hides-a-probe-that-may-fail-only-once.md)
- [A move kept a container charged for memory that was not its own](bugs/copy-keeps-what-a-task-has-freed.md)
- [A moved program's copy of `/etc/hosts` misled it](bugs/copy-of-hosts-misleads-a-moved-program.md)
- [A cover over `/dev/shm` locked Podman out](bugs/cover-over-dev-shm-locks-podman-out.md)
- [CRIU advanced a TCP socket's offset for peeks](bugs/criu-advances-a-tcp-peek-offset.md)
- [A CRIU move cuts a sleep short](bugs/criu-cuts-a-sleep-short.md)
- [A program with a busy loopback connection could not be moved by CRIU](bugs/criu-reset-loopback-connections.md)
- [A CRIU move killed a program that watches its parent](bugs/criu-sent-a-death-signal.md)
- [A CRIU move took another task's Unix socket](bugs/criu-took-anothers-unix-socket.md)
- [A dead node whose pods were deleted by force was never retired](bugs/dead-node-whose-pods-were-deleted-is-never-retired.md)
- [A move killed a program that had `SIGSTKFLT` waiting](bugs/detour-unblocks-a-signal.md)
- [An eviction outdates a pod's own subPath](bugs/eviction-outdates-a-pods-own-subpath.md)
- [A move passed probes that the pod was failing](bugs/excused-probes-had-never-passed.md)
- [A forked server could not move to a host with a like device](bugs/forked-server-on-a-like-device-cannot-move.md)
- [A long freeze had kubelet kill a healthy pod](bugs/freeze-fails-a-pods-liveness-probe.md)
- [A long freeze took a healthy pod out of its Service](bugs/freeze-takes-a-pod-out-of-its-service.md)
- [A freeze had kubelet kill a pod while perch-services was down](bugs/freeze-without-perch-services-fails-a-liveness-probe.md)
- [Restoring a deleted file touched live ones](bugs/ghosts-touch-live-files.md)
- [A move abandoned a robust mutex](bugs/move-abandons-a-robust-mutex.md)
- [A move dropped the file of a closed Unix listener](bugs/move-drops-the-file-of-a-closed-listener.md)
- [A move by CRIU failed a connect that had succeeded](bugs/move-fails-a-connect-that-has-succeeded.md)
- [A move killed a worker with a `SIGIO` that nothing had caused](bugs/move-kills-a-worker-with-a-spurious-sigio.md)
- [A move's own route messages stopped the next move](bugs/move-leaves-a-route-watcher-unmovable.md)
- [A move misled a goroutine inside SQLite](bugs/move-misleads-a-goroutine-in-sqlite.md)
- [A move gave a Unix client a name](bugs/move-names-a-unix-client.md)
- [A move filled an emptied volume from the image again](bugs/move-refills-an-emptied-volume-from-its-image.md)
- [A move told a parent again of a child's end](bugs/move-repeats-a-zombies-sigchld.md)
- [The fix for repeated edges silenced a signalfd](bugs/move-silences-a-signalfd.md)
- [What a move cannot yet hide from a program](bugs/move-still-disturbs-a-program.md)
- [A move made a task larger, and its limit then killed it](bugs/move-swells-a-tasks-memory.md)
- [A move told each parent that its child had stopped](bugs/move-tells-a-parent-of-its-childs-stop.md)
- [A move unshared the loader's pages, and its task was killed](bugs/move-unshares-the-loaders-pages.md)
- [A moved pod read that it had no labels](bugs/moved-pod-reads-that-it-has-no-labels.md)
- [A moved program never saw edits of `/etc/hosts`](bugs/moved-program-reads-a-stale-hosts-file.md)
- [A moved reader took the next connection's data](bugs/moved-reader-takes-the-next-connections-data.md)
- [A mover kept and refilled shared memory that its task had freed](bugs/mover-keeps-and-refills-shared-memory.md)
- [A move or a dry run killed a program that was near its limits](bugs/mover-under-its-tasks-limits.md)
- [A neighbour's writes to a share froze an arriving task](bugs/neighbours-writes-to-a-share-freeze-an-arrival.md)
- [A pod's move widened the modes of its claim's files](bugs/pod-move-opens-a-claims-private-files.md)
- [A pod that fails in its copy and then recovers stays unready](bugs/pod-that-fails-in-its-copy-and-recovers-stays-unready.md)
- [A pod that recovers as it arrives stays out of its Service](bugs/pod-that-recovers-after-its-move-stays-unready.md)
- [A resolved path in a projected volume was gone after a move](bugs/projected-path-vanishes.md)
- [A move delays a running task's close](bugs/round-delays-a-close.md)
- [A moved Podman container died when one worker should have](bugs/stand-in-is-the-oom-killers-choice.md)
- [A standby flipped a bit where a thread's stack had been](bugs/standby-flips-a-bit-in-a-former-stack.md)
- [A standby that read its files ahead kept a stale page, or lost its move](bugs/standby-reads-its-files-ahead.md)
- [A stop cuts a blocking transfer short](bugs/stop-cuts-a-transfer-short.md)
- [A move's own stop left a watch with an unread event](bugs/stop-makes-an-unread-event.md)
- [An agent's stop restarted a pod whose liveness probe may fail only once](bugs/stopped-agent-fails-a-probe-that-may-fail-only-once.md)
- [A move or an agent's restart reset new connections to a busy server](bugs/strays-answer-resets-a-cookies-connection.md)
- [A move's throttle failed a pod's liveness probe](bugs/throttle-fails-a-pods-liveness-probe.md)
- [A throttle's backlog failed a pod's liveness probe](bugs/throttles-backlog-fails-a-pods-liveness-probe.md)
- [An upgrade pinned programs where `perch` was not in `/usr`](bugs/upgrade-pins-programs-where-perch-is-not-in-usr.md)
- [A task that watches its files for opens moves only cold](bugs/watcher-of-opens-moves-only-cold.md)

## The platform behaved otherwise than assumed

Linux, CRIU, a runtime, Kubernetes or a library does something that the code did not expect.

- [`AI_ADDRCONFIG` puts an unreachable IPv4 address first (open)](bugs/addrconfig-client-picks-unreachable-ipv4.md)
- [An agent's restart left a watcher of links unmovable](bugs/agents-restart-leaves-a-link-watcher-unmovable.md)
- [Attributes were set, and not read back](bugs/attributes-were-not-read-back.md)
- [A backup could not be saved to a mounted bucket](bugs/backup-fails-on-a-bucket.md)
- [Calls failed for a second after five idle minutes](bugs/call-fails-after-idle-minutes.md)
- [A client of containerd deleted a container whose cold move aborted](bugs/client-deletes-a-container-in-a-cold-move.md)
- [ADD and CHECK passed for addresses that did not work](bugs/cni-gives-an-address-that-does-not-work.md)
- [A cold move started a program in another directory](bugs/cold-move-starts-a-program-in-another-directory.md)
- [A container with a terminal or a user namespace did not move, even cold](bugs/container-with-a-terminal-never-moves.md)
- [A containerd container could not move back after an `ip netns add`](bugs/containerd-cannot-move-back-after-an-ip-netns-add.md)
- [containerd is slow to restart during a cold move](bugs/containerd-cannot-restart-in-a-cold-move.md)
- [CRIU aborted at a partly acknowledged segment](bugs/criu-aborts-at-a-partly-acknowledged-segment.md)
- [CRIU bound the ports of a few connections](bugs/criu-binds-the-ports-of-a-few-connections.md)
- [A container with a network sysctl could not move](bugs/criu-could-not-move-a-container-with-a-sysctl.md)
- [CRIU cannot dump a container that is paused at the wrong moment](bugs/criu-freezes-a-spawning-container.md)
- [A container with a stopped process stayed frozen after a CRIU move](bugs/criu-froze-a-container-with-a-stopped-process.md)
- [CRIU could not restore a timer of a container's first thread](bugs/criu-loses-the-first-threads-timer.md)
- [A CRIU move is refused while the input is a named pipe that never had a writer](bugs/criu-refuses-a-fifo-with-no-writer.md)
- [A file lock froze a CRIU move for 31 s, and left a restore stuck](bugs/criu-restore-waited-for-a-lock.md)
- [A replica went on acknowledging after its files were removed](bugs/data-directory-removed.md)
- [After a hot server's move, a few connections slept though the agent had their replies](bugs/discarded-acknowledgement-ends-resends.md)
- [A dump marked a queue as sent, which hid an urgent byte and stalled the sender](bugs/dump-marks-a-queue-as-sent.md)
- [A program could not replace its agent's metrics](bugs/embedder-cannot-replace-metrics.md)
- [A container under `script` never moved](bugs/end-of-file-stops-every-move.md)
- [An eviction that moved its pod was answered as a failure](bugs/eviction-that-moves-a-pod-counts-as-failed.md)
- [A command of `perch exec` gets Ctrl-C twice](bugs/exec-doubles-an-interrupt.md)
- [TCP crawled behind an extension header, and a raised MTU lost packets](bugs/extension-headers-and-raised-mtu.md)
- [A failed release hung on a frozen standby](bugs/failed-release-hangs-on-a-frozen-standby.md)
- [A file that had lost its name, but not its count of links, held up a drain](bugs/file-that-lost-a-name-stops-a-drain.md)
- [A twin's deletion in the foreground took a running pod's objects](bugs/foreground-deletion-of-a-twin.md)
- [A fork of lazily freed memory kept a task from moving](bugs/fork-of-lazily-freed-memory-keeps-a-task-from-moving.md)
- [A full link's drops were counted as sent](bugs/full-link-drops-uncounted.md)
- [A gateway whose device went down and up passed nothing, and said that it was ready](bugs/gateway-link-bounce.md)
- [A handover that the API server refused stranded its pod](bugs/handover-is-first-tried-after-the-commit.md)
- [An area that CRIU's process inherited takes in no new mapping](bugs/inherited-area-takes-in-no-new-mapping.md)
- [`AI_ADDRCONFIG` hid every IPv4 name](bugs/ipv4-client-finds-no-name-with-addrconfig.md)
- [A task lost IPv4 with an address of its own](bugs/ipv4-is-gone-after-an-address-is-removed.md)
- [A server on 0.0.0.0 refuses its own task's IPv6 clients](bugs/ipv4-server-refuses-its-own-task.md)
- [An aborted cold move cannot restart a container whose shim was killed](bugs/killed-shim-loses-a-task-whose-cold-move-aborts.md)
- [A moved pod's old record blocks its disruption budget](bugs/label-policy-keeps-an-old-record-in-its-budget.md)
- [A cluster's own admission rules stranded a moved pod](bugs/label-policy-strands-a-moved-pod.md)
- [A reply was lost when its sender closed the socket](bugs/last-message-lost-at-a-close.md)
- [A task that took its link down and up was unreachable for good](bugs/link-bounce-loses-the-address.md)
- [A node waited for its log, or died with it](bugs/log-stops-a-node.md)
- [A client that lost packets both ways aborted its server's moves](bugs/lossy-client-aborts-its-servers-moves.md)
- [`lsof` makes a busy Node unmovable](bugs/lsof-makes-a-busy-node-unmovable.md)
- [Every movable program had the same process id](bugs/movable-programs-shared-one-pid.md)
- [A move brought back a limit on a disk that had been lifted](bugs/move-brings-a-lifted-limit-on-a-disk-back.md)
- [A move reset half-closed new connections](bugs/move-resets-half-closed-new-connections.md)
- [A moved container with a shared volume could not start again](bugs/moved-container-with-a-shared-volume-never-restarts.md)
- [A moved pod kept its old memory limit](bugs/moved-pod-keeps-its-old-memory-limit.md)
- [A moved task read the target's stale cache of NFS](bugs/moved-task-reads-the-targets-stale-cache-of-nfs.md)
- [A semaphore from `sem_open` kept its task from moving](bugs/named-semaphore-stops-a-move.md)
- [A Node's move aborted where the agent's stack had no limit](bugs/node-aborts-where-the-stack-has-no-limit.md)
- [Orphaning a pod between hops, just after installing Perch, kills it](bugs/orphaning-just-after-installing-kills-a-pod.md)
- [An overloaded container with a CPU limit never stopped](bugs/overloaded-container-with-a-cpu-limit-never-stops.md)
- [Short-lived directories aborted a move](bugs/passing-directories-abort-a-move.md)
- [PHP with its JIT never moved live](bugs/php-with-its-jit-never-moves.md)
- [A Podman container could not move to a host that had just booted](bugs/podman-container-cannot-move-to-a-host-that-has-just-booted.md)
- [A late dependant keeps the source's copy of a Podman container](bugs/podman-late-dependant-keeps-the-sources-copy.md)
- [A `--conmon-pidfile` aborted every move](bugs/podman-pid-file-aborts-a-move.md)
- [`podman rm --all` deadlocks with an arriving pod (open)](bugs/podman-rm-deadlocks-with-an-arriving-pod.md)
- [A container that mounts a volume's subpath never moves](bugs/podman-volume-with-a-subpath-never-moves.md)
- [A restarted container no longer shared its moved pod's memory or clock](bugs/restarted-sidecar-is-parted-from-its-pod.md)
- [A process that `restore` left stopped was killed by SIGHUP](bugs/restored-process-gets-sighup.md)
- [A restored program that ran out of memory would stop its agent](bugs/restored-program-stopped-its-agent.md)
- [Restored programs inherited the agent's OOM score and time slice](bugs/restored-programs-inherit-the-agents-priority.md)
- [A program that is root by default can read a copy of the keys](bugs/root-task-reaches-the-keys.md)
- [A rotation replaced a linked key with a plain file](bugs/rotation-replaces-a-linked-key.md)
- [`perch run` cut off the tail of a Multipath TCP connection](bugs/run-cuts-a-multipath-connections-tail.md)
- [A rewritten file lost its owner and mode](bugs/save-under-umask.md)
- [Under CRIU, a signal in the freeze ended no blocked call](bugs/signal-in-a-freeze-ends-no-call.md)
- [Nodes got small socket buffers in silence](bugs/small-socket-buffers.md)
- [No lookup found a socket with `SO_BINDTODEVICE`](bugs/socket-on-a-device.md)
- [A socket option that a restore could not set aborted every move](bugs/socket-option-aborts-every-move.md)
- [A standby kept pages of a file's mapping that its task had dropped](bugs/standby-keeps-dropped-pages-of-a-file.md)
- [A command with a full pipe ignored SIGTERM](bugs/stuck-output-ignores-signals.md)
- [What a tmpfs gained in mid-move escaped its container's limit](bugs/tmpfs-filled-in-mid-move-escapes-the-limit.md)
- [systemd did not restart a node that had panicked](bugs/units-do-not-restart-a-crash.md)
- [A mount that fanotify cannot watch stopped every program's move](bugs/unwatchable-mount-stops-every-program.md)
- [A waiting Unix writer lost its standby](bugs/waiting-unix-writer-loses-its-standby.md)

## Two things happened at once

A decision rested on something that changed before the decision was acted on.

- [A drain moved a task from under its ADD](bugs/add-during-a-drain.md)
- [A container that was attached while its agent started stayed cut off](bugs/add-while-the-agent-starts.md)
- [A stream that both ends closed never ended](bugs/both-ends-close-and-never-end.md)
- [Cancelling a container's move crashed the target's agent](bugs/cancelled-move-crashes-its-target.md)
- [A standby misses a change of limits just before its freeze](bugs/change-just-after-the-turn-is-unseen.md)
- [A revived checkpoint delivers a message again (open)](bugs/checkpoint-delivers-a-message-again.md)
- [A client deleted a moving container's snapshot despite the wrapper's hold](bugs/client-deletes-a-snapshot-past-the-wrappers-hold.md)
- [A cold move left a dependent sidecar stopped](bugs/cold-move-kills-a-dependent-sidecar.md)
- [A move missed a container that came later, or took another for its own](bugs/containers-were-listed-once.md)
- [A DEL during a move left a task that ran nowhere, or deleted one that had come back](bugs/del-during-a-move.md)
- [DEL in a cancelled checkpoint deleted the task](bugs/del-in-a-cancelled-checkpoint-deletes-the-task.md)
- [A deleted task's last datagrams are dropped if the receiver answers them](bugs/deleted-hint-overtakes-last-packets.md)
- [A deleted task was told that it was fenced](bugs/deleted-task-is-told-fenced.md)
- [A discard ended the next container with the same id](bugs/discard-kills-a-restarted-container.md)
- [A quick second move dropped bytes from the middle of TCP connections](bugs/double-move-drops-tcp-bytes.md)
- [A drain passed its limit when hung hosts woke](bugs/drain-exceeds-parallel.md)
- [An early SIGHUP ended a node](bugs/early-hangup-ends-a-node.md)
- [A task that ends during an aborted move's `resume` is lost, not deleted](bugs/exit-in-a-resume-leaves-a-lost-task.md)
- [The finisher sent the rest of a write to the next connection](bugs/finisher-sends-to-the-next-connection.md)
- [A stream's first messages could reach two copies](bugs/first-messages-reach-two-copies.md)
- [A container that started just before the freeze was not seen](bugs/freeze-misses-a-new-container.md)
- [A thread that was being created kept its long time slice](bugs/half-created-thread-is-missed.md)
- [A last datagram waited for a gateway and was lost](bugs/last-datagram-waits-for-a-gateway-and-is-lost.md)
- [A late garbage collector orphans a moved pod's Secret](bugs/late-collector-orphans-a-moved-pods-secret.md)
- [A signal to a frozen source's process id was lost](bugs/late-signals.md)
- [ListenAgain was refused because its agent's report was late](bugs/listen-again-outruns-its-agents-report.md)
- [Two local clusters could draw the same addresses](bugs/local-clusters-draw-one-subnet.md)
- [`podman cp` wrote to a container that had already been copied](bugs/move-loses-a-file-of-podman-cp.md)
- [A move by CRIU lost a timer that came due in the dump](bugs/move-loses-a-timer-that-is-due.md)
- [A move missed a process that opened a task's file just before the freeze](bugs/move-misses-a-late-writer.md)
- [A repeated epoll_wait takes the next set's events](bugs/moved-epoll-wait-takes-the-next-sets-events.md)
- [A name that went during the search for it aborted a move](bugs/name-that-goes-in-the-search-aborts-a-move.md)
- [One process's end, exec or slowness upset a whole tree's rounds](bugs/one-process-upsets-the-rounds.md)
- [Others could change a task's files while they arrived](bugs/others-changed-arriving-files.md)
- [Packets arrived twice with no fault](bugs/packets-arrive-twice.md)
- [A planned target that changes its rack still gets its task](bugs/plan-enters-an-excluded-rack-later.md)
- [A pod that moved with its owner was orphaned, or deleted](bugs/pods-that-move-together-lose-their-owner.md)
- [Now and then a movable program got a process id that no target had free](bugs/program-got-a-reserved-process-id.md)
- [A directory that was being renamed aborted a move](bugs/renamed-directory-aborts-a-move.md)
- [A restore displaced a socket that was bound meanwhile](bugs/restore-displaces-a-socket.md)
- [A move that was retried to the same target destroyed the task](bugs/retried-move-kills-the-task.md)
- [Two quick link bounces lost a task's default routes](bugs/second-bounce-loses-the-ipv6-routes.md)
- [A second move took a container that a cold move had yet to restart](bugs/second-cold-move-leaves-a-containers-files-in-run.md)
- [A slow client of containerd destroyed a restarted container's files](bugs/slow-client-destroys-a-restarted-containers-files.md)
- [A container's own stand-in passed for a rival](bugs/stand-in-passes-for-a-rival.md)
- [A standby's freeze trusted what was read before the copy](bugs/standbys-freeze-trusts-what-was-read-before-the-copy.md)
- [Stopping `perch run` during a CRIU move did not stop the program](bugs/stop-during-a-criu-move.md)
- [A host that stopped cleanly was still given tasks](bugs/stopped-host-tells-nobody.md)
- [A stopping agent took new moves, and then ended the tasks](bugs/stopping-agent-takes-moves.md)
- [A source that stopped cleanly took its release with it](bugs/stopping-source-drops-a-release.md)
- [A `ctr task delete` succeeds just after its container has moved](bugs/task-delete-succeeds-just-after-a-move.md)
- [A twin missed what happened to its pod after it was made](bugs/twin-misses-later-changes.md)

## A process ended halfway

Work was left unfinished, or a fact was kept only in the memory of a process that died.

- [A container stays stopped if its agent is killed during a cold move's stop](bugs/agent-killed-in-a-cold-moves-stop-ends-the-container.md)
- [An agent's restart, or a late release, hid a long freeze](bugs/agents-restart-hides-a-long-freeze.md)
- [A cancelled replacement went ahead, and a repeated change was refused](bugs/cancelled-replacement-goes-ahead.md)
- [A killed ADD, two DELs or a reboot left tasks behind, and ADD took any address](bugs/cni-leaves-tasks-behind.md)
- [A cold move left a containerd record without its snapshot](bugs/cold-move-leaves-a-record-without-its-snapshot.md)
- [A cold move ran a finished job again, or lost a container that could not start](bugs/cold-move-repeats-or-loses-a-container.md)
- [A crash left half a volume that another container names](bugs/crash-leaves-half-a-volume-that-another-names.md)
- [A target that crashed in mid-restore left a deleted file's copy](bugs/crashed-target-leaves-a-ghost.md)
- [A dead agent kept a running container from being killed](bugs/dead-agent-keeps-a-running-container-from-being-killed.md)
- [A DEL that failed kept a later `discard` from being given](bugs/failed-del-cancels-a-fences-discard.md)
- [One bad disk kept the store down after a power cut](bugs/founder-without-room.md)
- [A mover that hung as it started outlasted its agent](bugs/hung-new-mover-is-missed.md)
- [Joins and new keys left a machine unable to start](bugs/joined-machines-in-a-rotation.md)
- [A killed ADD kept its container from ever being discarded](bugs/killed-add-cancels-a-later-discard.md)
- [A killed checkpoint took the last copy of its files along](bugs/killed-checkpoint-takes-the-last-files.md)
- [A killed dump killed the task, and a frozen container's memory could still change](bugs/killed-dump-kills-the-task.md)
- [A killed mover tells parents of its stops (open)](bugs/killed-mover-tells-parents-of-its-stops.md)
- [A task's own files were foreign after a supervisor was killed](bugs/killed-source-forgets-its-move.md)
- [A container stayed paused if its supervisor died during a dump](bugs/killed-supervisor-leaves-a-container-paused.md)
- [A killed supervisor left its program's children running](bugs/killed-supervisor-left-children.md)
- [A program that died waiting for a task lost it](bugs/killed-waiter-loses-an-arriving-task.md)
- [Only one gateway's memory knew a later task's alias](bugs/later-tasks-alias-at-gateways.md)
- [A drain with `--parallel` stalled for good after a change of leader](bugs/limited-drain-stalls-after-failover.md)
- [After a controller's crash, two pods of one budget moved at once](bugs/next-controller-forgets-turns.md)
- [A discard that a resident mover was owed was forgotten](bugs/owed-discard-is-forgotten.md)
- [Power cuts undid the ending of a move](bugs/power-cuts-undid-a-moves-ending.md)
- [`perch store reconcile` ignored a host that was named too late](bugs/reconcile-ignores-a-named-host.md)
- [A restarted agent cut off a container that was stopping](bugs/restarted-agent-cuts-off-a-stopping-container.md)
- [A restart of perch-services leaves a UDP socket with a dead backend](bugs/restarted-services-forgets-a-udp-sockets-dead-backend.md)
- [A restore that outlived its agent kept its copy](bugs/restore-that-outlives-its-agent-keeps-its-copy.md)
- [A program that ended while the store was away left its task running](bugs/run-ends-without-the-store.md)
- [A target copied a directory into itself after its source had died](bugs/shared-directory-copied-into-itself.md)
- [A `SIGCONT` and a killed CRIU killed the task](bugs/sigcont-and-a-killed-dump.md)
- [A restarted agent started Go tasks a second time](bugs/start-runs-before-it-is-saved.md)
- [A step was killed with its agent, or outlived it, and some had no ending](bugs/step-outlives-its-agent.md)
- [A node with neither its agent nor perch-services kills healthy pods](bugs/stopped-agent-and-services-fail-a-liveness-probe.md)
- [A stopped agent has kubelet kill healthy pods](bugs/stopped-agent-fails-a-pods-liveness-probe.md)
- [A cover outlasted its move](bugs/stopped-agent-leaves-a-directory-read-only.md)
- [A new data directory was not synced, and no test noticed a missing sync](bugs/syncs-that-nothing-checked.md)
- [With no controller, a pod moved into a deleted twin](bugs/twin-deleted-without-a-controller-kills-its-pod.md)
- [The store showed a name that DNS could still give to its previous holder](bugs/unspread-name-is-shown.md)
- [A vouch exited 0, and came to nothing](bugs/vouch-is-forgotten.md)

## The store had lost history

After a restore, a vouch or the return of an old disk, the store's record and the fleet disagreed.

- [An agent whose registration straddled a vouch exited](bugs/agent-exits-at-a-vouch.md)
- [An agent that never went back finished a second upgrade](bugs/agent-that-never-went-back-finishes-a-second-upgrade.md)
- [After a second restore, a live host can be listed as silent](bugs/answering-host-is-called-silent.md)
- [The census destroyed a task that ran on a host which had answered](bugs/census-drops-a-running-target.md)
- [The census never asked routers that were added since the backup](bugs/census-skips-live-routers.md)
- [A clone displaced a host that the backup lacked](bugs/clone-displaces-a-host-that-the-backup-lacks.md)
- [A clone with a task displaced a host that the backup lacked](bugs/clone-with-a-task-displaces-a-host-that-the-backup-lacks.md)
- [A disk of another cluster replaced the store](bugs/disk-of-another-cluster.md)
- [A host left from a rehearsal replaced live tasks after a later restore](bugs/earlier-rehearsals-host-takes-a-live-task.md)
- [A restore can still close the rack of transient hosts](bugs/ended-dialers-cordon-shuts-out-new-ones.md)
- [A fence can keep a missed host from ever turning up](bugs/fence-keeps-a-missed-host-from-calling.md)
- [Every Dial hung after a restore that met the first](bugs/first-dial-hangs-after-a-restore.md)
- [A task that a restored store had found was stopped 2 s later](bugs/forgotten-deletion-stops-a-found-task.md)
- [After a restore with empty routers, a fresh agent refused for good, or left its copies](bugs/fresh-agent-after-a-blind-restore.md)
- [`--give-up-silent` did not ask again](bugs/give-up-takes-a-host-that-is-back.md)
- [Giving up a dead router also gave up a live host](bugs/give-up-takes-a-host-that-was-answering.md)
- [Logs of unrelated histories were ranked by the clock](bugs/histories-ranked-by-the-clock.md)
- [Hosts ignored every order after a restore](bugs/host-deaf-after-a-restore.md)
- [One backup, restored twice, issued the same addresses](bugs/identifier-issued-twice.md)
- [A late host added to the peerings that `reopen` kept](bugs/late-host-adds-to-the-peerings-that-reopen-kept.md)
- [A restored store stayed at version 0.5](bugs/late-host-left-the-version-behind.md)
- [A late host revived an ended peering](bugs/late-host-revives-an-ended-peering.md)
- [A listener that was closed during a census kept its task](bugs/listener-closed-in-a-restore-stays.md)
- [A task's only live copy yielded to a dead host](bugs/live-copy-yields-to-a-dead-host.md)
- [An old disk from a store of one serves alone](bugs/lone-old-disk-serves-alone.md)
- [A machine was reverted with its memory](bugs/machine-reverted-with-its-memory.md)
- [A host that a census missed had its tasks killed when it turned up](bugs/missed-host-loses-its-tasks.md)
- [A fresh agent waited for ever on a machine that a census had missed](bugs/missed-machine-never-registers.md)
- [A host that goes by its address after a restore cannot start programs](bugs/namesake-runs-no-program.md)
- [An old order to give up covered a host that was named later](bugs/old-order-gives-up-a-host-named-later.md)
- [A replica that was reverted with its memory hid commits](bugs/one-reverted-replica-loses-commits.md)
- [One silent host in mid-move kept a restored store from serving](bugs/one-silent-host-stops-a-census.md)
- [Pods could not move after a restore](bugs/pods-could-not-move-after-a-restore.md)
- [Restores in quick succession repeated an address, or lost a missed host's tasks](bugs/quick-restores.md)
- [A write that had committed was refused after a restore](bugs/refused-but-done-after-a-restore.md)
- [A rehearsal's host made the real store take a census, and stop live tasks](bugs/rehearsal-host-takes-over-live-tasks.md)
- [A rehearsal's copy replaces the task of a host that the census missed](bugs/rehearsals-copy-beats-a-missed-hosts-task.md)
- [A rehearsal's copy replaced the task of a host that was silent](bugs/rehearsals-copy-beats-a-paused-host.md)
- [A rehearsal's hosts win if they outnumber the fleet](bugs/rehearsals-spares-outnumber-the-fleet.md)
- [A spare from a rehearsed restore could never become a replica](bugs/rehearsed-spare-never-joins.md)
- [Replicas that had been removed overruled the store](bugs/removed-replicas-overrule-the-store.md)
- [A router that was removed during a restore can register again](bugs/removed-router-returns-after-a-restore.md)
- [Reopening took a nameless tenant for the default one](bugs/reopen-mistakes-a-nameless-tenant.md)
- [A replaced store came back and confirmed writes](bugs/replaced-store-confirms-writes.md)
- [A restored store admits a revoked machine until a node shows its receipt (open)](bugs/restore-admits-a-revoked-machine-until-a-receipt.md)
- [A restore made an agent close a listener that had just started](bugs/restore-closes-a-new-listener.md)
- [A restore that was only a drill took the fleet](bugs/restore-drill-takes-the-fleet.md)
- [A restore forgot a rack's cordon](bugs/restore-drops-a-racks-cordon.md)
- [A restore gave a once-found host up for its clone](bugs/restore-gives-a-once-found-host-up-for-its-clone.md)
- [A restore keeps a drained host from a new address (open)](bugs/restore-keeps-a-drained-host-from-a-new-address.md)
- [A restore kept a stale reason for a cordon, and cordoned programs](bugs/restore-keeps-a-stale-reason.md)
- [A restore left a new host out of its rack's cordon](bugs/restore-leaves-a-new-host-out-of-its-racks-cordon.md)
- [A restore lifted cordons](bugs/restore-lifts-cordons.md)
- [A restore listed a gateway's and a machine's own tasks as lost](bugs/restore-lists-a-gateways-tasks-as-lost.md)
- [A restore readmitted a revoked machine that had taken a token](bugs/restore-readmits-a-revoked-machine-that-took-a-token.md)
- [A restore revoked the earlier holder of an address](bugs/restore-revokes-the-earlier-holder-of-an-address.md)
- [A restore shut out a rebuilt machine's gateway](bugs/restore-shuts-out-a-rebuilt-machines-gateway.md)
- [A restore closed the rack of transient hosts](bugs/restore-shuts-out-new-dialers.md)
- [A restore left an address that could never run again](bugs/restore-strands-an-address.md)
- [After a restore, a Go server could never get its address back](bugs/restore-takes-a-listeners-address.md)
- [A restore gave a listed host up for its clone](bugs/restore-that-lists-a-host-gives-it-up-for-its-clone.md)
- [A backup from before an upgrade undid it](bugs/restore-undid-an-upgrade.md)
- [A restored store could let two tenants reach each other](bugs/restored-store-joined-tenants.md)
- [A restored store's word started a copy that had been given up](bugs/restored-store-starts-a-given-up-copy.md)
- [A restore or a vouch ended live tasks](bugs/restores-ended-live-tasks.md)
- [Restoring twice revived an ended peering](bugs/restoring-twice-revives-an-ended-peering.md)
- [A router kept the table of an earlier store](bugs/router-keeps-another-stores-table.md)
- [A router that went back to an earlier runtime directory trusted its old mark](bugs/router-revives-a-stale-mark.md)
- [A router that a restore missed stayed unlisted](bugs/router-that-a-restore-missed-stays-unlisted.md)
- [A task stayed listed as running after its program had ended on a missed host](bugs/second-agent-keeps-an-ended-task-running.md)
- [A second restore fenced a host that ran beside its clone](bugs/second-restore-fences-the-original.md)
- [A second restore fenced a live host in favour of one that was given up](bugs/second-restore-gives-a-name-to-a-given-up-host.md)
- [A second restore can prefer a given-up host's copy to the restarted one](bugs/second-restore-prefers-a-given-up-copy.md)
- [A second restore put a drained host back in service](bugs/second-restore-reopens-a-drained-host.md)
- [A restore finished a second upgrade](bugs/second-upgrades-restore-finishes-it.md)
- [A silent host was taken for the last one at its address](bugs/silent-host-gets-a-dead-hosts-name.md)
- [A move between silent hosts kept a restored store from serving](bugs/silent-move-stops-a-restored-store.md)
- [A stale host revived an ended peering](bugs/stale-host-revives-an-ended-peering.md)
- [A gateway that was starting exited at a restore or a vouch](bugs/starting-gateway-exits-at-a-restore.md)
- [A gateway that was starting never became ready after a restore](bugs/starting-gateway-hangs-after-a-restore.md)
- [A starting gateway leaves lost tasks (open)](bugs/starting-gateway-leaves-lost-tasks.md)
- [A request with an undated id takes effect again after a restore](bugs/undated-request-repeats-after-a-restore.md)
- [A vouch gave a lost task another's kind](bugs/vouch-gives-a-lost-task-anothers-kind.md)
- [After a vouch, an entry that never committed overruled later history](bugs/vouched-tail-overrules-the-fleet.md)

## A node knew only part

A node that was cut off, paused or behind acted on what it had heard, or others took its word for the whole.

- [A running client never found the store again](bugs/client-never-finds-the-store-again.md)
- [Without a majority, a cold move runs its task nowhere (open)](bugs/cold-move-without-a-majority-runs-its-task-nowhere.md)
- [A confirmed naming, repeated, was answered "unknown"](bugs/confirmed-naming-repeats-as-unknown.md)
- [A host that was cut off while the routers were replaced stalled after the heal](bugs/cut-host-misses-new-routers.md)
- [A router that is cut off gives a deleted task's address](bugs/cut-off-router-names-a-deleted-task.md)
- [A router that reached only the sender did not name the task's host](bugs/cut-off-router-names-no-host.md)
- [Routers that were only cut off from the store stopped every move](bugs/cut-off-routers-stop-drains.md)
- [A cut-off router's trace denied a running task](bugs/cut-off-routers-trace-denies-a-running-task.md)
- [The pod of a dead node blocks its drain](bugs/dead-nodes-pod-blocks-a-drain.md)
- [A deadline tried every cut host before its sound target](bugs/deadline-tries-every-cut-host-before-its-sound-target.md)
- [A deleted task kept serving while its host was cut off from the replicas](bugs/deleted-task-keeps-serving.md)
- [A dial just after a restart was told that the task was gone](bugs/dial-fails-after-a-restart.md)
- [DNS gave a name's previous holder, or failed without a majority](bugs/dns-gives-the-previous-holder.md)
- [With two gateways, an outside client's first request outwaited an outage](bugs/first-request-outwaits-an-outage-at-two-gateways.md)
- [A host that was wrongly stated off went on answering for a minute](bugs/given-up-host-answers-for-a-minute.md)
- [A host that was given up long ago was never fenced](bugs/given-up-host-is-never-fenced.md)
- [The given-up source of a cold move started its copy](bugs/given-up-source-of-a-cold-move-starts-its-copy.md)
- [One hung host kept other racks from being safe](bugs/hung-host-holds-up-other-drains.md)
- [An idle host sent its first packets into another network](bugs/idle-host-picks-the-wider-gateway.md)
- [A lagging follower's word started a copy that had been given up](bugs/lagging-follower-starts-a-given-up-copy.md)
- [The store had a task's only copy discarded](bugs/last-copy-is-discarded.md)
- [With one router dead and the other unheard by the store, no move began](bugs/last-unheard-router-stops-drains.md)
- [A source that restarted could not get back the device that it had lent](bugs/lent-device-blocks-the-source.md)
- [Lookups crawled without a store majority](bugs/lookups-crawl-without-a-majority.md)
- [A task is lost though one of its two hosts lives](bugs/move-loses-a-task-with-one-host.md)
- [Routers that were outnumbered or removed while cut off gave a name's previous holder](bugs/new-routers-outnumber-cut-off-ones.md)
- [With two gateways, a new connection was reset, or its request came twice](bugs/no-gateway-sees-a-whole-opening.md)
- [A node knew only the backends that it offered just then](bugs/node-knows-only-its-own-backends.md)
- [After a revocation a node kept the old key, or never got the new one](bugs/nodes-missed-the-new-key.md)
- [A task heard from a peer's old copy after its new one](bugs/old-copy-heard-after-new.md)
- [A lone router gave a name's previous holder, on a deposed leader's word](bugs/old-leader-backs-an-old-name.md)
- [A running majority that elects nobody](bugs/one-dead-and-one-rebooted.md)
- [One router that could not hear a gateway sent hosts into another network](bugs/one-deaf-router-picks-the-wrong-gateway.md)
- [One name that had not spread stopped every read of a named task](bugs/one-name-stops-all-reads.md)
- [A router's failure in a mass deletion left deleted tasks running](bugs/paused-router-leaves-deleted-tasks-running.md)
- [A paused router made a dead gateway pass for a stand-in](bugs/paused-router-names-a-dead-gateway.md)
- [A scheduler that woke from a pause killed live tasks](bugs/paused-scheduler-acts-on-old-facts.md)
- [The probe standby made an unready pod ready](bugs/probe-standby-makes-an-unready-pod-ready.md)
- [The repeat of a refusal had another detail](bugs/repeat-of-a-refusal-has-another-detail.md)
- [A replayed detour made a restarted router give an old name](bugs/replay-vouches-for-an-old-name.md)
- [`status` called a stopped router serving](bugs/restart-gate-passes-dead-router.md)
- [With the store down, restarting one of two routers ended DNS on both](bugs/restarted-router-ends-dns.md)
- [A reverted witness revived a broken pin](bugs/reverted-witness-loses-a-commit.md)
- [A host that missed a rotation was never fenced](bugs/rotation-leaves-a-second-copy.md)
- [A stranded router relayed packets that it could have delivered](bugs/router-relays-into-a-black-hole.md)
- [`perch run` and the CNI plugin went by a stale list of replicas](bugs/run-went-by-a-stale-list.md)
- [A host that was uncordoned while it was off lost new tasks](bugs/uncordon-during-a-reboot.md)
- [With two gateways, a task read an outside client's request twice](bugs/unmarked-copy-repeats-an-outsiders-request.md)
- [A container that waited for a deleted task waited for ever](bugs/waiting-container-outlives-its-task.md)

## Two releases met

An older process, format or rule was still in use during or after an upgrade.

- [The audit of programs that 0.5 started had gaps](bugs/audit-of-0-5-had-gaps.md)
- [A replica of 0.6's first build diverged beside a later one](bugs/change-over-diverges-a-replica-of-the-last-build.md)
- [No program moves between 0.4 and a later release](bugs/drain-in-mid-upgrade-moves-no-program.md)
- [A dry run misses a database that has two records after a move by 0.5](bugs/dry-run-misses-a-database-that-0-5-has-split.md)
- [The first move of a program that 0.5 started still has some of that release's losses](bugs/first-move-from-0-5-has-some-of-its-losses.md)
- [The first move of a program that 0.6 started had that release's losses](bugs/first-move-from-0-6.md)
- [Going back after the finish stranded every host](bugs/going-back-after-the-finish-strands-hosts.md)
- [Going back to 0.7 killed a task in a timed wait](bugs/going-back-kills-a-task-in-a-timed-wait.md)
- [An agent that went back to 0.4 could not find a later supervisor](bugs/going-back-to-0-4-lost-the-supervisor.md)
- [A host that missed the upgrade was never fenced](bugs/host-that-missed-the-upgrade-is-never-fenced.md)
- [A move from a host of 0.5 drops a worker's lock](bugs/move-from-0-5-drops-a-workers-lock.md)
- [A move from 0.5 deleted a task's address labels](bugs/move-from-0-5-empties-address-labels.md)
- [A move in mid-upgrade lost a file of `podman cp`](bugs/move-in-mid-upgrade-loses-a-file-of-podman-cp.md)
- [A move to a host of 0.5 dropped a lock](bugs/move-to-a-host-of-0-5-drops-a-lock.md)
- [`nocopy` kept a container from starting under the last release](bugs/nocopy-keeps-a-container-from-starting-under-the-last-release.md)
- [A store of the last release ignored a new client's guards](bugs/old-store-ignores-a-new-guard.md)
- [A sweep by 0.7 left a mover's frozen cgroup for good](bugs/older-sweep-leaves-a-frozen-cgroup.md)
- [A cluster's own backup was said to come from another init](bugs/own-backup-is-called-another-inits.md)
- [A program that 0.5 started lost a lock in its first move](bugs/program-of-0-5-loses-its-lock-after-the-finish.md)
- [A program that 0.4 started moved without its files](bugs/programs-of-0-4-move-without-their-files.md)
- [Programs that 0.5 started kept that release's losses after the upgrade](bugs/programs-of-0-5-kept-its-losses.md)
- [A revocation that was repeated in mid-upgrade took effect again](bugs/repeated-revocation-in-mid-upgrade-kills-the-successor.md)
- [A restore strands the hosts of 0.4](bugs/restore-in-mid-upgrade-strands-hosts.md)
- [A revocation that was repeated after the upgrade's finish hit the successor](bugs/revocation-repeated-after-the-finish-kills-the-successor.md)
- [A list of libraries that 0.7 had left stale was never mended](bugs/stale-list-of-libraries-is-never-mended.md)
- [An upgrade makes an agent without root another machine (open)](bugs/upgrade-makes-an-agent-without-root-another-machine.md)
- [Every cluster from the last release had the same id](bugs/upgraded-clusters-share-an-id.md)
- [An upgraded replica still counted as an earlier build](bugs/upgraded-replica-still-counts-as-an-earlier-build.md)
- [A program of 0.5 that watches its files for reads cannot move cold](bugs/watcher-of-0-5-no-longer-moves-cold.md)

## Something had no bound, or reached one

Work, memory or disk grew with the load, or a limit was too small for ordinary use.

- [An arriving volume lengthened another task's freeze](bugs/arriving-volume-lengthens-anothers-freeze.md)
- [One batch of creations killed every replica, and again at each start](bugs/batch-kills-every-replica.md)
- [Batches blocked other writes, and outgrew gRPC's limit](bugs/batches-outgrow-their-limits.md)
- [A burst to the outside after 2 s of quiet was partly dropped](bugs/burst-after-quiet-is-dropped.md)
- [A large census deposed its own leader](bugs/census-deposes-its-leader.md)
- [A census never ended for a host with a very large account](bugs/census-ignores-a-large-account.md)
- [The end of a census takes three times the state's memory](bugs/census-triples-memory.md)
- [A drain began all its checkpoints at once, and none finished](bugs/checkpoints-pile-up.md)
- [On a starved host, two ends that both wrote before reading hung](bugs/congested-writers-deadlock.md)
- [A deadline stopped only 64 containers at once](bugs/deadline-stops-only-64-containers-at-once.md)
- [A restarted agent called `resume` for every task at once](bugs/endings-for-a-whole-host-at-once.md)
- [Excluded racks held the log's thread for seconds](bugs/excluded-racks-stall-the-store.md)
- [A failed Conn outgrew its limit](bugs/failed-conn-outgrows-its-limit.md)
- [A flood of large datagrams delivered none](bugs/flood-of-large-datagrams-delivers-none.md)
- [One task's flood stalled its neighbours, and filled a firewall's table](bugs/flood-stalls-its-neighbours.md)
- [A full directory made the agent exit](bugs/full-directory-stops-the-agent.md)
- [A full disk killed a program that could move, or cut its output in silence](bugs/full-disk-kills-a-movable-program.md)
- [A full disk stalled the ending of a move](bugs/full-disk-stalls-a-moves-ending.md)
- [An agent panicked when its lane's registry was full](bugs/full-registry-crashes-an-agent.md)
- [A task with very many senders stalled for seconds after its move](bugs/held-packets-are-quadratic.md)
- [A hot task's storm outlasts its moves (open)](bugs/hot-task-storm-outlasts-its-moves.md)
- [A volume's journal needs room on the first disk](bugs/journal-of-a-volume-fills-the-first-disk.md)
- [Each new leader reads a large account from its start (open)](bugs/large-census-restarts-with-each-leader.md)
- [An `/etc/hosts` of over 1 MiB at the target refused every program](bugs/large-hosts-file-refuses-every-program.md)
- [A large System V semaphore stopped a container's move](bugs/large-semaphore-stops-a-move.md)
- [Large spread groups stalled the store](bugs/large-spread-groups-stall-the-store.md)
- [Large states were frozen together, and waited for each other](bugs/large-states-freeze-together.md)
- [A socket for each task stalled a rack's drain](bugs/link-watchers-stall-a-racks-drain.md)
- [Many revocations cut the whole fleet off](bugs/many-revocations-cut-the-fleet-off.md)
- [One Service with many UDP ports stopped every Service](bugs/many-udp-ports-stop-every-service.md)
- [Many Unix connections lengthen the freeze](bugs/many-unix-connections-lengthen-the-freeze.md)
- [Deletions beyond a budget were not announced](bugs/mass-deletion-is-not-announced.md)
- [Tasks of alternating kinds held the log's thread for seconds](bugs/mixed-kinds-stall-the-store.md)
- [A standby's mover held a second copy of a heap, or of deleted files](bugs/mover-holds-a-second-copy.md)
- [A nearly full tmpfs was rewritten in the freeze](bugs/nearly-full-tmpfs-is-rewritten-in-the-freeze.md)
- [A Node with a limit on its address space aborted in the freeze](bugs/node-with-an-address-limit-aborts-in-the-freeze.md)
- [Short of CPU, a fleet did not recover](bugs/overload-feeds-itself.md)
- [A reader could exhaust the leader's memory, or block drains](bugs/reader-exhausts-the-leader.md)
- [A drain that was asked for 1,000 times killed every replica](bugs/repeated-drains-kill-the-store.md)
- [A replica on a slow link never caught up](bugs/replica-on-a-slow-link.md)
- [Retired hosts made each new leader lose its term](bugs/retired-hosts-depose-leaders.md)
- [Retries keep one rack's link full for good](bugs/retries-keep-a-link-full.md)
- [Room was a guess that nothing enforced](bugs/room-was-a-guess-that-nothing-enforced.md)
- [A task that dials unknown addresses silences its neighbours](bugs/scanner-deafens-its-host.md)
- [A seal leaves no room for a file's own attributes](bugs/seal-leaves-no-room-for-a-files-attributes.md)
- [Seals doubled the room of a volume's small files](bugs/seals-double-the-room-of-a-volumes-small-files.md)
- [A server that was out of descriptors never moved live](bugs/server-out-of-descriptors-never-moves.md)
- [A server refused everyone for an hour](bugs/server-refuses-for-an-hour.md)
- [A dead zone slowed every move](bugs/silent-hosts-slow-moves.md)
- [A slow client took a task far past its budget](bugs/slow-client-fills-a-server.md)
- [The thaw of a task that sends without pause stopped its host's other tasks](bugs/thaw-of-a-sender-stops-its-host.md)
- [A hot server's thaw overflowed its device, and some connections slept for seconds](bugs/thaw-overflows-the-device.md)
- [A copy of a tmpfs outgrew the container's memory limit](bugs/tmpfs-file-emptied-in-mid-move-overruns-the-memory-limit.md)
- [Packets for waking tasks escaped the host's limit](bugs/waking-tasks-hold-without-limit.md)
- [A thousand watchers deposed the leader](bugs/watchers-depose-the-leader.md)

## A timer or a retry was wrong

A timeout, a back-off or a pace did not suit the delay that it met.

- [A timeout of `resume` ended a sound task](bugs/a-timeout-of-resume-ends-a-sound-task.md)
- [A `Checkpoint` that blocked kept its move open for ever](bugs/blocked-checkpoint-freezes-for-ever.md)
- [A large state could not cross a round trip of 10 ms](bugs/checkpoint-over-distance.md)
- [After a partition, a TCP sender slept at a window that had opened](bugs/closed-window-sleeps.md)
- [A cold move waited for a hung target past its deadline](bugs/cold-move-waits-for-a-hung-target-past-its-deadline.md)
- [A deadline dropped a spread that fitted](bugs/deadline-dropped-a-spread.md)
- [A deadline left slow targets that had time](bugs/deadline-leaves-slow-targets-that-had-time.md)
- [A deadline misses most of a long outage (open if the routers restart too)](bugs/deadline-misses-a-long-outage.md)
- [A deadline restarted a task whose targets were slow but sound](bugs/deadline-restarts-a-task-whose-targets-are-slow-but-sound.md)
- [A drain's deadline stood still while the store had no leader](bugs/deadline-stands-still-without-a-leader.md)
- [A spread drain idled until its deadline forced cold moves](bugs/deadline-waited-for-a-spread.md)
- [A drain gave every try to two hosts that could restore nothing](bugs/drain-tries-only-bad-targets.md)
- [A gateway took the backlog of its stall for new packets](bugs/gateway-takes-a-stalls-backlog-for-new.md)
- [After a slow handshake, a segment that dies with a gateway waited five times as long](bugs/gateways-death-after-a-slow-handshake.md)
- [A gateway's short pause sent its traffic into another network](bugs/hiccup-sends-traffic-to-the-wrong-gateway.md)
- [A jammed host kept a dead gateway](bugs/jammed-host-keeps-a-dead-gateway.md)
- [One task's timer stopped every other timer of its host](bugs/late-timer-starves-its-host.md)
- [A waking host asked only the dead router, and sent into the wrong network](bugs/one-dead-router-hides-a-new-gateway.md)
- [One large round throttled a quiet task until its freeze](bugs/one-large-round-throttles-a-quiet-task.md)
- [An opening was accepted twice after a long freeze](bugs/opening-accepted-twice.md)
- [An outside client's read waited 11 s](bugs/outside-read-waited-eleven-seconds.md)
- [An outside client took an outage for its round trip](bugs/outsider-measures-an-outage-as-its-round-trip.md)
- [A passing refusal barred a target for the rest of a drain](bugs/passing-refusal-barred-a-target.md)
- [A caller that was paused for 11 minutes wrote twice](bugs/paused-caller-writes-twice.md)
- [A drain evicted healthy pods whose exec probes were slow](bugs/pod-with-a-slow-exec-probe-is-evicted.md)
- [A pool of connections took up to 9 s to resume after a cut](bugs/pool-resumes-slowly-after-a-cut.md)
- [A stream that goes round a cut stalls for seconds](bugs/relayed-stream-stalls-for-seconds.md)
- [A restored socket took the freeze for its round trip](bugs/restored-socket-measures-the-freeze.md)
- [perch run gave up 2 s after a new leader had begun to serve](bugs/run-misses-the-new-leader.md)
- [A second fault can cost a stalled stream another second (open)](bugs/second-fault-costs-a-second.md)
- [A gateway's pause of 0.25 s repeated datagrams](bugs/short-pause-repeats-datagrams.md)
- [Short stalls of a link restarted a copy for ever](bugs/short-stalls-restart-a-copy-for-ever.md)
- [Slow disks elected nobody, and a slow leader kept the lead](bugs/slow-disks-elect-nobody.md)
- [A CRIU dump that outlasted its move lost the task](bugs/slow-dump-loses-its-task.md)
- [After a slow handshake, a message that an agent's restart loses waited for seconds](bugs/slow-handshake-then-restart-waits-5-s.md)
- [Slowness barred a container's standby for good](bugs/slowness-bars-a-standby-for-good.md)
- [A transfer by datagrams slows when the delay varies](bugs/small-transfers-slow-under-jitter.md)
- [A spread drain waited a whole share before each retry](bugs/spread-drain-retries-late.md)
- [Stalled readers slowed a server's other replies](bugs/stalled-readers-slow-a-server.md)
- [`perch run` cut off a program's last bytes, and exited 0](bugs/stop-cuts-last-bytes.md)
- [A few targets took most of a drain](bugs/targets-take-uneven-shares.md)
- [A sender beyond a gateway slept after its peer's agent was paused](bugs/tcp-beyond-a-gateway-sleeps.md)
- [After a freeze of seconds, TCP senders slept for up to 48 s more](bugs/tcp-sleeps-after-a-long-freeze.md)
- [TCP sleeps if its agent restarts just after a pause](bugs/tcp-sleeps-after-a-pause-and-a-restart.md)
- [After an agent's pause, one lost packet stalled TCP for up to 15 s](bugs/tcp-sleeps-after-a-paused-agent.md)

## Input, a message or a page misled

Input was taken in another meaning, or a message, the package or the manual said something untrue.

- [An aborted move's JSON lacked its freeze](bugs/aborted-moves-json-lacks-its-freeze.md)
- [A `ca.crt` with a byte order mark was refused, or half read](bugs/authority-with-a-byte-order-mark.md)
- [A bandwidth with a decimal comma was ten times more](bugs/bandwidth-with-a-decimal-comma-is-ten-times-more.md)
- [A cancelled drain hid the tasks that it had lost](bugs/cancelled-drain-hides-its-losses.md)
- [The changelog left out answers that had changed](bugs/changelog-omits-changed-answers.md)
- [`gateway --check` passed a device's name that Linux never takes](bugs/check-passes-a-bad-device.md)
- [The client gave false causes](bugs/client-gives-the-wrong-cause.md)
- [A drain blamed an uncordon or a restore that had not happened](bugs/drain-blames-an-uncordon.md)
- [A blocked drain kept giving its first reason](bugs/drain-gives-a-stale-reason.md)
- [A mistyped rack to avoid was ignored](bugs/excluded-racks-are-not-checked.md)
- [The guide's second restore took the first one's backup](bugs/guides-second-restore-takes-the-first-ones-backup.md)
- [Input was taken in another meaning, or in silence](bugs/input-with-another-meaning.md)
- [A mover that the watchdog killed gave only `EOF`](bugs/killed-mover-gives-no-reason.md)
- [A list on several lines was cut to its first](bugs/list-on-several-lines.md)
- [Small things that the manual said and the product did not do](bugs/manual-said-untrue-things.md)
- [Steps in the operator's pages that did not work as written](bugs/operators-steps-that-did-not-work.md)
- [The package installed no gateway's settings](bugs/package-lacks-a-gateways-settings.md)
- [The package lacked its libraries' notices and the changelog](bugs/package-lacks-notices.md)
- [A packaged target refused most tasks, which a dry run had passed](bugs/packaged-target-refuses-most-tasks.md)
- [Eighteen statements contradicted another, or the product](bugs/pages-contradict-each-other.md)
- [Four statements in the documents were untrue or missing](bugs/pages-that-were-untrue.md)
- [A drain's plan read 010 as 8, and 0.5 as 0](bugs/plan-misreads-numbers.md)
- [A space between prefixes stopped a gateway](bugs/prefixes-with-a-space-stop-a-gateway.md)
- [Reopening garbled its note](bugs/reopen-garbles-its-note.md)
- [A repeated or blank flag was dropped in silence](bugs/repeated-and-blank-flags.md)
- [Names with `ipv4` or `tenant` at the end led elsewhere, or nowhere](bugs/reserved-names.md)
- [A line end in a setting made a drain kill every pod](bugs/setting-makes-a-drain-kill.md)
- [Settings that cannot work were checked twice, and differently](bugs/settings-that-cannot-work.md)
- [A host that could not register did not say why](bugs/start-fails-silently.md)
- [A trace refused an outside IPv4 address](bugs/trace-refuses-an-outside-ipv4-address.md)
- [A vacant rack was called uncordoned](bugs/vacant-rack-is-called-uncordoned.md)
- [An environment variable made any command delete its arguments](bugs/variable-makes-any-command-delete.md)

## A test was wrong

A test or a checker raised a false alarm, or excused too much.

- [The audit broke on a seed where the product was right](bugs/audit-counts-time-without-a-majority.md)
- [The benchmark skipped containers with unanswered writes, and lost tasks of its own](bugs/benchmark-skips-containers-with-unanswered-writes.md)
- [The record checker called a due fence needless](bugs/checker-called-a-due-fence-needless.md)
- [The record checker excused too much, and misread a stopping host](bugs/checker-excused-too-much.md)
- [The record checker forgot writes whose outcome was unknown](bugs/checker-forgets-unknown-writes.md)
- [The record checker called two waits stalls that the guarantees allow](bugs/checker-raised-two-false-alarms.md)
- [Four checks excused more than they had to](bugs/checks-excused-too-much.md)
- [CI could not pass on a processor without AMX](bugs/ci-needs-amx.md)
- [A gateway's test failed now and then, at a bind](bugs/gateway-test-bound-a-tentative-address.md)
- [The benchmark passed a drain that killed its tasks](bugs/judge-passes-a-drain-that-kills.md)
- [The benchmark's judge raises false alarms](bugs/judge-raises-false-alarms.md)
- [`kestrel` took 200 s to start its hosts, and gave no report](bugs/kestrel-gives-no-report.md)
- [One test failed without root](bugs/ledger-test-needed-root.md)
- [A test of long freezes measured the machine's spare CPU](bugs/long-freeze-test-was-starved.md)
- [The audit's first connections to outsiders got "network is unreachable"](bugs/outsider-is-unreachable-at-first.md)
- [The 2 s bound excused more than was promised](bugs/promise-excused-too-much.md)
- [The simulation's operator would not vouch twice](bugs/simulated-operator-vouches-once.md)
- [A test of what a move leaves behind raced the kernel's loss probe](bugs/test-raced-a-loss-probe.md)
- [No test met two dead routers in a row whose last words came late](bugs/two-dead-routers-were-not-tested.md)

## Several causes, or none found

The entry collects unrelated bugs, or its cause was never traced.

- [Four answers meant less than the docs said](bugs/answers-that-proved-nothing.md)
- [The claims of arriving files stopped too many containers, and too few](bugs/claims-of-arriving-volumes.md)
- [The checks of owners and links refused harmless moves](bugs/claims-refused-harmless-moves.md)
- [Small gaps in live moves, and their causes](bugs/criu-gaps.md)
- [A dry run passed tasks whose moves abort in the freeze](bugs/dry-run-passes-what-freezes-in-vain.md)
- [An evicted controller kept its lease](bugs/evicted-controller-kept-its-lease.md)
- [Commands of `perch exec` outlived their task](bugs/exec-outlived-its-task.md)
- [A state once arrived garbled](bugs/garbled-state.md)
- [Bursts and floods lost what they should not](bugs/gateway-bursts-and-floods.md)
- [Translation spliced, lost and caused fragments](bugs/ipv4-fragments.md)
- [Copying and replacing keys stopped a backup, and a host without notice](bugs/key-replacement-surprised-its-operator.md)
- [`Dial`, `Listen` and `Close` left tasks behind](bugs/listener-leaves-its-task.md)
- [A move synced too little, and could miss a disk's error](bugs/moves-synced-too-little.md)
- [Records of the network's that were looked at again](bugs/network-records-looked-at-again.md)
- [Ordinary tasks got no standby](bugs/ordinary-tasks-get-no-standby.md)
- [A pod's infra container, a refused sidecar and the stand-in got in a Podman task's way](bugs/podmans-own-containers-get-in-the-way.md)
- [A rare task whose move aborts](bugs/rare-sockets-and-timers-under-criu.md)
- [A renamed sticky directory lost its time, and a replaced one aborted a move](bugs/renamed-sticky-directory-loses-its-time.md)
- [After a revocation, two kinds of machine stopped working](bugs/revocation-stopped-other-machines.md)
- [A slow clock kept the store down, and three smaller lockouts](bugs/slow-clock-and-small-lockouts.md)
- [The care for SQLite stopped harmless moves](bugs/sqlite-stops-harmless-moves.md)
- [An agent that is told to end cuts off a container that is stopping](bugs/stopped-agent-cuts-off-a-stopping-container.md)
- [TCP can resume late when its tasks move during an outage](bugs/tcp-is-late-after-moves-in-an-outage.md)
- [An independent test of copying ahead](bugs/testing-precopy.md)
- [Testing revocation, tenants and loss repair](bugs/testing-tenants.md)

## Not labelled yet

These entries have no line in the list of labels.

- [A cut reset connections that SYN cookies were opening](bugs/cut-resets-connections-that-cookies-were-opening.md)
- [A second copy of a SYN resets a connection that a cookie has opened (open)](bugs/second-syn-resets-a-cookies-connection.md)
