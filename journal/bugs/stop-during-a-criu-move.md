# Stopping `perch run` during a CRIU move did not stop the program

**Found by** an independent test of CRIU moves.

**How it showed.** SIGTERM came while the task was frozen. `perch run` exited 0, or 143, and the program ran on at the target, never signalled.

**Cause.** The signal went to the source's stopped copy, which was then discarded. `perch run` forgot that it had been interrupted once the task had moved.

**Fix.** Signals wait in the supervisor while a move holds its copy. A checkpoint fails if one is waiting at its start or its end, or if the program has been told to end. The move aborts, and the signal is delivered at `resume`.
After the checkpoint, the supervisor asks the agent to keep the task, which it does until it has released it.

**Tests.** `TestSignalsWaitForAHeldCopyAndKeepItHere`, `TestAFrozenTaskIsKeptOnRequest` and `TestCRIUStopsAProgramThatIsBeingRestoredElsewhere`.

**Cost.** Any passed signal but SIGWINCH aborts a move in its freeze. Agents' local socket has one more request.

**What failed.** Refusing only in the checkpoint passed the tester's script, and missed a signal that came while the target restored. A host's certificate may neither cancel a move nor delete another host's task, so the store could not help.

**Left.** A signal that comes once the task has been released, in the moment before `perch run` exits, follows the move and misses the program. `perch run` says so, and exits 1 if it was told to stop.
No fix can close that moment: the release is this copy's exit, and `kill` succeeds on any process that has ended and has yet to be collected. Passing signals on to the target would only move the
moment to `perch run`'s own exit. The supervisor now reports after it has passed on the last output and not before, since a slow reader made that a long silence.
