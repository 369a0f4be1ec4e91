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
