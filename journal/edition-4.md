# Cluster version 0.6

**Problem.** Most fixes of restores and revocations change what a command does. A replica of 0.5 beside a fixed one would reach another digest and exit,
and so would a fixed one that replays a log of 0.5.

| Option | Verdict |
|---|---|
| Mark each changed command as amended | A replica of 0.5 cannot read the mark, so one revocation in mid-upgrade would stop it. |
| Check on the leader only | Used where it is enough. It cannot change what a rejoining host's account does. |
| **A new log edition** | **Chosen.** The old rules stay behind tests of the edition, until `perch upgrade finish`. |

No datagram changed. So this release still runs beside 0.4 as well as 0.5, and `tests/upgrade` plays both.

Rules that changed after a build with this edition had been published are marked as amended, and `EndShared` is a new operation. So that build's logs replay as they did.
It cannot run as a replica beside later ones.
