# An old container's DEL deleted a newer container's task

**Found by** an independent test of the clients and connectors. The release does not have it.

**How it showed.** A DEL was late or repeated after another container had borrowed the address (`repeated-del-kills-a-newer-container`, `late-del-kills-a-borrowers-task`).
Or a container was restarted under its id during a move that lost its old task (`restarted-container-loses-its-new-task`). Each time a running task was deleted for good.

**Cause.** `releaseOwned` deleted every task that the store listed for a container's id. That list outlasts a borrower's ADD, and a restarted container has the same id.

**Fix.** It passes over a task that is attached here under another token. An attachment's own deletion matches its address too.

**Tests.** `TestLateDelSparesABorrowersTask` and `TestLostTasksDeletionSparesItsContainersNextTask`.

**Cost.** One record is read for each deletion. A task whose creator's DEL was passed over stays after its borrower has gone, as any borrowed task does.
