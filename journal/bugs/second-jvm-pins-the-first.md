# Two JVMs of one user could not move

**Found by** an independent test of programs, with `second-jvm-pins-the-first`.

**How it showed.** Each move was refused: the other task "also uses /tmp/hsperfdata_root/PID".

**Cause.** A JVM opens its neighbours' counters as it starts, to see whether they are stale. The record kept that for good.

**Fix.** In such a directory only the names count that the program has made, or still has open or mapped.

**Test.** The script.

**Cost.** None.
