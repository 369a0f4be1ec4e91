# What Perch promises: changes for 0.7

The independent tests work from a numbered list of what the manual promises. These are the rows that 0.7 adds or changes. Their sources are pages of docs/reference.
Listed by a model that wrote none of the code, from the manual's differences between 03d60170 and 82e473d9, and from the later commits and README. The reference's later rewording was not read line by line.
"Checked" names what was played on the final code. "No" means that no independent record covers the row.

## New rows

| Id | Promise | Source | Checked |
|---|---|---|---|
| O20 | After `f` replicas have been down for a second, the rest may reboot and the store starts again by itself, if over half of the witnessing routers have not restarted. | operations#bad-disks | holds-commits-while-one-replica-is-away |
| O21 | If every router has died, moves go on as soon as one is started, at any address. | operations#routers-and-gateways | holds-moves-resume-with-one-fresh-router |
| O22 | After a restore, a host whose name a clone has taken keeps its tasks: an empty clone is switched off, and beside one with tasks it rejoins as `NAME@ADDRESS`. | operations#after-lost-history | No |
| G25 | An overloaded agent queues, loses no message, and catches up once its load is well below its capacity. | guarantees#1 | No |
| V20 | A standby runs only if all its kernel state equals its source's, but for what is declared; anything else goes to CRIU, with the reason in the dry run, the event and the history. After two fallbacks the source uses CRIU. | engines | Drains |
| V21 | Until the release any failure aborts the move, a killed mover lets neither copy run, and either copy can be the last checkpoint. | engines#failures | Drains; holds-standbys-checkpoint-resumes |
| V22 | Each process keeps its ids, parent, group and session, zombies keep their statuses, and shared files, pipes, memory and forked pages stay shared. | engines#several-processes | Drains |
| V23 | A task keeps its size, within a sixteenth or 64 MiB, or is refused. | moves#memory | holds-ordinary-tasks-move |
| V24 | A blocked `write`, `send` or `MSG_WAITALL` receive that is partly done goes on until it is whole; at cluster version 0.6 it holds the move up. | moves#what-a-program-can-notice | `transfers` |
| V25 | A signal through containerd or Podman waits for the move's end; one to the process id in the freeze aborts the move, and the task gets it. | moves#what-a-program-can-notice | No |
| V26 | Robust mutexes stay held, and AIO contexts, idle io_urings, NUMA policies, a login's keyring and a container's terminal are carried. | moves#what-is-carried | Mutexes, AIO and Node's ring |
| V27 | A task moves to another kernel and back; a target that lacks a processor feature, an AppArmor profile or the ring's layout is refused before the freeze. | kernels | No |
| V28 | Frozen tasks get a host's cores first, and every weight that a mover raised is lowered again, even if it is killed. | moves#a-hosts-schedule | Drains (the lowering) |
| C30 | A task moves though it has used up its memory, threads or address space; a mover that is killed, or silent for 8 s, is replaced, and the move aborts or finishes. | containers#what-a-move-runs | holds-tasks-outlive-their-movers |
| F18 | A move never copies to remote storage nor deletes from it, and the target reads each file's attributes back. | files#shared-storage | No |
| D16 | A forecast over the greatest stall (2 s if none is set and no cold move is allowed) is refused before the freeze; a freeze that reaches a set limit aborts as `stalled`; every move reports its real freeze. | drains#stalls | No |
| D17 | The store puts a spread group's task in a rack without one, else on a host without one, else on that with the fewest; a group never holds a drain up. | drains#keeping-replicas-apart | No |
| D18 | Drains beyond the budget of hosts queue in order and cordon nothing; one larger than the budget is refused, and one with a deadline begins at once. | drains#a-budget-of-hosts | No |
| K20 | An eviction that has moved its pod succeeds; a slow one answers 429 with `Retry-After`, and the move goes on. | kubernetes | See the journal |
| K21 | A pod with a `ReadWriteMany` claim that both nodes prove to share moves, with its files open. | kubernetes#which-pods-move | See the journal |
| K22 | Services' traffic policies, topology hints and external addresses are followed as by kube-proxy. | kubernetes#services-and-connections | No |
| K23 | A new node is ready once its agent has joined, a silent one is tainted, and a deleted one's host is retired, unless it keeps a checkpoint. | kubernetes#nodes-and-autoscalers | No |
| U9 | A program that 0.6 started moves only if its limits leave room for 0.6's mover, loses no mapped write, and is refused for a setting that 0.6 would drop. | upgrades#programs-that-06-started | holds-real-programs-through-an-upgrade |

## Rows that the manual now words differently

| Id | Now | Stronger or weaker |
|---|---|---|
| V1, V3 | Only x86-64 moves live. A standby needs no `CAP_SYS_RESOURCE`. | **Weaker** on arm64; otherwise stronger |
| V9 | Under CRIU, a timer that is not yet due is late by the restore's length. `select` does not count the freeze. | **Weaker** |
| V15 | A program can also notice the raw clock's jump, the order and resources in `wait`, and the loss of a few hints. | **Weaker:** listed, and not new |
| G4 | "Resume within seconds" became G25. | **Weaker** in its words |
| U1, U3, U8 | 0.7 rolls only from a finished 0.6. Older clusters stop first, and a program that a release before 0.6 started moves neither live nor cold. | **Weaker,** on purpose |
| V5 | AIO, io_uring and `O_DIRECT` buffers are copied ahead. | Stronger |
| R12, K5 | A container with a terminal moves live. A shared writable claim moves. | Stronger |
| K6, K15 | Up to 64 pods leave a node at once, and each try takes another node. | Changed |
| L1 | `perch demo` also moves a real redis, as root with the tools. The steps by hand are in docs/guide/1-try.md. | Stronger |
| L9 | A command falls back on `/etc/perch/cluster`. | Stronger |
| S25 to S27 | Also: 24 hours in `max_stall_ms`, 1,024 tasks in a spread group, and 4,194,304 in all of them. | New limits |
