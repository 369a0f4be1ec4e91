# A container that waited for a deleted task waited for ever

**Found by** an independent test of the CNI plugin.

**How it showed.** A container and a `perch run --address` waited on one machine for a task that ran on another. The task was deleted. CHECK went on passing, and the program was never stopped.

**Cause.** Only a task's own host is told of its deletion.

**Fix.** Every 3 s an agent asks the store about each unused attachment whose task it does not have, and removes the device if the task is deleted. Any other answer, or none, changes nothing.

**Test.** `TestWaitingNamespacesEndWithTheirTask`, which failed without the fix.

**Cost.** One read every 3 s for each waiting container, and none otherwise.
