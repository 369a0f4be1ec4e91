# A program that died waiting for a task lost it

**Found by** an independent test of the clients and connectors. The release does not have it.

**How it showed.** A `perch run --address` was killed while its task was elsewhere. Whenever the task then came to that machine without a namespace, it was lost at once.

**Cause.** The record said that its processes had ended, and the agent heeded that though no copy had used the namespace. Nothing removed the record.

**Fix.** The agent removes such a record, unless a mover made it. Doing so where it is read also clears those that are there already.

**Test.** `TestProgramThatDiedWaitingDoesNotLoseTheTask`.

**Cost.** None.
