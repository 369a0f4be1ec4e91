# A large state could not cross a round trip of 10 ms

**Found by** an independent test of the third release.

**How it showed.** A task with 250 MiB was frozen for 31 s and its move aborted, on a clean link where TCP carries 770 Mbit/s (`checkpoint-over-distance`).

**Cause.** The state went under a fixed window of 64 datagrams, and one limit of 30 s covered a copy of any size.

**Fix.** State streams, under a window that grows until it adds 1 ms of queue. The 30 s count only time without progress.

**Tests.** `TestATransferFillsALinkAndNotItsBuffer`, and the script.

**What failed.** The first windows used a third of a link with jitter, or sent each chunk twice into a small buffer ([streaming state](../streaming-state.md)).
