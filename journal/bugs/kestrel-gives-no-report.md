# `kestrel` took 200 s to start its hosts, and gave no report

**Found by** the review of 0.7: seven runs on 32 cores, of 0.6 and 0.7. In the longest the drain ended on time, and minutes later the coordinator was idle.

All that follows was measured on four shared cores, which lost up to 30% of their time. They cannot hold the whole scenario: 8,500 idle hosts fill them.

## The start

**Cause.** A replica spends a ninth of its cores on hosts' hellos (`rpc.turnstile`), and times each by the wall clock, up to 10 ms. On a crowded machine the benchmark gave a replica two cores, however many the machine had. Five replicas then admit a host every 1 to 9 ms, which is 40 to 360 s for the fleet.

**Fix.** A crowded machine's replicas get a quarter of its cores each, and at least two. [Earlier runs](../whole-fleet.md#spinning-servers) show that idle cores cost a replica little.

| One replica starts 1,000 hosts, in turn | s |
|---|---|
| Sized for two cores | 4.9, 6.8, 6.6 |
| Sized for eight, on the same four | 4.1, 4.1, 3.5 |

The second row is bound by those four cores. No test covers this, since it is a speed.

## The end

**The long wait was not reproduced.** One way to it was found by reading. After the traffic, the coordinator asked each process for a sample in turn, and waited up to 2 s for each. It does so at least three times. With 400 processes that are too busy to answer, each time takes 800 s, in silence, with the coordinator idle. The nodes' command is `exe`, so a list of processes named `perch` then shows only the coordinator.

**Fix.** Processes are asked together, which bounds a poll at 14 s on 32 cores (`TestBusyProcessesAreWaitedForTogether`). Each step after the traffic prints a line, so a slow one has a name.

**Wrong guesses.**

| Guess | What was measured |
|---|---|
| The judge is quadratic | 2 million tasks and 88,000 streams take about 20 s, in a flat profile. |
| The journals or the directories are slow to read or remove | 200 processes' take 2 to 5 s. A run of 8,500 hosts ends 10 s after an interrupt. |
| Hosts have become dearer to start | 4,000 take 18 and 28 s at c9eb9f4, which was warm in 41 s on 32 cores, and 22 to 49 s now. The machine explains most of it. |
| Overload alone shows the serial poll | 200 processes with 280,000 messages a second still answered at once: 26 s from the end of the set-up, with the fix and without. |

**Cost.** None measured.
