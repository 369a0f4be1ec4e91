# The record checker forgot writes whose outcome was unknown

**Found by** the checker's own last run on 0.7, which said 99 times that "a router gave a name's wrong holder". An independent test of the core traced it.

**Cause.** A naming can commit on replicas that a vouch is about to lose, with its answer lost. The routers rightly give the new holder, and the repeat ends as unknown. The checker recorded only confirmed writes.
With first answers dropped on purpose, seed 7712 failed in the same words 376 times, and each holder was the one that an unanswered naming had asked for. The first failure's record is gone, so it cannot be judged again.
The rule on terms made the same mistake: it took "forgotten" for a write that had been accepted.

**Fix.** Such a naming counts as possible, until the next confirmed one. A write of an old term may end as forgotten, but only across a restore or a vouch.

**What remains.** The checker also calls a container lost after its own operator has stated that a cut-off host is off.

**Test.** `holds-router-serves-a-naming-that-a-vouch-forgets` plays the case.
