# A sender beyond a gateway can sleep after its peer's agent was paused

**Found by** an independent check of clients' requests under faults. It is **not fixed**.

**How it shows.** `tcp-beyond-a-gateway-sleeps` failed in 1 run of 13, with a wait of 6.6 s. The sender has [measured the pause](tcp-sleeps-after-a-paused-agent.md), and then lacks an acknowledgement of its last segment.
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

**Leads.** In one failed run, lost segments waited for seconds at 8 repairs in each 200 ms. And in every run the server's kernel dropped hundreds of segments for their old timestamps, as a repaired one may have.
A cure may have to hide the pause from the sender, as is done for a freeze.
