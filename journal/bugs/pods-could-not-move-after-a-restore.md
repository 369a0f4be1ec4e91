# Pods could not move after a restore

**Found by** an independent test of the fixes to the store. It came from [an earlier fix](undated-request-repeats-after-a-restore.md).

**How it showed.** After a restore, an evicted pod's move failed as `unknown (forgotten)`.

**Cause.** The controller's request id was the twin's bare UID, and a restored store takes no undated id for ten minutes.

**Fix.** The controller dates the id with `Client.DateRequestID`, and records it in the PodMove before it first sends it. A fresh date for each attempt was rejected on paper: after a restore, one twin could be sent the task twice.

**Tests.** `TestATwinsRequestKeepsOneDate` and `pods-cannot-move-after-a-restore`.

**Cost.** One more call to the store and one to Kubernetes for each twin, before the copying begins.
