# The busiest task left a starved source last

**Found by** the [study of the whole rack](../where-the-time-goes.md), and repeated by an independent test of overload.

**How it showed.** On the rack's last source, the two busiest tasks had 27% of the traffic, and left after 108 and 116 s of 123. In `busiest-task-leaves-last`, the task with all the traffic is the last of ten.

**Cause.** Small tasks started in the order of their addresses. Serving comes before moving, so the traffic that stayed kept the movers starved to the end.

**Fix.** A source ranks its tasks by their packets (`handoff/busiest.go`), and sends the ranking in its `Room`. A drain asks each source for a fresh `Room`, and takes that source's tasks up in its order (`driver/briefing.go`).

**Not chosen.**

- To sort the moves that wait at the source. Only a few are open there at a time, so the order is the store's to give.
- To put each task's traffic in its assessment. The order would then be known only after every check, and those fill a source's first 10 s.
- To rank by processor time. It is the agent, at the top priority, that starves movers, and its work follows packets.

**Cost.** A drain begins one round trip and one measurement of free memory later, or 500 ms later if that `Room` is lost. A `Room` grows by up to 258 bytes.

**Tests.** `TestASourceTellsTheLeaderWhichTasksHaveLatelyBeenBusiest`, `TestADrainStartsASourcesBusiestTasksFirst`, and the script.
