# A drain gave every try to two hosts that could restore nothing

**Found by** an independent test of the third release.

**How it showed.** Two empty hosts failed each restore. All ten tries went to them, and none to the sound host (`drain-bad-targets`).

**Cause.** They were chosen for being empty, and shunned for only 2 s, so each was forgiven while the other failed.

**Fix.** A task avoids the hosts that have failed it, and after two failures prefers one that has tasks. A failing target is shunned for longer each time, and is named.

**Tests.** `TestATaskGetsPastAnyNumberOfBadTargets` and `TestATargetThatKeepsFailingIsLeftAloneForLonger`.

**Not enough.** Any fixed time of shunning loses to a slower failure ([drains' troubles](../drain-troubles.md)).
