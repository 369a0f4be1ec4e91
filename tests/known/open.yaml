# The bugs that are still open, worst first within each kind. A bug leaves this list when its fix is merged.
# After a change, `go test ./tests/known -update` rewrites the README's known issues.
#
#   - name: plain-words
#     kind: lost data                  # or: wrong answer, crash or hang, hole, other promise
#     readme: The trigger, what happens, and any way round.
#     ci: [script]                     # scripts in testdata that CI plays
#     on_request: [script]             # those that are too slow or too heavy for it
#     tests:                           # exact Go tests, which call known.Fails with this name
#       - {package: internal/store, name: TestSomething}
bugs:
  - name: vouch-revives-uncommitted-writes
    kind: lost data
    readme: >-
      After `perch store vouch`, a write that never committed can take effect over later history: an old `host off` loses a task that had moved, or two callers get one address. Where you have a recent backup, restore it instead, and after a vouch check `perch task list --state lost`.
    ci: [vouch-revives-a-dead-host-off, vouched-tail-outranks-the-routers, vouch-gives-one-address-to-two-callers]
  - name: new-tasks-lost-in-a-host-restart
    kind: lost data
    readme: >-
      If a host is uncordoned before its restarted agent has registered, tasks created meanwhile are lost. Wait for its `/readyz` first.
    ci: [uncordon-before-registration]
  - name: criu-drops-output
    kind: lost data
    readme: >-
      A CRIU move drops output that the program had written and a slow reader of `perch run` had not yet taken, and exits 0. Send the output to a file.
    on_request: [criu-move-drops-output]
  - name: criu-delete-gives-no-sigterm
    kind: lost data
    readme: >-
      With `mover: criu`, deleting a task kills its program with no SIGTERM. Have the program save its data first.
    on_request: [criu-delete-gives-no-sigterm]
  - name: criu-drops-bytes-after-urgent-data
    kind: lost data
    readme: >-
      A CRIU move drops what follows unread TCP urgent data, with no reset. Do not move programs that receive `MSG_OOB`.
    on_request: [criu-drops-bytes-after-urgent-data]
  - name: listener-loses-its-address
    kind: lost data
    readme: >-
      A server on `Agent.Listen` that crashes gets a new address, and `perch task restart` loses the old one again. Give clients a name.
    ci: [listener-loses-its-address]
  - name: move-loses-a-task-with-one-host
    kind: lost data
    readme: >-
      If a move's source dies before it has released the task, or its target dies after restoring it, the task is lost though the other host has its state. The survivor cannot know that the dead host did not run on. Restart the task with `perch task restart`.
    ci: [source-dies-before-its-release]
  - name: dns-gives-the-previous-holder
    kind: wrong answer
    readme: >-
      If a name changes hands while routers are cut off from the store, their DNS can give its previous holder until they reach it again. Stop the old holder before you hand its name over.
    ci: [dns-gives-the-previous-holder, cut-off-routers-give-the-old-name]
  - name: criu-hides-a-reset
    kind: wrong answer
    readme: >-
      After a CRIU move, a connection that had been reset reads as a clean end, and a refused `connect` as a success. Check lengths in your protocol.
    on_request: [criu-turns-a-reset-into-success]
  - name: stop-in-mid-move-is-ignored
    kind: wrong answer
    readme: >-
      Stopping `perch run` during a CRIU move leaves the program running on the target, and exits 0. Stop it with `perch task delete`.
    on_request: [stop-in-mid-move-is-ignored]
  - name: wrong-gateway-after-a-pause
    kind: wrong answer
    readme: >-
      If a prefix's only gateway pauses for 0.1 s, its traffic leaves for 3 s by a gateway with a shorter prefix. Give gateways to different networks prefixes that do not overlap.
    ci: [hiccup-sends-traffic-to-the-wrong-gateway]
  - name: close-leaves-a-task
    kind: wrong answer
    readme: >-
      A cancelled first `Dial`, a repeated `Listener.Close`, or closing a listener and its agent together can leave a task behind, which blocks a drain. Delete it with `perch task delete`.
    ci: [cancelled-dial-leaves-a-lost-task, listener-close-says-done, listener-and-agent-close-together, closed-listener-blocks-the-drain]
  - name: bad-text-is-unknown
    kind: wrong answer
    readme: >-
      A name that is not UTF-8 is reported as "unknown (no majority)". Correct the name.
    ci: [bad-text-is-unknown, bad-name-never-starts]
  - name: batch-answer-over-grpc-limit
    kind: wrong answer
    readme: >-
      A `Batch` that creates over about 25,000 tasks commits, but its answer can pass gRPC's 4 MiB. Raise the client's limit, or send smaller batches.
    ci: [batch-answer-over-grpc-limit]
  - name: history-breaks-status
    kind: wrong answer
    readme: >-
      `TaskHistory` makes concurrent `Status` calls of the same Go client fail. Use another client for it.
    ci: [history-breaks-status]
  - name: deleted-task-is-told-fenced
    kind: wrong answer
    readme: >-
      A Go task that is deleted is sometimes stopped as if it were lost, and not with `ErrDeleted`. Ask the store for its state.
    on_request: [deleted-task-is-told-fenced]
  - name: address-with-no-program-swallows-packets
    kind: wrong answer
    readme: >-
      Once a program under `perch run --address` exits, connections to that address hang, and `perch trace` calls it reachable. Delete the task, or give clients a timeout.
    ci: [stopped-server-hangs-clients]
  - name: drained-host-raises-an-alert
    kind: wrong answer
    readme: >-
      A drained host that is switched off makes `perch status` exit 1, and fires `PerchHostsUnreachable`. Run `perch host off` for it.
    ci: [drained-host-raises-an-alert]
  - name: judge-blames-a-lost-task
    kind: wrong answer
    readme: >-
      `perch bench` reports `unfinished` for a `hop` of a task that an earlier `kill` had lost. Hop other tasks.
    ci: [hop-of-a-lost-task]
  - name: vouch-stops-at-a-blind-census
    kind: crash or hang
    readme: >-
      After a vouch, `perch store reconcile` can say that no router knows which hosts were added, though all are up. Add `--give-up-silent`.
    ci: [vouch-stops-at-a-blind-census]
  - name: client-loses-the-store
    kind: crash or hang
    readme: >-
      A running Go client may never find the store again after a vouch, a replaced replica or a restore elsewhere, or if its deadlines are very short. Restart it.
    ci: [client-stranded-by-replacement, client-misses-a-restored-store, client-stuck-after-vouch, removed-replica-strands-a-client, short-deadlines-never-fail-over]
  - name: slow-moves-block-batches
    kind: crash or hang
    readme: >-
      About 700 slow moves make a busy client's other writes fail as "no majority". Give moves a client of their own.
    on_request: [slow-moves-block-batches]
  - name: scanner-deafens-its-host
    kind: crash or hang
    readme: >-
      A Go task that dials thousands of unused addresses a second stalls its host's other streams and moves. Limit such dials, or give the task a host of its own.
    on_request: [scanner-deafens-its-host]
  - name: server-refuses-for-an-hour
    kind: crash or hang
    readme: >-
      After 262,144 different clients have each reset a stream, a Go task refuses new ones for an hour. Have clients close their streams, or restart the task.
    ci: [server-refuses-for-an-hour]
  - name: criu-file-lock-freezes-the-task
    kind: crash or hang
    readme: >-
      A CRIU move of a program that locks a shared file freezes it for 30 s, and aborts. Stop such a program and restart its task elsewhere.
    on_request: [criu-file-lock-freezes-the-task]
  - name: criu-busy-loopback-never-moves
    kind: crash or hang
    readme: >-
      CRIU cannot move a program with a backed-up loopback connection, so its drain waits. Move it when it is idle.
    on_request: [criu-busy-loopback-never-moves]
  - name: stuck-output-ignores-signals
    kind: crash or hang
    readme: >-
      A command whose output pipe is full ignores SIGTERM. Close the pipe, or send SIGKILL.
    ci: [stuck-output-ignores-signals]
  - name: silent-hosts-slow-moves
    kind: crash or hang
    readme: >-
      Beside 13,000 registered hosts that do not answer, a burst of 300 moves takes 7 s. State dead hosts to be off.
    on_request: [excluded-racks-stall-the-store]
  - name: restored-program-shares-the-agents-unit
    kind: crash or hang
    readme: >-
      Programs that a move program restores stay in the agent's systemd unit, so one that is killed for memory stops the agent. Start them with `systemd-run --scope`, or set `OOMPolicy=continue`.
    ci: [restored-program-shares-the-agents-unit]
  - name: run-can-open-the-keys
    kind: hole
    readme: >-
      A program under `perch run` is root, and can read the cluster's keys and leave its namespace. Drop its privileges with `setpriv`, or use a container.
    ci: [run-can-open-the-keys]
  - name: criu-removes-the-firewall
    kind: hole
    readme: >-
      A CRIU move silently drops the firewall rules and network settings that a task made in its own namespace. Do not rely on them in a task that moves.
    on_request: [criu-move-removes-the-firewall]
  - name: tcp-sleeps-after-a-long-freeze
    kind: other promise
    readme: >-
      After a freeze of seconds on a network that loses packets, a TCP sender to the moved task can wait up to 50 s more. No byte is lost. Keep states small enough to move in under a second.
    on_request: [tcp-sleeps-after-a-long-freeze]
  - name: tcp-waits-for-a-timer
    kind: other promise
    readme: >-
      When a server with hundreds of new connections a second moves, some of its requests wait for TCP's retransmission timer. None breaks. Give its hosts spare CPU.
    on_request: [tcp-through-moves]
  - name: retries-keep-a-link-full
    kind: other promise
    readme: >-
      After a burst fills a link with a long queue, hosts' retries can keep it full, and streams stall for over 2 s. Keep links under half full and queues under 200 ms; pausing the senders clears it.
    tests:
      - {package: internal/agent, name: TestRetriesDoNotKeepOneRacksBloatedLinkFull}
  - name: overload-feeds-itself
    kind: other promise
    readme: >-
      On hosts that are short of CPU, retransmissions add to the load: streams stall for far over 2 s, and a drain may not end. No message is lost. Shed load before you drain.
    on_request: [short-of-cpu-stalls]
  - name: cut-host-misses-new-routers
    kind: other promise
    readme: >-
      A host that was cut off while every router was replaced stalls for up to 5 s after it returns. Keep one old router until it is back.
    ci: [cut-host-misses-new-routers]
  - name: dns-fails-without-a-majority
    kind: other promise
    readme: >-
      If the store loses its majority just after a commit, DNS can answer SERVFAIL until it returns. Addresses keep working.
    ci: [dns-fails-without-a-majority]
  - name: cut-off-routers-stop-drains
    kind: other promise
    readme: >-
      While every router is cut off from the store, no move begins, even if hosts reach them. Start a router that reaches the store.
    ci: [cut-off-routers-stop-drains]
  - name: restore-shuts-out-perch-stream
    kind: other promise
    readme: >-
      After a restore or a vouch, `perch stream` is refused as cordoned. Run `perch uncordon --rack transient --all`.
    ci: [restore-shuts-out-perch-stream]
  - name: dial-gives-up-early
    kind: other promise
    readme: >-
      Without a majority, an agent's first `Dial` gives up after 3 s, whatever its context. Call it again.
    ci: [dial-gives-up-early]
  - name: accept-queue-resets
    kind: other promise
    readme: >-
      A `Listener` resets dialers once 1,024 wait for `Accept`. Accept promptly.
    ci: [accept-queue-resets]
  - name: call-fails-after-idle-minutes
    kind: other promise
    readme: >-
      A call that comes five minutes after a client's last can fail, or be unknown, for a second. Repeat it with the same request id.
    tests:
      - {package: internal/node/rpc, name: TestACallJustAfterTheIdleTimeoutDialsAgain}
  - name: embedder-cannot-replace-metrics
    kind: other promise
    readme: >-
      `hostmetrics.Collector` cannot be unregistered, so scrapes fail once a program replaces its agent. Give each agent a registry of its own.
    tests:
      - {package: host, name: TestAnEmbedderCanReplaceItsAgentsMetrics}
  - name: bad-settings-restart-for-ever
    kind: other promise
    readme: >-
      Some settings that can never work, such as `shards: 1000`, exit 1 and not 2, so systemd restarts the node for ever. Run `--check` first.
    ci: [bad-settings-restart-for-ever]
  - name: check-passes-what-cannot-start
    kind: other promise
    readme: >-
      `--check` passes an unusable `runtime-dir` or `metrics-listen`, and the node then does not start. Its log gives the cause.
    ci: [check-passes-what-cannot-start]
  - name: host-takes-a-replicas-address
    kind: other promise
    readme: >-
      A host can register at the address of a replica that is down, which then cannot start. Keep each role to its own port.
    ci: [host-takes-a-replicas-address]
  - name: stuck-node-is-never-restarted
    kind: other promise
    readme: >-
      The systemd units have no watchdog, so a node that hangs stays hung. Restart it when its `/livez` fails.
    ci: [stuck-node-is-never-restarted]
  - name: full-link-drops-uncounted
    kind: other promise
    readme: >-
      Datagrams that a full link's queue drops are not counted in `perch_drops_total`. Watch `tc -s qdisc`.
    ci: [full-link-drops-uncounted]
  - name: small-socket-buffers
    kind: other promise
    readme: >-
      With the default `net.core.rmem_max`, nodes get a twentieth of their socket buffers and do not say so. [Raise it](docs/deployment.md#install).
    ci: [small-socket-buffers]
  - name: package-lacks-notices
    kind: other promise
    readme: >-
      The Debian package has neither the libraries' notices nor the changelog with an upgrade's steps. Read them in the source.
    ci: [package-lacks-notices]
