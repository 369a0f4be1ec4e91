# After a live move, `tail -F` repeated its log, and `find` gave up

**Found by** an independent test of moves. Those two are fixed, and the bug is open for other programs.

**How it showed.** `tail -F` shipped a whole log again. A `find` that was seven directories down stopped with an error, after 2,000 of 4,000 files.

**Cause.** Both remember a file's device and inode numbers, and a copy has others. [file-identity.md](../file-identity.md) has the four attempts to keep the numbers: a loop device, `inode_goal`, an overlay and FUSE.
Each loses the device's number, parts a task's locks from its host's, or adds a way to lose data.

| Program | Fix | Why not the other |
|---|---|---|
| GNU `tail` | The target writes the copy's numbers into its record. The source believes a record only if it has the numbers, the type and the descriptor of an open file. | A refusal would also stop `tail -f`, which has the same record and is not harmed. |
| `find`, `du`, `rm -r` and other users of gnulib's `fts` | The move is refused while the heap has an entry of that library for an open directory. The obstacle counts as passing. | The numbers are also the keys of its table of cycles, and most are of directories that are not open. |

**Cost.** A process named `tail` has its heap read in the freeze, which is some 20 KiB. A process that has only directories open now has its heap searched too, within the same budget. Release 0.7 ignores the records, so a move to it still misleads `tail`.

**Tests.** The scripts `move-makes-tail-repeat-a-log` and `move-cuts-a-walk-of-a-tree-short`, which failed before.

## What is left

- A `tail` that is frozen between its `stat` and its comparison, which are microseconds apart, still repeats its log.
- A program that keeps the numbers in any other form. `move-misleads-an-interpreter-about-its-log` is expected to fail.

No search can end the second. Python keeps the two numbers as separate objects, and a program may as well keep their text or their hash. A result of `stat` that is kept to compare has the same bytes as one that is kept for its size,
so even a search that knew every interpreter would have to refuse most of their programs. Only a copy with the same numbers would do, and that needs each task's files on a file system of their own from the task's start.

The refusal of walks at first kept `find -exec` in a flat directory from moving for as long as its jobs ran (`batch-job-under-find-never-moves`, by an independent test). A walk that is in its first directory has no way back to check, so it moves. With `-xdev` it may then take the directories below for another file system's, as under 0.7.

That test found three more:

| Script | Cause | Outcome |
|---|---|---|
| `large-tail-lengthens-its-freeze` | The freeze read the whole heap of any `tail`, which took over 600 ms for 700 MB. | It reads the first 4 MiB, since `tail` makes its records before it reads any data. |
| `walk-that-begins-in-the-copy-is-cut-short` | In a directory of 10,000 files, the heap of `find` was over the freeze's budget of 2 MiB, and was skipped. | The heaps of `find`, `du` and `rm` have a budget of their own, of 64 MiB. That can add about 30 ms to a freeze. |
| `walk-that-follows-links-skips-directories` | `find -L` keeps no directory open, and the search knows only the numbers of open files. With `-xdev` it then takes each later directory for another file system's, and exits with 0. | Open. To search a walker's heap for the device alone has not been tried. |
