# Every Dial hung after a restore that met the first

**Found by** an independent test of the core.

**Symptom.** The store was lost between the creation of the shared dialer's task and its start. Every later `Dial` timed out.

**Cause.** A census drops pending orders, and tells a host nothing of a task that it does not have. The listener neither
started nor stopped.

**Fix.** Until its task starts, a listener asks the store about it each second. If it is lost, deleted or unknown, the
listener ends. The calls that were waiting fail, and the next `Dial` gets a new address.

**Test.** `TestListenEndsIfItsTaskWillNeverStart`, and the script of this name.

**Cost.** One read a second for a task that is slow to start.
