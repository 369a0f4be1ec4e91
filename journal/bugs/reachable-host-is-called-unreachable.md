# `host off --if-silent` lost the tasks of a host that a few other hosts reached

**Found by** a reading of [the design's record](../relayed-orders.md). It was shown by a unit test only.

**How it showed.** No replica or router reached the host. It was listed as unreachable until a relay was drawn from the hosts that did, and `perch host off --if-silent` passed meanwhile.

**Cause.** Each retry tries one other host, and the verdict comes after 1.5 s. That is enough to keep new work away, but the same verdict also destroyed tasks.

**Fix.** The leader holds such a request, and probes each host that has anything to lose through every other host that answers. Up to 2,048 hosts, each is tried three times. One answer refuses the request.

**Dropped on paper.** Trying every host before the listing would cost 40,000 datagrams for each dead one, just when a rack has failed. So the listing still means only that the store has found no path yet.
A registration from another address still displaces a host after 5 s of such silence, with no search: a fleet that rebooted at new addresses would need the square of its size in datagrams.

**Test.** `TestNoHostLosesTasksForItsSilenceWhileAnotherReachesIt` tries each of 59 hosts as the only relay, and none.

**Cost.** The request waits 250 ms for the last answer. By the pace of orders, 40,000 hosts add at least 0.35 s for each host that it names. That is computed, not measured.
