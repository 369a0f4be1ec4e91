# `perch exec` leaves a detached job (open)

**Found by** the independent test that found [its sibling](exec-leaves-children-of-a-command-that-ends-well.md).

**How it shows.** A command starts a background job and returns. The job runs on in the old namespace after the task moves.

**Cause.** Only `perch exec` watches for the move, and it has exited.

**Dropped on paper.** Killing the job when the command returns, or waiting for it, would break scripts that start one on purpose. Having the agent end it was not tried.

**Test.** `exec-leaves-a-detached-job` is expected to fail.
