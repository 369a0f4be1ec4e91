# A move killed a program that had `SIGSTKFLT` waiting

**Found by** an independent test of [the brake](../killed-dump.md), before any release.

**How it showed.** The program died on its source (`move-kills-a-program-with-signal-16-pending`).

**Cause.** Our calls in a thread blocked every signal but that one, so that the mask would mark the thread. We assumed that nothing sends it.

**Fix.** They block all. A thread whose own mask is the same is told apart by its instruction pointer.

**Tests.** `TestStateIsCarried/unused_signal`, and the script.

**Cost.** None.
