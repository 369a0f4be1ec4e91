# A drain moved a task from under its ADD

**Found by** an independent test of the CNI plugin.

**How it showed.** ADD succeeded, the task moved with no checkpoint, and its container was discarded.

**Cause.** The source decided that the task had no namespace, and one was attached afterwards.

**Fix.** A freeze fails if the namespace has come or gone since the move began, and a task whose ADD is under way does not move without one. In the tester's script, none of 169 ADDs moved with no checkpoint.

**Tests.** `TestTaskDoesNotMoveFromUnderItsAdd`.

**Cost.** The drain tries that task again.
