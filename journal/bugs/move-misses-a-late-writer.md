# A move misses a process that opens a task's file just before the freeze

**Found by** a reading of [the fix for late containers](freeze-misses-a-new-container.md). It is open, as `move-misses-a-late-writer`.

**How it shows.** In `TestAWriterThatComesAfterTheLastRoundIsSeen`, a process of either host opens a file for writing after the last round, and the move goes on. On the source its later writes reach only the stale copy.
A process that is over 2 s old is looked at every 5 s at most, so it can be missed for that long.

**Cause.** The freeze does not read other processes' descriptors.

**What was tried.** A build that read them all in the freeze passed the test. But with 900 to 1,000 processes on a loaded machine, each host's look took 257 to 355 ms.
That did not cure it either, since a process can open the file after the look and before the commit. It was dropped. A cure would have to bar others from opening the files.
