# A drain evicted healthy pods whose exec probes were slow

**Found by** an independent test of moves.

**How it showed.** Three pods under `prefer` had probes that took 4 s. Their moves failed, so all were evicted and lost their memory.

**Cause.** A running exec got 800 ms to end, for fear that probes which wait at the gate would time out. That test found that they do not.

**Fix.** The freeze waits until the exec has run for 30 s. A flat wait was rejected on paper: for a forgotten `kubectl exec`, every try would suspend the pod's probes for that long.

**Test.** `pod-with-a-slow-exec-probe-is-evicted`.

**Cost.** The pod runs on unprobed meanwhile, and what it writes may lengthen the freeze, which was not measured. A probe that takes over 30 s still refuses the move.
