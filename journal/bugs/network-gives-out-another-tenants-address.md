# A network gave a container another tenant's address

**Found by** an independent test of sockets and gateways.

**How it showed.** With `PERCH_EPOCH` in `CNI_ARGS`, a container of one tenant's network got the address of another's task, and reached its servers (`network-gives-out-another-tenants-address`).

**Cause.** Only the store's answer was checked for the tenant, and an epoch or a move's token that an agent confirmed skipped the store.

**Fix.** The agent's hello names the tenant, and its word counts only if that is the network's. Otherwise the store is asked, as it is under an agent of 0.5.

**Test.** `TestNeitherAnEpochNorATokenGivesAnotherTenantsAddress`.

**Cost.** None.
