# An aborted `restore` can discard the container of the move's next try

**Found by** an independent test of the [fix for a cancelled restore's copy](cancelled-restore-keeps-its-copy.md), which brought it. It is open.

**How it shows.** A move aborts while a slow `restore` runs. A container that is ADDed on the target for the next try is discarded with it, and that move aborts too (`aborted-restore-discards-the-next-trys-container`). The task runs on at its source.

**Cause.** That ADD looks just like one by the cancelled step. The fix stays, since the other mistake lets an old copy become the task.

So does an ADD while the target's agent is down after dying in the move (`returning-target-discards-a-waiting-container`). That container has never run as the task, and an ADD for a restart is safe.
