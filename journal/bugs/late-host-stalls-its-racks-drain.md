# A late host stalled its rack's drain

**Found by** an independent test of the core.

**How it showed.** A host that a restore had missed turned up while its rack was being drained. The drain never ended, and named no obstacle (`late-host-stalls-its-racks-drain`).

**Cause.** The leader took a host that joins a drain to be empty, as a new one is.

**Fix.** The state tells the leader of the tasks that it brings. That is not replicated, so logs replay as before.

**Test.** `TestALateHostsTasksAreOfferedToItsRacksDrain` fails without the fix.

**Cost.** None.
