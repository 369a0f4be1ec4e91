# The census never asked routers that were added since the backup

**Found by** an independent test of the operator's tools, and again by a second one for a restore onto other machines.

**How it showed.** Both routers had been replaced since the backup. The census waited for the two old ones and advised giving them up. It then missed a host that
had joined since, called its task deleted, and the running routers never heard of the store.

**Cause.** The census learnt of routers from the backup, from other routers, and from those that called its addresses. Every host knew the right ones, and none was asked.
The message about silent nodes also hid the one about being blind.

**Fix.** A host names its routers when it is greeted, which changes nothing on it. A host that calls the store is asked too.
`store reconcile` and `status` say both things when both hold.

**Tests.** `TestHostsLeadACensusToRoutersThatTheBackupLacks`, and the script `census-skips-live-routers` with `--take-over`.

**Cost.** Six bytes for each router in a greeting's answer.

A host that joined since the backup, that no router remembers, and that reaches no replica during the census, is still missed. It [keeps its tasks when it turns up](missed-host-loses-its-tasks.md).
