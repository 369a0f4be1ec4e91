# A restore that was only a drill took the fleet

**Found by** an independent test of the operator's tools. [The census](../lost-history.md#a-restore-beside-a-live-store) had come to leave a fleet alone if any node names
another store. A review of the causes pointed at what remained.

**The bug.** A drill behind a firewall hears no such node, and ends with `--give-up-silent`. It then has the live store's id, a far higher revision, and a fence for every host.
When the firewall opens, it stops every task, and routers follow it.

**Fix.** A census that no host and no router with a table answered, and that had no `--take-over`, has no claim on the fleet. The store takes a new id, so routers
ignore it, and it calls no host that it gave up. Hosts that really are its own call it, and are fenced then.

**Tests.** `TestADrillThatEndsBehindAFirewallFencesNobodyLater` and `TestAStoreThatNoNodeAnsweredFencesNobody`. The simulation has two drills with no firewall, and the script is `restore-drill`.

**Cost.** After such a restore, routers fetch their tables afresh. An empty host that was only cut off is not told to register again until it next asks.

**Not built.** Demanding `--take-over` for such a census would teach drills to pass it.

**A false alarm.** One of 1,200 simulated restores halted with no rival. A router had restarted, and took two replays of the dead leader's statuses, a second apart, for a store that serves.
A router must now name the rival without a break (`TestReplaysOfAStoppedStoreHaltNoCensus`).

**A hole in the fix.** An independent test of the change found that such a store still called the backup's routers, and that a router with no table has no id to refuse it by. One that restarted empty
followed the drill, and hosts stopped programs that it called deleted. The store now lists no router until one registers. An empty router also ignores a store at other addresses than its replicas',
unless it has heard no leader for 2 s, which is what a start under a wholly outdated `cluster.yaml` now costs (`TestAnEmptyRouterFollowsItsOwnReplicasAndNotAStoreThatCallsIt`).
