# A move missed a process that opened a task's file just before the freeze

**Found by** a reading of [the fix for late containers](freeze-misses-a-new-container.md).

**How it showed.** In `TestAWriterThatComesAfterTheLastRoundIsSeen`, a process opens a file for writing after the last round before the freeze, and the move went on. On the source its later writes reached only the stale copy.
A process that was over 2 s old was looked at every 5 s at most, so it could be missed for that long.

**Cause.** The freeze did not read other processes' descriptors. The rounds before it did, and that was also the largest cost of a drain: 310 ms of a core for each move among 40 containers.

| Attempt | Result |
|---|---|
| Read them all in the freeze | It passed the test. But with 900 to 1,000 processes on a loaded machine, each host's look took 257 to 355 ms. It was dropped. |
| Ask for a read lease on each file, which the kernel refuses while anybody has it open for writing | Kept in 0.6. A lease counts the task's own descriptors too, so it said nothing of a file that the task had open for writing. It cannot be used while the task runs, whose own `open` would wait or fail. |
| fanotify's opens and closes | They tell nothing of an open from before the move. Not built. |
| A BPF iterator over every process's files | Quicker than `/proc`, but it still grows with the machine, and sees one PID namespace. Not built. |
| Read the inode's count of writers with BPF, and compare it with the task's own | **Chosen.** |

**Fix.** `inodes.At` reads `i_writecount` and `i_mmap_writable`. If either is not zero, two iterators list the task's own open files and mappings, by their addresses in the kernel, so descriptors of one open count once.
Only a count that the task does not explain leads to a search of `/proc`, and that only gives the writer a name. In the freeze, and on the target, a writer with no name refuses the move too: a loop device, an NFS client, or a descriptor on its way over a socket.
No search had ever seen those.

A count misses one kind of writer that the search found: a process that has a descriptor for the task's own open, by `fork` or over a socket. So the rounds before the freeze also compare each open file's references with the task's, and search if there are more.
The freeze at first did not, since a dump has such descriptors too, and a review of the records listed that gap as `late-writer-is-still-missed`.
The fear of a search in every freeze was a wrong guess. In 24 moves of a container with one open log, half by each engine, the freeze never found a reference too many. So it now compares them too, three times before it searches.
A task whose files the kernel also holds, as an io_uring's registered files, pays for one search in its freeze. That has not been measured in a drain.

**What still searches.** A named pipe; a file on the target that is locked, or that another program may read; a volume that is about to be deleted; a kernel that cannot count; and a region with over 2,000 files, if asking about each would take longer.
Containers' mounts are still read from `/proc`, for each mount namespace.

**What no look cures.** A process may open the file after the freeze has asked. Its writes then reach the stale copy, exactly as those of a process that opens it a moment after the commit. A move back refuses to replace that copy.
That keeps `late-writer-is-still-missed` open, and `TestAWriterThatComesAfterTheFreezesLookLosesNothing` shows it. A later look only moves the instant.

**The attempt to make such a writer fail.** A script without Perch set the immutable flag on 10,000 files of an ext4 disk, as a freeze would on the source's copy.

| Then | Result |
|---|---|
| The flags' cost | 6.5 µs of a core for each file, so 65 ms of that freeze, and as much again before an aborted task could run |
| A writer appends to a file, or renames another over it | It fails, as it should. |
| A writer makes a new file there | It succeeds, unless the directory is immutable too. A program's directory can be one that others use, such as `/tmp`. |
| An operator deletes the stale copy | `rm -rf` fails for each file, even as root. |

The flag is on the disk. So a source that lost power in the freeze would come back with the task's only files unwritable, and no process left to clear them. That is worse than the bug, and it was not built.

Nor can any other guard be right. After the move, the path on the source is free for any use, such as a new task's. A process that opens it then makes the same calls whether it means the moved task's file or its own.

**Tests.** That test, `TestATasksOwnWritersCostNoSearch`, `TestAWriterThatSharesTheTasksOpenIsSeen`, `TestAWriterThatIsHandedTheTasksOpenLateIsSeen`, `TestAWriterThatNoProcessShowsIsSeenInTheFreeze`, and those of package `inodes`.
The last that is named failed at first: on a machine with few processes, a search was always "quicker", and so the kernel was never asked. Hence the floor of 2,000 files.

**Cost.** 3.6 µs for each file, against an estimated 10 for a lease, and 27 µs to list a small process. Loading the programs takes 19 ms on each host, before the freeze.
