# Packets arrived twice with no fault

**Found by** a review of the third release.

**How it showed.** A one-way UDP flow was doubled during a move: 60 were sent, and 120 delivered. So was a first packet that drew no reply (`udp-once-through-moves`, `fast-open-through-moves`).

**Cause.** Hosts sent spare copies, and copies to both ends of a move, and nothing told a copy from its original.

**Fix.** Packets are numbered, and each task has a window for each peer, which moves with it. A window that is forgotten leaves a floor.

**Tests.** `TestNoPacketIsAdmittedTwice` and `TestAnUnansweredFirstPacketArrivesOnce`. The simulation's rule `Once` counts payloads, and `TestTheRuleOnceCatchesACopy` proves it.

**What failed.** One saved bound for the whole host refused everything for 20 ms after a restart. [One rule for routes](../one-rule-for-routes.md#no-packet-twice) has that, and the designs that were not built.

**Cost.** One store to a mapped file for each packet.
