# A drain that was asked for 1,000 times killed every replica

**Found by** an independent test of limits and guards.

**Symptom.** A controller asked again and again, under new ids, to drain a dead host with 10,000 tasks. `host off` then made 10
million events in one entry, and replicas died 16 times in 35 s (`repeated-drains-kill-the-store`).

**Cause.** Each drain keeps its own copy of every event of its hosts. Drains and each one's events were limited, but not their
product, nor the drains that have ended and are kept for ten minutes.

**Fix.** One host has at most 16 open drains. A new drain is also refused if the kept ones would pass 4 million events, where
an open one counts for what it should come to. The refusal names a drain to follow or cancel.

Sharing events among drains would need a new stored layout. Dropping old events under a common budget was rejected: ended
drains would then put a live one's follower out of range.

**Tests.** `TestOneHostHasOnlySoManyDrains` and `TestDrainsAreRefusedBeforeTheirEventsFillTheStore` fail without the fix. The
script now ends with no death.

**Cost.** Draining over 2 million tasks within ten minutes is refused as overloaded until the first drains are forgotten.
Events of aborted moves are not reserved, so an open drain can still outgrow its estimate, up to its own limit.
