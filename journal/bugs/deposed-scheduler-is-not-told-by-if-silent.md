# `if_silent` did not tell a scheduler that it was deposed

**Found by** an independent test of [the fix that caused it](reachable-host-is-called-unreachable.md).

**How it showed.** `SwitchOff` with `if_silent` and a stale term was refused as `wrong_state`, if the host had a task and answered.

**Cause.** The leader's search refused the request before the log could check its term.

**Fix.** The search checks the term first.

**Tests.** `deposed-scheduler-is-not-told-by-if-silent` and `TestADeposedSchedulerIsToldSoThoughItsHostAnswers`.
