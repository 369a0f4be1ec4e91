# A move misled a goroutine inside SQLite

**Found by** reading [the carrying of databases](../file-identity.md), before any release.

**How it showed.** After a move, modernc.org/sqlite closed its last connection and left its commits in the log, so a copy of the database's file alone would lack them.
By reading, it could also open a database through another's spare descriptor, if the two hosts' numbers collided.

**Cause.** A goroutine can be set aside between a `stat` and the comparison, where no thread shows it. Only one of three such places was caught, by the connection's lock.

**Fix.** `sqlite/goroutines.go` finds the runtime's list of goroutines, and the two functions that compare, in a stripped program too. While any goroutine is in one, the task runs on for a moment.
If they cannot be found, the move aborts. That replaces the guess by the lock, which also held up a task for as long as it sat in `BEGIN IMMEDIATE`.

Twelve goroutines wrote to twelve databases, and closed half of them after each row, beside constant garbage collection.

| Perch | Program | Moves | Rows | Errors |
|---|---|---|---|---|
| With no look at goroutines | Position-independent, linked externally | 40 | 165,145 | One log left, and one "readonly database" |
| As built | The same | 40 | 168,259 | 0 |
| As built | Linked by Go | 30 | 121,878 | 0 |

| Rejected on paper | Why |
|---|---|
| Tell a closing connection by its state | That is behind structures whose layout changes between versions. |
| Take any such address on a sleeper's stack | A stale one would stop every move. |

**Test.** `TestAProcessIsBusyWhileAGoroutineIsSetAsideWithAnID`.

**Cost.** Two reads of memory for each goroutine of such a program, in the freeze. It was not timed.
