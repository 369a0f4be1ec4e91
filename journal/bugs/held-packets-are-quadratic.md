# A task with very many senders stalled for seconds after its move

**Found by** a review of the third release.

**How it showed.** A task with 100,000 streams was frozen for 4 s, with no fault. Its streams stalled for 4 s beyond that (`many-senders`).

**Cause.** Each new packet first brought its sender's held packets to the front of one slice, which moved all that lay before them.

**Fix.** A sender's held packets are taken where they lie, and the rest are delivered a few at a time between reads of the socket. The script's longest stall was then 529 ms.

**Tests.** `TestANewPacketWaitsOnlyForThoseHeldFromItsSender` and `TestALongBacklogIsDeliveredInTurnsAndInOrder` hold the order. Only the script measures the time.
