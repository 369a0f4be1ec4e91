# CRIU could not restore a timer of a container's first thread

**Found by** an independent test of the fixes of timers (`go-program-under-its-profiler-never-moves`).

**How it showed.** Every move by CRIU of a Go container with its profiler on aborted in the restore, though the dry run had passed it.

**Cause.** The profiler gives each thread a timer that signals it. In a PID namespace, CRIU 4.2 writes the timers' images before it has learnt the first thread's id, and so takes that from memory which it has not set. Its own commit fde7fb1b3 mends that for later releases. A stray value that was another thread's id would have sent the signals there in silence.

**Fix.** The source reads from `/proc/PID/timers` which timers signal the first thread, and writes its id in their images. That costs one more read for a process that has timers. If the stray value is zero, CRIU's dump fails and the move aborts unharmed; that has not been seen.

**Tests.** `TestCRIUCarriesATimerOfAContainersFirstThread`, and the script.
