# A late host adds to the peerings that `reopen` kept (open)

**Found by** the independent test that found [the same for an empty set](late-host-revives-an-ended-peering.md).

**How it shows.** After `reopen --leave-silent --keep-peerings`, a host that missed an unpeering returns. Its set replaces the one that the operator approved.

**Cause.** An open store still takes a later set from one host. By reading, so does one that never awaited that host, even if its own set is empty.

**Dropped on paper.** Raising the kept set's version would override a late host that alone knows of an unpeering, which is another hole.
Taking only the pairs that both sets have would close both, but it changes how a logged `Rejoin` applies, so it needs a new mark in the log.

**Test.** `late-host-adds-to-the-peerings-that-reopen-kept` is expected to fail.
