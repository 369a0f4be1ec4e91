# Seals doubled the room of a volume's small files

**Found by** an independent test of files. It came with [the journalling of volumes](crash-leaves-half-a-volume-that-another-names.md).

**How it showed.** 4,000 files of 4 KiB, each with an extended attribute of 40 bytes, did not fit in 26 MiB. The dry run passed, and the move aborted.

**Cause.** Beside that attribute a seal does not fit in an ext4 inode, so each file took another block until the round ended.

**Fix.** An arrival measures what each seal takes. Once they have 1 MiB, and a sixteenth of the free room, it syncs the journal and the files and removes the seals, as at a round's end.
A sync of the journal in place of each such seal would be far slower, and a reservation for them would refuse a task that fits. Neither was built.

**Cost.** More syncs, only for such files on a tight disk, and one `statx` for each seal.

**Test.** The script `seals-double-the-room-of-a-volumes-small-files`.
