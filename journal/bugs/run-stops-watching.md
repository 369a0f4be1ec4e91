# `perch run` stopped watching its device after a burst of link events

**Found by** independent tests of containers, and of triggers taken from public reports about other systems.

**Symptom.** A program made 20 veth pairs while `perch run` was paused. Its host was then fenced, and the program ran on
(`run-stops-watching`).

**Cause.** The notices overflowed the netlink socket, which ends the subscription. The error was dropped, and nothing looked again.

**Fix.** Any failure of the watch starts a new one, which first checks that the device is still there. A larger buffer would only
need a larger burst.

**Test.** `TestAProgramIsStillStoppedAfterABurstOfLinkEvents` fails without the fix. The script now holds.

**Cost.** None.
