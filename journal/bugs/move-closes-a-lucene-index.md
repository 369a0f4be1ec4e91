# A live move closed a Lucene index

**Found by** an independent test of programs, with `move-closes-a-lucene-index`.

**How it showed.** After the move, the next write failed with `AlreadyClosedException: Underlying file changed by an external force`.

**Cause.** A copy has a new time of birth, and Lucene compares that of its lock before each write.

**Fix.** A live move is refused while a JVM that reads such times has a local `write.lock` or `node.lock` open for writing. It can move cold.

**Test.** `TestAnOpenLuceneIndexMovesOnlyColdIfItsJVMKnowsBirths`, and the script with Lucene 8 in `LUCENE`.

**Cost.** Those tasks no longer move live.

**Still open.** Any other program that compares times of birth sees the change, as the script does without `LUCENE`. Linux has no call that sets one.
Tried by hand on ext4, `cp -a`, `touch -d` with an earlier time, and a POSIX tar archive each left the copy its own. Only a copy of the whole file system keeps it, which [failed for other reasons](../file-identity.md).

**Tried since.** A standby does not help: its files are copies too. The other way is to correct the JVM's memory, as is done for SQLite.
That was emulated on one machine. A busy Lucene was stopped, its lock was replaced, and every aligned word with the old time in nanoseconds was given the new one. There were 373 to 472 such words.
In three runs a request failed after 43, 60 and 126 stops. The likely cause is a stop between `statx` and the comparison, when the time is in a register or in two fields. In compiled Java code we cannot tell that moment.
One closed index in a hundred moves is worse than a refusal. The search would also read the whole heap in the freeze, and change any equal time of modification.
