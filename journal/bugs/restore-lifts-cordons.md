# A restore lifted cordons

**Found by** an independent test of the operator's tools: 30 of 30 new tasks went to a rack that had been called safe. That had been mended by reading cordons from
a router's recent changes. A second such test then found that a host with tasks lost its cordon if the first router to answer had been restarted.

**Cause.** Those changes are in memory, so a restart, a snapshot or 262,144 changes forgot them. The fallback covers only empty hosts.

**Fix.** The cordoned hosts are part of the feed's state, so every router saves them and every snapshot has them. Empty hosts are cordoned as a precaution only
if no router is current, or if the backup is from the last release, whose cordons made no changes.

**Tests.** `TestARestoreReopensNoCordonedHost`, whose restarted router must now give the same result as one that ran on; `TestAfterARestoreAnyEmptyHostIsCordonedIfNoRouterIsCurrent`;
the scripts `restore-reopens-a-drained-rack` and `restore-lifts-a-cordon`.

**Cost.** About 10 bytes for each cordoned host in the feed's snapshot.

## And it cordoned too much

The same test found that `perch stream` was refused after any restore. Its finished runs stay listed as off, in a rack of their own, and a census cordoned every rack whose
hosts were all empty and cordoned or off. A rack now needs a host that is not off, or that a router saw cordoned. `TestARackWhoseHostsAreAllOffTakesNewcomersAfterARestore` holds that.

## A drained host that was off

The first form of that fix asked only for a host that is not off, and an independent test of the change showed that this reopened a rack under repair. It also found that a drained host which the backup lacks,
and which is off, lost its cordon: routers know only its address. The census now keeps a record under that address, and the host that registers there inherits the cordon
(`TestADrainedHostThatIsOffStaysCordonedThoughTheBackupLacksIt`). Cordons that a census puts on hosts only for being off are kept from the routers, or a second restore would shut out `perch stream` again.

**Counting silent hosts in their former racks caused a bug,** which an independent test of that fix found (`moved-host-reopens-a-drained-rack`). One that had left its rack since the backup, and ran tasks elsewhere,
made the drained rack look occupied. Such a host now counts only for a cordon (`TestASilentHostThatMayHaveLeftADrainedRackDoesNotReopenIt`).

## A restarted router passed for a current one

`old-table-lifts-a-drained-hosts-cordon` failed once when it was replayed on a busy machine. The census took a router to know every cordon if no host had heard of a later revision, but a host need not hear of one after a cordon.
It now also demands that every router has answered and has followed a store since it started (`TestARouterThatNoHostHasOutrunMayStillHaveMissedACordon`). The cost is that empty hosts are cordoned as `restored` after more restores.

Findings that older builds logged have no clock, and keep the old rule, so that a replay opens the same hosts. That exception could be removed without failing any of the state's tests;
`TestFindingsWithNoClockReplayWithoutCordoningEmptyHosts` now fails without it.

## Open: a cordon that no router heard of

`cut-off-routers-lift-a-cordon`, found by an independent test of that change, and older than it. Every router is cut off while a cordon is confirmed, and the store is then lost. The routers have not restarted, so they pass for current.
A drain is not affected, since it calls no host safe until a router knows.

The cordon is then on the lost disks alone, and the survivors look exactly as they would had there been none. So no rule in the census can recover it, short of cordoning every host after every restore.
The cure is for a cordon to wait for a router, which would refuse or delay it just when routers are down. That was built, by having a cordon's answer wait as that of a name does, and left out.
With both routers stopped, `perch cordon` then exited 4 (unknown) after 3.5 s though the host was cordoned, where the release exits 0 in 36 ms. The script's cordon was no longer confirmed, so it ended in its set-up; the cordon itself would still be lost.
So it saves nothing, and breaks procedures of the release in every outage of the routers, though the release said that a restore forgets cordons. Having the cordoned host remember it would cost no availability, but changes the wire format and the agent's state, and was not built.
Guessing from how long a router has been without the store was dropped on paper: a cordon takes milliseconds.
