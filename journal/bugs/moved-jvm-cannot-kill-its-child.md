# A moved JVM could not end its children

**Found by** an independent test of moves. 0.5 has it too.

**How it showed.** After a live move, `Process.destroyForcibly` silently did nothing, and `ProcessHandle.isAlive` was false for a child that ran.

**Cause.** From Java 9 on, the JDK compares a child's start time with the one that it has saved. Linux [cannot set one](move-still-disturbs-a-program.md).

**Fix.** The move is refused. A child of 5 s or more is refused before the freeze, and in a dry run; for a younger one, the freeze lets the task run on and stops it again, at least 50 times.
A JVM that has only inherited a child from a script moves, since no Java thread has started or awaits that.

**What failed.** With a single look in the freeze, a JVM that runs `echo` without pause lost 3 moves of 7 in `holds-busy-programs-move`.

**Rejected.** The saved time is a plain number in a heap that we cannot parse. A file mounted over the child's `stat` would show every reader, CRIU too, a state that never changes.

**Tests.** `javas_child` and `javas_inherited_child` in tests/memory, and the script of this name.

**Cost.** A JVM that is never without a child moves only cold. The freeze lists the processes once more, and reads the list of areas of each process that has children.
A handle of any other process, the JVM's own too, still goes stale: `move-changes-the-start-time-of-a-process`.

**Tried since.** A standby's child is born anew as well. In an emulation on one machine, the saved time was found as exactly one word of a 48 MiB heap, and a JVM survived 54 corrections of it and of its time of boot.
It was not built. Unlike a time in nanoseconds, this one is a round number of milliseconds, which a program's own record of the child's start may equal. The search reads the whole heap in the freeze, and has [Lucene's gap](move-closes-a-lucene-index.md).
