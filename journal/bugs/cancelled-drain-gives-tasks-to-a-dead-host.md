# A cancelled drain gave tasks to a host that was switched off

**Found by** an independent test of the core.

**How it showed.** A host was called safe and switched off while its rack's drain went on. After `perch drains cancel --uncordon`, all 20 new tasks went to it and were lost (`cancelled-drain-gives-tasks-to-a-dead-host`).

**Cause.** The leader asked safe hosts whether they run only before an uncordon, and a cancellation can lift a cordon too.

**Fix.** It asks before both. Logs replay as before.

**Test.** `TestACancelThatUncordonsGivesNoTasksToAHostThatIsOff` fails without the fix.

**Cost.** Such a cancellation waits up to 1 s if a safe host is silent, and the drain goes on meanwhile.
