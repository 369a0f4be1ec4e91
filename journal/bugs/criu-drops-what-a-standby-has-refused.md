# CRIU dropped what a standby had refused

**Found by** a reading of every member for which the standby's comparison refuses a task, after [two such losses](move-cuts-bytes-out-of-a-spliced-pipe.md) [had been shown](criu-drops-a-pressure-trigger.md).

**Cause.** The comparison refuses any pointer that no table describes, and the task then went to CRIU, which is checked only by lists. Nothing on those lists covered `IP_OPTIONS`, IPv6 extension headers, flow labels, anycast addresses, a socket's IPsec policy, `UDP_ENCAP`, `TCP_FASTOPEN_KEY`, a saved SYN or a seccomp listener.
That CRIU drops them was not run, but reasoned from its lack of any place for them.

**Fix.** Before CRIU takes a container, and again beside its dump, the mover takes the standby's snapshot of each process. Any undescribed member of a socket is an obstacle, unless `leftToCRIU` names what takes care of it. So is a seccomp listener.

**What it does not cover.** A member that is compared by its value, and that only the finished standby shows to differ, still falls back unlisted. So do the refusals of the standby's own kinds, programs of `perch run`, hosts with `PERCH_ENGINE=criu`, and kernels that are newer than the tables.
To make every unlisted refusal an obstacle was not built: there are about 170, and many are the standby's own limits, with tasks that CRIU carries rightly.

**Test.** `TestOnlyListedStateIsLeftToCRIU`.

**Cost.** One snapshot of each process beside the dump.
