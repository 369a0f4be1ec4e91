# Reopening garbled its note

**Found by** an independent test of the operator's tools.

**How it showed.** The note on ended peerings followed a literal `\n`.

**Cause.** Each line of output has its control characters escaped, and two lines were printed as one.

**Fix.** The note is printed apart, at no cost.

**Tests.** `reopen-garbles-its-note`.
