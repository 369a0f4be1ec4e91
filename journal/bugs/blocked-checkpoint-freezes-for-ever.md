# A `Checkpoint` that blocked kept its move open for ever

**Found by** a review of the third release.

**How it showed.** After 45 s the move was still open, and the task could not be deleted.

**Cause.** The move's timer was stopped for the checkpoint, and the limit of 30 s began only once that returned. No call cancelled a move.

**Fix.** A move aborts after 30 s without progress, or when it is cancelled, and the task can then be deleted. It stays frozen until its own `Checkpoint` returns, since its callbacks never overlap.

**Tests.** `TestATaskWhoseCheckpointBlocksCanBeLeftAndDeleted`.
