# `status` called a stopped router serving

**Found by** an independent test of the operator's tools.

**Symptom.** A rolling restart that waits for `perch status` stopped every router, though none came back
(`restart-gate-passes-dead-router`).

**Cause.** A replica repeats a router's last word for a second, and the script asks within that second.

**Fix.** `Status` waits until each router has spoken since the call, or has been silent for that second. A farewell from the
router would miss a crash, and a shorter memory would only narrow the gap.

**Test.** `TestStatusNeverRepeatsAStoppedRoutersLastWord` fails without the fix. The script's roll now ends at the first router.

**Cost.** `Status` waits for the routers' next beat, and for up to a second just after one has stopped.

**The first fix caused a bug,** which an independent test of it found (`dead-router-makes-status-lose-the-store`). A caller with under a second of patience timed out,
and took every replica for unreachable. The wait now takes at most half of the caller's time (`TestStatusIsAnsweredInTimeThoughARouterHasJustStopped`).
