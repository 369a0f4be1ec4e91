# What the fixes of 0.8 cost a drain

Each bug's file has its own cost. This has their sum. The two builds ran in turn on an otherwise idle virtual machine with 32 AMD EPYC cores. Every move committed, a standby carried each, and every value was right.

| `full-host`, with 8 cores for the source; seeds 41001 to 41003 | cef49522 | 8f45d6c3 |
|---|---|---|
| Worst group's p99 stall, ms | 50, 38, 45 | 56, 59, 42 |
| Median freeze, ms | 18.8, 17.3, 15.9 | 20.1, 18.6, 18.5 |
| Drain, s | 11.4, 9.6, 9.7 | 10.1, 9.6, 10.3 |
| CPU-seconds a move at the source | 0.79, 0.69, 0.69 | 0.72, 0.70, 0.76 |
| Stolen, s | 1.33, 0.10, 0.12 | 0.11, 0.13, 0.12 |

So a freeze is 1 to 3 ms longer. The slowest, which are JVMs', may be 10 ms longer, but the ranges overlap.

The later build 7dd638ab ran on a slower and noisier machine, again in turn. Every move committed, by a standby, and every value was right.

| Scenario, seed | p99 stall, ms: cef49522; 7dd638ab | Drain, s | p99 delay before it, ms | Stolen, s |
|---|---|---|---|---|
| `container-rack`, 42001 | 1,965; 664 | 64; 57 | 11.8; 9.2 | 40; 41 |
| `container-rack`, 42002 | 1,712; **3,730** | 49; **78** | 10.3; 17.6 | 15; 39 |
| `full-host`, 42003 | 64; 74 | 14.0; 13.2 | 7.9; 8.7 | 2.6; 0.3 |

**The second run of 7dd638ab broke the promise of 2 s,** for 93,793 writes to the busy redis. The machine was already slower before that drain, but two pairs cannot rule out the fixes. The outlet, which begins at 50 ms of backlog, is the first suspect. That is still to be measured.
