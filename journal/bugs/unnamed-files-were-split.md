# A move parted a file from its name, or its descriptors from each other

**Found by** a reading of the code, after a report that 0.6 split some files from `O_TMPFILE`. 0.5 refused them all.

**How it showed.** Each row needs one file that is still to be linked, and another in the same process. Each lost writes with 0.6's code.

| The other file | What a move did | Habit in `TestStateIsCarried` |
|---|---|---|
| It has been linked, and is still open | Its descriptor got a nameless copy. Later writes never reached the name. | `linked_file` |
| It was linked, opened by that name, and removed | Only the first descriptor got the copy. The second, and a mapping, kept the old file. | `linked_and_removed_file` |
| It was made with `O_EXCL`, and a child has it too | Only the parent got the copy, which could then be linked. | `unlinkable_file` |

**Cause.** The target copies a file that may yet be linked into a new one, since CRIU restores it as a deleted file. The source chose those files by two guesses:
the descriptor's name in `/proc` is `#NUMBER (deleted)`, and its *process* has some file that can be linked. But a descriptor keeps that name for life, whatever is linked later.

**Fix.** The file's own inode is asked for `I_LINKABLE`, by `inodes.IsLinkable`. A file with that mark has never had a name, so all its descriptors are found.
The target also checks that the restored file has no name, and that nothing but the listed descriptors leads to it. Otherwise it keeps what CRIU made.
That covers a source of 0.6, which still sends its guesses, and so every program that 0.6 started.

| Option | Verdict |
|---|---|
| Go by `st_nlink` alone | It mends the first row only. A file of `tmpfile(3)` would become one that can be linked, and be refused whenever it is mapped. Not built. |
| Try `linkat` | It would change the file. Not built. |

**Found on the way.**

- The check for a mapped unnamed file compared names. Two tmpfs mounts both have a `#12`, so a move was refused for another file's mapping. It now compares inodes. `holds-files-from-o-tmpfile` showed that after the main fix had passed every Go test.
- A descriptor with `O_PATH` for such a file aborted each move in the freeze, since it has no place to seek to.
- A time of zero stood for "no time" among a deleted file's attributes. So the copy of an unnamed file with that time could not be given it. The format stays as it is: the reader of a deleted file's attributes now always sets the time. `unnamed_of_time_zero` has both.

**Wrong guesses.** That an overlay miscounts the names of a linked file, and that a file which grows or is linked in mid-move is cut short. The script does both in a layer, a bind mount, two kinds of tmpfs, a volume and `/tmp`, and found neither.

**Cost.** About 4 µs for each descriptor with such a name, in place of a list of its process's files. A target with such a file reads each process's `maps` once more.
