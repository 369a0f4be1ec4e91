# A restored store admits a revoked machine until a node shows its receipt (open)

**Found by** reading the fix for `restore-readmits-a-revoked-machine`.

**How it shows.** The backup is from before the revocation. Until a node that has the new key calls a replica, the machine's certificate works. A running router calls twice a second.

**Why the store cannot know.** Until then it has the same state, and hears the same, as if nobody had been revoked and the other nodes were down.

**Dropped on paper.** Refusing every host until a router follows proves nothing, since a new router has no receipt. Refusing them until `reopen` stops the hosts' rejoining, which `reopen` waits for,
and the revoked machine's datagrams would pass all the same. A router's continuous backup has the revocation, so restoring that avoids it.

**Test.** `TestARestoredStoreAdmitsNoRevokedMachineBeforeAnyReceipt` is expected to fail.

**A worse case is fixed.** A new revocation in that time took the key past the receipts, which were then ignored for good. A replica now compares each receipt with its state before it replaces that,
and the leader logs what is missing and replaces the key again. A follower fails the call, so such a node needs a leader to fetch its key. `TestARevocationBeforeAnyReceiptHidesNoEarlierOne` shows the rule; no script was run for it.
