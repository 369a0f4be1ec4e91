# A router's failure in a mass deletion left deleted tasks running

**Found by** an independent test of [the fix that announces every deletion](mass-deletion-is-not-announced.md). It was a gap in that fix, not a regression.

**How it shows.** Two hosts that are cut off from every replica have 400 of 40,000 tasks. One call deletes them all, and the hosts' router is paused as it returns. Twenty seconds after it resumed, 130 to 380 still ran, in 3 runs of 3.
Killing the router left 60 and 140. With no fault all stopped. They also did if the router failed well before the commit, or if the deletions came 2,000 to a call.

**Cause.** The router that takes a host over resends a long gap at one page for each ask, and after 1 s invites the host to subscribe.
`Publisher.take` skips a listed task that is already deleted: it neither tells the host nor adds the task to the filter. The rest of the gap is then resent through that filter, and so closes without those deletions.
By the same argument, a sender that has such a task cached is not told either.

**Fix.** `take` puts `Removed` in the receipt when the deleted task's version is above the host's. A shared tombstone's version can be later than the task's own, but a lookup gives that same one, and a deletion is final.

**Tests.** The script of this name, and `TestAHostThatSubscribesWithAGapHearsOfADeletionInIt`.

**Cost.** One more piece of news in a receipt for each such task.
