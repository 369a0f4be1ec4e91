# A restarted agent called `resume` for every task at once

**Found by** an independent test of move programs at scale.

**How it showed.** With 300 containers and a `resume` that held a runtime's lock for 150 ms, over a hundred calls were killed at their 25 s limit, and checkpointed servers among them stayed stopped.

**Cause.** Each call's time ran while it waited for the others. A fence did the same with `discard`.

**Fix.** These calls take turns, and a call's time starts with its turn: 16 at once for steps that the last process left open, 16 for `discard`, and 4 for the `resume` that every other task gets as a precaution.
The last kind waits outside its task's queue of steps, so a move does not wait for the whole host. The `resume` of a move in progress has no limit.

A relative, found by reading: if an agent died during `resume`, its next process waited for that call's whole process group, and killed it after 25 s. A server that `resume` had started in the background
was in that group. Now only the program is waited for.

**Tests.** `TestEndingsForAWholeHostTakeTurns`, which failed without the fix, and `TestNextStepSparesWhatResumeStarted` in `mover`.

**Cost.** With a slow `discard`, the last of a host's old copies ends later. Its device is removed at once all the same.

**A bug that this fix caused.** The CRIU mover's `discard` came to wait up to 10 s for its program. An independent tester found that the last of 50 deleted programs then ended after 41 s, and that another task's move waited 30 s in the same line.
That mover's calls now take no turns, and nor does any `discard` that ends a move in progress (`TestSomeDiscardsTakeNoTurns`). The last program ends after 10.3 s.
