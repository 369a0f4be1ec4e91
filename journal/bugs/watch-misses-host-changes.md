# A list and a watch gave a wrong mirror of the hosts

**Found by** an independent test of the third release.

**How it showed.** Cordons, uncordons and some retirements reached no watcher (`watch-misses-host-changes`).

**Cause.** They had no revision and no event.

**Fix.** Every change of a host has both.

**Tests.** `TestEveryChangeOfAHostHasARevision` and `TestAListAndAWatchMirrorTheHosts`. Each failed with its bug [put back](../wrong-answers.md).
