# One task's timer stopped every other timer of its host

**Found by** an independent test of moves and forwarding.

**How it showed.** A Go task kept setting its timer to a time that had passed. A neighbour's stream was silent for all 8 s that were watched (`late-timer-starves-its-host`).

**Cause.** That timer was always the earliest in the host's heap, so it took every turn.

**Fix.** A task that is still due after its turn goes behind its lane's other work. The neighbour's longest stall is now 28 ms.

**Tests.** `TestATaskWhoseTimerIsAlwaysLateStarvesNoOther`, which was written later, and fails with the fix taken out.
