# A program of 150 small processes was refused for its forecast

**Found by** an independent test, with the case `many-processes` of `holds-ordinary-tasks-move`.

**How it showed.** "It would stall for about 2.6s, and may for 2s: it has 151 processes."

**Cause.** There were two. The mover stopped, visited and continued a family's processes one at a time, and each of those steps mostly waits for a process to be scheduled.
And the forecast had one price for every process, which had been fitted to Python's workers. Most of that is for their mappings of files, and a `sleep` has a fifth as many.

**Fix.** Up to eight processes of a generation are now stopped at once. The same goes for taking them out of the vDSO, completing their memory, carrying on their sleeps and continuing them. Parents still stop before their children, and go on after them.
The list of the first process's children is no longer read for each process. The price is now 6 ms for a process, and 0.12 ms for each mapping of a file.

These are freezes in ms, three moves a run, on four cores that other tests shared, at a load of 190 to 250. No calm machine was free, and the steps were not timed apart.

| Program | Forecast before | Before | Forecast after | After |
|---|---|---|---|---|
| One Python | 91 | 151, 112, 190 | 86 | 118, 103, 130 |
| With 150 `sleep`s | 2,556 | 3,028, 2,786, 2,860 | about 1,700 | 1,808, 1,876, 2,456 |
| The same, run again | | 2,951, 3,295, 3,458 | | 3,036, 2,638, 2,728 |
| The same, at a load of 70 to 160 | | 2,894, 2,653, 2,915 | | 2,454, 2,592, 2,568 |
| With 30 forks of 170 areas each | 576 | 1,621, 2,844, 2,762 | 576 | 1,771, 1,906, 1,689 |

The forecast is for hosts with CPU to spare, so the best of the crowded runs bounds it. On these crowded cores most such freezes were still over 2 s.

**A wrong turn.** We first priced every mapping, which fits the last row better. But it would have refused 50 workers with 150 modules each, which 0.7 moves. So at most 75 count for a process, and no process costs more than before.
Such families are still [frozen for longer than forecast](freeze-outlasts-its-forecast.md).

**Tests.** That case, which CI now plays in `holds-tasks-at-rest-move`, and `TestSmallProcessesAreCheaperThanAnInterpretersWorkers`.
