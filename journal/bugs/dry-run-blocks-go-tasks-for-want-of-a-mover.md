# A dry run blocked Go tasks for want of a mover

**Found by** an independent test of the operator's tools, after the release.

**How it showed.** If the target had `--namespaces` and no mover, a dry run called a Go task blocked and exited 1. The drain moved it.

**Cause.** A check names no kind, so the target's namespace runtime answers for every task.

**Fix.** The target's obstacles and room count only against namespace tasks. No other kind's move consults them.

**Tests.** `TestAGoTaskNeedsNoMoverAtItsTarget`, and the script `dry-run-blocks-go-tasks-for-want-of-a-mover`.

**Cost.** None.
