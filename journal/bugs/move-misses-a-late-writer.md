# A move misses a process that opens a task's file just before the freeze

**Found by** a reading of [the fix for late containers](freeze-misses-a-new-container.md). It is open, as `move-misses-a-late-writer`.

**How it shows.** In `TestAWriterThatComesAfterTheLastRoundIsSeen`, a process opens a file for writing after the last round before the freeze, and the move goes on. On the source its later writes reach only the stale copy.
A process that is over 2 s old is looked at every 5 s at most, so it can be missed for that long.

**Cause.** The freeze does not read other processes' descriptors.

| Attempt | Result |
|---|---|
| Read them all in the freeze | It passed the test. But with 900 to 1,000 processes on a loaded machine, each host's look took 257 to 355 ms. It was dropped. |
| Ask for a read lease on each file, which the kernel refuses while anybody has it open for writing. Read descriptors only to name that writer, or if there are so many files that it is quicker. | **Kept.** The last round now finds any writer on the target, and on the source any of a file that the task has closed. It costs a freeze five calls for each closed file, up to the time of one such look. Timings on an overloaded machine varied tenfold, and showed nothing. |

**Still open.** A lease counts the task's own descriptors too, so it says nothing of a file that the task has open for writing.
And no look cures the rest: a process can open a file after it and before the commit. A lease holds that process up, but cannot make its call fail.
