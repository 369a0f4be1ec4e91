# One hung host kept other racks from being safe

**Found by** an independent test of the third release.

**How it showed.** A hung host left 64 moves open, which kept 55 hosts in other racks from being safe. Cancelling closed none (`dead-host-blocks-another-racks-drain`). It also stopped a drain with a limit (`hung-host-stops-a-limited-drain`).

**Cause.** Only a host's word closes a move. The source gave none, and the target's "no" did not say whether it had restored the task.

**Fix.** A target that has never restored says `Refused`, which aborts the move. A silent source's moves leave a drain's count after 1 s, and are cancelled after 10 s, or at once if they hold up another task. A drain says what it waits for.

**Tests.** `TestAHungHostDelaysOnlyItsOwnTasks`, `TestAHungSourceDoesNotHoldUpTheDrainOfItsTarget` and `TestCancellingClosesMovesOffASilentSource`.

**What failed.** Cancelling after 1 s aborted the moves of a flooded host that could have finished them ([drains' troubles](../drain-troubles.md)).
