# A store that has lost history

[Timelines](timelines.md) have replaced the census. Its commands remain, to replay old logs.

**Problem.** After a vouch that lost commits, the store carried on from its shorter log. It issued versions and
identifiers again, and hosts that had applied more orders than it remembered skipped new ones. This was found by
reading: the log reported the highest revision that routers had seen, and nothing used it. A restore is the same
case with a longer gap, so both get one cure.

## Where the truth comes from

| Option | Verdict |
|---|---|
| Raise the revision, and nothing else | Not built. The backup's places would win over the real ones. |
| Adopt the best router's table | Not built. Routers may be gone too, have no names, kinds or order numbers, and do not know how an open move ended. |
| Repair host by host while serving | Not built. Every mapping would need an "unconfirmed" state that routers, caches and moves understand. |
| Ask every host, then replace the table in one commit | Built. Routers only say whom to ask and what was deleted. |

At first one silent host kept the store from taking any request, and the operator's only way out gave up all silent hosts, a paused
one's 117 tasks among them. The census now goes on without such a host:

| Option | Verdict |
|---|---|
| Map its tasks nowhere, and give them back later | Not built. A host that is cut off only from the store would stop getting packets. |
| Put every task's place in each router's account | Not built. It is about 6 MB from each router at 2 million tasks, for a rare case. |
| Take a whole new census when the host returns | Not built. Each return would stop the store and drop every drain. |
| Ask the best router about the silent hosts, freeze those tasks, and count each host when it answers | Built. |

The router's word is taken only if no host that answered knows a later revision. The host [keeps what the router did not know of](bugs/missed-host-loses-its-tasks.md).

## Decisions

- **Hosts renumber their orders** from the census's base, so no delayed order from the lost history fits. The base is
  committed first; otherwise a deposed leader could renumber a host after its successor had finished.
- **A source gives up before it answers**, and an arriving copy goes on only if its source says that it released. So
  accounts taken at different instants agree. A test counts the two hosts of a move at 400 random pairs of instants.
- **Every task gets the new version**, not only those that changed. A cache may hold a later version than any host
  reports, such as a deletion that never reached the task's host.
- **Revisions follow the clock** in microseconds. A fixed leap repeats when one backup is restored twice, and
  microseconds stay exact in JSON and Prometheus numbers. Identifiers cannot: the table is a dense array, so they leap
  by 2^24, which adds 210 KB to a snapshot.
- **Hosts skip the bulletins' gap.** Left alone, each would fail to fill it and doubt its whole cache at once.
- **A store that finds itself behind a router halts** instead of taking a census. It may be the old store, turning up
  after a restore, and the two would take the hosts from each other in turn.

## A restore beside a live store

A backup that was restored on spare machines, to prove it, took a census of the live fleet and renumbered every host's orders.

| Option | Verdict |
|---|---|
| Ask the backup's replicas whether they still run | Not built. They may have been replaced since. |
| Let each host refuse while it has a leader | Not built. An idle host never hears from the store. |
| Make every restore wait for an operator's word | Not built. The operator of a drill follows the same steps. |
| Ask the routers first, which hear the leader every 25 ms | Built, but not enough: a drill that began in an outage of 2 s took the fleet. |
| Wait longer | Not built. No silence tells an outage from a loss. |
| Go ahead unaided only at the old store's addresses, and otherwise need `--take-over` | Built. Holding half of those sockets proves that the old store has no majority. The flag is a step that no drill has. |

The refusal is committed. A drill that is left running would otherwise take the fleet at the live store's next outage. A host acts only
on a question that names its incarnation, which the census learns by a first, harmless one. That also stops a late copy of a question from
renumbering the next process at that address. Hosts name their replicas too, for a fleet with no router. The operator's word lasts
for one attempt, since one that met a serving store would otherwise wait for its outage.

## Cordons after a restore

A rack that had been called safe to switch off took 30 of 30 new tasks after a restore.

| Option | Verdict |
|---|---|
| Cordon every empty host | Built as the fallback. Alone, it also shuts out spare hosts after a vouch that lost nothing. |
| Keep cordons in the routers' tables | [Built later](bugs/restore-lifts-cordons.md). It changes their stored format. |
| Tell each host | Not built. A drained host is the one most likely to be off or restarted. |
| Read them from the router's recent changes, if those reach back to the backup | Built. |

A backup from another init of the same cluster is told by the time of the history's first entry, which leaders give routers. Comparing
incarnations and deleted tasks was not built, since two histories that were set up alike agree on those. A backup from 686155f has no such time.

## What went wrong

- Epochs first followed the clock alone. A test that restores with the clock at 1970 got epoch 1,025 after
  100,000,000. They now follow the new revision.
- With 2 million tasks, encoding the findings kept the leader busy for 230 ms, and its followers began an election.
  A little slower, and every new leader would have fallen at the same place. It now copies the accounts as they came.
- An agent that restarted in mid-census forgot to report a task that had ended with it. Found by reading.

The final commit took 4 s at 2 million tasks on a busy machine, on each replica's own thread, and the leader was
elected again afterwards. Half of it was lookups in one map of every task; sorting the claims instead took it from 3.3 s
to 1.5 s. It now runs off that thread, on a frozen copy, while later entries wait and heartbeats go on. Splitting it into many entries was not
built: every state between them would have had to be valid.

At 20 million tasks that commit held every copy, every claim and every mapping in a slice of its own, and the heap peaked at 3,620 MiB against
633 at rest. The copies now stay encoded, and are settled a window of identifiers at a time, straight into the table:

| | Peak, MiB | At 20 million | At 2 million |
|---|---|---|---|
| Decode and sort | 3,620 | 14.4 s | 1.6 s |
| Merge the hosts' lists through a heap | 2,079 | 15.7 s | 2.5 s |
| Windows of 2^17 identifiers, chosen | 2,086 | 12.7 s | 2.0 s |

The rest is two tables, and the findings twice. Each figure at 20 million is one run.

The whole-cluster simulation plays restores, and checks the census's table against where tasks really run. Each of these planted bugs fails
`go test ./harness/sim`: an arriving copy that goes on without its source's word, routers that ignore a serving store, a host that obeys a census for
another incarnation, a lone disk that founds without its configured peers, and eras ordered by number alone.

## The rules of the census

A store that was restored, or vouched for, refuses reads and writes and shows routers nothing until
it has asked the fleet what it missed. It goes ahead by itself only if it runs at half or more of the addresses of the store that the
nodes last obeyed, so that the rest have no majority. Routers answer first, once they have heard no other leader for 2 s, and say which hosts
and tasks exist. Only then does each host give up the moves that it has not released, stop obeying the old store, and list its tasks. One commit then replaces the table.

A host that is silent for 3 s holds up only its own tasks. They stay mapped where a router last had them, and cannot be moved or deleted
until it answers. If the backup lacks that host, its rack is unknown, so only drains that name their hosts are taken. [A later fix](bugs/one-silent-host-stops-a-census.md) narrowed when the whole store waits instead.

[Operations](../docs/reference/operations.md#after-lost-history) says what becomes of each task and host. The counters leap past the highest that any node in reach remembers:

| Counter | Goes on from |
|---|---|
| Revisions, and so versions and hosts' incarnations | 2^28 above that, or the time in microseconds if that is more |
| Epochs of tasks that are lost from now on | 1,024 above that, or the revision in seconds less 1.7 billion if that is more |
| Identifiers | 2^24 above that, or [one for every 16 µs](bugs/identifier-issued-twice.md) of the revision if that is more |

## Figures

One run on a busy 32-core Xeon, with 3 replicas, 2 routers and 80 hosts as processes. The backup had 1.9 million
tasks, and 100,000 more were created after it.

| | |
|---|---|
| `backup save` | 0.7 s, 19 MB |
| `store restore` | 0.5 s |
| From starting the replicas to a healthy `perch status` | 8 s |
| Longest echo on a stream meanwhile | 180 ms |

With 40,000 hosts and 2 million tasks the final commit takes each replica 2 s, beside its heartbeats. With 20 million it takes
13 s, and the state's heap peaks at 2.0 GiB against 0.6 GiB at rest. That leaves out the log, and the leader's copy of the hosts' accounts.
Both are from an AMD EPYC virtual machine: `go test ./internal/store/state -run '^$' -bench 'Reconcile|CensusMemory'`.
