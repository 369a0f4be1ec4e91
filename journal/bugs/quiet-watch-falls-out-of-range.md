# A quiet watch fell out of range, or stayed silent for ever

**Found by** an independent test of the third release.

**How it showed.** A watch of one task ended as out of range after a burst of 300,000 other changes and a failover (`quiet-watch-after-burst`). With its leader paused, it never ended.

**Cause.** A watch with no changes was sent nothing, so its caller knew neither how far it had got nor whether the leader lived.

**Fix.** A watch is answered at least once a second, with its revision.

**Tests.** `TestAQuietWatchIsToldHowFarItIs`, and the script `watch-of-a-paused-leader`.
