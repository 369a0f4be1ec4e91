# Some calls lacked a term, a tenant or a date's meaning

**Found by** an independent check of clients' records, and a test of the operator's tools, in the release.

**Cause.** What release 0.5 added reached only some ways of reading and writing.

| Script | How it showed | Fix |
|---|---|---|
| `own-request-id-takes-effect-twice-after-a-restore` | The client dated the caller's id, so the store's guard never saw an undated one. | Such a date is marked, and counts as none after a restore. |
| `stale-term-still-peers-tenants` | A write passed after its term. | `SetPeering`, `RemoveRouter` and `RevokeHost` carry it. |
| `repeated-move-names-another-tenant` | The tenant was looked up after the task had been pruned. | The outcome keeps it. |
| `refused-rename-commits-when-repeated` | A final refusal never reached the log. | It is `overloaded`, which is not final. |
| `watch-hides-a-lost-tasks-checkpoint` | A loss did not name the checkpoint's host. | It does. |
| `listen-again-gives-up-on-an-open-move` | `ListenAgain` failed as `moving`. | It waits for the move's end. |
| `top-needs-a-majority` | `perch top` asked only a leader. | It asks every replica once that is slow. |
| `trace-via-a-router-takes-no-names` | Only replicas resolved the names. | With none in reach, the router does. |

Sending a caller's id undated was rejected on paper: its retries would lose the guard against a pause of over ten minutes.
The mark is a leading zero, since a leader of 0.5 would take any other suffix for another id.

**Tests.** The scripts, `TestACallersOwnIDTakesEffectOnceAcrossARestore` and `TestAnOutcomeKeepsItsTasksTenant`.

**Cost.** For ten minutes after a restore, a write under the caller's own undated id ends as unknown, as the manual always said.
