# Reopening took a nameless tenant for the default one (open at cluster version 0.5)

**Found by** an independent test of the store's fixes. The crash was caused by [ending the peerings that no host remembers](restored-store-joined-tenants.md).

**How it showed.** A restore learned a peering from the hosts, and a later backup was restored after they had rebooted. If neither tenant had a task, `perch store reopen` crashed the leader, and its retry the next
(`reopen-crashes-the-leader-over-a-nameless-peering`). If one had, it claimed to end "default with red", and the real peering stayed (`reopen-ends-the-wrong-peering`).

**Cause.** Hosts know a peering by its tenants' numbers. A number without a name was read as the empty name, which is the default tenant's.

**Fix.** Such a tenant is shown by its number, and the leader proposes nothing for it. The note lists the peerings that remain apart from those that ended. See `TestReopeningTakesNoNamelessTenantForTheDefault`.

**What is left.** The log of 0.5 can end a peering only by its names, so until the upgrade is finished the operator must end it. `reopen-ends-the-wrong-peering` is expected to fail.
