# A move dropped fcntl locks, and gave SQLite two writers

**Found by** an independent test of files.

**How it showed.** After a move a second process got a lock that the first still relied on (`move-drops-an-fcntl-lock-on-a-mapped-file`, `move-drops-a-workers-fcntl-lock`).
Two processes then wrote to one SQLite database at once, and a committed row was lost (`drain-gives-sqlite-two-writers`).

**Cause.** Locks were left to CRIU, and never checked. It loses those on a file that the process has mapped, and those taken through an inherited descriptor.

**Fix.** Each descriptor's locks are in [the inventory](../inventory.md). The restored process takes those that it lacks, and the move aborts unless both lists then match.

An `flock` that only a mapping keeps was lost too (`criu-move-drops-the-lock-of-a-mapped-file`). We took that for rare and refused it, and then no JVM moved: each holds its counters' file so.
The restored process now maps that file again, through a descriptor that has the lock.

**Tests.** `TestStateIsCarried` (`mapped_lock`, `workers_lock`, `open_flock`, `closed_flock`), and the four scripts. The test's first form gave both copies one file, and so showed the abort for a lock that the source still holds.

**Cost.** One read of `fdinfo` for each open file, after the dump. A worker with an exclusive lock on a shared volume used to move without it, and now stays until it lets go.
So does a JVM whose hosts share `/tmp` (`jvm-cannot-move-where-tmp-is-shared`, which is open). The source must keep its lock until the commit, and nothing hands a lock over after that.
No handover without a gap is to be had. The lock belongs to an open file that no descriptor leads to, so it can be neither passed on nor made shared. A waiter in `flock` gets no place in a queue: all are woken, and race.
