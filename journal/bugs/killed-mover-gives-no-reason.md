# A mover that the watchdog killed gave only `EOF`

**Found by** an independent test on stock hosts, whose starved guests lost three movers for no stated reason. That the watchdog killed those is likely, and was not proved.

**Cause.** The watchdog killed a silent mover, and told nobody. The step then failed as for any death.

**Fix.** That step's error says that the mover did not answer, and was killed. It costs nothing.

**Test.** `TestAMoverThatNeverClaimsItsListenerIsKilled`.
