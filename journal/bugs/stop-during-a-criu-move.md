# Stopping `perch run` during a CRIU move did not stop the program

**Found by** an independent test of CRIU moves.

**How it showed.** SIGTERM came while the task was frozen. `perch run` exited 0, or 143, and the program ran on at the target, never signalled.

**Cause.** The signal went to the source's stopped copy, which was then discarded. `perch run` forgot that it had been interrupted once the task had moved.

**Fix.** Signals wait in the supervisor while a move holds its copy. A checkpoint fails if one is waiting at its start or its end, or if the program has been told to end. The move aborts, and the signal is delivered at `resume`.

**Test.** `TestSignalsWaitForAHeldCopyAndKeepItHere`.

**Left.** A signal that comes after the last byte of the checkpoint, while the target restores, cannot stop the move. The source has no say by then, and a host's certificate may neither cancel a move nor delete another host's task.
`perch run` then says that the program runs on, and for a stop it exits 1.
