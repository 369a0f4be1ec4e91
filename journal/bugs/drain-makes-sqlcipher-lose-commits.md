# A drain made SQLCipher lose commits

**Found by** an independent test of live moves. 0.5 has it too.

**How it showed.** With Debian 12's SQLCipher, which is SQLite 3.15, a connection in WAL mode lost 10 of 20 commits after a drain, with no error. One with a journal became read-only.

**Cause.** [The search for connections](../file-identity.md) was made only for a file with SQLite's header, its lock or `O_NOFOLLOW`. An idle, encrypted database of a version before 3.31 has none.

**Fix.** Unless each file of SQLite's code in a process has a message that came in 3.31, the flag is not asked for.
Two more guesses of that kind are gone. A database may have a name that ends in `-journal`, and any size (`drain-makes-a-database-of-odd-size-read-only`).
An old version's spare descriptors are now found too, and its wait for a mutex between a `stat` and the comparison counts. Those two have no test.

**Tests.** `TestAnOldSQLitesEmptyOrEncryptedDatabaseIsSearchedFor`, `TestEachOpenDatabaseHasOneRecordOrIsAnObstacle` and `drain-makes-sqlcipher-lose-commits`.

**Cost.** In a process with SQLite's code, any other file that is open with `O_NOFOLLOW`, or for so old a version without it, costs a search in the freeze, at about 0.25 s a GiB.
