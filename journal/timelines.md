# Timelines

**Problem.** After a restore or a vouch, [the census](lost-history.md) asked every node, judged their stories together, and
replaced the table in one commit. It had to guess: whose fleet a host was of, what a silent one ran, which cordons were
lost. Each guess was wrong in some order of events, and about twenty open bugs came from them. It also tripled a replica's memory,
began again with each leader, and waited for a silent router.

| Option | Verdict |
|---|---|
| A rule for each bug | That is how it grew. Each rule made the next case. |
| Serve at once, deny only what this history saw, and let each host rejoin alone | Built. |
| Routers' tables as a source of tasks and cordons | Dropped. A [continuous backup](continuous-backups.md) has the same and more, with nothing to judge. Routers give only addresses. |
| Tell a rehearsal's hosts from the fleet's | Dropped. A rehearsal has its own keys, so neither side can hear the other. |

## The rules

1. A task that the state lacks is *unknown*, never deleted, and a host that it lacks is never fenced. Routers say nothing of either.
2. The store is *closed* until an operator reopens it. It places nothing and calls nothing lost or safe, since cordons and hosts may be missing. No cordon is inferred.
3. A host's account goes into the log in pages, so a new leader goes on from the last page. Of two copies, the higher epoch wins, in any order of rejoining.
4. No identifier, revision or epoch repeats. All three start from the clock, or past all that the nodes remember.

The simulation plays up to three restores and vouches in a run, and holds them to rules 1, 2 and 4, beside its usual ones.
Of ten guards that were removed in turn, it caught seven within 300 runs. Unit tests catch the others: a loss's epoch, and two ways to fence an unknown host.

## What failed on the way

- **Random bits for the timeline in each identifier.** The table is dense and identifiers must rise. They come from the clock, plus up to
  2^31 at random for a clock that was set back. They then take 63 bits, which cost the devices' MTU 6 bytes.
- **A new version written into every task** copies the whole table. The table has a floor version instead.
- **A loss that takes the timeline's epoch** outranked a restart that the lost history had made. A loss now adds 1, and only a restart leaps.
- **`host off` that fences an address** also fenced a later machine there. It fences only the incarnation that the store saw.
- **Calling unclaimed tasks lost at the reopening**, though a host was silent. One had moved there, and its streams ended. They now stay unknown while any host is awaited.
- **Giving a free name at once.** The lost history had given it too, and a router that was cut off kept that answer. Names now wait for every router.
- **A source that forgets its release once it is counted.** If the store was lost again before the target had its verdict, nobody knew that the
  target's copy was the only one, and it was dropped. Counting the target first would deadlock two hosts that swap tasks. The source now saves those moves, and lists them in every later account.
- **Refusing undated request ids for good** would shut out curl for ever. They are refused for the 10 minutes in which a repeat is promised to be safe.

## Limits

- A store whose whole fleet is down cannot tell whether it was replaced, and answers nobody until `reconcile --take-over`.
