# A paused drain hid a replica from its spread group

**Found by** an independent test of the operator's tools, in 0.7.

**How it showed.** A task was sent to the rack of another of its group, whose drain was paused, though a free rack had room: `paused-drain-hides-a-replica-from-its-group`.

**Cause.** Tasks on a host under any drain were taken to be leaving, and did not count.

**Fix.** Those of a paused drain count.

**Test.** `TestATaskOfAPausedDrainCountsForItsGroup` fails without the fix.

**Cost.** The rule is replayed, so it needs edition 6.
