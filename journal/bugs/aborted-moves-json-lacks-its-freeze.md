# An aborted move's JSON lacked its freeze

**Found by** an independent test of the core, in 0.7.

**How it showed.** `perch move --json` printed no `frozen_us` for an aborted move, though the manual says that every move reports it.

**Cause.** The command put the figure only in the error's text.

**Fix.** The error carries it, and its JSON has the field. That cost nothing.

**Test.** The script `aborted-moves-json-lacks-its-freeze` fails without the fix.
