# A step was killed with its agent, or outlived it, and some had no ending

**Found by** independent tests of move programs.

**How it showed.** An agent that stopped killed CRIU in mid-checkpoint, and 5 of 5 connections were reset. A script's child survived instead, and stopped the task after `resume`.
`discard` never came if DEL or a crash came first, and a failed `resume` was only logged, so the task stayed stopped and was listed as running.

**Cause.** A step was a child process with a time limit, and nothing recorded that it had begun.

**Fix.** A step is told to stop and is waited for, its ending is saved before it begins, and a `resume` that fails three times loses the task ([movers](../movers.md#endings)). The tester's scripts pass.
A failed `resume` is still only logged if `checkpoint` had failed by itself, since a mover that cannot handle a task fails both.

**Tests.** `TestResumeWaitsForAProgramThatWasTold` in `mover`, `TestEveryStepGetsItsEnding` and `TestFailedResumeReachesTheCaller`.

**Cost.** A cancelled step may take 25 s to end.
