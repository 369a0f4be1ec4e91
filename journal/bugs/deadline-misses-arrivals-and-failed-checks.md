# A deadline let a task arrive, and forgot tasks whose check had failed

**Found by** an independent test of the operator's tools, in 0.7.

**How it showed.** A program was being copied to a host that then got `--deadline 10s`. It landed 10 s after the machine was to end, and was restarted elsewhere: `deadline-lets-a-task-arrive-and-then-restarts-it`.
If a source's agent was restarting as its drain began, its tasks never went cold, and the drain overran: `agents-restart-voids-a-drains-deadline`.

**Cause.** The deadline looked only at the tasks that were on the host. A check that drew no answer left an empty assessment, which says that a cold move is impossible, and nothing asked again while a move was open.

**Fix.** Each sweep cancels the moves to a host that has a deadline, and repeats a failed check after a second.
Cancelling every arrival would harm a task that flees a nearer deadline, and is nearly there. So one is spared if its source has less than half as much time: it then has at least as long after it lands as it has now.
A cold move off a host with a deadline is spared too. At first it was not, and a second test showed its task being stopped twice: `targets-notice-takes-back-a-cold-move-in-its-stop`.

**Tests.** `TestADeadlineTakesBackTheMovesToItsHost` and `TestADeadlineHoldsThoughTheFirstCheckFails` fail without the fix.

**Cost.** A copy to such a host starts again elsewhere, even if it would have ended in time.
