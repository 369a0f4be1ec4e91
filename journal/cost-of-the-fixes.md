# What the fixes cost a drain

Each file in [bugs/](bugs) gives its own fix's cost. This is their sum, on the rack drain of 3,000 Go tasks, as the p99 stall of the worst group in ms.
The builds ran alternately on one idle virtual machine of 32 cores, and every promise held in each run.

| Seed | Before the fixes (3fe7a4c) | After (e485b9f) |
|---|---|---|
| 9101 | 57 | 20 |
| 9102 | 22 | 86 |
| 9103 | 16 | 9 |

Runs of one build differ by more than the builds do, so this shows no cost and rules out no small one. Neither build gave the 4 to 10 ms that was measured
on another machine, except once. Stolen time was not recorded during the runs.

## Against the last release

Later, the code with the fixes for overload and missed hosts (9ac939e) ran in turns with the release, on the same machine. Every run exited 0. Stolen time is in seconds of CPU, over the whole run.

| Seed | 9ac939e, ms | Stolen | 686155f, ms | Stolen |
|---|---|---|---|---|
| 9201 | 26.5 | 15 | 7.4 | 30 |
| 9202 | 11.1 | 18 | 3.8 | 13 |
| 9203 | 16.4 | 14 | 11.3 | 3 |
| 9204 | 6.0 | 15 | 13.4 | 10 |
| 9205 | 32.4 | 7 | 2.8 | 9 |

The median is 16 ms against 7, and the newer code was slower in four pairs of five. The first table suggests that this was there before most of the fixes, but nobody has traced it.
