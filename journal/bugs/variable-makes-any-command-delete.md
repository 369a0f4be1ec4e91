# An environment variable made any command delete its arguments

**Found by** a review of the third release, by reading.

**How it showed.** With `PERCH_BENCH_JANITOR` set, `perch` removed the directories in its arguments, even as root under the name of the CNI plugin.

**Cause.** Every process first asked whether it was one of the benchmark's children.

**Fix.** Those are hidden subcommands of `perch bench`, and the janitor removes only the directories that it made.

**Tests.** `TestTheJanitorRemovesOnlyWhatItMade`, which failed with the bug [put back](../wrong-answers.md).
