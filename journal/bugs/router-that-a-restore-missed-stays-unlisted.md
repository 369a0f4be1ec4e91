# A router that a restore missed stayed unlisted

**Found by** an independent test of the core.

**How it showed.** A router was added after the backup, and was cut off during a restore in which no other had a table. It came back ready, but was never listed again (`router-that-a-restore-missed-stays-unlisted`).

**Cause.** A router registers once for each store's id, so that a removal stands, and a restore keeps the id.

**Fix.** It notes the revision at which it first saw itself listed. If it is no longer listed, and a census may not have seen that revision, it registers again.

**Test.** `TestARouterTellsACensusThatMissedItFromARemoval` covers the decision, which is new code. Only the script, which fails without the fix, covers its use.

**Cost.** From reading only: a router that restarted after the backup, and was removed while it was cut off from the restored store, may register again, as it would at its next start.
