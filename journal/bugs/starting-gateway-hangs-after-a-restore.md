# A gateway that was starting never became ready after a restore

**Found by** an independent test of the core.

**Symptom.** It neither served nor exited.

**Cause.** As in [the first Dial](first-dial-hangs-after-a-restore.md): the census dropped the orders that start its tasks,
and it waited with no end.

**Fix.** It asks the store about them each second, deletes those that were given up, and creates as many again.

**Test.** The script of this name. No Go test, since a gateway needs root.

**Cost.** One read a second while its tasks are slow to start.
