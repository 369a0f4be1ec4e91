# A deleted task was told that it was fenced

**Found by** an independent test of moves and forwarding, and again by a check of clients' recorded requests, in the release.

**How it showed.** Of 24,000 deleted tasks, 234 got `Stop(ErrFenced)`, and could not tell that they should clean up for good.

**Cause.** A hint that the task is mapped nowhere overtook the store's order. A hint does not say whether it was deleted or lost.

**Fix.** Such a hint gives the order 2 s to arrive (`Keeper.Unmapped`). Word of another copy still stops the task at once.
A bit in the hint was the other way, but hosts pass hints on from caches that have no room for it, and packets from peers carry none.

**That was not enough.** A host that heard routers, and no leader for 2 s, still guessed "fenced". It now asks the routers and replicas in turn, every 50 ms,
with the query that `perch trace` uses, whose answer tells a deletion from a loss. If the hint came from a peer and none of them answers in 2 s, the task stops with `ErrStopped`, which claims neither.
Letting it run until somebody says was the other way. But then a copy that only its peers can reach would never be fenced.

**Tests.** `TestAHintThatOvertakesTheOrderDoesNotChangeWhyATaskStops` and `TestADeletedTaskIsToldSoWithoutALeader`. The second first gave the host only a hint, and wanted "deleted", where the first wanted "fenced" for the same input.
Its routers now answer, and it checks both reasons.

**Cost.** A task that has been given up may run 2 s longer on a host that no order reaches, unless it hears of a new copy.
