# A move dropped `memory.high` and limits on disks

**Found by** an independent test on stock hosts.

**How it showed.** `systemctl set-property` had given a container's scope `memory.high`, `memory.min`, `memory.zswap.max` and `io.max`. Its copy had none (`move-drops-memory-high-and-limits-on-disks`, among the stock tests).

**Cause.** The table of limits had only what version 1 of cgroups has too, and nothing for disks under either.

**Fix.** Twelve more files of version 2 go into the configuration that the target is given. The limits on disks of both versions become its `blockIO`, by the disks' numbers, as a runtime's own flags do. A target without such a disk fails to create the copy, before the freeze.
The freeze compares them again, as it does the other limits.

A second fix added `cpu.idle`, `io.latency`, `io.bfq.weight`, `io.prio.class`, and the limits on huge pages, RDMA, devices' memory and miscellaneous resources. An idle cgroup is given no weight, since Linux refuses one.

**Cost.** Up to 27 more small reads in that comparison, which runs beside the last round.

**Not known.** The test machines have no controller under version 2, so the second fix has met no real cgroup.

**What is left.** Linux takes one device or resource in each write, and runc writes a file once. So `io.latency`, `rdma.max`, `misc.max` or `dmem.max` is still dropped if it limits several. The mover could write those itself. `TestEveryLimitOfVersion2IsCopied` is expected to fail.

**Tests.** `TestTheLimitsOfBothVersionsAreCopied`, on files that stand for both versions, and `move-drops-a-limit-on-a-disk`. An independent test played the stock test after the first fix. It passed, also after a `daemon-reload`.
