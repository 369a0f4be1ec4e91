# A store that has lost history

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

The price is that one silent host keeps the store from taking requests until an operator gives it up. That follows the
rule that silence decides nothing, and forwarding goes on meanwhile.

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

## What went wrong

- Epochs first followed the clock alone. A test that restores with the clock at 1970 got epoch 1,025 after
  100,000,000. They now follow the new revision.
- With 2 million tasks, encoding the findings kept the leader busy for 230 ms, and its followers began an election.
  A little slower, and every new leader would have fallen at the same place. It now copies the accounts as they came.
- An agent that restarted in mid-census forgot to report a task that had ended with it. Found by reading.

The final commit took 4 s at 2 million tasks on a busy machine, on each replica's own thread, and the leader was
elected again afterwards. Half of it was lookups in one map of every task; sorting the claims instead took it from 3.3 s
to 1.5 s. It is already committed by then, so it was not split. The whole-cluster simulation does not
play a lost history: its checkers assume one sequence of revisions.
