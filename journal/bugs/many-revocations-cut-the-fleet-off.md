# Many revocations cut the whole fleet off

**Found by** checking how long a receipt may be, before [adding to it](restore-readmits-a-revoked-machine-that-took-a-token.md).

**How it showed.** 64 machines with names of 30 bytes were revoked. Near the end the replicas went on to a new datagram key, which no router or host could fetch, then or later.

**Cause.** A node shows its receipt when it fetches a key, and that lists the last 64 revocations. It had outgrown the 4 KiB that the API allows any value.

**Fix.** The receipt is exempt. The limit on a whole request still bounds it, so that costs nothing. A fleet that is already cut off recovers once a replica is upgraded.
Keeping fewer revocations was dropped on paper: a restored store is promised 64.

**Tests.** `TestAReceiptOfManyRevocationsIsTaken` and `many-revocations-cut-the-fleet-off`.
