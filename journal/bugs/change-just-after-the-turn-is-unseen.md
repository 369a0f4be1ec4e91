# A standby misses a change of limits just before its freeze

**Found by** an independent test's reading of a changed test. Release 0.7 has it. It is fixed for cgroups, routes, firewalls and settings, and open for what leaves no sign.

**How it shows.** `TestAFreezeThatComesLateReadsTheCgroupsAgain` was made to change the container's cgroups just after the reading at its turn, and to go on at once. All three moves committed without the change.

**Cause.** What only an operator can change is read at the move's turn, since that takes longer than the rest of a freeze. The freeze trusts a reading that is under 100 ms old. By the code, the same holds for routes, firewall rules and network settings.

| Option | Verdict |
|---|---|
| Read all again in the freeze | On crowded cores that ended up to 13 ms after the last round. It also waits for the lock on all networks, and looks at every process of the machine. |
| Read all again beside the target's restore | No step of a move asks the source's mover before the release, so the reading would race it. Not built. |
| **Look only for signs of a change, and read all again if there is one** | Chosen. |

**Fix.** From just before the reading, two netlink sockets hear of changes to the namespace's links, addresses, routes, queueing disciplines and firewall. The freeze asks those, and reads the cgroups and the network's settings again.

**Cost.** About 3 ms of processor time, beside the last round: 1.8 for the settings and 1.3 for the cgroups. In ten moves of a small container at a load of 150 to 190, the source's part of the freeze ended later for it by 0 to 3.3 ms, and 0.7 on average. Those freezes took 20 to 58 ms.

**Tests.** `TestAFreezeSeesLimitsThatChangedJustAfterItsTurn`, which failed before, and `TestNewsHearsOfEachChange`. The first has a simulated clock, since a real move meets the 100 ms only on a fast machine.

## What is left

Linux announces no change to an address label, a proxy neighbour or the making of IPv6 addresses, and no process that joins the namespace. Nor do the sockets hear of IPsec's policies. For those the reading is still trusted for 100 ms. `TestAFreezeSeesAChangeThatLeavesNoSign` is expected to fail.
Any change after the freeze's look is missed too, under both engines. No look can end that, since nothing keeps root from writing to the old copy's cgroup until it has gone.
