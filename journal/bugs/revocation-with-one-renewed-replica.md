# A revocation goes ahead when only the leader has the renewed certificate

**Found by** an [independent test of tenants and keys](testing-tenants.md), by reading.

**How it would show.** Only a replica with the renewed `replica.pem` can hand out the new datagram key. If that is the leader alone and it then dies, a host that missed the revocation waits for it.

**State.** It has not been run, and has no test. The way round is to renew every replica's file before the first revocation.
