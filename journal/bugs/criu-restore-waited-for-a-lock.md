# A file lock froze a CRIU move for 31 s, and left a restore stuck

**Found by** an independent test of CRIU moves.

**How it showed.** A server held `flock` on a file that both machines saw. Its move aborted after 31 s with no reason, and CRIU stayed at the target, waiting to take the lock from the live task.

**Cause.** The stopped source keeps its locks so that it can resume, and CRIU waits for them. `Restore` ignored its context, so `Discard` never ran.

**Fix.** A restore is watched. If its step is cancelled, or one of its processes sits in one lock call for 250 ms, its processes are killed. The abort names the file. In the tester's script a client then stalled for 0.46 s.

**Tests.** `TestARestoreThatWouldWaitForEverIsEnded` and `TestCRIURefusesAFirewallOrASharedLock`.

**Cost.** Such a task still cannot move, and each try freezes it for half a second.

**Not chosen.** Letting go of the lock at the source would let a third program in. Trying it before the freeze would need a container's paths resolved at the target.
