# A backup from before an upgrade undid it

**Found by** an independent test of the fixes to the store. 

**How it showed.** The backup from the first step of an upgrade took a finished cluster back to version 0.5. With the routers' tables gone, a live task was then called lost.

**Cause.** Only the store knew the cluster version, as far as a restore went, and the log of 0.5 has no room for the later fixes.

**Fix.** Hosts and routers tell the canvass which version they follow, in a last byte that earlier releases ignore. The store rises to the latest before it begins its timeline, unless a replica or router says that it has gone back.

**Tests.** `TestARestoredStoreTakesTheVersionThatTheFleetHadReached` and `backup-from-before-the-upgrade-turns-the-fixes-off`.

**What is left.** If no node that followed 0.6 answers, the version stays. By the code, a revocation that is recalled before the canvass ends follows the rules of 0.5.
