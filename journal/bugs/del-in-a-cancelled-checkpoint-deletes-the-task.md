# DEL in a cancelled checkpoint deleted the task

**Found by** an independent test of the clients and connectors. The release has it too.

**How it showed.** A move was cancelled, or its target stated off, during a `checkpoint` that ends with DEL. The task was deleted, and `resume` never came.

**Cause.** The store closes such a move before the checkpoint has ended, and DEL knew of a freeze only from the store.

**Fix.** DEL also leaves the deletion to the agent while that has a note of an ending for this copy.

**Test.** `TestDelInACancelledCheckpointLeavesTheTaskToResume`.

**Cost.** A DEL between an abort and the end of `resume` no longer deletes at once. If `resume` attaches no container the task is then lost, as after any DEL in a move that aborts.
