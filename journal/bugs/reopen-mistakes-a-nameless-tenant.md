# Reopening took a nameless tenant for the default one

**Found by** an independent test of the store's fixes. The crash was caused by [ending the peerings that no host remembers](restored-store-joined-tenants.md).

**How it showed.** A restore learned a peering from the hosts, and a later backup was restored after they had rebooted. If neither tenant had a task, `perch store reopen` crashed the leader, and its retry the next
(`reopen-crashes-the-leader-over-a-nameless-peering`). If one had, it claimed to end "default with red", and the real peering stayed (`reopen-ends-the-wrong-peering`).

**Cause.** Hosts know a peering by its tenants' numbers. A number without a name was read as the empty name, which is the default tenant's.

**Fix.** Such a tenant is shown by its number, and the leader proposes nothing for it. See `TestReopeningTakesNoNamelessTenantForTheDefault`.

**At cluster version 0.5** the log can end a peering only by its names. At first the store reopened all the same, and listed the peering for the operator to end, so it came back meanwhile.
Now it stays closed until the upgrade is finished, or the operator keeps the peerings. Both scripts follow that advice.
Searching for another name with the same 32 bits would need no upgrade, and was dropped on paper: it takes about 2^32 rounds of SHA-256 for each tenant.
