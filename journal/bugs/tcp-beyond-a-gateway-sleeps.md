# A sender beyond a gateway slept after its peer's agent was paused

**Found by** an independent check of clients' requests under faults.

**How it showed.** `tcp-beyond-a-gateway-sleeps` failed in 1 run of 13, with a wait of 6.6 s. The sender has [measured the pause](tcp-sleeps-after-a-paused-agent.md), and then lacks an acknowledgement of its last segment.
The gateway should repair that loss.

**Attempts,** with `LOSS=30000`, four runs at a time on a busy machine:

| Change | Runs that failed |
|---|---|
| None | 4 of 8 |
| A gateway keeps segments during a jam too | 5 of 16 |
| **It keeps 4,096 for a task, and not 512.** Each run had pushed out about 1,600. | 3 of 20 |
| Both | 8 of 24 |
| And a segment waits when the share for repairs is spent | 7 of 20 |
| And one that the receiver's window has passed gets no receipt, and a new number | 4 of 20 |

Only the larger store was kept (`TestAGatewayRepairsManyOutsidersSegmentsAfterAnOutage`). It costs up to 12 MB for each of a gateway's queues.

**Causes.** A build that logged each segment that a gateway gave up showed that the sleepers' were not among them. They had been repaired, in vain:

1. The copy had its first timestamp, and the server's kernel dropped about 300 segments a run as too old. With `LOSS=30000`, 6 runs of 16 failed, and none of 20 once the copy hid its timestamps.
2. A gateway's many senders soon move the receiver's window past a number. The copy was then refused, and yet got a receipt. One of those 20 runs waited 1.8 s for that.

A wrong guess was that repairs queued behind each other, at 8 for each wait. Each receipt releases 8 more.

**Fix.** A gateway keeps its copy without timestamps. A copy that the window has passed gets no receipt, and the next has a new number. The earlier trial of that showed nothing, since the first cause hid it.

**Tests.** `TestAnOutsidersRepairedSegmentShowsNoOldClock` and `TestAnOutsidersSegmentIsRepairedThoughThousandsOvertakeIt` failed before.

**Cost.** A task may get an outsider's segment twice if two receipts are lost. Linux cannot check a repaired segment's age.
