# A late host added to the peerings that `reopen` kept

**Found by** the independent test that found [the same for an empty set](late-host-revives-an-ended-peering.md).

**How it showed.** After `reopen --leave-silent --keep-peerings`, a host that had missed an unpeering returned. Its set replaced the one that the operator had approved.

**Cause.** An open store still took a later set from one host, even from one that it had never awaited.

**Fix.** From cluster version 0.8, an open store keeps only the pairs that both sets have. So a late host can end a peering, and never begin one.

**Dropped on paper.** Raising the kept set's version would override a late host that alone knows of an unpeering, which is another hole.

**Cost.** A peering that only a late host remembers must be made again.

**Tests.** `late-host-adds-to-the-peerings-that-reopen-kept` and `TestALateHostOnlyEndsPeeringsThatReopeningKept`.
