# A router's failure in a mass deletion leaves deleted tasks running

**Found by** an independent test of [the fix that announces every deletion](mass-deletion-is-not-announced.md). It is open (`paused-router-leaves-deleted-tasks-running`), and is a gap in that fix, not a regression.

**How it shows.** Two hosts that are cut off from every replica have 400 of 40,000 tasks. One call deletes them all, and the hosts' router is paused as it returns. Twenty seconds after it resumed, 130 to 380 still ran, in 3 runs of 3.
Killing the router left 60 and 140. With no fault all stopped. They also did if the router failed well before the commit, or if the deletions came 2,000 to a call.

**Cause.** The router that takes a host over resends a long gap at one page for each ask, and after 1 s invites the host to subscribe.
`Publisher.take` skips a listed task that is already deleted: it neither tells the host nor adds the task to the filter. The rest of the gap is then resent through that filter, and so closes without those deletions.
By the same argument, a sender that has such a task cached is not told either.

**Tests.** The script, and `TestAHostThatSubscribesWithAGapHearsOfADeletionInIt`, which is expected to fail.

**Left to try.** Have `take` put `Removed` in the receipt when the deleted task's version is above the host's. In a trial build the script then held in 4 runs of 4, the marked test's symptom went, and the package's other tests passed.
The simulation was not run with it. Nor was it checked against a shared tombstone, whose version can be later than the task's own, or after a restore.
