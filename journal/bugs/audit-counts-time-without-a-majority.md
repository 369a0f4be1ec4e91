# The audit broke on a seed where the product was right

**Found by** a review of the third release.

**How it showed.** Seed 954923 failed in 6 runs of 12, with false violations. On a scripted store, two frozen replicas of five also delayed a registration by 22 s.

**Cause.** Five outages of the majority filled 16 of the 20 s that the audit gave a host to register. In the product, a host paused after each replica that timed out.

**Fix.** The 20 s count only time with a majority ([audit](../audit.md#a-test-that-was-wrong)). A frozen replica costs a host only its own silence.

**Tests.** `TestFrozenReplicasCostAHostOnlyTheirSilence`, which failed with the pause [put back](../wrong-answers.md). The audit's own limit has no test.
