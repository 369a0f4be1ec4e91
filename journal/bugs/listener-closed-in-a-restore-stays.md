# A listener that was closed during a census kept its task

**Found by** an independent test of the core.

**Symptom.** The task was never deleted, and a drain of its host never ended.

**Cause.** The store refuses a deletion on an uncounted host as `wrong state`, and `release` gave up for good.

**Fix.** It tries again, as it does during a move.

**Test.** The script of this name. No Go test: the package's test cluster cannot be restored.

**Cost.** None.
