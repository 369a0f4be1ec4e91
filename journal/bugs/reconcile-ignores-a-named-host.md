# `perch store reconcile` ignored a host that was named too late

**Found by** an independent test of the operator's tools. The release has it.

**How it showed.** The census ended by itself, without a host that was cut off. `perch store reconcile HOST` then asked nobody, and said that the store was whole. The next step of the manual would have restarted that host's live tasks.
Naming it in time did not help if the leader then changed.

**Cause.** The names lived only in the memory of a running census.

**Fix.** Once the census is over, the command looks for each named node among the store's hosts and routers, and waits for those that are absent. A missed host turns up by itself. With `--give-up-silent` it does not wait.

**Test.** `TestField15RestoreFindsTasksWhereTheyRun`, and the script of this name, also with `HOW=leader`.

**Cost.** A named host that is off or retired makes the command exit 1. Callers of the API's `Reconcile` must make that check themselves.

**What failed.** The first version asked for the routers without naming a replica; the test caught it. It also took a record that the backup had as off for an answer, which an independent test of the fix showed (`reconcile-takes-an-off-record-for-an-answer`). That mend has only its script.
