# A source's bad disk was blamed on every target

**Found by** an independent test of drains.

**How it showed.** A source could not read a program's volume, and `perch status` named three sound hosts as failing moves: `sources-bad-disk-is-blamed-on-every-target`.

**Cause.** A source leaves any failure among the machine's files to its target, since it does not count if both share those files. So the target refused the move, and the store blames whoever refuses.

**Fix.** If a local file system gives `EIO`, `EUCLEAN` or `EBADMSG`, the source fails the move itself, as `checkpoint_failed`.

**Cost.** A move now also fails if the target mounts that damaged directory from the source, and the error comes before the proof of that.

**Test.** The script.
