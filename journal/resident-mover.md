# Towards one resident mover on each host

**The problem.** A drain started three movers for each container: for its survey, for the move's check, and for the move. Each started the binary, parsed the kernel's types and loaded its BPF.

**The first step: one process makes all of an agent's checks of containers.** A check needs no mounts, priority or notes of its own. Only the probe of threads was tied to one task, and it now reads its namespace from a map.

One run each of a drain of 40 small containers, on the same seed. The movers' time is `perf record -e cpu-clock` at both ends. Four cores were far too few for the scenario, so both runs broke the 2 s promise, and their stalls say nothing.

| Build | Movers' CPU-seconds | Drain, s | p99 stall, s | Committed |
|---|---|---|---|---|
| A mover for each check | 74 | 117 | 27 | 40 |
| One process for all checks | 47 | 86 | 31 | 40 |

**What still ties a move to a process of its own.** The freeze's priority is the whole process's. A target applies network settings to its own namespace. A program's mover must have the program's mounts.
The checks still run three times, since `handoff` asks for them.
