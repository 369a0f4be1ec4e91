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
  - name: move-loses-a-task-with-one-host
    kind: lost data
    text: >-
      If a move's source dies before it has released the task, or its target dies after restoring it, the task is lost though the other host has its state. The survivor cannot know that the dead host did not run on. Restart the task with `perch task restart`.
    scripts: [source-dies-before-its-release]
  - name: replaced-store-serves-alone
    kind: lost data
    text: >-
      A replaced store, or a disk from when the store had one replica, that reaches no node still answers reads, and confirms `host off` and changes of members. With no host left on its list it confirms everything. Stop old replicas for good, and empty their disks.
    scripts: [replaced-store-takes-host-off]
  - name: last-releases-files-name-no-store
    kind: lost data
    text: >-
      The last release's files name no cluster. Its backup of another init is restored with no question unless a router contradicts it, and during the upgrade a majority of another cluster's disks wins. Check which files you use.
    tests:
      - {package: internal/store/driver, name: TestABackupOfTheLastReleaseIsKnownFromAnotherInitThatIsAlike}
  - name: rehearsals-host-outlasts-two-restores
    kind: lost data
    text: >-
      If an agent is left running from a rehearsed restore, and reaches the real store after that has been restored twice, the second time with every router's table lost, the tasks that the rehearsal restarted replace the live ones. Stop a rehearsal's agents when it ends.
    scripts: [rehearsals-host-outlasts-two-restores]
  - name: restore-drops-a-vacant-racks-cordon
    kind: lost data
    text: >-
      A restore forgets a rack's cordon that was made after the backup if its hosts were then all retired, or one was uncordoned. Hosts that join it take tasks. Cordon the rack again.
    scripts: [restore-drops-a-vacant-racks-cordon]
  - name: second-restore-prefers-a-given-up-copy
    kind: lost data
    text: >-
      After two restores of one backup, the second without routers' tables, a machine that the first gave up and that is back can replace restarted tasks with its old copies, unless the hosts that joined in between are most of the fleet. Take a backup after every restore or vouch.
    scripts: [second-restore-prefers-a-given-up-copy]
  - name: rehearsals-copy-beats-a-missed-hosts-task
    kind: lost data
    text: >-
      If a rehearsal's agent is left running and a later restore counts it before a host that the census missed, its copies replace that host's live tasks. Stop a rehearsal's agents, and name new hosts to `perch store reconcile`.
    scripts: [rehearsals-copy-beats-a-missed-hosts-task]
  - name: rehearsals-spares-outnumber-the-fleet
    kind: lost data
    text: >-
      If a rehearsal's agents are left running, outnumber the fleet's hosts, and answer the census of a later restore for which the routers restarted, their copies replace live tasks. Stop a rehearsal's agents.
    scripts: [rehearsals-spares-outnumber-the-fleet]
  - name: paused-task-is-listed-as-running
    kind: wrong answer
    text: >-
      If a mover pauses a program without stopping a process, and then fails both `checkpoint` and `resume`, the task stays listed as running. The move's error gives both failures. Have such a mover end the program.
    scripts: [paused-task-is-listed-as-running]
  - name: sandbox-that-resets-its-limits-is-left
    kind: wrong answer
    text: >-
      If `perch run` and its hidden supervisor are killed at once, or the supervisor is killed under a `perch run` that inherited children, a process outlives the task if it has a network namespace of its own and has also reset its limit on file locks, or that limit was finite. Run `perch run` in a systemd unit, which ends it.
    scripts: [sandbox-that-resets-its-limits-is-left]
  - name: undated-request-repeats-after-a-restore
    kind: wrong answer
    text: >-
      A request whose id has no date takes effect again if it is repeated after a restore from an older backup. The command and the Go client date every id; other clients should [do so too](docs/api.md#outcomes).
    scripts: [undated-request-repeats-after-a-restore]
  - name: blind-census-misses-a-host
    kind: wrong answer
    text: >-
      A census misses a host that joined since the backup, that no router remembers and that is cut off. Until it turns up, its tasks read as lost or are not found, and its rack can be called safe. Name such hosts to `perch store reconcile`, and wait for them.
    scripts: [missed-hosts-task-is-not-found]
  - name: address-issued-twice
    kind: wrong answer
    text: >-
      If a backup is restored twice, no node survives in between, and the clock was set back to about the time of the first restore, an address can be issued again. Check the clock.
    tests:
      - {package: internal/store/state, name: TestNoIdentifierRepeatsWhenBothTheClockAndTheWitnessesFail}
  - name: host-from-beyond-a-census-is-not-found
    kind: wrong answer
    text: >-
      If a restore with no router's table comes within minutes of two others, and misses a host that registered after those, that host runs on unlisted. Name it to `perch store reconcile` before the census ends.
    scripts: [host-from-beyond-a-census-is-not-found, host-from-beyond-a-census-misses-a-moved-store]
  - name: answering-host-is-called-silent
    kind: wrong answer
    text: >-
      After a second restore of one backup, `perch status` can list a live host beside the dead one that it waits for. State off only hosts that `perch host list` calls unreachable.
    scripts: [answering-host-is-called-silent]
  - name: fence-keeps-a-missed-host-from-calling
    kind: wrong answer
    text: >-
      If a census misses a host whose registration was the first change that it did not see, and the backup has a host at that address, it can run on unlisted. Name it to `perch store reconcile` before the census ends, or cut its link for 15 s.
    scripts: [fence-keeps-a-missed-host-from-calling]
  - name: rebooted-majority-waits-for-all
    kind: crash or hang
    text: >-
      If the replicas that have not rebooted are no majority, as with one of three dead and one rebooted, the store waits for every replica. One with a clock past the certificates' end counts as absent, and so does one with a full disk that has not rebooted. Mend it, start an empty one at its address, or [vouch](docs/operations.md#bad-disks).
    scripts: [one-dead-and-one-rebooted]
  - name: silent-router-stops-a-restored-store
    kind: crash or hang
    text: >-
      A restored store takes no requests while a router is silent, or while a host is silent and another knows more than every router. Bring them back, start an empty router at the silent one's address, or pass `--give-up-silent`.
    scripts: [silent-router-stops-a-restored-store]
  - name: root-task-reaches-the-keys
    kind: hole
    text: >-
      A program under `perch run` is still root in the machine's files, so it can [read other copies of the keys, or get out](docs/security.md#programs-under-perch-run). Run one that you distrust as another user with `setpriv`, or in a container.
    scripts: [run-can-open-a-copy-of-the-keys]
  - name: tcp-outwaits-an-agents-restart
    kind: other promise
    text: >-
      A `connect` made while the task's own agent is down waits for Linux's next try, which can be seconds after the agent is back. Keep agents' restarts short.
    scripts: [connect-outwaits-its-agent]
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
  - name: queue-drops-old-datagrams-uncounted
    kind: other promise
    text: >-
      `perch_drops_total` misses what a full link drops from routers and replicas, and what a queue such as `fq_codel` drops after taking it. Watch `tc -s qdisc`.
    scripts: [queue-drops-old-datagrams-uncounted]
  - name: movable-program-reads-ahead
    kind: other promise
    text: >-
      With `mover: criu`, `perch run` takes input from a terminal or a socket even if its program reads none, so a pager or the next reader misses it. Give such a program `</dev/null`.
    scripts: [run-takes-keys-meant-for-a-pager]
  - name: second-fault-costs-a-second
    kind: other promise
    text: >-
      Just after an outage, a second fault, congestion, a spent retry budget or a clock that is seconds behind can cost a stream another second, and so pass the 2 s. Nothing is lost. Keep timeouts above 3 s.
    tests:
      - {package: internal/agent, name: TestOnePacketFindsAnOpenWayWithinASecond}
      - {package: internal/agent/path, name: TestNoPeerWhoseClockIsBehindLosesItsFirstPacket}
  - name: census-triples-memory
    kind: other promise
    text: >-
      The end of a census takes over three times the store's steady memory. Leave that much room before a restore or vouch.
    tests:
      - {package: internal/store/state, name: TestTheEndOfACensusTakesAtMostTwiceTheStatesMemory}
  - name: own-backup-is-called-another-inits
    kind: other promise
    text: >-
      After a backup of the last release is restored while no router has a table, the store cannot tell the cluster's own later backups from another init's, and asks. Restore the newest first, or pass `--accept-other-history`.
    scripts: [own-backup-is-called-another-inits]
  - name: outside-tcp-outwaits-an-outage
    kind: other promise
    text: >-
      After an outage, an outside client's TCP through a gateway can wait about as long again, since nothing resends for it, or five times as long as its handshake was delayed. No byte is lost.
    scripts: [outside-tcp-outwaits-an-outage]
  - name: tcp-beyond-a-gateway-sleeps
    kind: other promise
    text: >-
      After an agent's pause of seconds, on a path that loses packets, a TCP sender beyond a gateway, or one that sends little in the next 15 s, can stall for seconds more. So can one beyond a gateway with no timestamps, after a long freeze. No byte is lost. Keep pauses and checkpoints short on such paths.
    scripts: [tcp-beyond-a-gateway-sleeps]
  - name: large-census-restarts-with-each-leader
    kind: other promise
    text: >-
      Each new leader starts a census again, so a restore or vouch does not end while leaders change faster than the hosts' accounts are read (about 10 s for 930,000 tasks on one host). `store reconcile` meanwhile waits for hosts that are answering. Take other load off the replicas, and wait.
    tests:
      - {package: internal/store/driver, name: TestALargeAccountIsReadThoughNoTermLastsAsLong}
  - name: cut-off-routers-lift-a-cordon
    kind: other promise
    text: >-
      If every router is cut off while a host is cordoned, and the store is then lost, a restore from an earlier backup lifts that cordon. Repeat recent cordons after a restore.
    scripts: [cut-off-routers-lift-a-cordon]
  - name: tcp-sleeps-after-a-pause-and-a-restart
    kind: other promise
    text: >-
      If an agent restarts just after a pause of seconds, its tasks' TCP can stall for several times that pause. No byte is lost. Let an agent that was paused run for 15 s before you restart it.
    scripts: [tcp-sleeps-after-a-pause-and-a-restart]
  - name: removed-router-returns-after-a-restore
    kind: other promise
    text: >-
      A router that is cut off through a restore, and removed meanwhile, may register again when its link returns. Stop it, and remove it again.
    scripts: [removed-router-returns-after-a-restore]
  - name: namesake-runs-no-program
    kind: other promise
    text: >-
      A host that goes by its address after a second restore, because another has its name, cannot start programs, and its agent exits after a reboot. Drain it, and start it afresh under a new name.
    scripts: [namesake-runs-no-program]
  - name: ended-dialers-cordon-shuts-out-new-ones
    kind: other promise
    text: >-
      If every transient host that a restore knows of was cordoned by name, it cordons their rack, and new dialers are refused. Run `perch uncordon --rack transient --reason restored`.
    scripts: [ended-dialers-cordon-shuts-out-new-ones]
  - name: podman-network-reload-deletes-the-task
    kind: lost data
    text: >-
      `podman network reload` deletes the task.
    scripts: [podman-network-reload-deletes-the-task]
  - name: routers-away-stalls-open-streams
    kind: other promise
    text: >-
      With every router away for 8 s, streams that are open and never move stall for up to 21 s. Retries and calls to the store fill the machine.
    scripts: [routers-away-stalls-open-streams]
  - name: hot-task-storm-outlasts-its-moves
    kind: other promise
    text: >-
      A hot task's retransmissions outlast its moves by 8 to 16 s, with a third of the CPU to spare. It holds with more.
    scripts: [hot-task-storm-outlasts-its-moves]
  - name: state-crawls-when-delay-varies
    kind: other promise
    text: >-
      A state's transfer takes varying delay for its own queue. 32 MiB took up to 42 s, where TCP takes 0.7.
    scripts: [state-crawls-when-delay-varies]
  - name: crowded-host-drains-slowly
    kind: other promise
    text: >-
      An agent with very many tasks drains in quadratic time.
    scripts: [crowded-host-drains-slowly]
  - name: lists-depose-the-leader
    kind: other promise
    text: >-
      Many lists at once deposed the leader three times in 15 s, in one run of two, on cores that other work shared.
    scripts: [lists-depose-the-leader]

# These scripts break an assumption of docs/guarantees.md, and show what then happens.
beyond_assumptions: [disks-go-back-in-time, full-link-stalls-a-stream]
