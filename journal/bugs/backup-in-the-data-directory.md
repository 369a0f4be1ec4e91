# A replica's start deleted files that it had not made

**Found by** an independent test of the third release.

**How it showed.** A backup that was saved in a data directory as `snapshot-monday.db` was gone after the next start, even if the replica had been restored from it.

**Cause.** The start removed leftover snapshots by the prefix of their names.

**Fix.** A file is removed only if its name is exactly a snapshot's, with 16 hexadecimal digits, and it begins as a snapshot does, or with as much of that as a power cut
leaves. The name alone is not enough, since a date and time can have 16 digits.

**Test.** `TestOnlySnapshotsAreRemoved`.

**Cost.** None.
