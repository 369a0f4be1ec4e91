# A container with the least weight never stopped on a busy host

**Found by** an independent test of the system's limits.

**How it showed.** A container had the CPU weight of a pod with no request, and another kept every core busy. Each move aborted before its freeze with "the thread has not stopped", and the drain gave the task up: `best-effort-container-on-a-busy-host-never-stops`.

**Cause.** A thread needs a core to stop on. Only the freeze raised the task's own weight, so the stop that begins the tracking of its writes had 1 s at a weight of 2.

**Fix.** If that stop has not ended after 50 ms, the task's cgroup is raised until it has (`priority.RaiseIfLate`).

**Not chosen.** To raise it for every such stop. Some threads still run then, and a program may size itself by the weight that it reads.

**Cost.** A task whose stop is late can read the raised weight for that moment.

A weight does not lift a quota, which took [another fix](overloaded-container-with-a-cpu-limit-never-stops.md).

**Tests.** The script fails without the fix. `TestOnlyALateStopIsRaisedAndThenLoweredBeforeItEnds` covers the timing.
