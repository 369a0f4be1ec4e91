# Lookups crawled without a store majority

**Found by** an independent test of the fix for `live-dotted-name-is-called-missing`, which caused it.

**How it showed.** With two search domains before the zone, a running task's name took 6.2 s, against 51 ms in 0.5 (`lookups-crawl-without-a-majority`).

**Cause.** A router whose table may lack new names would not deny `web.svc.example`, which a new task could be called. So the host used all its tries, for each domain and each of glibc's attempts.
musl ends its search at the first failure (`musl-finds-no-task-without-a-majority`). With an upstream, one such router's SERVFAIL went straight to the task.

**Fix.** Such a router denies an outside name whose first labels are a name that it is sure of: the lookup takes 4 ms. A router that cannot pass on an upstream's denial sets AA in its SERVFAIL,
and a host that gets one within 1 s asks one more router.

**Failed attempt.** Asking again after any quick SERVFAIL doubled the wait for a dead upstream, to 3.2 s, and failed `dead-upstream-hides-a-tasks-name`.

| Rejected on paper | Why |
|---|---|
| SERVFAIL at once | musl would not reach the zone. |
| Deny every outside name that an old table lacks | Any new dotted name could be called missing. |

**Tests.** `TestAnOldTableLetsASearchGoOnToATask`, `TestAnUpstreamsFailureGoesToTheTask` and `TestOneRoutersQuickFailureIsPutToAnother`.

**Cost.** If every router in reach knows `db` and has missed the creation of `db.prod`, glibc calls `db.prod` missing, as in 0.5: the question is the same as a search for `db` in `prod`.
Without a majority, a missing outside name is forwarded twice.
