# A sweep by 0.7 left a mover's frozen cgroup for good

**Found by** a reading of new tests for races, before any release had the bug.

**Cause.** Under version 1 of cgroups, each mover keeps an empty cgroup frozen. A sweep removed that together with the dead mover's own. A process of 0.7 on the same machine sweeps too, and knows only the latter, so nothing removed the frozen one afterwards.
That is an empty directory after an upgrade. It would also have failed `TestAKilledMoverLeavesNoWeightRaised` by chance, since CI plays scripts with 0.7 beside it.

**Fix.** A sweep removes every such frozen cgroup whose mover's cgroup has gone. That costs one more listing of a directory, outside the freeze.

**Test.** `TestAFrozenCgroupGoesThoughAnOlderReleaseHasSweptItsMover`.
