# A cancelled restore kept its copy

**Found by** an independent test of the clients and connectors.

**How it showed.** A move was cancelled during a move program's `restore`, which then attached a namespace. `discard` was not told of it, and a later restart of the task there adopted that old copy.

**Cause.** The guest had stopped, so nothing connected the attachment. Its record kept epoch 0, and the ending did not take it for the move's.

**Fix.** Once `restore` has begun, an ending with no attachment takes an unused one that is not for a later epoch.

**Test.** `TestDiscardTakesWhatACancelledRestoreAttached`, and the script `cancelled-restore-keeps-its-copy`.

**Cost.** A namespace that a runtime attaches between the start of `restore` and `discard` is cut off too, and must be attached again.

`TestRetriedMoveWaitsForTheFirstRestoreToBeDiscarded` had expected the `discard` with no container. It now expects the abandoned one.
