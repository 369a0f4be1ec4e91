# A rehearsal's copy replaced the task of a host that was silent

**Found by** reading the [fix for a host that answers](restores-ended-live-tasks.md), and then run.

**How it showed.** The fleet's host was paused across a restore. A spare from a rehearsal with the fleet's keys rejoined, took its task, and the live copy was stopped.

**Cause.** Holding the spare back had broken `answering-host-is-called-silent`, where the silent host is dead. So the store guessed that it was.

**Fix.** It no longer guesses. The stranger's other tasks are taken, and it is not listed as silent. The contested ones wait until the silent host answers or is stated to be off.

**Tests.** `TestAStrangerTakesNoTaskFromASilentHost` and `rehearsals-copy-beats-a-paused-host`.

**Cost.** A real restart that the routers missed stays out of reach until the dead host is stated off, and its host takes no orders meanwhile.
