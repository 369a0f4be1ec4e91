# The end of a census takes three times the state's memory

**Found by** an independent test at scale, as seven times. [Keeping the accounts encoded](../lost-history.md) lowered that.

**How it shows.** At 10 million tasks the heap peaks at 1,117 MiB, against 331 at rest (one run of `BenchmarkCensusMemory`). That benchmark had stopped working, since it asked for more tasks than 40,000 hosts may now have.

**Cause.** The new state is built beside the old, off the log's thread, so that heartbeats go on and a failure changes nothing. That is twice the state. The findings are there as staged pieces and as one copy, of 122 MiB each, and the rest is garbage.

**Not fixed.** Reading the pieces in place would save about a ninth of the peak. Going below twice the state means giving up the old table piece by piece, which the replica needs whole for its snapshots until the entry is applied. Neither was built.

**Test.** `TestTheEndOfACensusTakesAtMostTwiceTheStatesMemory` is expected to fail.
