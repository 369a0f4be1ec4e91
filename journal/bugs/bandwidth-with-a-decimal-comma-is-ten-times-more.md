# A bandwidth with a decimal comma was ten times more

**Found by** an independent test of the operator's tools, in 0.7.

**How it showed.** `--bandwidth 1,5Gbit` was accepted as 15 Gbit/s: `bandwidth-with-a-decimal-comma-is-ten-times-more`.

**Cause.** The library's parser drops commas.

**Fix.** A comma is refused, and the message shows a decimal point. A scenario's sizes used the same parser, and refuse one too.

**Test.** The table of bad rates in `internal/cli/progress_test.go` has the case.

**Cost.** `1,000Mbit` is refused too.
