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

## The fixes of 0.7, on drains of containers

03d60170 and 489f5c0b ran in turn on one virtual machine of 32 AMD EPYC cores, three times each. Every move committed, and every value was right.
`full-host` had all 32 cores, and not the 8 for its source that it asks for. Each cell has the three runs in order.

| | 03d60170 | 489f5c0b |
|---|---|---|
| `container-rack`, seed 7302: worst group's p99 stall, ms | 5,928; 2,817; 5,991 | 2,476; 2,568; 3,961 |
| Writes that waited over 2 s | 121,146; 40,771; 173,950 | 17,942; 597; 60,226 |
| p99 delay in a copy, ms | 1,761; 1,216; 1,250 | 705; 328; 2,848 |
| Drain, s | 110; 60; 71 | 64; 60; 63 |
| Copies sent | 1.20; 1.15; 1.17 | 1.17; 1.13; 1.14 |
| Stolen cores | 3.8; 0.03; 0.7 | 0.3; 0.4; 0.1 |
| `full-host`, seed 7301: worst group's p99 stall, ms | 933; 1,363; 1,181 | 1,065; 763; 1,272 |
| Drain, s | 14.8; 15.9; 14.1 | 14.3; 12.3; 14.0 |
| Copies sent | 1.20; 1.18; 1.18 | 1.15; 1.13; 1.14 |
| Stolen cores | 1.1; 2.7; 0.2 | 0.3; 0.1; 0.6 |

The release's first `container-rack` lost over a tenth of its CPU, and says nothing of speed. The ranges overlap, so this shows no cost, and proves no gain. One was expected, since rounds
[no longer read every process's descriptors](bugs/mapped-writes-escaped-the-list-of-holds.md). `container-rack` broke the 2 s promise in all six runs.
