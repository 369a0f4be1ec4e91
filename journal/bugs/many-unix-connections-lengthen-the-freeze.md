# Many Unix connections lengthen the freeze

**Found by** an independent test of live moves. 0.5 does not have it.

**How it showed.** Each accepted Unix connection between two processes costs about 15 ms of freeze. After 30 s the move aborts with "no progress". These times are from a busy machine:

| Task | 0.5 | a7fe5260 | With 2b2ad582 |
|---|---|---|---|
| Redis with 200 idle clients: the freeze | 0.2 s | 3.7 s | 4.5 s |
| 1,000 between two processes: the move | 1.0 s | 21 s | 32 s |
| 2,000 between two | 1.6 s | aborts | aborts |
| 3,000 within one process | not run | 2.7 s | aborts |

**Cause.** To [restore `SO_PEERCRED`](move-changes-a-unix-peer.md), the target makes each connection again. Each `listen`, `connect` and handing over is a traced visit of its own, with several injected calls.

**What was done.** 2b2ad582, which gave connections their names back with yet more visits, was reverted. That leaves the middle column.

**Still open.** One visit for each process, with descriptors passed in batches, should remove most of the cost. That was not attempted.

**Test.** The script of this name. With `ALONE=1` it shows what the revert mended.
