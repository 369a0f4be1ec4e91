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
