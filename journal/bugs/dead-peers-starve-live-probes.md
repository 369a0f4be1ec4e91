# Dead peers' probes kept live connections asleep

**Found by** an independent test of the packet path. [Handing segments back](../segments-and-connections.md) brought it, and no release has it.

**How it showed.** While a task dialled 3,000 dead peers, its live connections resumed up to 6.3 s after an outage (`dead-peers-keep-live-connections-asleep`).

**Cause.** The path hands one connection of each silent peer to `tcpstate` each second, as its probe. These shared an allowance of about 1,000 a second, in random order.

**Fix.** In each round, one lost connection of each peer is exempt from the pace. The path has paced those already. The live connections now resume within 1 s.

**Test.** `TestDeadPeersProbesLeaveRoomForALiveOnes` fails without it.

**Cost.** A socket lookup and a resend each second for each silent peer. The processor time was not measured.
