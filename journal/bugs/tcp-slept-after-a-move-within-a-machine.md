# A TCP sender that moved within its machine during an outage slept on after it

**Found by** an independent check of clients' records against the promises (`tcp-sleeps-after-moving-in-a-cut`).

**How it showed.** A client's server was cut off for 7.5 s, and the client moved to another agent of its machine. It resumed 5.5 s after the cut, and in 0.14 s without the move.

**Cause.** Such a move hands over the device, and the sockets keep their backed-off timers. What the source had kept for resending stayed behind.

**Fix.** The move carries one packet for each stalled connection, opening ones and probes of closed windows included, and the target goes on resending it.

**Tests.** `TestMoveWithinAMachineKeepsABackedOffSenderAwake` failed without the fix. `TestNewWatchOfTheSameDeviceGoesOnResending` moves twice.

**Cost.** Up to 1.3 kB in the freeze for each stalled connection, and nothing if there is none.

**Not chosen.** Waking the sockets at the target, as after an agent's restart, costs a packet for every connection in every such move, and cannot wake one that is opening.
