# A gateway that was starting exited at a restore or a vouch

**Found by** an independent test of the core.

**Symptom.** It exited with 4, in a script and in two rounds of the checker.

**Cause.** Its request for tasks ended as `forgotten`, which it took as final, even when the tasks had started.

**Fix.** It then waits a second for them, and asks for those that are missing. It also waits while its host is uncounted.

**Test.** The script of this name. No Go test, since a gateway needs root.

**Cost.** By argument: if a forgotten request's tasks start later still, a second set may fail to start, and stay listed as
lost.
