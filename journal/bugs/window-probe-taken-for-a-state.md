# A move froze for 10 s over a closed connection, and aborted

**Found by** `holds-shared-ports-through-moves`, in one run of 80.

**How it showed.** "A closed connection does not give up its data."

**Cause.** The agent asks each closed socket for its numbers, and took the first segment without data for the answer. A socket whose peer's window is shut also sends probes, numbered one too low.
After taking one, the agent acknowledged a byte too few, which the socket ignored. That one run left no trace, but the test gets the same error by waiting for a probe.

**Fix.** Of two such segments that are one apart, the higher is the answer.

**Test.** `TestAWindowProbeIsNotTakenForASocketsState`.

**Cost.** None.
