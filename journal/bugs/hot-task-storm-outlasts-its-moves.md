# A hot task's storm outlasts its moves (open)

**How it shows.** A task with 30,000 senders moves twice, and its streams stall for about 10 s (`hot-task-storm-outlasts-its-moves`). [Four earlier cures](../one-measure-of-overload.md#a-hot-tasks-storm) failed.

**Cause.** The task's thread loses its core to the benchmark's other 63 hosts. Each host printed its counters twice a second, on eight cores:

| Each second | Before the moves | Just after |
|---|---|---|
| CPU of the task's host, s | 0.8 | 0.3 to 0.6 |
| Packets that it handles | 60,000 | 9,000 to 16,000 |
| CPU of the other hosts, s | 5 to 6 | 7.1 |
| Copies that they send through routers | about 0 | 16,000 to 29,000 |

The thread needs most of a core. The senders' retries and timers fill the machine, and it then gets only an equal share. On six cores of this machine the scenario fails with no move at all.

| Tried, on eight cores in all | Longest wait after a commit in each run, s |
|---|---|
| As it is | 10.6, 10.5, 10.7 |
| A. No retry for a peer's first second of silence | 8.8 |
| A, and B: no stream times out in under 1 s | 0.4, 10.0, 9.0, 10.0 |
| C. A thread that is behind holds its sends for up to 40 ms | 10.6, 10.0, 10.7 |
| A, B and C | 2.2, 9.0, 9.0 |
| **The code as it is, with two of the cores kept for the task's hosts** | 0.3, 0.3, 0.1, 0.1 |
| The same with 32 hosts, and freezes of 0.5 s and of 1.5 s | 1.0 and 1.6 |

A and B are as much patience as the 2 s leave room for, so a better rule for backing off is unlikely to cure it. None was kept.
A host that does not share its cores with its senders showed no storm, even after 149,000 retransmissions.
