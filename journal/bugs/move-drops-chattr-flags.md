# A move dropped the flags `d` and `A` of `chattr`

**Found by** a reading of the fix for `move-drops-a-files-sync-flag`.

**How it showed.** In a test, a moved file lost them, or inherited those of the target's directory.

**Cause.** They were neither read nor set.

**Fix.** They travel in the field of a device's number, which 0.5 ignores for files and directories. An abort gives the target's directory its own back. A file system that cannot keep them refuses the move.

**Test.** `TestTheFlagsForBackupsAndAccessTimesAreKept`.

**Cost.** One call on the target for each file that is sent, and three for a directory. That was not timed.
