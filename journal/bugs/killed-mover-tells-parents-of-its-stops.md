# A killed mover tells parents of its stops (open)

**Found by** an independent test of aborted moves, at d4b0c291. 961f29c7 has it too.

**How it shows.** The source's mover is killed as it resumes an aborted move. Blocked calls of parents that handle `SIGCHLD` without `SA_RESTART` then end with `EINTR`, and a blocked `write` returns a short count. That happened in 2 of 5 runs, with 26 kills in all, and never without a kill.

**Cause.** Probably the parents hear of the stop, or of the `SIGCONT`, that the mover would have hidden. That was not traced. The control, with `SA_NOCLDSTOP`, held in the one run that ended.

**No fix has been tried.**

**Test.** `killed-mover-tells-parents-of-its-stops` is expected to fail. It is not steady, so CI does not play it.
