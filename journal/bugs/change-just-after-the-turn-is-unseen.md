# A standby misses a change of limits just before its freeze

**Found by** an independent test's reading of a changed test. It is open, and release 0.7 has it.

**How it shows.** `TestAFreezeThatComesLateReadsTheCgroupsAgain` was made to change the container's cgroups just after the reading at its turn, and to go on at once. All three moves committed without the change.

**Cause.** What only an operator can change is read at the move's turn, since that takes longer than the rest of a freeze. The freeze trusts a reading that is under 100 ms old. By the code, the same holds for routes, firewall rules and network settings.

**Left to try.** Read them again beside the target's restore, and await that only before the release.

**Test.** `TestAFreezeSeesLimitsThatChangedJustAfterItsTurn` is expected to fail. It has a simulated clock, since a real move meets the 100 ms only on a fast machine.
