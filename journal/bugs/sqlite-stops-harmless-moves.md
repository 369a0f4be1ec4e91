# The care for SQLite stopped harmless moves

**Found by** an independent test of [the carrying of databases](../file-identity.md), before any release.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `computing-program-with-a-database-never-moves` | A program that had once called `stat` on its database, and then computed, was always refused. | The old answer was near the top of its stack. | An answer counts only if the thread is in SQLite's code, or the frame could be SQLite's by the return addresses below it. |
| `temporary-copy-of-a-database-stalls-each-move` | A backup in a `NamedTemporaryFile` passed a dry run. The move then stopped a task of 1 GiB for 5.2 s, and aborted. | Descriptors with `O_NOFOLLOW` were left to the freeze, which searched again and again. | One that stays open for a second without a connection is refused before the freeze. |

The second is still refused, since it looks just like a connection of a version whose layout is unknown.

**Still open:** `computing-program-with-static-sqlite-never-moves`. There all of the program's code could be SQLite's.
To trust an answer that is unchanged at the next stop would be a guess, since SQLite puts equal answers at the same address.

**Tests.** `TestAProcessIsBusyWhileItMayHaveAnIDInHand`, `TestEachOpenDatabaseHasOneRecordOrIsAnObstacle` and the scripts.

**Cost.** A dry run, and the start of a move, search for each database's connection.

## A second try lost a stop signal

The same test found by reading that a thread's blocked `SIGTSTP` was noted only at the last stop, after `SIGCONT` had discarded it. It is now noted before each (`TestAStopThatIsTriedAgainKeepsABlockedStopSignal`).

## Many databases lengthened the freeze

With 3,000 open (`many-open-databases-lengthen-the-freeze`), a task was stopped for 2,037, 1,887 and 1,929 ms, and with as many plain files for 487.
The process's areas were listed for each descriptor, and three lookups were quadratic. It is now stopped for 658, 701 and 736 ms, in later runs on the same shared cores.
The first form of the check before the freeze surveyed all connections again for each descriptor, and that script's move then timed out.
