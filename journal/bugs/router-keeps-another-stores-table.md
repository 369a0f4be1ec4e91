# A router kept the table of an earlier store

**Found by** an independent test of the replicated store.

**How it showed.** A trial cluster was made afresh with the same keys, and one router returned with the trial's saved table. If that table was behind,
the router followed the new feed on top of it, and 1 of 10 tasks answered through it while `status` exited 0. If it was ahead, the store halted, and the
advised `store reconcile` deleted 20 of 20 live tasks.

**Cause.** Revisions of unrelated histories were compared. A table named its keys and not its store.

**Fix.** A history has an id, the hash of its first entry. It is part of the feed's state, so snapshots, backups and saved tables keep it, and statuses, feeds,
detours and accounts carry it.

- A router takes no revision, change or snapshot under another id. It drops its table, and registers again, once a leader of another id holds a majority of
  its replicas' addresses: after 100 ms if the table came from disk, and 2 s if it was following a store. A stray lone replica takes no running router.
- A replica treats a router with another id as an empty one. A census ignores such a table if any router has the store's own. If none has, it halts for the operator,
  and even then never believes a table that was only on a disk.
- A store with no changes still heeds a *running* router of another id. That is what `store init` over a live fleet looks like, and ignoring it would issue addresses twice.

**Tests.** `TestARouterDropsTheTableOfAnEarlierStore` in the simulation; `TestAnotherStoresTableIsNoWitness` and `TestOnlyARunningRouterHaltsAStoreThatWasMadeAnew`
in the driver. The scripts `router-keeps-an-earlier-stores-table` and `earlier-stores-router-deletes-tasks` pass.

**Cost.** The feed's snapshot has a third format. A store from the last release takes its id with one empty entry before it serves. Saved tables from that release
have no id, so each router fetches the table once more after the upgrade.

**Not built.** The time of the first entry, in seconds, already told backups apart, but two clusters that one script starts can share it. Comparing digests
would find a wrong table that is behind, and say nothing of one that is ahead.

**A regression.** An upgraded store first took the hash of its first new entry too. An independent test of the change booted the replicas on copies from before the upgrade: they drew a second id,
the routers dropped the only record of later tasks, and an address was issued twice. One fixed id for all such histories cured that, and [was itself replaced](upgraded-clusters-share-an-id.md).
