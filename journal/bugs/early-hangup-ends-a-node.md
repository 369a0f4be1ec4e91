# An early SIGHUP ended a node

**Found by** an independent test that checked its record of clients against the promises.

**How it showed.** On a very crowded machine, a router and a replica died before their first line of log. A rotation of keys had sent them SIGHUP 1 s after their start.

**Cause.** A node caught SIGHUP only after it had read its keys, checked its settings and started its watchdog.

**Fix.** It catches the signal before it reads its keys, and reads them again if one came meanwhile. The signal stays caught while the node stops.

**Limit.** No program can catch a signal before its own code runs, so a SIGHUP in the first milliseconds still ends the process, before it has done anything.

**Test.** `TestANodeThatIsStillReadingItsKeysHeedsAHangup` holds a router at that point with a named pipe.
