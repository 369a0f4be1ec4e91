# Replicas that disagreed went on serving

**Found by** a review of the documents against the requirements: the third release admitted it.

**How it showed.** With one replica of three down and the other two at different digests, both served. A test with a planted difference showed it.

**Cause.** A replica stopped only if a majority differed from it. The agreement of the dead replica, from before the difference, also still counted.

**Fix.** Each comparison keeps its index. A replica serves only while every member that differs from it is outweighed by a majority that has agreed at that index or later. It does not exit,
so the third replica settles the matter when it returns.

**Test.** `TestReplicasThatDisagreeWithNoMajorityEitherWayStopServing`.

**Cost.** When one replica of three goes wrong, another may pause until the third's next report, which is at most 100 ms away.
