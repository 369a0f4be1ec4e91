# A dry run used up its request id

**Found by** an independent test of the fix that logs the leader's refusals.

**How it showed.** `CheckDrain` refused a plan with a mistyped name. `StartDrain` with the mended plan and the same id was then refused as a conflict.

**Cause.** Both calls shared the check of names, which had come to log its refusal.

**Fix.** Only `StartDrain` logs it. That costs nothing.

**Test.** `dry-run-uses-up-its-request-id`.
