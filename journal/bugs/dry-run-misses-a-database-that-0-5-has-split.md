# A dry run misses a database that has two records after a move by 0.5

**Found by** an independent test of [the audit](programs-of-0-5-kept-its-losses.md). It is open.

**How it shows.** The dry run calls the program live, but each move freezes it and aborts.

**Cause.** A connection from before 0.5's move and one from after it have different records. The target refuses that. When the audit meets the same, it asks only whether the file has any sound connection.

**Not tried.** Reporting the audit's first look would refuse running programs that are caught opening a connection. It needs repeated looks.

**Test.** `dry-run-misses-a-database-that-0-5-has-split`.
