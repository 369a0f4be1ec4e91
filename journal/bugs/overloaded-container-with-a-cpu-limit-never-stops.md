# An overloaded container with a CPU limit never stopped

**Found by** an independent test of the system's limits.

**How it showed.** A container with half a processor had 200 busy threads. Each move aborted with "the thread has not stopped": `overloaded-container-with-a-cpu-limit-never-stops`.

**Cause.** A stop waited for a process's first thread before it interrupted any other. That thread needs a processor to stop on, and queued for the quota behind 199 that ran on.

**Fix.** If the first thread is runnable and has not stopped within 5 ms, the others are interrupted too. Each then takes microseconds of the quota. The script's drain now takes 0.9 s.

**Not chosen.** Always to interrupt all at once. A first thread that is about to run another program would then wait for its tracer to collect the others.

**Cost.** One more system call for each process that is stopped.

**Test.** The script.
