# A namespace's worker gets help while cores are idle

## The problem

In a [drain of the whole rack](whole-rack-at-0-8.md), two of twelve clients' machines lost 25 to 50% of their time to the hypervisor. Each agent stayed at about one core while two to four were idle.
One fell behind for 30 s, and dropped 231,000 datagrams. The other was a second late, again and again, which set the p99 stall of every group.

A worker that serves one namespace can have its packets opened and sealed by other threads. That costs more in all, so it did so only if the machine had cores to spare.
It judged that by its own waits: under 5% of its working time. But stolen time is a wait too, and comes from every core alike. So help was refused exactly when it was needed.

[An earlier study](outlet.md) had found that threads gain under such a loss, and had dropped them because the outlet gained more. The two add up.

## Where a caller's agent spends its time

It sent 14,500 requests a second to 280 containers on 40 hosts, and took 0.78 of a core, of which 68% was in the kernel.

| Step | Share |
|---|---|
| Sends, with the benchmark's bridge and tunnel, which run in the sender's thread | 33% |
| Writes to the device, with the kernel's TCP and the task's wake-up | 25% |
| Reads of the device; of sockets | 6%; 4% |
| The path's own logic, and the cipher | About 30% |

No step is large enough that making it cheaper would bear the loss of half a core.

## The options

Six machines of 8 cores ran that load to 16 hosts. For 12 s the caller's agent was stopped for 55% of each 10 ms, on top of what the hypervisor took. The builds ran in turn.
Cells are the p99 of a request in ms, with the cores that were stolen from the caller's machine in brackets.

| | Under 1.5 cores stolen | Over 2 |
|---|---|---|
| Before | 405 (0.9); 302 (0.3); 1,354 (1.0) | 12,973 (2.9); 12,719 (2.1) |
| A second thread only for sending | | 18,272 (4.3); 12,728 (2.6); 20,029 (2.2) |
| Any help, whatever the waits | 30 (0.3); 87 (0.5) | 8,894 (2.8); 9,159 (2.5); 23,379 (3.8) |

At 24,000 requests a second and 40% of the time, which is over twice what one thread carries, single runs gave 13 s before (0.2), 22 s with any help (2.1), and 20 s with help from a load of 0.7 (2.1). The theft hides any difference there.

**The choice** is any help, provided that the kernel shows an idle core, and no quota has stopped the agent in the last second (`cores.Spare`). Under a quota, and on a full machine, nothing changes.
The kernel is asked only by a worker that is over 85% busy and waits, and at most every 50 ms. On six other machines:

| p99, ms | Before | After |
|---|---|---|
| 14,500 a second, with 45% of the time | 7,383 (0.8); 904 (1.3); 3,752 (0.1) | 320 (1.5); 24 (0.2); 398 (0.3) |
| 24,000 a second, never stopped | 2,146 (0.5) | 985 (0.5) |
| The agent's cores, in the first row | 0.53 to 0.68 | 0.64 to 0.78 |

## What is left

One thread still makes every read and write of the namespace's device, and runs the path's logic for it. With a quarter of a core, that thread is the limit.
To spread it needs a device with several queues, and a task's state split by peer. That was not built.
