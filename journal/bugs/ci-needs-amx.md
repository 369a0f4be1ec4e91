# CI could not pass on a processor without AMX

**Found by** running CI on another machine, at 0.7.

**How it showed.** `TestEachKindIsCarriedInAContainer/protection-keys` and `/tiles` skipped, and a skip fails CI unless `.ci/may-skip` names it.

**Cause.** Both cases were written on a machine that has the features. The list also excused six others everywhere, so that they could have skipped unnoticed where they can run.

**Fix.** A line of that list may name a flag of `/proc/cpuinfo`, and then excuses its test only where the flag is missing. All eight do.

**Test.** `TestASkipIsExcusedOnlyWhereTheProcessorLacksTheFlag`.
