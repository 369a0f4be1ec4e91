# A store that was over ten minutes old could not be restored

**Found by** an independent test of the replicated store.

**How it showed.** After a restore every replica panicked at each start, or the census never ended, though `backup verify` passed. After a vouch the replicas diverged.

**Cause.** Rebuilding the state indexed remembered outcomes from 0. That is right for a decoded snapshot, but a census rebuilds from a live queue, whose front has
moved once outcomes expire. No test's store was that old.

**Fix.** It indexes from the queue's first position. That was already so when this was checked.

**Tests.** Half of the restores in the simulation's `TestOperations` now use a backup that is aged so that over a page of outcomes expires during the census. With the old indexing
put back, it fails, and so does `TestReplicasOfAnOldStoreStayEqualThroughAVouch`, on random histories. The scripts `restore-of-a-busy-store-crashes`, `restore-after-a-drain-never-ends` and `vouch-of-an-old-store-diverges` pass, with backups from the last release.

**What went wrong.** The first aged backup let every outcome expire, so the faulty loop never ran, and the planted bug passed.

**Cost.** None.
