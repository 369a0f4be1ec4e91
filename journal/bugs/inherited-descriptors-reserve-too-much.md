# Inherited descriptors kept a small task on its host

**Found by** an independent test of the changes to moves.

**How it showed.** A server of 4 MiB with 800 logs and 30 workers could not leave a host with 350 MiB free, since its move "needs 396 MiB". A like move took 91 (`inherited-descriptors-keep-a-small-task-on-its-host`).

**Cause.** The [cost of a descriptor](../room.md) was measured with sockets that each had an open file, and was charged for every descriptor of every process.

**Fix.** A descriptor that has the same number and open file as an earlier process's costs 4 KiB at the source, 2 at the target, and 16 bytes of the task's size. The first is rounded up from that one measurement, and the second keeps the ratio of the other costs.

**What it costs.** One `kcmp` for each such descriptor, before the freeze.

**Tests.** `TestAnInheritedDescriptorCostsLessThanAnOpenFile`, and the script.
