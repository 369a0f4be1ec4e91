# A program reads the target's file in a directory that nobody declared

**Found by** an independent test of volumes. It is open, and no fix is possible while a program sees its machine's files.

**How it showed.** `undeclared-directory-stays-behind`: a program has only called `stat` on `/var/lib/archive/table`. After a move it reads the target's file of that name. Its own is still on the source.

**Cause.** A move takes what was declared, opened or changed.

**Why no mover can be right.** `holds-program-reads-its-new-machines-own-file` has the same program, calls and kinds of file. There the file tells of the machine, so the right result is that
the program moves and reads the target's, as the manual of 0.5 promises. To carry the file, to hide it and to refuse the move are each wrong for that script, and nothing else is right for the first.
Only `--volume` tells them apart.

**Attempts.** A refusal is the cheaper mistake, so these sought a record of lookups, by which to refuse. Both were prototypes, on Linux 7.3.

| Attempt | Result |
|---|---|
| fanotify, with every event that tells of a file's use | `stat`, `access` and an `O_PATH` open raise none. |
| Bind each undeclared directory on itself in the program's namespace, and mark that with `MNT_EXPIRE`, which any lookup clears | It tells exactly which were looked into. But a rename between two fails with `EXDEV`, and a rename of one with `EBUSY`, in programs that never move. A `stat` of the directory itself counts too, so `ls -l /var/lib` would pin a program for good. |

| Rejected on paper | Why |
|---|---|
| Seccomp, or tracing the calls | It costs every lookup, and like the above misses a path that the program knows only from a catalogue. |
| Record lookups by BPF, and refuse if such a file differs on the target, outside known machine directories | A review proposed it. The record would be exact and cheap, but the two scripts give the same record: one `stat` of a file two levels below `/var/lib`, which differs on the target. No list of directories has `site` and lacks `archive`. It would also refuse every program that has listed a directory of logs. |
| Hide the target's files that differ from the source's | That hides `/var/lib/dbus/machine-id` too. An exact comparison reads all other data on both machines in every move. One by sizes would pass the script and leave the bug. |
