# A restore finished a second upgrade

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster finished its upgrade, went back, and began again. A restore then raised the version to 0.6, which stranded a host of 0.5.

**Cause.** An agent's version never falls while it runs. It noted 0.6 under the token of the restored store of 0.5, and that note outlasted the going back.

**Fix.** The note has the version of the last fresh orders. That costs one more write of it after going back.

**Tests.** `second-upgrades-restore-finishes-it`.
