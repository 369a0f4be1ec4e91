# A copy hid the failure of a probe that may not fail even once

**Found by** the author of [the fix that caused it](freeze-fails-a-pods-liveness-probe.md) (`copy-hides-a-probe-that-may-fail-only-once`). A pod whose readiness probe had begun to fail stayed in its Service.

**Cause.** A probe that is under way as the freeze begins fails. So where `failureThreshold` was 1, `perch-services` passed the port's probes for the whole copy.

**Fix.** It stands in such a pod's gate instead, as an exec does. Once the gate closes it diverts the probes, waits until kubelet has no socket to those ports, and lets the freeze begin. The agent gives up after 30 s.
A relay that passed only the probes cut short by a freeze was rejected on paper: a TCP probe has passed once the relay accepts it.

**Tests.** That script, `holds-freeze-waits-for-a-slow-probe`, `TestAFreezeWaitsForTheLastRealProbe` and `TestProbesAreExcusedOnlyWhileAPodCannotAnswer`.

**Cost.** Such a pod runs on for up to two rounds of 50 ms, and the rest of a probe, before its freeze. New execs wait meanwhile. What it writes then may lengthen the freeze, which was not measured.
