# A watch misses what others do to its files during the freeze

It is still open for the cases in the last section. `TestAWatchHearsOfTheFreezesChanges` shows one.

**Cause.** The source's watch is last checked after the dump, and the target's exists only from the restore. A restore that makes files drops its own events too, and any real one among them. Nothing can put an event in a queue but a change to the file.

**Which changes matter.** One to the source's copy, after the last round, does not reach the target: the task sees no change and no event, as if it had come after the move.
One to the target's own files may as well have come before the task did. That leaves storage that the two hosts share under one kernel, and files that have arrived and that another then changes.

| Option | Verdict |
|---|---|
| The source looks at its queues again after the restore | A move has no such step. On shared storage the source's watch also hears the restore make sockets and deleted files, and a queue cannot be peeked at, so such a task would never move. Not built. |
| Overflow the restored queue, which tells the program that it may have missed events | It takes 16,384 events in every freeze, and invents one that many programs treat as fatal. Not built. |
| The source lists each watched directory, and the target compares | Every freeze of a watcher pays at both ends, though the source cannot know whether the target shares anything. Not built. |
| The target looks for a time of change that lies in the gap, and aborts the move | **Chosen.** |

**Fix.** The source sends the time before it finds its queues empty, and the watched inodes. At the end of a restore, the target looks at each watched file, or at a directory and its files, as far as the watch's mask asks.
For an inode that is the source's too, the gap begins at that time. For any other on a local disk, it begins when the last round had arrived. After an abort, the source's watch has the event, or the next move meets the change.

**Test.** `TestAChangeThatAWatchWouldMissAbortsAMove`, which also moves each program with no change.

**Cost.** Nothing for a task with no watch. Otherwise each end reads the watches' list once more, and the target opens each watched file. It lists a directory only if the watch is for its files' contents, at one `stat` for each name. This was not timed.

**Still open.** Times cannot show these:

- A removal from a directory in which the restore itself makes a socket or a deleted file, and so changes its time.
- Opens and reads. A task that watches for those is not searched at all, since it would hear the search.
- Changes to a tmpfs or a layer that was copied, whose times the restore sets, or to a server's files, whose times are by another clock.
- A change to a copy in the same tick of the clock as the last round, before Linux 6.13, and anything that only fanotify watches.

**With a standby** the first option is built, since a source is now watched until its release for late signals anyway. A standby refuses a socket on shared storage, so the source hears little of the restore. That closes the first case above for such moves, unless the target finishes and is released between two looks, which are a millisecond apart. A task that watches for opens or reads is refused. Changes to the target's own copy are as before.
