# Retired hosts made each new leader lose its term

**Found by** a review of the third release.

**How it showed.** With 400,000 retired hosts there were 124 elections in 80 s. With 933,000, a restart did not clear it. They also counted against the limit on hosts.

**Cause.** The store kept each old address for ever in order to fence it, and each new leader called them all at once.

**Fix.** A host that returns asks, so the store need not remember it. Retired hosts are dropped with the outcomes that name them. With 100,000 retired, a change of leader took 1,699 datagrams and one election. See [the roll call](../roll-call.md).

**Tests.** `TestANewLeaderCallsNoRetiredHost`, `TestRetiredHostsAreForgotten` and `TestRetiredHostsDoNotCountAgainstTheLimit`. Each failed with its bug [put back](../wrong-answers.md).

**Not built.** A bounded set of old addresses fills with dead machines, and then drops the one that matters.
