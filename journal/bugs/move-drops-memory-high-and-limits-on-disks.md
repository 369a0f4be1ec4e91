# A move dropped `memory.high` and limits on disks

**Found by** an independent test on stock hosts.

**How it showed.** `systemctl set-property` had given a container's scope `memory.high`, `memory.min`, `memory.zswap.max` and `io.max`. Its copy had none (`move-drops-memory-high-and-limits-on-disks`, among the stock tests).

**Cause.** The table of limits had only what version 1 of cgroups has too, and nothing for disks under either.

**Fix.** Twelve more files of version 2 go into the configuration that the target is given. The limits on disks of both versions become its `blockIO`, by the disks' numbers, as a runtime's own flags do. A target without such a disk fails to create the copy, before the freeze.
The freeze compares them again, as it does the other limits.

**Cost.** Up to 16 more small reads in that comparison, which runs beside the last round.

**Not known.** The test machines have no controller under version 2, and the stock test was not played again. runc tells systemd of `memory.high` and `memory.min`, but writes the others itself, so a `daemon-reload` at the target may reset those that systemd manages.
`cpu.idle`, `io.latency` and the limits on huge pages of 2 MiB and 1 GiB were added later, and are as untried on a real cgroup. An idle cgroup is given no weight, since Linux refuses one.
`io.bfq.weight` and the limits on RDMA and miscellaneous resources still arrive only if the container was started with them.

**Tests.** `TestTheLimitsOfBothVersionsAreCopied`, on files that stand for both versions, and `move-drops-a-limit-on-a-disk`.
`TestEveryLimitOfVersion2IsCopied` is expected to fail.
