# A spare from a rehearsed restore could never become a replica

**Found by** an independent test of the operator's tools.

**Symptom.** A restore was rehearsed on three spares, and left running. One was emptied to replace a dead replica. `perch replica replace` never returned, and the newcomer fetched
the store's snapshot and set it aside 17 times a second, leaving two files each time (`rehearsed-spare-never-joins`).

**Cause.** Two rules disagreed. The snapshot was from before the newcomer's addition and did not list it, while the rehearsal's majority did, so it gave way.
Empty again, it preferred the replicas that it was configured with, and fetched their snapshot once more.

**Fix.** A replica gives way only if, being empty, it would take another history than the one that it has.

**Test.** `TestAnEmptiedMemberOfAnotherRunningStoreCanBeAdded` fails without the fix. Its first version let the spare hear the rehearsal first. It then rejoined that, and the addition
was refused with the advice to empty its disk, which loses nothing.

**Cost.** None.
