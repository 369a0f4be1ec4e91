# A task's history, a move's age and the digests gave false evidence

**Found by** an independent test of the third release.

**How it showed.** History named a host that had never run the task, and lost its times in a rolling restart (`history-names-the-wrong-host`). An open move's age fell (`stuck-move-gets-younger`). Healthy replicas showed different digests at one revision.

**Cause.** History named whichever host had the locator now, and kept its times in one process. Each replica worked ages out by its own clock. The digest also changed with entries that take no revision, such as a refusal.

**Fix.** Log entries are dated, and the state keeps the busy seconds and the ended incarnations. Ages go by the state's own clock. Replicas show one digest for one revision. See [a task's history](../task-history.md).

**Tests.** `TestNamesAndTimesOutliveTheHostAndTheReplica`, `TestHistoryKeepsItsTimesThroughARestart`, `TestAgeNeverFalls` and `TestOneRevisionShowsOneDigest`.

**Cost.** Two lists of up to 65,536 in the state, and an empty entry each second while a move or a drain is open.
