# Deletions beyond a budget were not announced

**Found by** the author of [the fix that announced deletions](deleted-task-keeps-serving.md), who left it open.

**How it showed.** After 4,096 deletions in a burst, or beyond 20 a second, a deleted task whose host was cut off from every replica kept serving the hosts that had it cached.

**Cause.** Routers left those deletions out of their bulletins, for fear of what hosts that have not subscribed would be sent. But a host that has not heard of a deletion gives no hint of it.

**Fix.** Every deletion is told. The budget now only chooses the line: deletions beyond it go with drains' news, which is paced and lets single moves by.

**Tests.** `TestADeletionIsToldAfterManyOthers` fails without the fix. `TestDeletionsAreToldWithoutCrowdingOutLosses` used to demand that 4,096 of 8,192 deletions be told, and now demands all of them, and the loss as before.

**Cost.** Measured in virtual time, for one router with 2,500 hosts, 5 µs a datagram, and 100,000 deletions at 11,000 a second beside five single moves a second. Subscribers had 180 tasks cached. No host had a gap.

| Hosts that have not subscribed | Datagrams before | After | Slowest news of a move before, ms | After |
|---|---|---|---|---|
| 0 | 10,098 | 114,702 | 175 | 175 |
| 250 | 62,501 | 249,653 | 176 | 176 |
| 2,500 | 152,773 | 1,183,189 | 206 | 439 |

A drain shares its line with a mass deletion, and a router's history of 65,536 changes lasts only 6 s at that rate. A host that is away for longer doubts its cache. Neither was measured.

**Not built.** Announcing only the deletions that a host has not acknowledged would cost less, but needs a new kind of change in the feed.
