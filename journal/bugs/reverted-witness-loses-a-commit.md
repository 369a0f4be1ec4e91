# A reverted witness revived a broken pin

**Found by** the model of [pins](../pinned-majority.md), in its variant `REVERTED`. It is fixed for a pin with three witnesses or more, and open for one with fewer.

**How it showed.** Two replicas broke a pin, and committed without one of its members. A witness that had recorded the break was then reverted with its memory. The pin's members returned, one with an old disk, and founded an era without those commits.

**Cause.** The witnesses that break a pin and those that allow its use had only one in common for sure.

**Fix.** They now have two in common, so one may forget. Breaking takes half of the witnesses, as before.

| Witnesses | To break | To use, before | To use, now |
|---|---|---|---|
| 1 | 1 | 1 | 1 |
| 2 | 1 | 2 | 2 |
| 3 | 2 | 2 | 3 |
| 4 | 2 | 3 | 4 |
| 5 | 3 | 3 | 4 |

No format changes. A replica of 0.7 keeps its own rule.

**Cost.** With three or four witnesses, one that dies or restarts while a pinned replica reboots now makes the store wait, for the absent replica or a vouch. One that dies a second earlier costs nothing, since the leader replaces the pin.

**What stays open.** With one or two witnesses, a single one may have the only record. If that is reverted, the members hear just what they would hear had the pin never been broken. That is also so when only two of three routers run.

| Option for those | Verdict |
|---|---|
| Both of two witnesses must record a break | Not built. A sound majority would stop beside one dead router, against the promise that a bare majority and one router suffice. |
| Use no such pin | Not built. Each reboot beside a dead replica would then need a vouch, and a vouch loses the same commits. |
| Compare the witnesses' uptimes, as for [replicas](../reverted-replicas.md) | Not built. It needs new formats for the pin and the answer. It would narrow the case of two, and do nothing for one. |

**Tests.** `TestARevertedWitnessRevivesNoBrokenPin`, for three to five witnesses. `TestARevertedWitnessOfTwoRevivesNoBrokenPin` is expected to fail.
