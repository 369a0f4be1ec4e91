# A host that was wrongly stated off went on answering for a minute

**Found by** the simulation, at a biased seed, in a review of the third release.

**How it showed.** Senders that got no bulletins were answered by its old copies for up to a minute.

**Cause.** Only the store's own calls fenced a host, and a host never asked.

**Fix.** The leader calls each host every 10 s. One that misses the call asks replicas and routers until one answers, and any of them can fence it. See [the roll call](../roll-call.md).

**Tests.** `TestAHostThatWasGivenUpStopsItsCopiesWhenItReturns` and `TestOneLostCallDoesNotPutFencingOffForAMinute`. In 2,000 simulated absences, every old copy stopped within 2 s of the return or 13 s of the going.

**Cost.** For 40,000 hosts, 4,000 datagrams a second each way, and 84 ms of the leader's core every 10 s.
